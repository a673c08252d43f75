#!/usr/bin/env bash
# Builds, and measures what a slow disk, link or CPU costs each group. --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module slow_machines "$@"
