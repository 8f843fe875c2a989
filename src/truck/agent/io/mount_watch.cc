#include "truck/agent/io/mount_watch.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/epoll.h>

#include <fstream>

namespace haul::agent {
namespace {

constexpr const char* kMountTablePath = "/proc/self/mountinfo";

// As the mount table spells the start of a path below `directory`.
std::string make_mount_prefix(const std::filesystem::path& directory) {
  std::error_code error;
  return ' ' +
         absl::StrReplaceAll((std::filesystem::weakly_canonical(directory, error) / "").native(),
                             {{" ", "\\040"}, {"\t", "\\011"}, {"\n", "\\012"}, {"\\", "\\134"}});
}

}  // namespace

MountWatch::MountWatch(runtime::EventLoop& loop, const std::filesystem::path& spool_directory,
                       std::function<void()> change_handler)
    : prefix_(make_mount_prefix(spool_directory)),
      table_(::open(kMountTablePath, O_RDONLY | O_CLOEXEC)),
      mounts_(read_mounts()) {
  if (!table_.is_valid()) return;
  registration_ = loop.watch_descriptor(
      table_.get(), EPOLLPRI, [this, change_handler = std::move(change_handler)](std::uint32_t) {
        const std::vector<std::string> old_mounts = std::exchange(mounts_, read_mounts());
        if (mounts_ != old_mounts) change_handler();
      });
}

std::vector<std::string> MountWatch::read_mounts() const {
  std::vector<std::string> mounts;
  std::ifstream table(kMountTablePath);
  for (std::string line; std::getline(table, line);) {
    if (line.find(prefix_) != std::string::npos) mounts.push_back(line);
  }
  return mounts;
}

}  // namespace haul::agent
