#!/usr/bin/env bash
# Builds, and times indexes, ranges and sequences. --help lists the options.
source "$(dirname "$0")/common.sh"

build_preset release tessdb index_benchmark
run_benchmark_module indexes "$@"
