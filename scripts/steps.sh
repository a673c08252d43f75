# shellcheck shell=bash
# Sourced after common.sh. Runs the steps of a test script, some of them in the background. A failed
# step does not stop the others; finish_steps reports it.

# Background steps of all scripts hold a shared lock on this file.
BACKGROUND_LOCK=$PROJECT_DIRECTORY/build/background.lock

# pytest appends the tracebacks of failed tests, also those of nested scripts.
if [[ -z ${TESSDB_FAILURE_LOG:-} ]]; then
  export TESSDB_FAILURE_LOG=$PROJECT_DIRECTORY/build/failures.log
  mkdir -p "$PROJECT_DIRECTORY/build"
  : >"$TESSDB_FAILURE_LOG"
fi

declare -A background_pids=()
failed_steps=()

# Usage: run_step COMMAND.... The first failed command of a function ends the step.
run_step() {
  print_heading "$* (at $SECONDS s)"
  set +e
  (
    set -e
    "$@"
  )
  # shellcheck disable=SC2181  # As a condition, the subshell would ignore `set -e`.
  (($? == 0)) || failed_steps+=("$*")
  set -e
}

# Usage: start_background_step NAME COMMAND.... Runs in its own process group, and only on cores
# that nothing else needs, so COMMAND must not depend on its speed. The output is in build/NAME.log.
start_background_step() {
  local lock_descriptor
  exec {lock_descriptor}>"$BACKGROUND_LOCK"
  flock --shared "$lock_descriptor"
  set -m
  (
    chrt --idle --pid 0 "$BASHPID"
    print_heading "${*:2} (at $SECONDS s)"
    "${@:2}" {lock_descriptor}>&-
    print_heading "Finished $1 at $SECONDS s"
  ) </dev/null &>"$PROJECT_DIRECTORY/build/$1.log" &
  background_pids[$1]=$!
  set +m
  exec {lock_descriptor}>&-
}

# Usage: wait_for_background_steps [NAME...]. Prints the output of these steps, by default of all.
wait_for_background_steps() {
  local name
  (($# > 0)) || set -- "${!background_pids[@]}"
  for name in "$@"; do
    wait "${background_pids[$name]}" || failed_steps+=("$name")
    unset "background_pids[$name]"
    cat "$PROJECT_DIRECTORY/build/$name.log"
  done
}

# Also waits for the background steps of a calling script.
wait_for_idle_cores() {
  wait_for_background_steps
  flock "$BACKGROUND_LOCK" true
}

# Waits for the background steps, and exits with 1 if any step has failed.
finish_steps() {
  wait_for_background_steps
  if ((${#failed_steps[@]} > 0)); then
    cat "$TESSDB_FAILURE_LOG" >&2
    printf 'FAILED: %s\n' "${failed_steps[@]}" >&2
    exit 1
  fi
  print_heading "$0 passed in $SECONDS s"
}

stop_background_steps() {
  local pid
  for pid in "${background_pids[@]}"; do
    kill -- "-$pid" 2>/dev/null || true
  done
}
trap stop_background_steps EXIT
