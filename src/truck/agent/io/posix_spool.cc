#include "truck/agent/io/posix_spool.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstdio>
#include <fstream>

#include "base/file.h"
#include "base/time.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/descriptor_path.h"
#include "truck/agent/io/volume_identity.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

using upload::make_file_error;

constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
// For a directory that is only the base of a lookup: the file system is not asked to open it.
constexpr int kLookupFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;

FileDescriptor open_resolved(int directory, const char* path, int flags, std::uint64_t resolve) {
  open_how how{.flags = static_cast<std::uint64_t>(flags), .resolve = resolve};
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_openat2, directory, path, &how, sizeof(how))));
}

FileDescriptor open_beneath(int directory, const char* path, int flags) {
  FileDescriptor descriptor =
      open_resolved(directory, path, flags, RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS);
  if (!descriptor.is_valid() && errno == ELOOP) errno = ENOENT;
  return descriptor;
}

// An entry of an open directory, or AT_FDCWD and a path whose last part is that entry.
struct Location {
  FileDescriptor directory;
  std::string base_name;
};

// Sets errno if it fails. Without RENAME_NOREPLACE, `source` must be a name that no other program
// uses.
bool move_file(const Location& source, const Location& target, bool may_replace) {
  return may_replace ? ::renameat(source.directory.get(), source.base_name.c_str(),
                                  target.directory.get(), target.base_name.c_str()) == 0
                     : upload::rename_private_file(source.directory.get(), source.base_name,
                                                   target.directory.get(), target.base_name);
}

Expected<> write_copy(SpoolFile& file, const FileDescriptor& copy, const std::string& path) {
  const Expected<FileStat> stat = file.read_stat();
  HAUL_TRY(stat);
  Buffer buffer(kMebibyte);
  for (std::uint64_t offset = 0; offset < stat->size; offset += buffer.size()) {
    const Expected<std::size_t> size = file.read(offset, buffer);
    HAUL_TRY(size);
    if (!write_all(copy, Bytes(buffer).first(*size))) return make_file_error("write", path);
    if (*size < buffer.size()) break;
  }
  const Duration time(stat->modification_time_ns);
  const std::array<timespec, 2> times{{{.tv_nsec = UTIME_OMIT}, {time / 1s, (time % 1s).count()}}};
  ::futimens(copy.get(), times.data());
  if (::fsync(copy.get()) != 0) return make_file_error("sync", path);
  return {};
}

// 0 if unknown.
std::uint64_t read_available_memory() {
  std::ifstream input("/proc/meminfo");
  std::string word;
  while (input && word != "MemAvailable:") input >> word;
  std::uint64_t size_kib = 0;
  input >> size_kib;
  return size_kib * kKibibyte;
}

class PosixSpool final : public SpoolFileSystem {
 public:
  explicit PosixSpool(PosixSpoolOptions options) : options_(std::move(options)) {}

  Expected<std::vector<DirectoryEntry>> list_directory(const std::string& directory) override {
    const Expected<FileDescriptor> descriptor = open_directory(directory);
    HAUL_TRY(descriptor);
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(::fdopendir(::dup(descriptor->get())),
                                                     ::closedir);
    std::vector<DirectoryEntry> entries;
    while (stream) {
      errno = 0;
      const dirent* entry = ::readdir(stream.get());
      if (entry == nullptr) break;
      const std::string base_name = entry->d_name;
      if (base_name == "." || base_name == "..") continue;
      const bool is_directory =
          entry->d_type == DT_UNKNOWN
              ? open_beneath(descriptor->get(), entry->d_name, O_PATH | O_DIRECTORY).is_valid()
              : entry->d_type == DT_DIR;
      entries.push_back({base_name, is_directory});
    }
    if (errno != 0) return make_file_error("read the directory", options_.directory / directory);
    return entries;
  }

  bool watch_directory(const std::string& directory) override {
    const Expected<FileDescriptor> descriptor = open_directory(directory);
    return descriptor && options_.watcher->watch_directory(*descriptor, directory);
  }

  Expected<VolumeIdentity> read_volume(const std::string& directory) override {
    return open_directory(directory).and_then([&](const FileDescriptor& descriptor) {
      return read_volume_identity(descriptor, options_.directory / directory);
    });
  }

  Expected<FileStat> read_stat(const std::string& path) override {
    const bool is_former_path = options_.watcher && options_.watcher->is_former_path(path);
    Expected<FileStat> stat = locate_path(path).and_then([&](const Location& location) {
      return read_regular_stat(location.directory, location.base_name, path);
    });
    if (!is_former_path) return stat;
    if (stat) HAUL_TRY(check_exact_name(path));
    options_.watcher->forget_former_path(path);
    return stat;
  }

