#!/usr/bin/env bash
# Builds, and measures checkpoints, disk use, cluster recovery and the rejoin of an empty node.
# --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module durability "$@"
