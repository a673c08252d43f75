"""ADM12: `tessdb archive` deletes no file that it has not created.

The operator keeps a backup named `backup-YYYYMMDD.HHMM` in the archive's directory. A refusal
of `archive` that keeps the file passes. Control: the name is `backup-YYYYMMDD-HHMM`.
"""

from reproductions.administration.support import run_tool, start_cluster
from reproductions.common import require, run_reproduction


def check_promise(directory, is_control):
    archive = directory / "archive"
    backup = archive / ("backup-20270110-1530" if is_control else "backup-20270110.1530")
    with start_cluster(directory) as cluster:
        cluster.run_command("table", "create", "account", "--column", "id:int64", "--primary-key",
                            "id")
        cluster.run_command("archive", archive, "--once")
        require(run_tool(cluster, "backup", backup).returncode == 0, "the backup failed")
        run_tool(cluster, "archive", archive, "--once")
    return backup.exists(), (f"expected {backup.name} to remain; got the files "
                             f"{sorted(path.name for path in archive.iterdir())}")


run_reproduction(check_promise)
