#!/usr/bin/env bash
# Builds, and measures a steady load and resizing.
# --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module placement "$@"