  Expected<std::shared_ptr<SpoolFile>> open_file(const std::string& path) override {
    // O_NONBLOCK keeps a FIFO from blocking the call; it has no effect on a regular file.
    FileDescriptor descriptor = open_path(path, O_RDONLY | O_CLOEXEC | O_NOCTTY | O_NONBLOCK);
    if (!descriptor.is_valid()) return make_file_error("open", path);
    HAUL_TRY(read_regular_stat(descriptor, "", path));
    return make_posix_spool_file(std::move(descriptor), path, close_counter_,
                                 options_.close_descriptor);
  }

  Expected<bool> create_directory(const std::string& directory) override {
    const Expected<Location> location = locate_path(remove_final_slash(directory));
    HAUL_TRY(location);
    if (::mkdirat(location->directory.get(), location->base_name.c_str(), 0700) == 0) return true;
    if (errno == EEXIST) return false;
    return make_file_error("create", directory);
  }

  Expected<> remove_directory(const std::string& directory) override {
    return unlink_path(remove_final_slash(directory), AT_REMOVEDIR);
  }

  Expected<> sync_directory(const std::string& directory) override {
    const Expected<FileDescriptor> descriptor = open_directory(directory);
    HAUL_TRY(descriptor);
    if (::fsync(descriptor->get()) != 0) return make_file_error("sync", directory);
    return {};
  }

  Expected<bool> rename_file(const std::string& old_path, const std::string& new_path,
                             bool may_replace) override {
    const Expected<Location> source = locate_path(old_path);
    HAUL_TRY(source);
    const Expected<Location> target = locate_path(new_path);
    HAUL_TRY(target);
    if (move_file(*source, *target, may_replace)) return true;
    if (errno == EEXIST && !may_replace) return false;
    return make_file_error("rename", old_path);
  }

  Expected<> remove_file(const std::string& path) override { return unlink_path(path, 0); }

  Expected<> discard_saved_file(const std::string& path, const std::string& saved_path) override {
    if (options_.saved_directory.empty()) return remove_file(path);
    const Expected<Location> source = locate_path(path);
    HAUL_TRY(source);
    Expected<FileDescriptor> directory = open_saved_directory(get_directory(saved_path));
    HAUL_TRY(directory);
    Location target{std::move(*directory)};
    for (std::uint32_t index = 0; index == 0 || errno == EEXIST; ++index) {
      target.base_name = add_number_suffix(get_base_name(saved_path), index);
      if (move_file(*source, target, /*may_replace=*/false)) return {};
    }
    return make_system_error(ErrorCause::kFailed, "cannot move it to {:?}",
                             (options_.saved_directory / saved_path).string());
  }

  Expected<> prepare_discard(const std::string& directory) override {
    const Expected<FileDescriptor> descriptor = open_directory(directory);
    HAUL_TRY(descriptor);
    if (::faccessat(descriptor->get(), ".", W_OK, AT_EACCESS) != 0) {
      return make_file_error("change the directory", options_.directory / directory);
    }
    if (!options_.saved_directory.empty()) HAUL_TRY(open_saved_directory(directory));
    return {};
  }

  Expected<SpoolSpace> read_space() override {
    struct statvfs space {};
    struct stat status {};
    if (::statvfs(options_.directory.c_str(), &space) != 0 ||
        ::stat(options_.directory.c_str(), &status) != 0) {
      return make_file_error("stat", options_.directory);
    }
    return SpoolSpace{space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize,
                      space.f_files, status.st_dev, status.st_ino};
  }

 private:
  // Only a listing shows the case of a name.
  Expected<> check_exact_name(const std::string& path) {
    const auto entries = list_directory(get_directory(path));
    HAUL_TRY(entries);
    if (std::ranges::count(*entries, get_base_name(path), &DirectoryEntry::base_name) > 0)
      return {};
    return make_error(ErrorCause::kNotFound, "{:?} was renamed to another case", path);
  }

  static Expected<FileStat> read_regular_stat(const FileDescriptor& descriptor,
                                              const std::string& base_name,
                                              const std::string& path) {
    const auto stat = upload::read_stat_at(descriptor.get(), base_name.c_str(), path);
    HAUL_TRY(stat);
    if (!*stat) return make_error(ErrorCause::kNotFound, "{:?} is not a regular file", path);
    return **stat;
  }

  // The spool is resolved by its path each time, since a file system may be mounted on it later.
  // Only that path may contain symbolic links. Sets errno if it fails.
  [[nodiscard]] FileDescriptor open_path(const std::string& path, int flags) const {
    if (path.empty()) return FileDescriptor(::open(options_.directory.c_str(), flags));
    if (path.find("..") == std::string::npos) {
      FileDescriptor descriptor =
          open_resolved(AT_FDCWD, get_full_path(path).c_str(), flags, RESOLVE_NO_SYMLINKS);
      if (descriptor.is_valid() || (errno != ELOOP && errno != ENAMETOOLONG)) return descriptor;
    }
    const FileDescriptor root(::open(options_.directory.c_str(), kLookupFlags));
    return root.is_valid() ? open_beneath(root.get(), path.c_str(), flags) : FileDescriptor();
  }

