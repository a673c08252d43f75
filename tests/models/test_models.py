"""Checks every Spin model in models/ exhaustively, and each of its rule-removal variants.

A comment line ` * variant NAME: description` in a model declares a variant. With NAME defined, the
model must violate an assertion.
"""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

MODEL_PATHS = sorted((Path(__file__).resolve().parents[2] / "models").glob("*.pml"))
VARIANT_PATTERN = re.compile(r"^ \* variant (\w+):", re.MULTILINE)
VARIANTS = [
    pytest.param(path, variant, id=f"{path.stem}-{variant}")
    for path in MODEL_PATHS
    for variant in VARIANT_PATTERN.findall(path.read_text())
]


def run_verifier(model_path: Path, build_directory: Path, *macros: str) -> str:
    """Generates, compiles and runs the verifier of `model_path`, and returns its report."""
    shutil.copytree(model_path.parent, build_directory, dirs_exist_ok=True)
    for command in (
        ["spin", *(f"-D{macro}" for macro in macros), "-a", model_path.name],
        ["cc", "-O2", "-w", "-DSAFETY", "-DMEMLIM=8192", "-o", "pan", "pan.c"],
        ["./pan", "-E", "-n", "-m1000000"],
    ):
        process = subprocess.run(
            command, cwd=build_directory, capture_output=True, text=True, check=False
        )
        assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


@pytest.mark.parametrize("model_path", MODEL_PATHS, ids=lambda path: path.stem)
def test_model_has_no_violation(model_path: Path, tmp_path: Path) -> None:
    assert VARIANT_PATTERN.search(model_path.read_text()), "the model declares no variant"
    report = run_verifier(model_path, tmp_path)
    print(report)
    assert "errors: 0" in report
    assert "Search not completed" not in report
    assert "max search depth too small" not in report


@pytest.mark.parametrize(("model_path", "variant"), VARIANTS)
def test_removed_rule_causes_violation(model_path: Path, variant: str, tmp_path: Path) -> None:
    report = run_verifier(model_path, tmp_path, variant)
    assert "assertion violated" in report
    assert "invalid array index" not in report
