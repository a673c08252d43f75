#!/usr/bin/env bash
# Builds, starts a cluster, finds the headline figure, stops the cluster and prints the figure last.
# --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module headline "$@"
