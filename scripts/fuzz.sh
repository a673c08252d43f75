#!/usr/bin/env bash
# Builds the libFuzzer targets and runs each for SECONDS (default 60), in parallel. Corpora, logs
# and failing inputs stay in build/fuzz/runs/TARGET, and later runs continue from the corpus.
# TESSDB_FAULT_SEED (default 1) seeds the mutations; 0 chooses a random seed.
#
# Usage: scripts/fuzz.sh [SECONDS [TARGET...]]
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

# Usage: run_fuzzer SECONDS TARGET
run_fuzzer() {
  local run_directory=build/fuzz/runs/$2
  mkdir -p "$run_directory/corpus"
  if "build/fuzz/$2" -max_total_time="$1" -timeout=60 -seed="${TESSDB_FAULT_SEED:-1}" \
    -artifact_prefix="$run_directory/" \
    "$run_directory/corpus" &>"$run_directory/log"; then
    echo "$2: $(tail -n 1 "$run_directory/log")"
  else
    tail -n 60 "$run_directory/log"
    echo "$2: FAILED; see $run_directory"
    return 1
  fi
}
export -f run_fuzzer

cd "$PROJECT_DIRECTORY"
duration_seconds=${1:-60}
targets=("${@:2}")
if ((${#targets[@]} == 0)); then
  mapfile -t targets < <(list_fuzz_targets)
fi

install_packages "${BUILD_PACKAGES[@]}" "${FUZZ_PACKAGES[@]}"
build_preset fuzz "${targets[@]}"
printf '%s\n' "${targets[@]}" |
  xargs -n 1 -P "$(get_job_count)" bash -c 'run_fuzzer "$@"' run_fuzzer "$duration_seconds"
