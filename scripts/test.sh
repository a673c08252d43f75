#!/usr/bin/env bash
# Installs missing packages, builds, and runs the tests: first CTest (unit tests, simulator and
# models), then pytest (real processes). Tests that need root are skipped without it.
#
# Usage: scripts/test.sh [--preset release|debug|asan|tsan] [PYTEST_ARGUMENT...]
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

preset=release
if [[ ${1:-} == --preset ]]; then
  preset=${2:?--preset needs a value}
  shift 2
fi

cd "$PROJECT_DIRECTORY"
install_packages "${BUILD_PACKAGES[@]}" "${TEST_PACKAGES[@]}"
build_preset "$preset"
run_ctest "$preset"
run_pytest "$preset" "$@"
