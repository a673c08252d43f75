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

# Usage: get_job_count [MEMORY_DIVISOR]. Prints $TESSDB_JOBS, or the number of parallel jobs that the
# cores and 1.5 GiB per job allow, given the available memory divided by MEMORY_DIVISOR.
# shellcheck disable=SC2120  # .ci/run passes the argument.
get_job_count() {
  local core_count memory_job_count
  core_count=$(nproc)
  memory_job_count=$(awk -v divisor="${1:-1}" \
    '/^MemAvailable:/ { print int($2 / divisor / 1572864) + 1 }' /proc/meminfo)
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

# Usage: run_ctest PRESET [CTEST_ARGUMENT...]
run_ctest() {
  ctest --test-dir "$PROJECT_DIRECTORY/build/$1" --parallel "$(get_job_count)" \
    --output-on-failure --no-tests=error --timeout 2400 "${@:2}"
}

# Usage: run_pytest PRESET CORES_PER_WORKER [PYTEST_ARGUMENT...]. Each worker runs a cluster.
run_pytest() {
  local worker_count=$(($(get_job_count) / $2))
  TESSDB_BUILD_DIRECTORY=$PROJECT_DIRECTORY/build/$1 \
    "$PYTHON" -m pytest --numprocesses "$((worker_count > 1 ? worker_count : 0))" "${@:3}"
}

list_fuzz_targets() {
  find "$PROJECT_DIRECTORY/src" -name '*_fuzz.cpp' -exec basename --suffix=.cpp {} + | sort
}

# Builds build/release/tessdb twice: first to record a profile of the workloads, and then optimized
# for it. Does nothing if the sources are those of the last such build.
build_optimized_program() {
  local directory=$PROJECT_DIRECTORY/build/release source_hash
  source_hash=$(find "$PROJECT_DIRECTORY"/{src,include} -type f -print0 | sort -z |
    xargs -0 cat | sha256sum)
  if [[ ! -f $directory/profile_hash || $(<"$directory/profile_hash") != "$source_hash" ]]; then
    install_packages "${BUILD_PACKAGES[@]}" "${HARNESS_PACKAGES[@]}"
    mkdir -p "$directory"
    find "$directory" '(' -name '*.gcda' -o -name profile_hash ')' -delete
    # A failure must not leave later builds instrumented.
    trap 'set_profile_step ""' EXIT
    set_profile_step generate
    build_preset release tessdb
    (TESSDB_BUILD_DIRECTORY=$directory run_benchmark_module training) >&2
    set_profile_step use
    trap - EXIT
    echo "$source_hash" >"$directory/profile_hash"
  fi
  build_preset release tessdb
}

set_profile_step() {
  cmake -S "$PROJECT_DIRECTORY" --preset release --log-level=WARNING -DTESSDB_PROFILE="$1" >&2
}

print_heading() {
  printf '\n== %s\n' "$*" >&2
}

# Usage: run_benchmark_module MODULE [ARGUMENT...]. Replaces the calling script.
run_benchmark_module() {
  install_packages "${HARNESS_PACKAGES[@]}"
  PYTHONPATH=$PROJECT_DIRECTORY exec "$PYTHON" -P -u -m "benchmarks.$1" "${@:2}"
}
