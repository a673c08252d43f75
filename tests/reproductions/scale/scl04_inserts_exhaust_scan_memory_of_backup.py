"""SCL4, BAK1: a backup of the documented deployment ends under `charging` at 21,000 tx/s a group.

Two partitions model those of 24 nodes with 2 workers, 16 GiB and 40 million devices, at 1/16 of the
size. There, `scan_memory_bytes` is 81 MiB, and a backup of 15 minutes sees 295,000 x 16
transactions in two partitions. This run has about 10% more. Control: `telco`, whose inserts are in
a table that the backup reads before the large one.
"""
# Known issue: expected to fail.

from harness.bench import load_workload
from harness.cluster import STABLE_VIEW_SETTINGS
from reproductions.common import require, run_reproduction
from reproductions.overload.support import Load, start_cluster
from reproductions.scale.support import mount_memory_disk, start_command

SCALE_DIVISOR = 16
MODEL_TRANSACTION_COUNT = 21_000 * 900 // 4 // SCALE_DIVISOR
SETTINGS = {**STABLE_VIEW_SETTINGS, "cluster.partitions_per_worker": 1,
            "transaction.scan_memory_bytes": f"{81 * 1024 // SCALE_DIVISOR}KiB"}


def check_promise(directory, is_control):
    workload = "telco" if is_control else "charging"
    with (mount_memory_disk(directory) as disk,
          start_cluster(disk, node_count=2, settings=SETTINGS) as cluster):
        load_workload(cluster, 40_000_000 // 48 // SCALE_DIVISOR, workload)
        load = Load(cluster, workload, 6900, 110, "--no-ledger")
        backup, log_path = start_command(cluster, "backup", "backup", disk / "backup",
                                         "--max-rate", 2)
        exit_code = backup.wait(100)
        count = sum(
            interval["count"] - interval["error_count"] for interval in load.get_intervals())
        require(exit_code != 0 or count >= MODEL_TRANSACTION_COUNT,
                f"{count} transactions completed; expected {MODEL_TRANSACTION_COUNT}")
        errors = [line for line in log_path.read_text().splitlines() if line.startswith("error")]
        return exit_code == 0, (
            f"expected exit code 0; got {exit_code} after {count} transactions, which model "
            f"{15 * count / MODEL_TRANSACTION_COUNT:.0f} minutes {errors}")


run_reproduction(check_promise)
