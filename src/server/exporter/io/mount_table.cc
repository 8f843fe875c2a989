#include "server/exporter/io/mount_table.h"

#include <absl/strings/str_split.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

namespace haul::exporter {
namespace {

using namespace std::string_view_literals;

// A container's overlay is discarded with the container.
constexpr std::array kVolatileTypes{"tmpfs"sv, "ramfs"sv, "devtmpfs"sv, "hugetlbfs"sv, "overlay"sv};
constexpr std::array kNetworkTypes{"nfs"sv,    "nfs4"sv, "cifs"sv,   "smb3"sv,          "ceph"sv,
                                   "lustre"sv, "gpfs"sv, "beegfs"sv, "fuse.glusterfs"sv};

// See proc(5). The type follows a variable number of fields and a separator.
constexpr std::size_t kRootIndex = 3;
constexpr std::size_t kMountPointIndex = 4;
constexpr std::string_view kSeparator = "-";

constexpr int kMaxFstabLineSize = 16 * 1024;

// A bind mount need not change the device.
bool is_boot_mount(const mntent& entry) {
  return std::ranges::none_of(std::array{"noauto", "bind", "rbind"}, [&](const char* option) {
    return ::hasmntopt(&entry, option) != nullptr;
  });
}

// Resolves the symbolic links of the parent, but only if the result can contain `directory`: any
// access to the path of an unrelated network file system may block.
std::filesystem::path resolve_mount_point(const mntent& entry,
                                          const std::filesystem::path& directory) {
  std::filesystem::path path =
      (std::filesystem::path(entry.mnt_dir) / "").lexically_normal().parent_path();
  if (!path.is_absolute() || std::count(directory.begin(), directory.end(), path.filename()) == 0)
    return path;
  std::error_code error;
  const std::filesystem::path parent = std::filesystem::canonical(path.parent_path(), error);
  return error ? path : parent / path.filename();
}

}  // namespace

Expected<> check_durable_mount(std::string_view mount_table, std::uint64_t mount_id,
                               bool is_mount_root) {
  const std::string line_prefix = fmt::format("{} ", mount_id);
  const std::vector<std::string> lines = absl::StrSplit(std::string(mount_table), '\n');
  for (const std::string& line : lines) {
    if (!line.starts_with(line_prefix)) continue;
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const std::size_t type_index = std::ranges::find(fields, kSeparator) - fields.begin() + 1;
    if (type_index <= kMountPointIndex || type_index >= fields.size()) break;
    const std::string& type = fields[type_index];
    if (std::ranges::count(kVolatileTypes, type) > 0) {
      return make_error(ErrorCause::kUnavailable, "is on {}, which is not persistent", type);
    }
    if (std::ranges::count(kNetworkTypes, type) > 0) return {};
    // A bind mount of a subdirectory, as containers and systemd make, has another root than "/".
    if (is_mount_root && fields[kRootIndex] == "/") return {};
    return make_error(ErrorCause::kUnavailable,
                      "is a subdirectory of the {} file system at {}, and may be a mount point "
                      "with nothing mounted",
                      type, fields[kMountPointIndex]);
  }
  return make_error(ErrorCause::kUnavailable, "has mount_id={}, which is not in the mount table",
                    mount_id);
}

Expected<> check_boot_mounts(const std::filesystem::path& fstab_path,
                             const std::filesystem::path& directory, dev_t device) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(fstab_path.c_str(), "re"),
                                                    &::endmntent);
  std::array<char, kMaxFstabLineSize> line{};
  mntent entry{};
  while (table && ::getmntent_r(table.get(), &entry, line.data(), kMaxFstabLineSize) != nullptr) {
    const std::filesystem::path mount_point = resolve_mount_point(entry, directory);
    struct stat parent {};
    if (is_boot_mount(entry) && mount_point.is_absolute() && mount_point.has_relative_path() &&
        (directory / "").native().starts_with((mount_point / "").native()) &&
        ::stat(mount_point.parent_path().c_str(), &parent) == 0 && parent.st_dev == device) {
      return make_error(
          ErrorCause::kUnavailable,
          "belongs to {}, which is in {} but not mounted; mount it, or remove that line",
          mount_point.native(), fstab_path.native());
    }
  }
  return {};
}

}  // namespace haul::exporter
