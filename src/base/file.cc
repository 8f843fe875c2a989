#include "base/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>

namespace haul {
namespace {

tl::unexpected<Error> make_file_error(std::string_view operation,
                                      const std::filesystem::path& path) {
  return make_system_error(errno == ENOENT ? ErrorCause::kNotFound : ErrorCause::kFailed,
                           "cannot {} {}", operation, path.native());
}

FileDescriptor open_directory(const std::filesystem::path& path) {
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

bool write_all(const FileDescriptor& file, Bytes content) {
  while (!content.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(file.get(), content.data(), content.size()));
    if (size < 0) return false;
    content = content.subspan(size);
  }
  return true;
}

bool sync_directory(const std::filesystem::path& path) {
  const FileDescriptor directory = open_directory(path);
  return directory.is_valid() && ::fsync(directory.get()) == 0;
}

Expected<FileDescriptor> lock_directory(const std::filesystem::path& path, std::string_view purpose,
                                        std::string_view program) {
  FileDescriptor directory = open_directory(path);
  if (directory.is_valid() && ::flock(directory.get(), LOCK_EX | LOCK_NB) == 0) return directory;
  if (errno == EWOULDBLOCK) {
    return make_error(ErrorCause::kInvalidArgument, "another {} uses the {} directory {:?}",
                      program, purpose, path.native());
  }
  return make_system_error(ErrorCause::kInvalidArgument, "cannot open the {} directory {:?}",
                           purpose, path.native());
}

Expected<std::string> read_file(const std::filesystem::path& path, std::size_t max_size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return make_file_error("open", path);
  std::string content;
  std::array<char, 16 * kKibibyte> block;
  while (const ssize_t size = TEMP_FAILURE_RETRY(::read(file.get(), block.data(), block.size()))) {
    if (size < 0) return make_file_error("read", path);
    content.append(block.data(), size);
    if (content.size() > max_size) {
      return make_error(ErrorCause::kFailed, "{} exceeds the limit of {} bytes", path.string(),
                        max_size);
    }
  }
  return content;
}

Expected<> write_file_atomically(const std::filesystem::path& path, std::string_view content,
                                 mode_t mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_valid()) return make_file_error("create", path);
  if (::fchmod(file.get(), mode) != 0 || !write_all(file, to_bytes(content)) ||
      ::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    auto error = make_file_error("write", path);
    ::unlink(temporary_path.c_str());
    return error;
  }
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (!sync_directory(parent)) return make_file_error("sync", parent);
  return {};
}

}  // namespace haul
