#include "truck/agent/io/outside_copies.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <glob.h>
#include <sys/stat.h>
#include <unistd.h>

#include <deque>
#include <iomanip>
#include <map>
#include <set>
#include <span>
#include <sstream>

#include "base/file.h"
#include "truck/agent/capture/copy_identity.h"
#include "truck/agent/io/decompression.h"
#include "truck/agent/state/instance_table.h"
#include "truck/agent/state/quarantine.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxDepth = 3;
constexpr std::size_t kMaxTreeEntryCount = 100'000;
constexpr std::size_t kMaxDirectoryEntryCount = 20'000;
constexpr std::size_t kMaxCopyCount = 1024;
constexpr std::size_t kMaxConfigSize = kMebibyte;

// It does not wait for the server of a mount.
std::optional<std::pair<std::uint32_t, std::uint32_t>> read_device(const fs::path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, &status) != 0)
    return std::nullopt;
  return std::pair(status.stx_dev_major, status.stx_dev_minor);
}

// The regular files down to `max_depth` directories below `root`, the nearest first.
std::vector<fs::path> list_files(const fs::path& root, int max_depth) {
  std::vector<fs::path> paths;
  const auto device = read_device(root);
  std::size_t entry_count = 0;
  for (std::deque directories{std::pair(root, 0)}; !directories.empty(); directories.pop_front()) {
    const auto [directory, depth] = directories.front();
    std::error_code error;
    const std::size_t max_entry_count =
        std::min(entry_count + kMaxDirectoryEntryCount, kMaxTreeEntryCount);
    for (fs::directory_iterator entry(directory, error), end;
         !error && entry != end && entry_count < max_entry_count;
         entry.increment(error), ++entry_count) {
      std::error_code type_error;
      if (entry->is_symlink(type_error)) continue;
      if (entry->is_regular_file(type_error)) paths.push_back(entry->path());
      if (depth < max_depth && entry->is_directory(type_error) && read_device(*entry) == device)
        directories.emplace_back(entry->path(), depth + 1);
    }
  }
  return paths;
}

// A block of logrotate's configuration that has an `olddir`.
struct RotationRule {
  std::vector<std::string> patterns;
  fs::path old_directory;  // If it is relative, it starts at the directory of the log.
};

// Quotes group words, as in logrotate.
std::vector<std::string> split_words(absl::string_view line) {
  std::string text(line);
  std::ranges::replace(text, '\'', '"');
  std::istringstream stream(text);
  std::vector<std::string> words;
  for (std::string word; stream >> std::quoted(word);) words.push_back(word);
  return words;
}

std::vector<RotationRule> read_rotation_rules(const std::vector<fs::path>& logrotate_paths) {
  std::vector<fs::path> paths = logrotate_paths;
  for (const fs::path& path : logrotate_paths)
    std::ranges::copy(list_files(path, 0), std::back_inserter(paths));
  std::vector<RotationRule> rules;
  fs::path default_directory;
  for (const fs::path& path : paths) {
    const std::string text = read_file(path, kMaxConfigSize).value_or("");
    RotationRule rule{.old_directory = default_directory};
    bool is_in_block = false;
    for (absl::string_view line : absl::StrSplit(text, '\n')) {
      line = absl::StripAsciiWhitespace(line);
      if (line.empty() || line.front() == '#') continue;
      if (line == "}") {
        if (!rule.old_directory.empty()) rules.push_back(rule);
        rule = {.old_directory = default_directory};
        is_in_block = false;
      } else if (absl::ConsumePrefix(&line, "olddir") || absl::ConsumePrefix(&line, "noolddir")) {
        line.remove_prefix(std::min(line.size(), line.find_first_not_of(" \t=\"'")));
        rule.old_directory = std::string(line.substr(0, line.find_last_not_of("\"'") + 1));
        if (!is_in_block) default_directory = rule.old_directory;
      } else if (!is_in_block) {
        is_in_block = absl::ConsumeSuffix(&line, "{");
        if (is_in_block || !absl::ascii_isalpha(line.front()))
          std::ranges::copy(split_words(line), std::back_inserter(rule.patterns));
      }
    }
  }
  return rules;
}

fs::path resolve_path(const fs::path& path) {
  std::error_code error;
  return fs::weakly_canonical(path, error);
}

// The logs that `rules` rotate into each directory. `known_logs` count even if they are deleted.
std::map<fs::path, std::set<std::string>> list_rotated_logs(
    const std::vector<RotationRule>& rules, const std::set<std::string>& known_logs) {
  std::map<fs::path, std::set<std::string>> logs;
  for (const RotationRule& rule : rules) {
    const auto add_log = [&](const fs::path& log) {
      logs[(resolve_path(log.parent_path() / rule.old_directory) / "").parent_path()].insert(log);
    };
    for (const std::string& pattern : rule.patterns) {
      glob_t matches{};
      ::glob(pattern.c_str(), 0, nullptr, &matches);
      for (const char* log : std::span(matches.gl_pathv, matches.gl_pathc))
        add_log(resolve_path(log));
      ::globfree(&matches);
      for (const std::string& log : known_logs) {
        if (::fnmatch(pattern.c_str(), log.c_str(), FNM_PATHNAME) == 0) add_log(log);
      }
    }
  }
  return logs;
}

