#!/usr/bin/env bash
# Installs missing packages, builds, and runs the tests: the unit tests, then those with real
# processes beside the simulator, and last those that assert a time. Tests that need root are skipped
# without it.
#
# Usage: scripts/test.sh [--preset check|release|debug|asan|tsan] [PYTEST_ARGUMENT...]
source "$(dirname "$0")/common.sh"
source "$(dirname "$0")/steps.sh"
handle_help_option "$@"

preset=check
if [[ ${1:-} == --preset ]]; then
  preset=${2:?--preset needs a value}
  shift 2
fi

cd "$PROJECT_DIRECTORY"
install_packages "${BUILD_PACKAGES[@]}" "${TEST_PACKAGES[@]}"
build_preset "$preset"
run_step run_ctest "$preset" --label-exclude simulation
start_background_step simulation run_ctest "$preset" --label-regex simulation
run_step run_pytest "$preset" 2 --timing=exclude "$@"
wait_for_idle_cores
run_step run_pytest "$preset" 4 --timing=only "$@"
finish_steps
