"""Compares random programs on clusters with default settings with a model."""

import os

import pytest
from differential_seeds import list_seeds, report_seed

from harness.programs import BUILD_DIRECTORY, run_program

LAYOUTS = [{"node_count": 4}, {"node_count": 2, "worker_count": 2},
           {"node_count": 6, "replica_count": 3}]


@pytest.mark.parametrize("seed", list_seeds(2))
def test_random_programs_match_the_model(start_cluster, seed):
    with report_seed(seed):
        cluster = start_cluster(**LAYOUTS[seed % len(LAYOUTS)])
        run_program([BUILD_DIRECTORY / "client_differential_test"],
                    env={**os.environ, "TESSDB_TEST_CONFIG": str(cluster.config_path),
                         "TESSDB_TEST_SEED": str(seed)})