// True for "can.log.1" and "can.1.log.gz", but not for "can-2.log.1", a copy of another log.
bool has_name_or_extension(fs::path path, const fs::path& log_name) {
  if (has_compressed_extension(path)) path.replace_extension();
  return path.filename().native().starts_with(log_name.filename().native()) ||
         path.extension() == log_name.extension();
}

// For a log without an extension, "camera_0043.mp4" also starts with the name "camera".
bool has_whole_name(fs::path path, const fs::path& log_name) {
  if (has_compressed_extension(path)) path.replace_extension();
  return path.filename().native().starts_with(log_name.filename().native()) &&
         !has_other_file_type(path, log_name);
}

// As in "syslog.1" or "syslog-20270108". A camera numbers its files as in "camera_0043".
bool has_logrotate_suffix(const fs::path& path, const fs::path& log) {
  constexpr std::size_t kMinDateSize = 8;
  const std::string name = path.filename();
  const std::size_t index = log.filename().native().size();
  return index < name.size() &&
         (name[index] == '.' || std::min(name.find_first_not_of("-_0123456789", index),
                                         name.size()) > index + kMinDateSize);
}

// By modification time, with OutsideCopy::is_configured.
std::map<std::pair<std::int64_t, fs::path>, bool> list_copies(const CopySearch& copy_search,
                                                              const CopyQuery& query) {
  const LogSearch& search = copy_search.search;
  const fs::path spool_directory = resolve_path(search.spool_directory);
  const fs::path log = spool_directory / query.log_name;
  const std::vector<RotationRule> rules = read_rotation_rules(copy_search.logrotate_paths);
  const auto listing = query.listing ? query.listing : std::make_shared<CopyListing>();
  if (!*listing) {
    const std::vector<fs::path> paths = list_files(resolve_path(spool_directory / ".."), kMaxDepth);
    listing->emplace(paths.begin(), paths.end());
  }
  std::set<std::pair<std::int64_t, fs::path>> dated_paths;
  const auto add_path = [&](const std::string& path) {
    if (!is_rotated_path(path, query.log_name) || !has_name_or_extension(path, query.log_name) ||
        !is_rotated_out_of_spool(search, path, query.log_name))
      return;
    const auto stat = upload::read_stat_at(AT_FDCWD, path.c_str(), path).value_or(std::nullopt);
    if (stat && stat->modification_time_ns >= query.min_modification_time_ns)
      dated_paths.emplace(stat->modification_time_ns, path);
  };
  std::ranges::for_each(**listing, add_path);
  std::set<fs::path> old_directories;
  for (const RotationRule& rule : rules)
    old_directories.insert(resolve_path(log.parent_path() / rule.old_directory));
  for (const fs::path& directory : old_directories) {
    for (const fs::path& path : list_files(directory, 0)) add_path(path);
  }
  if (dated_paths.empty()) return {};
  std::set<std::string> logs{log};
  for (const std::string& name : query.log_names) logs.insert(spool_directory / name);
  const auto rotated_logs = list_rotated_logs(rules, logs);
  // Any file may be the log of another program, unless the agent has moved it there.
  const std::string saved_directory = resolve_path(search.saved_directory) / "";
  for (const std::string& path : **listing) {
    if ((saved_directory.empty() || !path.starts_with(saved_directory)) &&
        path.find(kQuarantineName) == std::string::npos)
      logs.insert(path);
  }
  const auto is_configured = [&](const fs::path& path) {
    const auto entry = rotated_logs.find(path.parent_path());
    return entry != rotated_logs.end() && entry->second.contains(log);
  };
  const auto is_copy = [&](const fs::path& path) {
    const auto entry = rotated_logs.find(path.parent_path());
    if (entry == rotated_logs.end()) return has_unique_path(path, log, logs);
    return has_unique_name(path, log, entry->second) &&
           (is_configured(path) || has_unique_path(path, log, logs));
  };
  std::map<std::pair<std::int64_t, fs::path>, bool> copies;
  for (const auto& [time_ns, path] : dated_paths) {
    const bool has_copy_name = (!query.needs_whole_name || has_whole_name(path, log)) &&
                               (log.has_extension() || has_logrotate_suffix(path, log));
    if ((has_copy_name || is_configured(path)) && is_copy(path))
      copies[{time_ns, path}] = is_configured(path);
  }
  return copies;
}

}  // namespace

void CopySearch::operator()(const CopyQuery& query, const CopyVisitor& visitor) const {
  const fs::path& spool_directory = search.spool_directory;
  const auto close_counter = std::make_shared<WriteCloseCounter>();
  std::size_t copy_count = 0;
  for (const auto& [key, is_configured] : list_copies(*this, query)) {
    const auto& [time_ns, path] = key;
    if (++copy_count > kMaxCopyCount) return;
    FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (file.is_valid() && has_compressed_extension(path))
      file = decompress_file(file, path, spool_directory, query.max_decompressed_size);
    if (file.is_valid() && visitor({make_posix_spool_file(std::move(file), path, close_counter,
                                                          search.close_descriptor),
                                    path.parent_path(), time_ns, is_configured}))
      return;
  }
}

}  // namespace haul::agent
