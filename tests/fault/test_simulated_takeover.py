"""Nodes that were absent during random faults take over from their erased peers."""

import pytest

from harness.programs import BUILD_DIRECTORY, IS_SANITIZED, run_program


@pytest.mark.skipif(IS_SANITIZED, reason="the seeds take too long")
def test_seeds_pass():
    result = run_program([BUILD_DIRECTORY / "tessdb_sim", "--takeover", "--seed", 1, "--count", 100,
                          "--jobs", 2, "--max-failures", 1], check=False)
    assert "100 seeds, 0 failed" in result.stdout, result.stdout + result.stderr


@pytest.mark.skipif(IS_SANITIZED, reason="the seeds take too long")
def test_seed_of_memb133_passes():
    result = run_program([BUILD_DIRECTORY / "tessdb_sim", "--seed", 870000874], check=False)
    assert result.returncode == 0, result.stdout + result.stderr