  [[nodiscard]] std::string get_full_path(const std::string& path) const {
    return options_.directory.native() + '/' + path;
  }

  [[nodiscard]] Expected<FileDescriptor> open_directory(const std::string& directory,
                                                        int flags = kDirectoryFlags) const {
    FileDescriptor descriptor = open_path(directory, flags);
    if (descriptor.is_valid()) return descriptor;
    return make_file_error("read the directory", options_.directory / directory);
  }

  [[nodiscard]] Expected<Location> locate_path(const std::string& path) const {
    if (path.find('/') == std::string::npos)
      return Location{FileDescriptor(AT_FDCWD), get_full_path(path)};
    return open_directory(get_directory(path), kLookupFlags).map([&](FileDescriptor directory) {
      return Location{std::move(directory), get_base_name(path)};
    });
  }

  [[nodiscard]] Expected<> unlink_path(const std::string& path, int flags) const {
    const Expected<Location> location = locate_path(path);
    HAUL_TRY(location);
    if (::unlinkat(location->directory.get(), location->base_name.c_str(), flags) == 0) return {};
    return make_file_error("delete", path);
  }

  [[nodiscard]] Expected<FileDescriptor> open_saved_directory(const std::string& directory) const {
    const std::filesystem::path path = options_.saved_directory / directory;
    std::error_code error;  // The open() below reports it.
    std::filesystem::create_directories(path, error);
    FileDescriptor descriptor(::open(path.c_str(), kDirectoryFlags));
    if (descriptor.is_valid()) return descriptor;
    return make_system_error(ErrorCause::kFailed, "cannot move it to {:?}", path.string());
  }

  PosixSpoolOptions options_;
  std::shared_ptr<WriteCloseCounter> close_counter_ = std::make_shared<WriteCloseCounter>();
};

}  // namespace

std::shared_ptr<SpoolFileSystem> make_posix_spool(PosixSpoolOptions options) {
  return std::make_shared<PosixSpool>(std::move(options));
}

std::shared_ptr<SpoolFileSystem> make_unwatched_spool(const std::filesystem::path& directory) {
  return make_posix_spool({.directory = directory, .close_descriptor = [](auto&&) {}});
}

Expected<> copy_into_spool(const std::filesystem::path& spool_directory, SpoolFile& file,
                           const std::string& path, const std::string& temporary_base_name) {
  const FileDescriptor spool(::open(spool_directory.c_str(), kDirectoryFlags));
  const auto locate_name = [&](const std::string& base_name) {
    return Location{open_beneath(spool.get(), (get_directory(path) + '.').c_str(), kDirectoryFlags),
                    base_name};
  };
  Location source = locate_name(temporary_base_name);
  const int directory = source.directory.get();
  ::unlinkat(directory, source.base_name.c_str(), 0);
  const FileDescriptor copy(
      ::openat(directory, source.base_name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!copy.is_valid()) return make_file_error("create", path);
  Expected<> result = write_copy(file, copy, path);
  if (result && !move_file(source, locate_name(get_base_name(path)), /*may_replace=*/true))
    result = make_file_error("create", path);
  if (!result) ::unlinkat(directory, source.base_name.c_str(), 0);
  ::fsync(directory);
  return result;
}

Expected<> move_into_memory(SpoolFile& file) {
  const Expected<FileStat> stat = file.read_stat();
  HAUL_TRY(stat);
  if (const std::uint64_t available_bytes = read_available_memory();
      stat->size > available_bytes / 2) {
    return make_error(ErrorCause::kNoSpace,
                      "size={} exceeds the free space, and half of available_memory={}", stat->size,
                      available_bytes);
  }
  const std::string name = "a copy in memory";
  const FileDescriptor copy(::memfd_create("haul-log", MFD_CLOEXEC));
  if (!copy.is_valid()) return make_file_error("create", name);
  HAUL_TRY(write_copy(file, copy, name));
  // DescriptorStore recognizes a log by its access mode.
  const FileDescriptor reader(
      ::open(get_descriptor_path(copy.get()).c_str(), O_RDONLY | O_CLOEXEC));
  if (::dup3((reader.is_valid() ? reader : copy).get(), file.get_descriptor(), O_CLOEXEC) < 0)
    return make_file_error("open", name);
  return {};
}

Expected<> check_kernel_support() {
  const FileDescriptor root(::open("/", O_PATH | O_CLOEXEC));
  if (open_beneath(root.get(), ".", O_PATH | O_CLOEXEC).is_valid()) return {};
  return make_system_error(ErrorCause::kInvalidArgument,
                           "the agent needs Linux 5.6 or later, with the system call openat2");
}

}  // namespace haul::agent
