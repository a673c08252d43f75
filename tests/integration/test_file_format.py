"""Every build must open the data directories of every released format version."""

import shutil

import pytest

from harness.bench import run_workload, verify_database
from harness.programs import PROJECT_DIRECTORY


@pytest.mark.parametrize("version", [1])
def test_cluster_starts_from_the_fixture(start_cluster, version):
    cluster = start_cluster(initialize=False, node_count=2)
    shutil.unpack_archive(PROJECT_DIRECTORY / f"tests/fixtures/format_{version}.tar.xz",
                          cluster.directory)
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_healthy()

    assert set(verify_database(cluster)["telco"].values()) == {"passed"}
    for node_id in cluster.node_ids:
        assert list(cluster.get_data_directory(node_id).glob("checkpoint-*"))
        assert "damaged" not in cluster.get_log_path(node_id).read_text()
    assert run_workload(cluster, 200, 0.5)["error_count"] == 0
