#!/usr/bin/env bash
# Compares the gateway with PostgreSQL 15 and one synchronous standby, using pgbench and sysbench.
# --help lists the options.
source "$(dirname "$0")/common.sh"

install_packages "${POSTGRES_PACKAGES[@]}" sysbench
build_optimized_program
run_benchmark_module postgres "$@"
