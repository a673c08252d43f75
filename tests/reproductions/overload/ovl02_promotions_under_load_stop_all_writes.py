"""OVL2 (STR14), promises MEM13, LIM8 and LIM9: a group that cannot finish a promotion goes offline.

Trigger: under `charging`, the links of both nodes of group 2 carry 5 Mbit/s. The nodes replace each
other in turn, and each promotion waits behind forwarded requests. A separate client writes single
rows of groups 0 and 1. The load is then killed, and the links stay slow. Control: no limit.
"""
# Known issue: expected to fail.

from harness.bench import load_workload
from reproductions.common import run_reproduction
from reproductions.overload.support import (Load, Probe, get_most_common_message, kill_program,
                                            limit_bandwidth, list_views, start_cluster)

FAULT_START_SECONDS = 2
LOAD_END_SECONDS = 40
END_SECONDS = 55
MAX_OUTAGE_SECONDS = 5


def find_longest_outage(calls, start_time, end_time):
    """Return the start and the end of the longest period in which no call was acknowledged."""
    times = sorted(call.start_time + call.latency for call in calls if call.verdict == "ok")
    times = [start_time, *(time for time in times if start_time < time < end_time), end_time]
    return max(zip(times, times[1:]), key=lambda period: period[1] - period[0])


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=6, partitionable=True) as cluster:
        load_workload(cluster, 20_000, "charging")
        probe = Probe(cluster, host="client_b")
        load = Load(cluster, "charging", 8000, END_SECONDS, "--threads", 1, "--no-ledger",
                    host="client_a")
        load.sleep_until(FAULT_START_SECONDS)
        for node_id in [] if is_control else (5, 6):
            limit_bandwidth(cluster, node_id, 5)
        load.sleep_until(LOAD_END_SECONDS)
        kill_program(load.process)
        load.sleep_until(END_SECONDS)
        calls = probe.list_calls(groups=(0, 1), kind="write")
        start, end = (time - load.start_time for time in find_longest_outage(
            calls, load.start_time + FAULT_START_SECONDS, load.start_time + END_SECONDS))
        views = list_views(cluster)
        print(
            f"{len(views) - 1} view changes: {sum('promoted node' in view for view in views)} "
            f"start a promotion, {sum('completed the promotion' in view for view in views)} "
            f"complete one, {sum('is offline' in view for view in views)} take the group offline; "
            f"most common error: {get_most_common_message(calls)}")
    return (
        end - start <= MAX_OUTAGE_SECONDS,
        f"expected a write of the healthy groups at least every {MAX_OUTAGE_SECONDS} s; got none "
        f"for {end - start:.1f} s, from {start:.0f} to {end:.0f} s, with the load killed at "
        f"{LOAD_END_SECONDS} s")


run_reproduction(check_promise)
