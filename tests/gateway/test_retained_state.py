"""An epoch of another cluster causes no wrong answer, and earlier schemas occupy no memory."""

import re
from pathlib import Path

import psycopg

from harness.sql_servers import open_gateway


def get_epoch_offset_index(cluster):
    cluster.wait_for_durable_epochs()
    return int(cluster.get_status()["durable_epoch"].split(".")[1]) // 10**9


def test_commit_after_backup_is_not_durable_in_restored_cluster(start_cluster, tmp_path):
    original, restored = start_cluster(node_count=2), start_cluster(node_count=2)
    if get_epoch_offset_index(restored) == get_epoch_offset_index(original):  # 1 pair in 1,024.
        restored = start_cluster(node_count=2)
    with open_gateway(original, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        original.run_command("backup", tmp_path / "backup")
        epoch = server.run_psql("INSERT INTO item VALUES (1)",
                                "SELECT tessdb_last_commit_epoch()").split()[-1]
    restored.run_command("restore", tmp_path / "backup")
    assert original.run_command("epoch", epoch, "--wait").stdout == "durable\n"
    result = restored.run_command("epoch", epoch, check=False)
    assert result.returncode != 0 and "belongs to another cluster" in result.stderr


def read_resident_mebibytes(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) // 1024


def test_gateway_frees_catalogs_of_earlier_schema_versions(start_cluster):
    with (open_gateway(start_cluster(node_count=2), thread_count=1) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        initial_mebibytes = read_resident_mebibytes(server.process_id)
        for index in range(250):
            connection.execute(f"ALTER TABLE item ADD column_{index} int")
            connection.execute(f"UPDATE item SET column_{index} = 1 WHERE id = 1")
        assert read_resident_mebibytes(server.process_id) - initial_mebibytes < 8
