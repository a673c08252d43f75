"""Runs each power test under load, and then checks the client histories and the database."""

import contextlib

import pytest

from fault.conftest import check_guarantees_under_load
from harness.power import PowerControl, can_mount_images

# Checkpoints run most of the time, and log segments are created and removed every second.
FREQUENT_CHECKPOINTS = {"durability.checkpoint_interval": "300ms",
                        "durability.checkpoint_bytes_per_second": "4MiB",
                        "durability.log_segment_bytes": "128KiB"}


@pytest.fixture(autouse=True)
def require_loop_devices():
    if not can_mount_images():
        pytest.skip("loop devices require root")


@pytest.fixture
def start_power_cluster(start_cluster):
    """Return a function that starts a cluster on loop disks and returns it and its PowerControl."""
    def start(settings=None, **options):
        cluster = start_cluster(initialize=False, settings=FREQUENT_CHECKPOINTS | (settings or {}),
                                **options)
        power = PowerControl(cluster)
        cluster.initialize()
        return cluster, power

    return start


@pytest.fixture
def with_power_control(start_power_cluster):
    """Like start_power_cluster, but as a context manager that adds the load and the checks."""
    @contextlib.contextmanager
    def run_test(settings=None, subscriber_count=2000, expect_recovery=True, allow_errors=True,
                 **options):
        cluster, power = start_power_cluster(settings, **options)
        with check_guarantees_under_load(cluster, subscriber_count=subscriber_count,
                                         expect_recovery=expect_recovery,
                                         allow_errors=allow_errors):
            cluster.wait_for_durable_epochs()  # The tables must survive the first power cut.
            yield cluster, power

    return run_test
