#!/bin/bash
# Runs the formatters' checks and the linters on every file that git does not ignore.
# shellcheck disable=SC2317 # The loop at the end calls the functions by name.
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1

list_files() { git ls-files -z --cached --others --exclude-standard -- "$@"; }

check_format() { list_files '*.cc' '*.h' | xargs -0 clang-format-16 --dry-run --Werror; }

check_python_style() { list_files '*.py' | xargs -0 /usr/bin/python3 -m flake8; }

check_python_types() {
  list_files '*.py' ':!:tests/test_*.py' | xargs -0 /usr/bin/python3 -m mypy --no-error-summary \
    --disallow-untyped-defs
}

check_shell_scripts() { list_files '*.sh' .ci/run | xargs -0 shellcheck; }

check_cpp() {
  cmake --preset release > /dev/null &&
    list_files '*.cc' | xargs -0 -P "${JOBS:-$(nproc)}" -n 1 clang-tidy-16 -p build/release \
      --quiet --extra-arg=-Wno-unknown-warning-option 2>&1 | sed '/ warnings* generated\.$/d'
}

exit_code=0
for check in check_format check_python_style check_python_types check_shell_scripts check_cpp; do
  if "$check"; then echo "$check: passed"; else echo "$check: FAILED" && exit_code=1; fi
done
exit $exit_code
