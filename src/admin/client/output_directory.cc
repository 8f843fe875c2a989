#include "admin/client/output_directory.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <dirent.h>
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

void put_checksum_line(std::map<std::string, std::string>& lines, const std::string& line) {
  lines[get_escaped_path(line)] = line;
}

std::string escape_path(const std::string& path) {
  return get_escaped_path(format_checksum_line(path, {}));
}

// Empty unless it is a readable, regular file, with `expected_size` if that is set.
std::optional<Sha256Digest> hash_file(const FileDescriptor& parent, const std::string& path,
                                      std::optional<std::uint64_t> expected_size) {
  const FileDescriptor file(
      ::openat(parent.get(), get_base_name(path), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  const std::optional<std::uint64_t> size = read_regular_size(file);
  Sha256State hash;
  if (!size || expected_size.value_or(*size) != *size ||
      !read_content(file, *size, [&](Bytes bytes) { hash.update(bytes); }))
    return std::nullopt;
  return hash.compute_digest();
}

// 0 if it is missing.
mode_t read_file_type(const FileDescriptor& parent, const std::string& path) {
  struct stat status {};
  return ::fstatat(parent.get(), get_base_name(path), &status, AT_SYMLINK_NOFOLLOW) == 0
             ? status.st_mode & S_IFMT
             : 0;
}

// A lookup also finds other spellings where the file system ignores case.
bool has_exact_name(const FileDescriptor& parent, const std::string& path) {
  DIR* directory = ::fdopendir(::openat(parent.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory == nullptr) return false;
  const dirent* entry = ::readdir(directory);
  while (entry != nullptr && std::string_view(entry->d_name) != get_base_name(path))
    entry = ::readdir(directory);
  ::closedir(directory);
  return entry != nullptr;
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
  OutputDirectory directory(path, std::move(*root), std::move(partial_directory));
  const std::filesystem::path checksum_path = path / kChecksumFileName;
  const std::string text =
      is_symlink(checksum_path) ? "" : read_file(checksum_path, kMaxChecksumFileSize).value_or("");
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty()))
    put_checksum_line(directory.checksum_lines_, std::string(line));
  return directory;
}

bool OutputDirectory::has_file(const std::string& path, std::uint64_t size,
                               const Sha256Digest& digest) const {
  return hash_file(open_parent(root_, path, /*should_create=*/false), path, size) == digest;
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

Expected<> OutputDirectory::displace_file(const FileDescriptor& parent, const std::string& path) {
  const std::optional<Sha256Digest> digest = hash_file(parent, path, std::nullopt);
  const std::string new_path = make_displaced_path(path, digest.value_or(Sha256Digest{}));
  if (!digest ||
      ::renameat(parent.get(), get_base_name(path), parent.get(), get_base_name(new_path)) != 0)
    return make_system_error(ErrorCause::kFailed, "cannot rename {:?}", (path_ / path).native());
  checksum_lines_.erase(escape_path(path));
  put_checksum_line(checksum_lines_, format_checksum_line(new_path, *digest));
  displaced_digests_[path] = *digest;
  return {};
}

// Precedes the creation of the missing ones.
bool OutputDirectory::has_exact_ancestors(const std::string& path) {
  for (std::size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
    const auto [entry, is_new] = exact_directories_.try_emplace(path.substr(0, end));
    if (is_new) {
      const FileDescriptor parent = open_parent(root_, entry->first, /*should_create=*/false);
      entry->second =
          read_file_type(parent, entry->first) == 0 || has_exact_name(parent, entry->first);
    }
    if (!entry->second) return false;
  }
  return true;
}

Expected<> OutputDirectory::displace_ancestor(const std::string& path) {
  for (std::size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
    const std::string ancestor = path.substr(0, end);
    const FileDescriptor parent = open_parent(root_, ancestor, /*should_create=*/false);
    if (read_file_type(parent, ancestor) == S_IFREG && has_exact_name(parent, ancestor))
      return displace_file(parent, ancestor);
  }
  return {};
}

Expected<> OutputDirectory::publish_file(const std::string& name, const std::string& path,
                                         const Sha256Digest& digest, bool is_prefix,
                                         bool has_upload_id) {
  const std::lock_guard lock(*mutex_);
  if (!has_exact_ancestors(path) && !has_upload_id)
    return make_error(ErrorCause::kInvalidArgument, "a directory of {:?} has another spelling",
                      path);
  FileDescriptor parent = open_parent(root_, path, /*should_create=*/true);
  if (!parent.is_valid()) {
    HAUL_TRY(displace_ancestor(path));
    parent = open_parent(root_, path, /*should_create=*/true);
  }
  const mode_t type = parent.is_valid() ? read_file_type(parent, path) : 0;
  if (type == S_IFDIR || (type != 0 && !has_exact_name(parent, path)))
    return make_error(ErrorCause::kInvalidArgument, "{:?} is in use", (path_ / path).native());
  const auto line = checksum_lines_.find(escape_path(path));
  const bool is_damaged_copy =
      line != checksum_lines_.end() && line->second == format_checksum_line(path, digest);
  if (type == S_IFREG && !is_prefix && !is_damaged_copy) HAUL_TRY(displace_file(parent, path));
  if (parent.is_valid() &&
      ::renameat(partial_directory_.get(), name.c_str(), parent.get(), get_base_name(path)) == 0)
    return {};
  const bool is_refused = errno == EINVAL || errno == ENOENT || errno == EILSEQ;
  return make_system_error(is_refused ? ErrorCause::kInvalidArgument : ErrorCause::kFailed,
                           "cannot create {:?}", (path_ / path).native());
}

void OutputDirectory::remove_duplicates(const std::map<std::string, Sha256Digest>& digests) {
  for (const auto& [path, digest] : displaced_digests_) {
    const std::string prefix = path + '@';
    auto entry = digests.lower_bound(prefix);
    while (entry != digests.end() && entry->first.starts_with(prefix) && entry->second != digest)
      ++entry;
    const std::string displaced_path = make_displaced_path(path, digest);
    if (entry != digests.end() && entry->first.starts_with(prefix) &&
        !digests.contains(displaced_path) &&
        ::unlinkat(open_parent(root_, path, /*should_create=*/false).get(),
                   get_base_name(displaced_path), 0) == 0)
      checksum_lines_.erase(escape_path(displaced_path));
  }
}

Expected<> OutputDirectory::finish(const std::map<std::string, Sha256Digest>& digests) {
  const std::string name(kChecksumFileName);
  // A duplicate may go only once the other copy is durable.
  if (!displaced_digests_.empty() && ::syncfs(root_.get()) == 0) remove_duplicates(digests);
  for (const auto& [path, digest] : digests)
    put_checksum_line(checksum_lines_, format_checksum_line(path, digest));
  std::string text;
  for (const auto& [path, line] : checksum_lines_) text += line + '\n';
  remove_partial_file(name);
  const Expected<File> file = open_partial_file(name);
  HAUL_TRY(file);
  if (!write_all(file->descriptor, to_bytes(text)) || ::syncfs(root_.get()) != 0 ||
      ::renameat(partial_directory_.get(), name.c_str(), root_.get(), name.c_str()) != 0)
    return make_system_error(ErrorCause::kFailed, "cannot write {:?}", (path_ / name).native());
  ::unlinkat(root_.get(), std::string(kPartialDirectoryName).c_str(), AT_REMOVEDIR);
  if (::fsync(root_.get()) == 0) return {};
  return make_system_error(ErrorCause::kFailed, "cannot sync {:?}", path_.native());
}

}  // namespace haul::admin
