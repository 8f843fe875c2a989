#include "truck/agent/io/volume_identity.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <linux/msdos_fs.h>
#include <linux/openat2.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <array>
#include <bit>
#include <memory>

#include "base/sha256.h"
#include "truck/agent/io/posix_spool_file.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

constexpr std::uint32_t kExfatMagic = 0x2011'bab0;

// The parent's entry has the inode number of the directory that a mount covers. That is the same
// one if systemd has bound the directory to itself.
bool is_mount_point(const FileDescriptor& directory, const struct statx& status) {
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_XDEV};
  if (FileDescriptor(
          static_cast<int>(::syscall(SYS_openat2, directory.get(), "..", &how, sizeof(how))))
          .is_valid() ||
      errno != EXDEV)
    return false;
  struct stat parent_status {};
  if (::fstatat(directory.get(), "..", &parent_status, 0) != 0 ||
      parent_status.st_dev != makedev(status.stx_dev_major, status.stx_dev_minor))
    return true;
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(
      ::fdopendir(::openat(directory.get(), "..", O_RDONLY | O_DIRECTORY | O_CLOEXEC)), ::closedir);
  while (const dirent* entry = stream ? ::readdir(stream.get()) : nullptr) {
    if (entry->d_ino != status.stx_ino) continue;
    // The source of a bind mount may be a sibling, which is itself no mount.
    FileDescriptor sibling(static_cast<int>(
        ::syscall(SYS_openat2, ::dirfd(stream.get()), entry->d_name, &how, sizeof(how))));
    return sibling.is_valid();
  }
  return true;
}

}  // namespace

Expected<VolumeIdentity> read_volume_identity(const FileDescriptor& directory,
                                              const std::string& name) {
  struct statfs file_system {};
  struct statx status {};
  if (::fstatfs(directory.get(), &file_system) != 0 ||
      ::statx(directory.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0)
    return upload::make_file_error("stat", name);
  // An id must never change at a reboot, so it omits what derives from a device number.
  const auto type = static_cast<std::uint32_t>(file_system.f_type);
  std::array<std::uint64_t, 5> fields{type};
  if (has_persistent_inodes(type)) {
    fields[1] = status.stx_ino;
    if ((status.stx_mask & STATX_BTIME) != 0) {
      fields[2] = status.stx_btime.tv_sec;
      fields[3] = status.stx_btime.tv_nsec;
    }
    if (type == EXT4_SUPER_MAGIC || type == TMPFS_MAGIC)
      fields[4] = std::bit_cast<std::uint64_t>(file_system.f_fsid);
  } else if (type == MSDOS_SUPER_MAGIC || type == kExfatMagic) {
    std::uint32_t serial_number = 0;
    ::ioctl(directory.get(), FAT_IOCTL_GET_VOLUME_ID, &serial_number);
    fields[1] = serial_number;
    fields[2] = file_system.f_blocks;
  }
  return VolumeIdentity{load_big_endian<std::uint64_t>(compute_sha256(encode(fields)).data()) | 1U,
                        is_mount_point(directory, status), fields[4]};
}

}  // namespace haul::agent
