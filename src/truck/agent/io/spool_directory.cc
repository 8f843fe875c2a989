#include "truck/agent/io/spool_directory.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>
#include <csignal>
#include <cstdio>

#include "truck/agent/io/descriptor_path.h"
#include "truck/source/file_source.h"

namespace haul::agent {
namespace {

// A file dated before 2001 was written under a clock that had not been set.
constexpr Duration kMinPlausibleTime = std::chrono::seconds(978'307'200);
constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

// For a name without a slash, npos + 1 is 0.
const char* get_base_name(const std::string& name) { return &name[name.rfind('/') + 1]; }

std::string get_parent_name(const std::string& name) { return name.substr(0, name.rfind('/') + 1); }

Duration compute_age(const upload::FileVersion& version) {
  const Duration modification_time(version.modification_time_ns);
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  const bool are_comparable = (modification_time < kMinPlausibleTime) == (now < kMinPlausibleTime);
  return are_comparable && modification_time >= Duration{} && modification_time < now
             ? now - modification_time
             : Duration{};
}

FileDescriptor open_quarantine(int directory) {
  return FileDescriptor(::openat(directory, kQuarantineName.data(), kDirectoryFlags | O_NOFOLLOW));
}

// Never replaces a file: if `base_name` is taken, the target gets the suffix .1, .2 and so on.
bool move_file(int source_directory, const char* base_name, int target_directory) {
  constexpr std::size_t kMaxSuffixSize = 11;
  std::string target = base_name;
  for (std::uint32_t index = 1; ::renameat2(source_directory, base_name, target_directory,
                                            target.c_str(), RENAME_NOREPLACE) != 0;
       ++index) {
    if (errno != EEXIST) return false;
    target = fmt::format("{}.{}", std::string_view(base_name).substr(0, NAME_MAX - kMaxSuffixSize),
                         index);
  }
  return true;
}

// The kernel refuses a read lease with EAGAIN while any process has the file open for writing.
bool probe_lease(const FileDescriptor& file) {
  // A writer that arrives during the lease raises SIGURG, which is ignored, in place of SIGIO.
  return ::fcntl(file.get(), F_SETSIG, SIGURG) == 0 &&
         ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0;
}

}  // namespace

Observation observe_entry(int directory, std::string name) {
  Observation observation{.name = std::move(name)};
  struct stat status {};
  if (::fstatat(directory, get_base_name(observation.name), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
      S_ISREG(status.st_mode)) {
    observation.version = upload::make_file_version(status);
    observation.age = compute_age(*observation.version);
  }
  return observation;
}

FileDescriptor SpoolDirectory::open_directory(const std::string& name) const {
  FileDescriptor root(::open(options_.directory.c_str(), kDirectoryFlags));
  if (name.empty() || !root.is_valid()) return root;
  open_how how{.flags = kDirectoryFlags, .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_openat2, root.get(), name.c_str(), &how, sizeof(how))));
}

Observation SpoolDirectory::observe_file(const std::string& name) const {
  return observe_entry(open_directory(get_parent_name(name)).get(), name);
}

Expected<> SpoolDirectory::check_ready(const TakenFile& file) const {
  return check_file(open_directory(get_parent_name(file.name)).get(), file, false);
}

Expected<> SpoolDirectory::check_file(int directory, const TakenFile& file,
                                      bool is_quarantined) const {
  const auto version = observe_entry(directory, file.name).version;
  if (!version ||
      (is_quarantined ? !has_same_content(*version, file.version) : version != file.version)) {
    return make_error(ErrorCause::kUnavailable, "it changed");
  }
  if (!options_.detects_writers) return {};
  const FileDescriptor descriptor(::openat(directory, get_base_name(file.name),
                                           O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_system_error(ErrorCause::kFailed, "cannot open it");
  if (!probe_lease(descriptor)) {
    if (errno == EAGAIN) return make_error(ErrorCause::kUnavailable, "it is open for writing");
    return make_system_error(
        ErrorCause::kFailed,
        "cannot tell whether a program still writes it (run the agent as the "
        "file's owner or with CAP_LEASE, or set spool.detect_writers = false)");
  }
  // The last writer may have written and closed the file since the comparison above.
  if (observe_entry(directory, file.name).version == version) return {};
  return make_error(ErrorCause::kUnavailable, "it changed");
}

Expected<> SpoolDirectory::remove_file(const TakenFile& file) {
  const FileDescriptor directory = open_directory(get_parent_name(file.name));
  HAUL_TRY(check_file(directory.get(), file, false));
  const char* base_name = get_base_name(file.name);
  // A full disk may have no block for the directory, and only a deletion frees one.
  if (::mkdirat(directory.get(), kQuarantineName.data(), 0700) != 0 &&
      (errno == ENOSPC || errno == EDQUOT)) {
    return discard_file(directory.get(), file.name);
  }
  quarantine_parents_.insert(get_parent_name(file.name));
  const FileDescriptor quarantine = open_quarantine(directory.get());
  if (!quarantine.is_valid()) {
    return make_error(ErrorCause::kFailed, "cannot create {} in its directory", kQuarantineName);
  }
  if (::renameat2(directory.get(), base_name, quarantine.get(), base_name, RENAME_NOREPLACE) != 0) {
    const ErrorCause cause = errno == ENOENT ? ErrorCause::kUnavailable : ErrorCause::kFailed;
    return make_system_error(cause, "cannot rename it");
  }
  Expected<> result = check_file(quarantine.get(), file, true).and_then([&] {
    return discard_file(quarantine.get(), file.name);
  });
  if (!result) HAUL_TRY(restore_quarantine(directory.get()));
  return result;
}

void SpoolDirectory::delete_quarantines() {
  for (const std::string& name : std::exchange(quarantine_parents_, {})) {
    ::unlinkat(open_directory(name).get(), kQuarantineName.data(), AT_REMOVEDIR);
  }
}

Expected<> SpoolDirectory::discard_file(int directory, const std::string& name) const {
  if (options_.saved_directory.empty()) {
    if (::unlinkat(directory, get_base_name(name), 0) == 0) return {};
    return make_system_error(ErrorCause::kFailed, "cannot delete it");
  }
  const std::filesystem::path target = options_.saved_directory / get_parent_name(name);
  std::error_code error;  // The open() below reports it.
  std::filesystem::create_directories(target, error);
  const FileDescriptor target_directory(::open(target.c_str(), kDirectoryFlags));
  if (target_directory.is_valid() &&
      move_file(directory, get_base_name(name), target_directory.get())) {
    return {};
  }
  return make_system_error(ErrorCause::kFailed, "cannot move it to {:?}", target.string());
}

Expected<std::size_t> SpoolDirectory::restore_quarantine(int directory) {
  std::size_t count = 0;
  const FileDescriptor quarantine = open_quarantine(directory);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_descriptor_path(quarantine.get()), error), end;
       entry != end; entry.increment(error), ++count) {
    const std::string base_name = entry->path().filename();
    if (!move_file(quarantine.get(), base_name.c_str(), directory)) {
      return make_system_error(ErrorCause::kFailed, "cannot restore {:?} from {}", base_name,
                               kQuarantineName);
    }
  }
  if (::unlinkat(directory, kQuarantineName.data(), AT_REMOVEDIR) == 0) return count;
  return make_system_error(ErrorCause::kFailed, "cannot delete {}", kQuarantineName);
}

}  // namespace haul::agent
