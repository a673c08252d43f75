#!/usr/bin/env bash
# Runs clang-format, shellcheck, flake8, mypy and clang-tidy. Changes no source file.
#
# With TESSDB_LINT_BASE set to a commit, clang-tidy reads only the components that differ from it.
#
# Usage: scripts/lint.sh [format|shell|python|tidy]...
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

list_files() {
  git ls-files -z --cached --others --exclude-standard -- "$@"
}

# Prints the translation units for clang-tidy, which are in the build directories of their components.
list_tidy_units() {
  local unit component
  jq --raw-output '.[].file | select(contains("/mutation/") | not)' build/lint/compile_commands.json |
    while read -r unit; do
      component=${unit#*/build/lint/}
      if [[ -z ${TESSDB_LINT_BASE:-} ]] ||
        ! git diff --quiet "$TESSDB_LINT_BASE" -- "${component%/CMakeFiles/*}"; then
        echo "$unit"
      fi
    done
}

run_check() {
  case $1 in
    format)
      list_files '*.cpp' '*.h' | xargs -0 clang-format --dry-run --Werror
      ;;
    shell)
      list_files '*.sh' .ci/run | xargs -0 shellcheck
      ;;
    python)
      list_files '*.py' | xargs -0 "$PYTHON" -m flake8
      list_files '*.py' ':!tests/' | xargs -0 "$PYTHON" -m mypy
      ;;
    tidy)
      # Each component is one translation unit, so its headers are analyzed once.
      cmake --preset lint --log-level=WARNING >/dev/null
      list_tidy_units |
        xargs --no-run-if-empty -d '\n' -n 1 -P "$(get_job_count)" clang-tidy -p build/lint --quiet \
          2> >(grep -v 'warnings\? generated' >&2)
      ;;
    *)
      echo "check is \"$1\"; expected format, shell, python or tidy" >&2
      exit 2
      ;;
  esac
}

cd "$PROJECT_DIRECTORY"
install_packages "${BUILD_PACKAGES[@]}" "${LINT_PACKAGES[@]}"
(($# > 0)) || set -- format shell python tidy
for check in "$@"; do
  print_heading "Lint: $check"
  run_check "$check"
done
