#!/usr/bin/env bash
# Times statements of a million rows on the gateway and on PostgreSQL 15 with one synchronous
# standby, beside other updates. --help lists the options.
source "$(dirname "$0")/common.sh"

install_packages "${POSTGRES_PACKAGES[@]}"
build_optimized_program
run_benchmark_module large_statements "$@"
