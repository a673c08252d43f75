#!/usr/bin/env bash
# Runs clang-format, shellcheck, flake8, mypy and clang-tidy. Changes no source file.
#
# Usage: scripts/lint.sh [format|shell|python|tidy]...
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

list_files() {
  git ls-files -z --cached --others --exclude-standard -- "$@"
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
      jq --raw-output '.[].file | select(contains("/mutation/") | not)' \
        build/lint/compile_commands.json |
        xargs -d '\n' -n 1 -P "$(get_job_count)" clang-tidy -p build/lint --quiet \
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
