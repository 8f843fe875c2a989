#include "server/exporter/io/mount_table.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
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

}  // namespace haul::exporter
