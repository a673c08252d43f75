"""ACL18 (KB31): a subscription of one table gives its consumer no rows of other tables.

The subscription has only `usage`. The script finds a PIN of the table `card` in the memory of its
own `subscription read` process, which therefore has received it. Control: the PIN is written before
the subscription is created.
"""
# Known issue: expected to fail.

import contextlib
import subprocess
from pathlib import Path

from reproductions.access.support import Gateway, add_user
from reproductions.common import require, run_reproduction, start_cluster

PIN = b"PIN-9038172645501928"


def count_in_memory(process_id, text):
    count = 0
    with open(f"/proc/{process_id}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{process_id}/maps").read_text().splitlines():
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            if line.split()[1].startswith("rw") and end - start <= 1 << 30:
                with contextlib.suppress(OSError):
                    memory.seek(start)
                    count += memory.read(end - start).count(text)
    return count


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "feed", "write")
        admin = Gateway(cluster).connect()
        admin.execute("CREATE TABLE usage (id int PRIMARY KEY)",
                      "CREATE TABLE card (id int PRIMARY KEY, pin text)")
        insertion = f"INSERT INTO card SELECT n, '{PIN.decode()}' FROM generate_series(1, 1000) n"
        if is_control:
            admin.execute(insertion)
            cluster.wait_for_durable_epochs(20)
        cluster.run_command("subscription", "create", "billing", "--tables", "usage")
        if not is_control:
            admin.execute(insertion)
        admin.execute("INSERT INTO usage VALUES (1)")
        command = cluster.make_command("subscription", "read", "billing", "--follow")
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE,
                              env=user.get_environment()) as consumer:
            try:
                require(b'"usage"' in consumer.stdout.readline(), "the consumer printed no change")
                pin_count = count_in_memory(consumer.pid, PIN)
            finally:
                consumer.kill()
    return pin_count == 0, f"expected 0 values of the table card in the consumer, got {pin_count}"


run_reproduction(check_promise)
