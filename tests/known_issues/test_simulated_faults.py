"""Variants of the simulator in which a few seeds fail. Any change of the product selects others."""

import pytest

from harness.programs import BUILD_DIRECTORY, IS_SANITIZED, run_program


@pytest.mark.skipif(IS_SANITIZED, reason="the seeds take too long")
@pytest.mark.parametrize("option", [
    pytest.param("--saturate", marks=pytest.mark.xfail(
        reason="DOC8, TEST9: saturated nodes are suspended", raises=AssertionError, strict=False)),
])
def test_seeds_pass(option):
    result = run_program([BUILD_DIRECTORY / "tessdb_sim", option, "--seed", 1, "--count", 100,
                          "--jobs", 2, "--max-failures", 1], check=False)
    assert "100 seeds, 0 failed" in result.stdout, result.stdout + result.stderr
