#!/usr/bin/env bash
# Builds, starts a cluster, runs a load and prints how its latency and resource use develop.
# --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module timeline "$@"
