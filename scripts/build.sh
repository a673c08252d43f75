#!/usr/bin/env bash
# Installs missing packages and builds build/release/tessdb, optimized with a profile of the
# workloads. With targets, it builds those once and records no new profile.
#
# Usage: scripts/build.sh [TARGET...]
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

if (($# == 0)); then
  build_optimized_program
else
  build_preset release "$@"
fi
