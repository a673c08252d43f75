#!/usr/bin/env bash
# Compares the gateway with PostgreSQL 15 and one synchronous standby, using pgbench.
# --help lists the options.
source "$(dirname "$0")/common.sh"

install_packages "${POSTGRES_PACKAGES[@]}"
build_optimized_program
run_benchmark_module postgres "$@"
