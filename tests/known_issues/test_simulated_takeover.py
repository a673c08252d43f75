"""Takeovers by replicas that were absent during overlapping faults."""

import pytest

from harness.programs import BUILD_DIRECTORY, IS_SANITIZED, run_program


@pytest.mark.skipif(IS_SANITIZED, reason="the seeds take too long")
@pytest.mark.xfail(reason="MEMB60: an absent replica cannot take over", raises=AssertionError)
def test_absent_replica_takes_over_after_overlapping_faults():
    result = run_program([BUILD_DIRECTORY / "tessdb_sim", "--takeover", "--seed", 1, "--count", 300,
                          "--jobs", 2, "--max-failures", 1], check=False)
    assert "300 seeds, 0 failed" in result.stdout, result.stdout + result.stderr


@pytest.mark.xfail(reason="MEMB61: the node stays joining", raises=AssertionError)
def test_absent_replica_rejoins_after_a_recovery():
    result = run_program([BUILD_DIRECTORY / "tessdb_sim", "--seed", 700004856], check=False)
    assert result.returncode == 0, result.stdout + result.stderr
