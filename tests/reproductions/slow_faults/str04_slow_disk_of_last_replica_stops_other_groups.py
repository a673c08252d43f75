"""STR4 (MEM13, DUR10): a bad disk on a last replica affects only that replica's group.

Trigger: node 4 of six is killed, and each sync of its peer then takes 1,900 ms for 30 s. The load
is `telco` at 2,000 tx/s with a timeout of 200 ms. The group may go offline. The control has a
stalled disk (syncs of 32 s), which takes the group offline as documented.
"""
# Known issue: expected to fail.

import re
import time
from pathlib import Path

from harness.bench import BackgroundLoad, load_workload
from harness.programs import run_program
from reproductions.common import run_reproduction, start_cluster

SYNC_MILLISECONDS = 1900
MEASURED_SECONDS = 30
REFUSAL_PATTERN = re.compile(r"refusing writes: the durable epoch \S+ is \d+ ms old")


def preload_slow_sync(cluster):
    """Start each process of `cluster` so that set_sync_delay affects it."""
    library_path = cluster.directory / "slow_sync.so"
    run_program(["cc", "-O2", "-shared", "-fPIC", "-o", library_path,
                 Path(__file__).parent / "slow_sync.c"])
    get_network_prefix = cluster.network.get_command_prefix

    def get_command_prefix(host):
        variables = ["env", f"LD_PRELOAD={library_path}",
                     f"SYNC_DELAY_PATH={cluster.directory}/sync_delay{host}"]
        return get_network_prefix(host) + (variables if isinstance(host, int) else [])

    cluster.network.get_command_prefix = get_command_prefix


def set_sync_delay(cluster, node_id, milliseconds):
    path = cluster.directory / f"sync_delay{node_id}"
    path.with_suffix(".new").write_text(str(milliseconds))
    path.with_suffix(".new").replace(path)


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False, node_count=6) as cluster:
        preload_slow_sync(cluster)
        cluster.initialize()
        cluster.wait_until_healthy()
        load_workload(cluster, 20000)
        load = BackgroundLoad(cluster, 2000, "--no-ledger", "--count-by-group", "--timeout-ms", 200)
        cluster.kill_nodes(4)
        time.sleep(2)
        set_sync_delay(cluster, 3, 32000 if is_control else SYNC_MILLISECONDS)
        time.sleep(MEASURED_SECONDS)
        refusal_count = len(REFUSAL_PATTERN.findall(cluster.get_log_path(5).read_text()))
        load.kill()
    return refusal_count == 0, (
        f"expected no period in which another group refuses writes; got {refusal_count}")


run_reproduction(check_promise)
