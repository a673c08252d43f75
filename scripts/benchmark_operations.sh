#!/usr/bin/env bash
# Builds, and times every kind of operation through every kind of call. --help lists the options.
source "$(dirname "$0")/common.sh"

build_preset release tessdb operation_benchmark
run_benchmark_module operations "$@"
