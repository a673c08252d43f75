#!/usr/bin/env bash
# Compares the functions of a rating service on the gateway and on PostgreSQL 15 with one
# synchronous standby, using pgbench. --help lists the options.
source "$(dirname "$0")/common.sh"

install_packages "${POSTGRES_PACKAGES[@]}"
build_optimized_program
run_benchmark_module functions "$@"
