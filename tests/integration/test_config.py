"""`tessdb config`, and the agreement of docs/reference/configuration.md with the program."""

import os
import re
import tomllib

import pytest

from harness.programs import PROJECT_DIRECTORY, TESSDB, run_program

DOCUMENT = (PROJECT_DIRECTORY / "docs/reference/configuration.md").read_text()
EXAMPLE = re.search("```toml\n(.*?)```", DOCUMENT, re.DOTALL)[1]


def run_with_config(tmp_path, text, *arguments):
    (tmp_path / "cluster.toml").write_text(text)
    return run_program([TESSDB, *arguments, "--config", "cluster.toml"], check=False, cwd=tmp_path)


def test_documented_example_is_valid_and_documented_settings_exist(tmp_path):
    output = run_with_config(tmp_path, EXAMPLE, "config").stdout
    config = tomllib.loads(re.sub(r"^#(?=\w)", "", output, flags=re.MULTILINE))

    assert config["transaction"]["memory_limit_bytes"] == "12GiB"
    for table, key in re.findall(r"^\| `(\w+)\.(\w+)`", DOCUMENT, re.MULTILINE):
        assert key in config[table]


def test_invalid_file_gives_the_documented_error(tmp_path):
    text = EXAMPLE.replace("replica_count = 2", "replica_count = 4")
    result = run_with_config(tmp_path, text, "config")
    assert result.returncode == 1
    assert result.stderr.strip() in DOCUMENT.splitlines()


@pytest.mark.parametrize("command", ["node --node 1", "bench load --subscribers 5", "status"])
def test_config_argument_overrides_the_environment(command):
    def read_error(*arguments):
        return run_program([TESSDB, *command.split(), *arguments], check=False,
                           env=os.environ | {"TESSDB_CONFIG": "default.toml"}).stderr

    assert "cannot read default.toml" in read_error()
    assert "cannot read explicit.toml" in read_error("--config", "explicit.toml")


def test_limits_page_names_every_limit_on_requests_and_connections(tmp_path):
    output = run_with_config(tmp_path, EXAMPLE, "config").stdout
    config = tomllib.loads(re.sub(r"^#(?=\w)", "", output, flags=re.MULTILINE))
    page = (PROJECT_DIRECTORY / "docs/reference/limits.md").read_text()
    names = [f"{table}.{key}" for table in ("transaction", "network") for key in config[table]
             if re.fullmatch(r"max_\w+(count|s)|\w+_buffer_bytes", key)]
    assert "network.max_client_connections" in names
    assert [name for name in names if f"`{name}`" not in page] == []


def test_relative_paths_do_not_depend_on_a_link_to_the_directory(start_cluster, tmp_path):
    cluster = start_cluster(initialize=False)
    cluster.config_path.write_text(cluster.config_path.read_text().replace('"node1"', '"../data"'))
    (tmp_path / "etc").mkdir()
    (tmp_path / "etc/tessdb").symlink_to(cluster.directory)
    cluster.config_path = tmp_path / "etc/tessdb/cluster.toml"
    assert f'"{tmp_path}/data"' in cluster.run_command("config").stdout

    (tmp_path / "etc/data/file_of_an_earlier_release").mkdir(parents=True)
    assert f"has used {tmp_path}/etc/data" in cluster.run_command("config", check=False).stderr
