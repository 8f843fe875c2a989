#!/bin/bash
# Installs both packages and follows docs/deployment.md, with a server and a truck under their systemd
# units. It changes the system, so run it only in the virtual machine of scripts/test_package.sh.
set -euxo pipefail
exec > /dev/console 2>&1
trap 'journalctl --no-pager -u haul-server -u haul-agent' EXIT
cd "$(mktemp -d)"

wait_until() {
  for _ in $(seq 120); do
    if "$@"; then return 0; fi
    sleep 1
  done
  return 1
}

get_pid() { systemctl show --value -p MainPID "$1"; }

check_privileges() {
  grep -Pq "^Uid:\t$(id -u haul)\t" "/proc/$(get_pid "$1")/status"
  grep -Pq "^CapEff:\t0*$2$" "/proc/$(get_pid "$1")/status"
}

# Queues a file as another user of the group haul.
check_upload() {
  head -c 3000000 /dev/urandom > original
  setpriv --reuid nobody --regid haul --clear-groups \
    sh -c "umask 002 && mkdir -p /var/spool/haul/video && cat > /var/spool/haul/video/$1" < original
  wait_until test ! -e "/var/spool/haul/video/$1"
  haul get --admin 127.0.0.1:7401 --credentials alice --truck truck-17 "video/$1" | cmp - original
}

has_stored_log() { [ "$(systemctl show --value -p NFileDescriptorStore haul-agent)" = 2 ]; }
has_no_stored_log() { ! has_stored_log; }
is_log_saved() { haul get --admin 127.0.0.1:7401 --credentials alice --truck truck-17 "$@" engine.log | cmp - original; }

# The agent is killed before it notices the deletion.
check_deleted_log() {
  printf '[[rule]]\npattern = "*.log"\nfollow = true\n' >> /etc/haul/agent.toml
  systemctl reload haul-agent
  echo sent | tee original > /var/spool/haul/engine.log
  wait_until is_log_saved --partial
  wait_until has_stored_log
  systemctl kill --signal STOP haul-agent
  echo unsent | tee -a original >> /var/spool/haul/engine.log
  rm /var/spool/haul/engine.log
  kill -KILL "$(get_pid haul-agent)"
  wait_until is_log_saved
  wait_until has_no_stored_log
}

dpkg -i /haul.deb
set +x
man haul | grep 'haul credentials renew' > /dev/null
# shellcheck source=/dev/null
source /usr/share/bash-completion/completions/haul
COMP_WORDS=(haul cred)
COMP_CWORD=1
_haul_complete
[ "${COMPREPLY[*]}" = credentials ]
set -x

ip link set lo up
ip netns add truck
ip link add eth0 type veth peer name wwan0 netns truck
ip address add 192.0.2.1/24 dev eth0
ip link set eth0 up
ip -n truck address add 192.0.2.17/24 dev wwan0
ip -n truck link set wwan0 up
mkdir /etc/systemd/system/haul-agent.service.d
printf '[Service]\nNetworkNamespacePath=/run/netns/truck\n' \
  > /etc/systemd/system/haul-agent.service.d/namespace.conf

haul credentials init --dir ca
haul credentials issue --dir ca --role server --name ingest-1 --output ingest-1
haul credentials issue --dir ca --role truck --name truck-17 --output truck-17
haul credentials issue --dir ca --role operator --name alice --output alice
install -d -m 0750 -o haul -g haul /etc/haul/credentials /etc/haul/truck-credentials
install -m 0640 -g haul ingest-1/* /etc/haul/credentials/
install -m 0640 -g haul truck-17/* /etc/haul/truck-credentials/
sed -i 's|/etc/haul/credentials|/etc/haul/truck-credentials|' /etc/haul/agent.toml
printf '[export]\ndirectory = "/var/lib/haul/export"\n' >> /etc/haul/server.toml
install -d -o haul -g haul /var/lib/haul /var/lib/haul/export /var/lib/haul/export/.haul

systemctl enable --now haul-server haul-agent
check_upload first
check_privileges haul-server 2000
check_privileges haul-agent 10002000
server_pid=$(get_pid haul-server)
systemctl reload haul-server haul-agent
check_upload after-reload
[ "$(get_pid haul-server)" = "$server_pid" ]

dpkg -i /haul.deb
[ "$(get_pid haul-server)" != "$server_pid" ]
check_upload after-upgrade
haul status --admin 127.0.0.1:7401 --credentials alice
[ "$(systemctl show --value -p NRestarts haul-server haul-agent | xargs)" = "0 0" ]
check_deleted_log

# A truck changes to the small package. The server continues from a copy of the program.
cp /usr/bin/haul /usr/local/bin/haul
sed 's|/usr/bin/haul|/usr/local/bin/haul|' /usr/lib/systemd/system/haul-server.service \
  > /etc/systemd/system/ingest.service
hash -p /usr/local/bin/haul haul
dpkg -i /haul-truck.deb
dpkg --purge haul
systemctl start ingest
[ "$(readlink "/proc/$(get_pid haul-agent)/exe")" = /usr/bin/haul-truck ]
check_upload with-truck-package

dpkg --purge haul-truck
[ "$(get_pid haul-agent)" = 0 ]
[ ! -e /etc/haul/agent.toml ]
[ "$(get_pid haul-server)" = 0 ]
find /var/lib/haul/export -type f | grep after-reload
[ -e /etc/haul/credentials/key.pem ]
set +x
echo "the package passed"
