"""Users belong to the cluster."""

import hashlib
import json
import os
import shutil
import signal
import subprocess

import psycopg
import pytest

from harness.network import Network
from harness.programs import kill_program, run_program, start_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


def run_as_user(cluster, user, password, *arguments):
    environment = {**os.environ, "TESSDB_USER": user, "TESSDB_PASSWORD": password}
    return cluster.run_command(*arguments, check=False, env=environment)


def change_users(cluster, *arguments, **options):
    return cluster.run_command("user", *arguments, **options).stdout.strip()


def list_accepting_nodes(cluster, user, password):
    status = json.loads(run_as_user(cluster, user, password, "status", "--json").stdout)
    for node in status["nodes"]:
        assert node["pid"] or "password authentication failed" in node["reason"]
    return [node["id"] for node in status["nodes"] if node["pid"]]


def connect(gateway, user, password):
    """Return a connection, or None if the password is wrong."""
    try:
        return psycopg.connect(gateway.get_connection_string(), user=user, password=password,
                               autocommit=True)
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error)
        return None


def is_usable(connection):
    try:
        return connection.execute("SELECT id FROM t WHERE id = 1").fetchall() == [(1,)]
    except psycopg.OperationalError:
        return False


@pytest.fixture
def gateway(cluster):
    with open_gateway(cluster) as server:
        server.run_psql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        yield server


@pytest.mark.sanitizer
def test_changes_from_another_host_reach_every_process(cluster, tmp_path):
    (tmp_path / "host").mkdir()
    for name in ("cluster.toml", "admin_password", "users"):
        shutil.copy(cluster.directory / name, tmp_path / "host")
    cluster.config_path = tmp_path / "host/cluster.toml"
    password = change_users(cluster, "add", "monitor", "--role", "read")
    assert list_accepting_nodes(cluster, "monitor", password) == cluster.node_ids
    assert {user["name"]: user["role"]
            for user in cluster.run_json_command("user", "list")["users"]} == {
        "admin": "admin", "gateway": "gateway", "monitor": "read"}

    change_users(cluster, "add", "monitor", "--role", "read", "--replace", "--password-stdin",
                 input="new password\r\n")
    assert list_accepting_nodes(cluster, "monitor", password) == []
    assert list_accepting_nodes(cluster, "monitor", "new password") == cluster.node_ids
    for arguments in (["list"], ["remove", "admin"]):
        assert "permission_denied" in run_as_user(cluster, "monitor", "new password", "user",
                                                  *arguments).stderr

    change_users(cluster, "remove", "monitor")
    assert list_accepting_nodes(cluster, "monitor", "new password") == []
    assert "admin role" in cluster.run_command("user", "remove", "admin", check=False).stderr
    for path in cluster.directory.glob("*.log"):
        assert password not in path.read_text()


def test_changes_survive_absent_nodes_an_empty_disk_and_a_crash(cluster):
    removed_password = change_users(cluster, "add", "removed", "--role", "read")
    (cluster.directory / "users").write_text(change_users(cluster, "export"))
    cluster.wait_until_healthy()
    cluster.kill_nodes(1, 3)
    cluster.erase_disks(3)
    cluster.wait_until_live()
    change_users(cluster, "remove", "removed")
    password = change_users(cluster, "add", "added", "--role", "read")
    cluster.start_nodes(1, 3)
    for _ in range(2):
        cluster.wait_until_healthy()
        assert list_accepting_nodes(cluster, "added", password) == cluster.node_ids
        assert list_accepting_nodes(cluster, "removed", removed_password) == []
        cluster.kill_nodes(*cluster.process_ids)
        (cluster.directory / "users").write_text("")
        cluster.start_nodes(*cluster.process_ids)


def test_sql_continues_through_a_new_admin_password_and_an_empty_users_file(cluster, gateway):
    password = change_users(cluster, "add", "billing", "--role", "write")
    session = wait_until(lambda: connect(gateway, "billing", password), "the new user")
    (cluster.directory / "users").write_text("")
    admin_password = change_users(cluster, "add", "admin", "--role", "admin", "--replace")
    wait_until(lambda: connect(gateway, "admin", admin_password), "the new password").close()
    assert connect(gateway, "admin", gateway.password) is None
    assert is_usable(session)
    assert cluster.get_status()["serving"]  # The command has updated admin_password.


def test_passwords_overlap(cluster, gateway):
    old_password = change_users(cluster, "add", "billing", "--role", "write")
    old_session = wait_until(lambda: connect(gateway, "billing", old_password), "the new user")
    new_password = change_users(cluster, "add-password", "billing")
    new_session = wait_until(lambda: connect(gateway, "billing", new_password), "the password")
    assert is_usable(old_session) and is_usable(connect(gateway, "billing", old_password))
    assert list_accepting_nodes(cluster, "billing", old_password) == cluster.node_ids
    assert "has 2 passwords" in cluster.run_command("user", "add-password", "billing",
                                                    check=False).stderr

    change_users(cluster, "remove-old-password", "billing")
    wait_until(lambda: not is_usable(old_session), "the end of the old password's session")
    assert is_usable(new_session)
    assert list_accepting_nodes(cluster, "billing", old_password) == []


def test_former_password_is_no_guess(cluster, gateway):
    old_password = change_users(cluster, "add", "app", "--role", "read")
    new_password = change_users(cluster, "add-password", "app")
    wait_until(lambda: connect(gateway, "app", new_password), "the new password")
    change_users(cluster, "remove-old-password", "app")
    wait_until(lambda: connect(gateway, "app", old_password) is None, "the removal")
    for _ in range(60):
        with pytest.raises(psycopg.OperationalError, match="authentication failed for user"):
            psycopg.connect(gateway.get_connection_string(), user="app", password=old_password)
        assert "too often" not in run_as_user(cluster, "app", old_password, "status").stdout
    assert list_accepting_nodes(cluster, "app", new_password) == cluster.node_ids


