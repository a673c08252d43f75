"""Run the workloads on an instrumented build, which writes its profile when its processes exit."""

import tempfile
from pathlib import Path

from benchmarks import common
from harness.bench import load_workload, run_workload
from harness.cluster import Cluster, ClusterOptions, open_cluster
from harness.programs import BUILD_DIRECTORY

SUBSCRIBER_COUNT = 50_000
RATES_PER_CORE = {"telco": 10_000, "charging": 4000}
# Only nodes with several workers use the shared connections. Their threads contend for the
# profile's counters, so they get a lower rate.
RATE_FACTORS = {(6, 1): 1, (4, 2): 0.25}  # By node count and worker count.


def train_cluster(cluster: Cluster, rate_factor: float) -> None:
    for workload, rate in RATES_PER_CORE.items():
        load_workload(cluster, SUBSCRIBER_COUNT, workload)
        run_workload(cluster, rate * rate_factor * min(common.CORE_COUNT, 32), 3,
                     "--workload", workload)
    cluster.wait_until_live()
    cluster.run_command("cluster", "stop")
    for node_id in cluster.process_ids:
        cluster.wait_for_exit(node_id)


def main() -> None:
    for (node_count, worker_count), rate_factor in RATE_FACTORS.items():
        options = ClusterOptions(node_count=node_count, worker_count=worker_count)
        with (tempfile.TemporaryDirectory(prefix="training-", dir=BUILD_DIRECTORY) as directory,
              open_cluster(Path(directory) / "cluster", options) as cluster):
            train_cluster(cluster, rate_factor)


if __name__ == "__main__":
    common.run_main(main)
