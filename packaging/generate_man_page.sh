#!/bin/bash
# Prints haul(1), with the --help text of every command. The arguments run the haul program.
set -euo pipefail
program=("$@")

print_command() {
  local help subcommands subcommand
  help=$("${program[@]}" "$@" --help)
  subcommands=$(sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\).*/\1/p' <<< "$help")
  if [ $# -gt 0 ]; then
    printf '.SS "haul %s"\n' "$*"
    # Each option becomes a tagged paragraph; CLI11 starts its description in column 31.
    awk '
      { gsub(/\\/, "\\e"); gsub(/-/, "\\-") }
      /^Usage:/ { sub(/^Usage: [^ ]*/, "haul"); print ".PP\n.B " $0; next }
      /^Example:/ { print ".PP\nExample:\n.IP"; is_example = 1; next }
      /^(Options|Positionals|Subcommands):|^ *$|^  \\-h,/ { next }
      is_example || /^[^ ]|^   / { sub(/^ +/, ""); print "\\&" $0; next }
      { sub(/^  /, ""); sub(/  +/, "\\fR\n\\\\\\&"); print ".TP\n\\fB" $0 "\\fR" }
    ' <<< "$help"
  fi
  for subcommand in $subcommands; do print_command "$@" "$subcommand"; done
}

cat << EOF
.TH HAUL 1 $(date -u -d "@${SOURCE_DATE_EPOCH:-$(date +%s)}" +%F) "$("${program[@]}" --version)"
.nh
.ad l
.SH NAME
haul \- durable file uploads over Multipath TCP
.SH SYNOPSIS
.B haul
.I command
.RI [ options ]
.SH DESCRIPTION
A truck uploads files over all of its links at once, and an ingest server reports a byte as saved
only when it is on disk. Trucks, servers and operators authenticate with certificates of one
authority.
.SH COMMANDS
$(print_command)
.SH SIGNALS
.BR "haul serve" " and " "haul agent"
reload their configuration and credentials on SIGHUP, and stop cleanly on SIGTERM.
.SH EXIT STATUS
0 on success, 1 on a permanent failure, 2 on a usage or configuration error, 3 if something was not
found, and 75 on a temporary failure.
.SH FILES
.IR /etc/haul/server.toml " and " /etc/haul/agent.toml
configure the systemd units haul\-server and haul\-agent. The manual is in
.IR /usr/share/doc/haul .
EOF
