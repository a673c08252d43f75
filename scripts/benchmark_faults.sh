#!/usr/bin/env bash
# Builds, and measures stalls, late requests and recovery times of faults under load.
# --help lists the options.
source "$(dirname "$0")/common.sh"

build_optimized_program
build_preset release tessdb_next_version
run_benchmark_module faults "$@"
