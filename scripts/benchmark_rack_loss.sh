#!/usr/bin/env bash
# Builds, and checks that no commit is lost when one rack is absent and the other data nodes die.
# --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
build_preset release tessdb_history
run_benchmark_module rack_loss "$@"
