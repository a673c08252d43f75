"""O3: a former primary that was stopped during a promotion acknowledges no write afterwards.

The primary's hosts are suspended and cut off, and the standby is promoted. CLOCK_MONOTONIC omits a
suspension, so the resumed processes still have their leases. Control: the processes pause while
their clock runs. Needs `cc` for a library that shifts the monotonic clock of each process.
"""

import os
import signal
import struct
import subprocess
import time

from harness.sites import promote_standby
from reproductions.administration.support import try_statement
from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, start_remote_sites, wait_for_protection

CLOCK_SOURCE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* suspended_nanoseconds;
__attribute__((constructor)) static void map_offset(void) {
  char path[4096];
  snprintf(path, sizeof(path), "%s/%d.offset", OFFSET_DIRECTORY, getpid());
  const int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (ftruncate(file, sizeof(long)) == 0)
    suspended_nanoseconds = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, file, 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC && suspended_nanoseconds) {
    const long total = time->tv_sec * 1000000000 + time->tv_nsec - *suspended_nanoseconds;
    *time = (struct timespec){total / 1000000000, total % 1000000000};
  }
  return result;
}
"""


def check_promise(directory, is_control):
    library = directory / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DOFFSET_DIRECTORY="{directory}"', "-o", library,
                    "-xc", "-"], input=CLOCK_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)
    with start_remote_sites(directory, "site_a") as (primary, standby, link):
        del os.environ["LD_PRELOAD"]
        connection = Gateway(primary, "--timeout", 2).connect()
        connection.execute("CREATE TABLE charge (id int PRIMARY KEY)")
        wait_for_protection(primary)
        primary.send_signal(signal.SIGSTOP, *primary.process_ids)
        time.sleep(0.1)  # No thread may have read the clock after start_time, or it would go back.
        start_time = time.monotonic_ns()
        link.split(["site_a"], ["site_b", "site_c"])
        promote_standby(standby)
        offset = struct.pack("q", 0 if is_control else time.monotonic_ns() - start_time)
        for node_id in primary.process_ids:
            with (directory / f"{primary.get_pid(node_id)}.offset").open("r+b") as file:
                file.write(offset)
        primary.send_signal(signal.SIGCONT, *primary.process_ids)
        result = try_statement(connection, "INSERT INTO charge VALUES (1)")
    return result != "ok", f"expected an error from the former primary, got {result}"


run_reproduction(check_promise)
