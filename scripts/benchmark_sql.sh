#!/usr/bin/env bash
# Measures the telco workload and queries of many keys through the gateway, using pgbench.
# --help lists the options.
source "$(dirname "$0")/common.sh"

install_packages "${POSTGRES_PACKAGES[@]}"
build_optimized_program
run_benchmark_module sql "$@"
