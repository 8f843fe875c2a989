#!/bin/bash
# Boots a minimal Debian 12 without a network in QEMU, and there runs packaging/check_package.sh on
# the packages of scripts/build_package.sh. Needs root, amd64, mmdebstrap and qemu-system-x86.
set -euo pipefail
cd "$(dirname "$0")/.."
package=$(echo "$PWD"/build/package/haul_*_amd64.deb)
work_directory=$PWD/build/package-test
root=$work_directory/root

# The image has the package's declared dependencies, and no others that haul could rely on.
dependencies=$(dpkg-deb -f "$package" Depends | sed 's/ *([^)]*)//g; s/ *|[^,]*//g; s/ //g')
if [ "$(cat "$work_directory/dependencies" 2> /dev/null)" != "$dependencies" ]; then
  rm -rf "$work_directory"
  mkdir -p "$work_directory"
  mmdebstrap --variant=apt \
    --include="linux-image-cloud-amd64,systemd-sysv,udev,iproute2,man-db,$dependencies" \
    bookworm "$root"
  echo "$dependencies" > "$work_directory/dependencies"
fi

install "$package" "$root/haul.deb"
install build/package/haul-truck_*_amd64.deb "$root/haul-truck.deb"
install packaging/check_package.sh "$root/"
rm -f "$work_directory/disk.img"
mke2fs -q -t ext4 -d "$root" "$work_directory/disk.img" 3G
timeout 1800 qemu-system-x86_64 -cpu max -m 2G -nic none -nographic -no-reboot \
  -kernel "$root"/boot/vmlinuz-* -initrd "$root"/boot/initrd.img-* \
  -drive "file=$work_directory/disk.img,format=raw,if=virtio" \
  -append "root=/dev/vda rw console=ttyS0 quiet panic=-1 systemd.run=/check_package.sh \
           systemd.run_success_action=poweroff systemd.run_failure_action=poweroff" \
  < /dev/null | tee "$work_directory/console.log"
grep -q 'the package passed' "$work_directory/console.log"
