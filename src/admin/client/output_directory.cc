#include "admin/client/output_directory.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "admin/client/output_paths.h"
#include "base/file.h"

namespace haul::admin {
namespace {

constexpr std::size_t kReadSize = kMebibyte;
constexpr std::size_t kMaxChecksumFileSize = kGibibyte;
constexpr std::size_t kChecksumPrefixSize = 2 * sizeof(Sha256Digest) + 2;

// The directory that contains `path`. Sets errno if it is invalid.
FileDescriptor open_parent(const FileDescriptor& root, const std::string& path,
                           bool should_create) {
  FileDescriptor directory(::fcntl(root.get(), F_DUPFD_CLOEXEC, 0));
  for (std::size_t start = 0, end = path.find('/');
       end != std::string::npos && directory.is_valid();
       start = end + 1, end = path.find('/', start)) {
    const std::string name = path.substr(start, end - start);
    const auto open_child = [&] {
      return ::openat(directory.get(), name.c_str(),
                      O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    };
    int child = open_child();
    if (child < 0 && errno == ENOENT && should_create &&
        (::mkdirat(directory.get(), name.c_str(), 0777) == 0 || errno == EEXIST))
      child = open_child();
    directory = FileDescriptor(child);
  }
  return directory;
}

const char* get_base_name(const std::string& path) { return &path[path.rfind('/') + 1]; }

std::optional<std::uint64_t> read_regular_size(const FileDescriptor& file) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return status.st_size;
}

// Passes the content of `file`, which has about `size` bytes, to `consume`. Sets errno on failure.
bool read_content(const FileDescriptor& file, std::uint64_t size, const auto& consume) {
  Buffer buffer(std::min<std::uint64_t>(size, kReadSize));
  while (true) {
    const ssize_t count = ::read(file.get(), buffer.data(), buffer.size());
    if (count <= 0) return count == 0;
    consume(Bytes(buffer).first(count));
  }
}

// As sha256sum(1) writes it: an initial backslash marks an escaped path.
std::string format_checksum_line(const std::string& path, const Sha256Digest& digest) {
  const std::string text =
      absl::StrReplaceAll(path, {{"\\", "\\\\"}, {"\n", "\\n"}, {"\r", "\\r"}});
  return fmt::format("{}{}  {}", text == path ? "" : "\\", to_hex(digest), text);
}

std::string get_escaped_path(const std::string& line) {
  return line.substr(std::min(line.size(), kChecksumPrefixSize + (line.starts_with('\\') ? 1 : 0)));
}

}  // namespace

Expected<OutputDirectory> OutputDirectory::open(const std::filesystem::path& path) {
  std::error_code error;  // lock_directory() reports it.
  std::filesystem::create_directories(path, error);
  Expected<FileDescriptor> root = lock_directory(path, "output", "download");
  HAUL_TRY(root);
  FileDescriptor partial_directory =
      open_parent(*root, fmt::format("{}/", kPartialDirectoryName), /*should_create=*/true);
  if (!partial_directory.is_valid()) {
    return make_system_error(ErrorCause::kInvalidArgument, "cannot create {:?}",
                             (path / kPartialDirectoryName).native());
  }
  return OutputDirectory(path, std::move(*root), std::move(partial_directory));
}

bool OutputDirectory::has_file(const std::string& path, std::uint64_t size,
                               const Sha256Digest& digest) const {
  const FileDescriptor file(::openat(open_parent(root_, path, /*should_create=*/false).get(),
                                     get_base_name(path),
                                     O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  Sha256State hash;
  return read_regular_size(file) == size &&
         read_content(file, size, [&](Bytes bytes) { hash.update(bytes); }) &&
         hash.compute_digest() == digest;
}

auto OutputDirectory::open_partial_file(const std::string& name) const -> Expected<File> {
  File file{FileDescriptor(::openat(partial_directory_.get(), name.c_str(),
                                    O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666))};
  const auto size = file.descriptor.is_valid() ? read_regular_size(file.descriptor) : std::nullopt;
  if (size && read_content(file.descriptor, *size, [&](Bytes bytes) { file.hash.update(bytes); }))
    return file;
  return make_system_error(ErrorCause::kFailed, "cannot open {:?}",
                           (path_ / kPartialDirectoryName / name).native());
}

void OutputDirectory::remove_partial_file(const std::string& name) const {
  ::unlinkat(partial_directory_.get(), name.c_str(), 0);
}

Expected<> OutputDirectory::publish_file(const std::string& name, const std::string& path) const {
  const FileDescriptor parent = open_parent(root_, path, /*should_create=*/true);
  if (parent.is_valid() &&
      ::renameat(partial_directory_.get(), name.c_str(), parent.get(), get_base_name(path)) == 0)
    return {};
  return make_system_error(ErrorCause::kFailed, "cannot create {:?}", (path_ / path).native());
}

Expected<> OutputDirectory::finish(const std::map<std::string, Sha256Digest>& digests) const {
  const std::string name(kChecksumFileName);
  const std::string old_text =
      is_symlink(path_ / name) ? "" : read_file(path_ / name, kMaxChecksumFileSize).value_or("");
  std::map<std::string, std::string> lines;
  for (const absl::string_view line : absl::StrSplit(old_text, '\n', absl::SkipEmpty()))
    lines[get_escaped_path(std::string(line))] = std::string(line);
  for (const auto& [path, digest] : digests) {
    const std::string line = format_checksum_line(path, digest);
    lines[get_escaped_path(line)] = line;
  }
  std::string text;
  for (const auto& [path, line] : lines) text += line + '\n';
  remove_partial_file(name);
  const Expected<File> file = open_partial_file(name);
  HAUL_TRY(file);
  if (!write_all(file->descriptor, to_bytes(text)) || ::syncfs(root_.get()) != 0)
    return make_system_error(ErrorCause::kFailed, "cannot write {:?}", (path_ / name).native());
  HAUL_TRY(publish_file(name, name));
  ::unlinkat(root_.get(), std::string(kPartialDirectoryName).c_str(), AT_REMOVEDIR);
  if (::fsync(root_.get()) == 0) return {};
  return make_system_error(ErrorCause::kFailed, "cannot sync {:?}", path_.native());
}

}  // namespace haul::admin
