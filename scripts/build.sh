#!/usr/bin/env bash
# Installs missing packages and builds build/release/tessdb.
#
# Usage: scripts/build.sh [TARGET...]
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

build_preset release "${@:-tessdb}"
