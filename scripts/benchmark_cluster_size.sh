#!/usr/bin/env bash
# Builds, and measures control traffic, connections, memory and view changes by cluster size.
# --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module cluster_size "$@"
