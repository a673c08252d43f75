"""Backups through faults of the nodes that they read."""

import signal
import subprocess

from harness.bench import BackgroundLoad, load_workload, verify_database
from harness.programs import kill_program, start_program

CHUNK_BYTES = 1 << 20


def test_backup_is_one_snapshot_through_suspensions_and_a_crash(start_cluster, tmp_path):
    source = start_cluster(node_count=4)
    load_workload(source, 8000, "charging")
    load = BackgroundLoad(source, 1000, "--workload", "charging", "--warm-up", 0.2)
    # The output to a pipe cannot start again, and advances only while it is read.
    backup = start_program(source.make_command("backup", "-"), tmp_path / "log",
                           stdout=subprocess.PIPE)
    source.cleanup.callback(kill_program, backup)
    chunks = []

    def read_chunk():
        chunks.append(backup.stdout.buffer.read(CHUNK_BYTES))
        assert len(chunks[-1]) == CHUNK_BYTES, (tmp_path / "log").read_text()

    read_chunk()
    for node_id in source.node_ids:
        source.send_signal(signal.SIGSTOP, node_id)
        source.wait_until_suspended(node_id)
        read_chunk()
        source.send_signal(signal.SIGCONT, node_id)
        source.wait_until_live()
    source.kill_nodes(1)
    read_chunk()
    source.start_nodes(1)
    source.wait_until_live()
    chunks.append(backup.stdout.buffer.read())
    assert backup.wait() == 0, (tmp_path / "log").read_text()
    load.kill()
    source.kill_nodes(*source.process_ids)

    path = tmp_path / "backup"
    path.write_bytes(b"".join(chunks))
    target = start_cluster(node_count=2)
    report = target.run_json_command("restore", path, "--keep-expired")
    assert report["row_counts"]["device"] == 8000
    verify_database(target)  # The balances of all partitions add up.
