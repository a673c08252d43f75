#!/usr/bin/env bash
# Installs missing packages and builds the Debian package build/release/tessdb_VERSION_ARCH.deb.
#
# Usage: scripts/package.sh
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

install_packages "${BUILD_PACKAGES[@]}" "${PACKAGING_PACKAGES[@]}"
build_optimized_program
build_preset release deb
