#!/usr/bin/env bash
# Builds, and measures the consumers of the change stream. --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
run_benchmark_module subscription "$@"
