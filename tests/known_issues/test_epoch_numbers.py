"""Programs that store the epochs of 0.3.0, which count from 1, keep working."""

import pytest


@pytest.mark.xfail(reason="ENG91: the offset of a cluster takes up to 53 bits",
                   raises=AssertionError)
def test_epoch_number_of_a_new_cluster_fits_in_40_bits(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.wait_for_durable_epochs()
    assert int(cluster.get_status()["durable_epoch"].split(".")[1]) < 2**40
