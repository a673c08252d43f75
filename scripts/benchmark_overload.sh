#!/usr/bin/env bash
# Builds, and measures what a cluster completes beyond its capacity. --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module overload "$@"
