#!/bin/bash
# A compiler launcher for CMake's unity builds, which parse the headers once for several files.
#
#   scripts/compile_unity_source.sh COMPILER FLAG... -o OBJECT -c SOURCE
#
# Two files may define the same name in an unnamed namespace. If a unity source fails to compile,
# its files are therefore compiled separately and linked into OBJECT. See journal/ci-cost.md.
set -euo pipefail

command=("${@:1:$#-4}")
object=${*: -3:1}
source=${*: -1}
if [[ $source != */Unity/* ]]; then exec "$@"; fi
# Joining files causes spurious warnings, such as -Wshadow. The release build reports the real ones.
if "$@" -w -Wfatal-errors 2> /dev/null; then exit 0; fi

echo "compiling the files of $source separately"
parts=()
while read -r file; do
  parts+=("$object.${#parts[@]}.o")
  "${command[@]}" -o "${parts[-1]}" -c "$file"
done < <(sed -n 's/^#include "\(.*\)"$/\1/p' "$source")
ld --relocatable -o "$object" "${parts[@]}"
rm "${parts[@]}"
# Writes the dependency file for all parts.
"${command[@]}" -w -E -o /dev/null "$source"
