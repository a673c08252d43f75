#!/usr/bin/env bash
# Installs missing packages and builds three Debian packages in build/release: tessdb (the server and
# its commands), libtessdbMAJOR.MINOR (the client library) and libtessdb-dev (its headers).
#
# Usage: scripts/package.sh
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

install_packages "${BUILD_PACKAGES[@]}" "${PACKAGING_PACKAGES[@]}"
build_optimized_program
build_preset release deb
