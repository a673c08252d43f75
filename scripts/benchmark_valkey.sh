#!/usr/bin/env bash
# Builds the load generator for Valkey, and finds the headline figure of a local Valkey Cluster.
# --help lists the options.
source "$(dirname "$0")/common.sh"

install_packages "${VALKEY_PACKAGES[@]}"
build_preset release valkey_bench
run_benchmark_module valkey "$@"
