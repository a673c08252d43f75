#!/usr/bin/env bash
# The quick check before a commit: the linters, with clang-tidy on the changed components only, the
# unit tests, the simulator's scenarios, 200 seeds, and the tests that are marked `sanitizer`.
# PYTEST_ARGUMENTs, such as tests/gateway, select other tests with real processes instead.
#
# Usage: scripts/check.sh [PYTEST_ARGUMENT...]
source "$(dirname "$0")/common.sh"
source "$(dirname "$0")/steps.sh"
handle_help_option "$@"

run_simulations() {
  run_ctest check --label-regex simulation --exclude-regex 'mutant|sim_(seeds|144|test_[A-Z])'
  build/check/tessdb_sim --seed 1 --count 200 --jobs "$(get_job_count)"
}

cd "$PROJECT_DIRECTORY"
(($# > 0)) || set -- -m sanitizer
install_packages "${BUILD_PACKAGES[@]}" "${TEST_PACKAGES[@]}" "${LINT_PACKAGES[@]}"
TESSDB_LINT_BASE=${TESSDB_LINT_BASE:-HEAD} start_background_step lint scripts/lint.sh
build_preset check
run_step run_ctest check --label-exclude simulation
start_background_step simulation run_simulations
run_step run_pytest check 2 --timing=exclude "$@"
finish_steps
