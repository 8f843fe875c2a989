#include "truck/agent/transfer/space_reclaimer.h"

#include <spdlog/spdlog.h>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/state/backup_path.h"
#include "truck/agent/state/file_ages.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxRemovalCount = 4096;
// With more than this above min_free_space, captures need no room.
constexpr std::uint64_t kAmpleSpace = 4 * kGibibyte;
constexpr Duration kMaxSettleWait = 5s;
// A visit of one file takes about a thousandth of this.
constexpr Duration kExpiryIntervalPerFile = 500us;

struct Measurement {
  std::string path;
  std::uint64_t size = 0;
  std::shared_ptr<SpoolFile> unlinked_file;  // Null if `path` leads to the file.
};

// Blocks. Rather too high than too low, since the next check makes up for a shortfall. Some file
// systems count blocks only once they are written back.
std::optional<std::uint64_t> measure_gain(SpoolFileSystem& file_system, const Measurement& file) {
  if (file.unlinked_file) {
    // A log that was moved out of the spool keeps its blocks.
    const Expected<FileUsage> usage = file.unlinked_file->read_usage();
    if (!usage || usage->is_linked) return std::nullopt;
    return std::max(file.size, usage->allocated_bytes);
  }
  const Expected<FileUsage> usage = file_system.open_file(file.path).and_then(
      [](const auto& opened) { return opened->read_usage(); });
  return std::max(file.size, usage.value_or(FileUsage{}).allocated_bytes);
}

}  // namespace

void SpaceReclaimer::check_space() {
  if (!removals_.empty() || std::exchange(is_measuring_, true)) return;
  jobs_.submit_job(
      [file_system = context_.config.file_system] { return file_system->read_space(); },
      [this](const Expected<SpoolSpace>& space) {
        is_measuring_ = false;
        space_ = space.value_or(SpoolSpace{});
        const std::uint64_t minimum = context_.config.spool.min_free_bytes;
        context_.expendable_bytes = 0;
        if (minimum > 0 && context_.may_drop_files &&
            space_.free_bytes - std::min(space_.free_bytes, minimum) < kAmpleSpace) {
          for (const auto& [key, file] : list_oldest_files()) {
            if (file.transfer == nullptr || file.transfer->is_in_spool())
              context_.expendable_bytes += file.stat.size;
          }
        }
        if (space && has_scanned_spool_ && space_.free_bytes < minimum) {
          measure_oldest_files(minimum - space_.free_bytes);
        }
      });
}

void SpaceReclaimer::handle_scan_end() {
  has_scanned_spool_ = true;
  skipped_paths_.clear();
}

// A log keeps the rule of its name through a rotation within its directory, unless its rotated
// name matches a rule too.
bool SpaceReclaimer::is_expendable(const std::string& name, const std::string& path) const {
  const RuleSet& rules = context_.config.spool.rules;
  const Rule& path_rule = rules.find_rule(path);
  const bool keeps_rule = &path_rule == &rules.default_rule && is_rotated_path(path, name) &&
                          get_directory(path) == get_directory(name);
  return rules.find_rule(name).is_expendable && (path_rule.is_expendable || keeps_rule) &&
         !context_.config.spool.ignore_list.is_newly_selected(path);
}

void SpaceReclaimer::drop_expired_files(Duration run_time) {
  const RuleSet& rules = context_.config.spool.rules;
  if (context_.now < next_expiry_time_ || !removals_.empty() || !context_.may_drop_files ||
      std::ranges::none_of(rules.rules, [](const Rule& rule) { return rule.max_age.has_value(); }))
    return;
  next_expiry_time_ = context_.now + kExpiryIntervalPerFile * std::ssize(backlog_.get_entries());
  const auto files = list_oldest_files([&](const Candidate& candidate, const QueuedFile& file) {
    if (!file.rule->max_age) return false;
    const Generation* log =
        candidate.transfer != nullptr ? candidate.transfer->get_generation() : nullptr;
    const std::string path =
        log != nullptr ? make_capture_path(log->get_header().id) : candidate.path;
    return compute_observed_age(context_.store, path, candidate.stat, run_time) >=
           *file.rule->max_age;
  });
  if (files.size() == kMaxRemovalCount) next_expiry_time_ = {};
  for (const auto& [key, file] : files) drop_file(file, "rule.max_age");
}

auto SpaceReclaimer::list_oldest_files() const -> std::map<CandidateKey, Candidate> {
  return list_oldest_files([this](const Candidate& candidate, const QueuedFile& /*file*/) {
    return candidate.stat.device == space_.device;
  });
}

