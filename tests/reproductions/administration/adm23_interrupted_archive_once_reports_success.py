"""ADM23: `archive --once` exits with 0 only if the archive is up to date.

It gets SIGTERM during its first backup, as at a shutdown of its host. Control: it gets no signal.
"""

from reproductions.administration.support import BackgroundTool, Gateway, start_cluster
from reproductions.common import run_reproduction


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, name text)")
        connection.execute(
            "INSERT INTO account SELECT n, repeat('x', 200) FROM generate_series(1, 40000) n")
        archive = BackgroundTool(cluster, "archive", "archive", directory / "archive", "--once",
                                 "--max-rate", 1)
        archive.wait_for_message("writing the backup")
        exit_code = archive.process.wait(timeout=60) if is_control else archive.stop()
        restore = cluster.run_command("restore", directory / "archive", "--until", "latest",
                                      "--tables", "account=saved", check=False)
    return exit_code != 0 or restore.returncode == 0, (
        f"expected a nonzero exit code or a restorable archive; got the exit code {exit_code}, and "
        f"{restore.stderr.strip()[-100:]!r} from a restore")


run_reproduction(check_promise)
