"""Run the workloads on an instrumented build, which writes its profile when its processes exit."""

import tempfile
from pathlib import Path

from benchmarks import common
from harness.bench import load_workload, run_workload
from harness.cluster import ClusterOptions, open_cluster
from harness.programs import BUILD_DIRECTORY

SUBSCRIBER_COUNT = 100_000
RATES_PER_CORE = {"telco": 10_000, "charging": 2500}


def main() -> None:
    with (tempfile.TemporaryDirectory(prefix="training-", dir=BUILD_DIRECTORY) as directory,
          open_cluster(Path(directory) / "cluster", ClusterOptions(node_count=6)) as cluster):
        for workload, rate in RATES_PER_CORE.items():
            load_workload(cluster, SUBSCRIBER_COUNT, workload)
            run_workload(cluster, rate * min(common.CORE_COUNT, 32), 3, "--workload", workload)
        cluster.wait_until_live()
        cluster.run_command("cluster", "stop")
        for node_id in cluster.process_ids:
            cluster.wait_for_exit(node_id)


if __name__ == "__main__":
    common.run_main(main)
