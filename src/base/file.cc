#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>

#include <array>
#include <cstring>

namespace haul {
namespace {

tl::unexpected<Error> make_file_error(std::string_view operation,
                                      const std::filesystem::path& path) {
  const int number = errno;
  return make_error(number == ENOENT ? ErrorKind::kNotFound : ErrorKind::kPermanent,
                    "cannot {} {}: {}", operation, path.string(), std::strerror(number));
}

bool write_all(int descriptor, std::string_view content) {
  while (!content.empty()) {
    const ssize_t size = write(descriptor, content.data(), content.size());
    if (size >= 0) {
      content.remove_prefix(size);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

Expected<> sync_directory(const std::filesystem::path& directory) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_file_error("open", directory);
  const absl::Cleanup close_directory = [descriptor] { close(descriptor); };
  if (fsync(descriptor) != 0) return make_file_error("sync", directory);
  return {};
}

}  // namespace

Expected<std::string> read_file(const std::filesystem::path& path, std::size_t max_size) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_file_error("open", path);
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  std::string content;
  std::array<char, 16384> block;
  while (const ssize_t size = read(descriptor, block.data(), block.size())) {
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return make_file_error("read", path);
    content.append(block.data(), size);
    if (content.size() > max_size) {
      return make_error(ErrorKind::kPermanent, "{} exceeds the limit of {} bytes", path.string(),
                        max_size);
    }
  }
  return content;
}

Expected<> write_file_atomically(const std::filesystem::path& path, std::string_view content,
                                 mode_t mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_file_error("create", path);
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  if (fchmod(descriptor, mode) != 0 || !write_all(descriptor, content) || fsync(descriptor) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    auto error = make_file_error("write", path);
    unlink(temporary_path.c_str());
    return error;
  }
  return sync_directory(path.has_parent_path() ? path.parent_path() : ".");
}

}  // namespace haul
