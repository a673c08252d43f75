"""ADM17: after the cluster's clock is right again, the archive's points have that clock's times.

The hosts' wall clocks are one hour ahead for 5 s, as after a wrong answer of their time server.
Once now() is right again, a client inserts rows, and the operator restores to a time after them.
Control: the clocks do not step. Needs `cc` for a library that shifts the nodes' wall clock.
"""

import os
import struct
import subprocess
import time

from reproductions.administration.support import (BackgroundTool, Gateway, format_time, run_tool,
                                                  start_cluster, wait_until)
from reproductions.common import require, run_reproduction

STEP_SECONDS = 3600
ROW_COUNT = 100
CLOCK_SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* offset;
__attribute__((constructor)) static void map_offset(void) {
  offset = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(OFFSET_PATH, O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && offset) time->tv_sec += *offset;
  return result;
}
"""


def check_promise(directory, is_control):
    offset_path, library = directory / "offset", directory / "clock.so"
    offset_path.write_bytes(bytes(8))
    subprocess.run(["cc", "-shared", "-fPIC", f'-DOFFSET_PATH="{offset_path}"', "-o", library,
                    "-xc", "-"], input=CLOCK_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)
    with start_cluster(directory) as cluster:
        del os.environ["LD_PRELOAD"]
        gateway = Gateway(cluster)
        connection = gateway.connect()

        def set_clock_offset(seconds):
            with offset_path.open("r+b") as file:
                file.write(struct.pack("q", seconds))
            wait_until(lambda: abs(connection.execute("SELECT now()").fetchone()[0].timestamp()
                                   - time.time() - seconds) < 1, "the cluster's clock", 30)

        connection.execute("CREATE TABLE charge (id int PRIMARY KEY)")
        archive = BackgroundTool(cluster, "archive", "archive", directory / "archive")
        archive.wait_for_message("archived a backup")
        time.sleep(1)
        set_clock_offset(0 if is_control else STEP_SECONDS)
        time.sleep(2)
        set_clock_offset(0)
        time.sleep(3)
        for key in range(ROW_COUNT):
            connection.execute("INSERT INTO charge VALUES (%s)", [key])
        time.sleep(2)
        target_time = connection.execute("SELECT now()").fetchone()[0].timestamp()
        time.sleep(1)
        connection.execute("DELETE FROM charge")
        require(archive.stop() == 0, "the archive failed")
        run_tool(cluster, "archive", directory / "archive", "--once")
        result = run_tool(cluster, "restore", directory / "archive", "--until",
                          format_time(target_time), "--tables", "charge=saved")
        count = (connection.execute("SELECT count(*) FROM saved").fetchone()[0]
                 if result.returncode == 0 else None)
    return count == ROW_COUNT, (
        f"expected the {ROW_COUNT} rows that were committed 2 s before --until on the cluster's "
        f"clock; got {count} rows and exit code {result.returncode}")


run_reproduction(check_promise)
