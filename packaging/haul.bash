# shellcheck shell=bash
# Bash completion for haul. The candidates come from --help, so they match the installed version.

_haul_complete() {
  local current=${COMP_WORDS[COMP_CWORD]} previous=${COMP_WORDS[COMP_CWORD - 1]}
  local help subcommands word candidates command=("${COMP_WORDS[0]}")
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}" ""; do
    help=$("${command[@]}" --help 2> /dev/null)
    subcommands=$(sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\).*/\1/p' <<< "$help")
    if [ -z "$word" ] || ! grep -qxF -- "$word" <<< "$subcommands"; then break; fi
    command+=("$word")
  done

  if [[ $current == -* ]]; then
    candidates=$(grep -oE '^  (-[a-z],)?--[a-z0-9-]+' <<< "$help" | grep -oE -- '--.*')
  elif [[ $previous =~ ^--[a-z0-9-]+$ ]]; then
    candidates=$(sed -n "s/^  $previous [^ {]*{\([^}]*\)}.*/\1/p" <<< "$help" | tr , ' ')
  else
    candidates=$subcommands
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

complete -o default -F _haul_complete haul