def test_gateway_credential_cannot_administer_the_cluster(cluster):
    password = (cluster.directory / "gateway_password").read_text().strip()
    for arguments in (["cluster", "stop"], ["user", "add", "other", "--role", "admin"]):
        assert "permission_denied" in run_as_user(cluster, "gateway", password, *arguments).stderr


def test_cluster_key_replaces_a_lost_admin_password(cluster):
    (cluster.directory / "admin_password").write_text("lost")
    assert "authentication failed" in cluster.run_command("user", "list", check=False).stderr
    change_users(cluster, "add", "admin", "--role", "admin", "--replace", "--use-cluster-key")
    assert "admin" in change_users(cluster, "list")


def test_failed_change_does_not_undo_a_later_one(start_cluster):
    cluster = start_cluster(node_count=2)
    old_password = change_users(cluster, "add", "ops", "--role", "admin")
    cluster.wait_until_healthy()
    path = cluster.get_data_directory(1) / "cluster_users"
    wait_until(lambda: "\nops " in path.read_text(), "the saved user")
    cluster.kill_nodes(1)
    # Node 1 has saved one more change of the user, and a new user, which no other process has.
    *lines, last_line = path.read_text().splitlines()[1:]
    name, version, user = last_line.split(" ", 2)
    text = "\n".join([*lines, f"{name} {int(version) + 1} {user}", f"spare {version} {user}"])
    path.write_text(f"tessdb-users 1 {hashlib.sha256(text.encode()).hexdigest()}\n{text}")
    new_password = change_users(cluster, "add", "ops", "--role", "read", "--replace")
    assert "does not exist" in cluster.run_command("user", "remove", "spare", check=False).stderr

    cluster.start_nodes(1)
    cluster.wait_until_healthy()
    change_users(cluster, "add", "other", "--role", "read")  # All nodes then have the same users.
    assert list_accepting_nodes(cluster, "ops", old_password) == []
    assert list_accepting_nodes(cluster, "ops", new_password) == cluster.node_ids
    assert "spare" not in change_users(cluster, "list")


class NetworkWithoutChown(Network):
    def get_command_prefix(self, host):
        return ["setpriv", "--bounding-set", "-chown"]


def test_users_are_saved_without_the_capability_to_change_owners(start_cluster):
    if os.geteuid() != 0:
        pytest.skip("changes of owners require root")
    cluster = start_cluster(node_count=2, initialize=False)
    cluster.get_data_directory(1).mkdir()
    os.chown(cluster.get_data_directory(1), 1000, 1000)
    cluster.network = NetworkWithoutChown()
    cluster.initialize()
    wait_until((cluster.get_data_directory(1) / "cluster_users").exists, "the saved users", 20)


def test_member_without_its_users_does_not_accept_the_first_password(start_cluster):
    cluster = start_cluster(node_count=2)
    first_password = (cluster.directory / "admin_password").read_text().strip()
    change_users(cluster, "add", "admin", "--role", "admin", "--replace")
    cluster.kill_nodes(*cluster.process_ids)
    (cluster.get_data_directory(1) / "cluster_users").unlink()
    cluster.start_nodes(1)
    wait_until(lambda: "authentication failed" in run_as_user(cluster, "admin", first_password,
                                                              "status").stderr, "a rejection", 20)
    cluster.start_nodes(0, 2)
    cluster.wait_until_live()


@pytest.mark.sanitizer
def test_nodes_can_be_added_after_a_change_of_the_admin_password(start_cluster):
    cluster = start_cluster(node_count=2, spare_node_count=2)
    change_users(cluster, "add", "admin", "--role", "admin", "--replace")
    cluster.start_nodes(*cluster.add_nodes(2))
    cluster.run_command("cluster", "reconfigure")
    cluster.wait_until_live()


def test_password_change_survives_the_loss_of_the_leader(start_cluster):
    cluster = start_cluster(settings={
        f"membership.{name}_timeout": "2s"
        for name in ("min_suspicion", "descheduled_worker", "exclusion", "control")})
    cluster.wait_until_healthy()
    cluster.send_signal(signal.SIGSTOP, 4)  # The change waits for this node.
    command = start_program(cluster.make_command("user", "add-password", "admin"),
                            cluster.directory / "command.log", stdout=subprocess.PIPE)
    cluster.cleanup.callback(kill_program, command)
    wait_until(lambda: "change of user" in cluster.get_log_path(1).read_text(), "the request")
    cluster.kill_nodes(1)
    cluster.send_signal(signal.SIGCONT, 4)
    password = command.communicate()[0].strip()
    assert command.returncode == 0
    assert run_as_user(cluster, "admin", password, "user", "list").returncode == 0


def test_commands_fail_if_their_output_is_lost(start_cluster):
    cluster = start_cluster(node_count=2)
    users = change_users(cluster, "export")
    for arguments in (["export"], ["add-password", "admin"]):
        result = run_program(["sh", "-c", 'exec "$@" > /dev/full', "sh",
                              *cluster.make_command("user", *arguments)], check=False)
        assert result.returncode == 1 and "No space left" in result.stderr
    assert change_users(cluster, "export") == users


def test_password_change_follows_a_linked_password_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    link = cluster.directory / "admin_password"
    target = link.rename(tmp_path / "shared_password")
    link.symlink_to(target)
    password = change_users(cluster, "add-password", "admin")
    assert link.is_symlink() and target.read_text() == password + "\n"
