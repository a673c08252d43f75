#!/usr/bin/env bash
# Builds, and compares many clients with few. --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module many_clients "$@"
