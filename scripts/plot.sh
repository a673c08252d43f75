#!/usr/bin/env bash
# Plots latency over time with the faults marked, or latency against throughput.
# --help lists the options.
source "$(dirname "$0")/common.sh"

install_packages "${PLOT_PACKAGES[@]}"
run_benchmark_module plot "$@"
