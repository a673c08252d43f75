#!/usr/bin/env bash
# Builds, and measures a primary and its standby at two sites. --help lists the options.
source "$(dirname "$0")/common.sh"

install_packages "${POSTGRES_PACKAGES[@]}"
build_optimized_program
run_benchmark_module standby "$@"
