#!/bin/bash
# Runs the formatters' checks and the linters on every file that git does not ignore.
# shellcheck disable=SC2317 # The loop at the end calls the functions by name.
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1

list_files() { git ls-files -z --cached --others --exclude-standard -- "$@"; }

check_format() { list_files '*.cc' '*.h' | xargs -0 clang-format-16 --dry-run --Werror; }

check_python_style() { list_files '*.py' | xargs -0 /usr/bin/python3 -m flake8; }

check_python_types() {
  list_files '*.py' ':!:tests/test_*.py' ':!:tests/fault_record' ':!:tests/reproductions' |
    xargs -0 /usr/bin/python3 -m mypy --no-error-summary --disallow-untyped-defs
}

check_shell_scripts() { list_files '*.sh' .ci/run | xargs -0 shellcheck; }

# NODE_PATH lets a Node.js from elsewhere find the modules of Debian's ESLint.
check_javascript() {
  list_files '*.js' | NODE_PATH=/usr/share/nodejs xargs -0 eslint -c src/admin/console/eslintrc.yml
}

# As strict as scripts/plant_bugs.sh, which is too slow for CI: the context lines must match.
check_planted_bugs() {
  local path result=0
  for path in tests/planted_bugs/*.patch; do
    git apply --check "$path" || { echo "$path no longer applies" && result=1; }
  done
  return "$result"
}

# clang-tidy reports an unused one only in its main file, and so in no file of a unity source.
check_using_declarations() {
  local path name result=0
  while IFS=: read -r path name; do
    name=${name##*:} name=${name%;}
    if [ "$(sed 's|//.*||' "$path" | grep -cw "$name")" -lt 2 ]; then
      echo "$path: the using-declaration of $name is unused" && result=1
    fi
  done < <(list_files '*.cc' | xargs -0 grep -HoE '^using [a-zA-Z_0-9:]+::\w+;')
  return "$result"
}

run_clang_tidy() {
  clang-tidy-16 --quiet --extra-arg=-Wno-unknown-warning-option "$@" 2>&1 |
    sed '/ warnings* generated\.$/d'
  return "${PIPESTATUS[0]}"
}

# Most of clang-tidy's time goes to the headers, so it first tries several files as one source.
# Names in unnamed namespaces can collide there; only a finding in a single file counts.
check_unity_source() {
  local files warning_flag=-w
  # The tests must also pass clang's warnings. Joining files causes spurious ones of -Wshadow.
  if [[ $1 == *_test.dir/* || $1 == *_testing.dir/* ]]; then warning_flag=-Wno-shadow; fi
  if [[ $1 != */Unity/* ]]; then
    run_clang_tidy -p build/lint-unity "$1"
  elif ! run_clang_tidy -p build/lint-unity --checks=-bugprone-suspicious-include \
    --extra-arg="$warning_flag" "$1" > /dev/null; then
    mapfile -t files < <(sed -n 's/^#include "\(.*\)"$/\1/p' "$1")
    run_clang_tidy -p build/lint "${files[@]}"
  fi
}
export -f run_clang_tidy check_unity_source

check_cpp() {
  cmake --preset release -B build/lint > /dev/null &&
    cmake --preset release -B build/lint-unity -DCMAKE_UNITY_BUILD=ON > /dev/null &&
    sed -n 's/^ *"file": "\(.*\)",*$/\1/p' build/lint-unity/compile_commands.json |
    xargs -d '\n' -P "${JOBS:-$(nproc)}" -n 1 bash -c 'check_unity_source "$@"' bash
}

exit_code=0
for check in check_format check_python_style check_python_types check_shell_scripts \
  check_javascript check_planted_bugs check_using_declarations check_cpp; do
  if "$check"; then echo "$check: passed"; else echo "$check: FAILED" && exit_code=1; fi
done
exit $exit_code