auto SpaceReclaimer::list_oldest_files(
    const std::function<bool(const Candidate&, const QueuedFile&)>& is_selected) const
    -> std::map<CandidateKey, Candidate> {
  std::map<CandidateKey, Candidate> files;
  const auto add_candidate = [&](const std::string& name, const std::string& path,
                                 const QueuedFile& file, const FileStat& stat, Transfer* transfer) {
    if (!file.rule->is_expendable || file.is_requested || skipped_paths_.contains(path) ||
        !is_selected({path, stat, transfer}, file)) {
      return;
    }
    // A log's discovery time concerns its first write.
    const bool is_log = transfer != nullptr && transfer->get_generation() != nullptr;
    CandidateKey key{is_log ? std::max(stat.modification_time_ns, file.discovery_time_ns)
                            : file.get_order_time_ns(),
                     stat.modification_time_ns, path, stat.inode};
    if (files.size() == kMaxRemovalCount && key > files.rbegin()->first) return;
    const std::optional<std::uint64_t> number =
        transfer == nullptr ? context_.instances.find_record(path, stat) : std::nullopt;
    if (!is_expendable(
            number ? context_.instances.get_record(*number).name : remove_backup_affixes(name),
            remove_backup_affixes(path)))
      return;
    files[std::move(key)] = {path, stat, transfer, file.is_optional()};
    if (files.size() > kMaxRemovalCount) files.erase(std::prev(files.end()));
  };
  for (const auto& [path, entry] : backlog_.get_entries()) {
    const bool is_finished =
        entry.state != FileState::kSettling && entry.state != FileState::kTemporary &&
        (entry.state != FileState::kHeld || context_.now >= compute_ready_time(entry.file));
    if (is_finished) add_candidate(path, path, entry.file, entry.file.stat, nullptr);
  }
  for (Transfer* transfer : dispatcher_.list_transfers()) {
    if (transfer->is_saved() || transfer->get_outcome()) continue;
    const QueuedFile& file = transfer->get_file();
    const Generation* log = transfer->get_generation();
    if (log == nullptr && transfer->is_finished()) {
      add_candidate(transfer->get_name(), transfer->get_path(), file, file.stat, transfer);
    } else if (log != nullptr && log->reader && log->is_finished()) {
      const CaptureHeader& header = log->get_header();
      FileStat stat = log->state.source ? log->state.version.stat : header.stat;
      if (!log->state.source) stat.device = space_.device;
      add_candidate(header.get_log_name(), header.path, file, stat, transfer);
    }
  }
  return files;
}

void SpaceReclaimer::measure_oldest_files(std::uint64_t byte_count) {
  std::vector<Measurement> measurements;
  std::vector<CandidateKey> keys;
  const auto candidates = list_oldest_files();
  std::set<std::string_view> candidate_paths;
  for (const auto& [key, file] : candidates) candidate_paths.insert(file.path);
  // An older file becomes a candidate only once it has settled after its discovery.
  std::int64_t end_time_ns = INT64_MAX;
  const auto check_file = [&](const std::string& path, const QueuedFile& file) {
    if (file.rule->is_expendable && !file.is_temporary && !file.rule->follows &&
        !file.is_requested && file.stat.device == space_.device &&
        context_.now < file.observation_time + kMaxSettleWait && !candidate_paths.contains(path))
      end_time_ns = std::min(end_time_ns, file.get_order_time_ns());
  };
  for (const auto& [path, entry] : backlog_.get_entries()) check_file(path, entry.file);
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    if (!transfer->is_saved()) check_file(transfer->get_path(), transfer->get_file());
  }
  for (const auto& [key, file] : candidates) {
    if (std::get<0>(key) > end_time_ns) break;
    const bool is_unlinked = file.transfer != nullptr && !file.transfer->is_in_spool();
    measurements.push_back(
        {file.path, file.stat.size, is_unlinked ? file.transfer->get_open_file() : nullptr});
    keys.push_back(key);
  }
  if (keys.empty()) return;
  is_measuring_ = true;
  jobs_.submit_job(
      [file_system = context_.config.file_system, measurements = std::move(measurements),
       keys = std::move(keys), byte_count]() mutable {
        Gains gains;
        for (std::size_t index = 0; index < keys.size() && byte_count > 0; ++index) {
          const std::optional<std::uint64_t> gain = measure_gain(*file_system, measurements[index]);
          gains[keys[index]] = gain;
          byte_count -= std::min(byte_count, gain.value_or(0));
        }
        measurements.clear();
        return gains;
      },
      [this](const Gains& gains) {
        is_measuring_ = false;
        drop_oldest_files(gains);
      });
}

// A file may have been requested, moved or saved during the measurement.
void SpaceReclaimer::drop_oldest_files(const Gains& gains) {
  if (!context_.may_drop_files) return;
  for (const auto& [key, file] : list_oldest_files()) {
    const auto gain = gains.find(key);
    if (gain == gains.end()) return;
    if (gain->second) drop_file(file, "spool.min_free_space");
  }
}

void SpaceReclaimer::drop_file(const Candidate& file, std::string_view setting) {
  const std::string& path = file.path;
  const std::uint64_t size = file.stat.size;
  context_.awaited_drop_count += file.is_optional ? 0 : 1;
  if (file.transfer == nullptr) {
    backlog_.erase_file(path);
  } else {
    const bool is_unlinked = !file.transfer->is_in_spool();
    dispatcher_.cancel_transfer(*file.transfer);
    if (is_unlinked) return record_drop(path, size, setting);
  }
  removals_[path] = context_.remover.remove_file(
      {.path = path, .version = {file.stat}},
      [this, path, size, setting](const Expected<bool>& result) {
        result == true ? record_drop(path, size, setting) : void(skipped_paths_.insert(path));
        removals_.erase(path);
      });
}

void SpaceReclaimer::record_drop(const std::string& path, std::uint64_t size,
                                 std::string_view setting) {
  spdlog::warn("deleted the unsaved file {:?} size={} for {}", path, size, setting);
  context_.store.erase_first_observation(path);
  TruckState& truck = context_.store.edit_truck_state();
  ++truck.dropped_file_count;
  truck.dropped_bytes += size;
  truck.last_drop_unix_seconds = 0;
}

}  // namespace haul::agent
