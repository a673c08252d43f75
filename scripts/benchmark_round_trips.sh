#!/usr/bin/env bash
# Builds, and measures the latency on delayed links with costly packets. --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module round_trips "$@"
