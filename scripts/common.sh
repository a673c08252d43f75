# shellcheck shell=bash
# Sourced by every script: enables strict mode and defines the build helpers.

set -euo pipefail

PROJECT_DIRECTORY=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
# shellcheck source=scripts/packages.sh
source "$PROJECT_DIRECTORY/scripts/packages.sh"

# Prints the comment that follows the calling script's first line, and exits, if $1 asks for help.
handle_help_option() {
  if [[ ${1:-} == -h || ${1:-} == --help ]]; then
    sed -n '2,/^[^#]/s/^# \?//p' "$0"
    exit 0
  fi
}

# Prints $TESSDB_JOBS, or the number of parallel jobs that the cores and 1.5 GiB per job allow.
get_job_count() {
  local core_count memory_job_count
  core_count=$(nproc)
  memory_job_count=$(awk '/^MemAvailable:/ { print int($2 / 1572864) + 1 }' /proc/meminfo)
  echo "${TESSDB_JOBS:-$((core_count < memory_job_count ? core_count : memory_job_count))}"
}

# Usage: build_preset PRESET [TARGET...]. Builds all targets by default. Prints to standard error.
build_preset() {
  local preset=$1
  shift
  install_packages "${BUILD_PACKAGES[@]}"
  if [[ $PROJECT_DIRECTORY/CMakePresets.json -nt $PROJECT_DIRECTORY/build/$preset/build.ninja ]]; then
    cmake -S "$PROJECT_DIRECTORY" --preset "$preset" --log-level=WARNING >&2
  fi
  cmake --build "$PROJECT_DIRECTORY/build/$preset" --parallel "$(get_job_count)" \
    --target "${@:-all}" >&2
}

print_heading() {
  printf '\n== %s\n' "$*" >&2
}

# Usage: run_benchmark_module MODULE [ARGUMENT...]. Replaces the calling script.
run_benchmark_module() {
  install_packages "${HARNESS_PACKAGES[@]}"
  PYTHONPATH=$PROJECT_DIRECTORY exec "$PYTHON" -P -u -m "benchmarks.$1" "${@:2}"
}
