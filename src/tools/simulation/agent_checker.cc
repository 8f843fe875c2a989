#include "tools/simulation/agent_checker.h"

#include <algorithm>

namespace haul::simulation {
namespace {

constexpr std::uint64_t kUnsealedSizeBound = kGibibyte;

bool is_gap_record(const upload::VersionKey& key) { return key.name.ends_with(".gap"); }

bool has_overwritten_bytes(const upload::VersionKey& key) {
  return key.name.find(".overwritten") != std::string::npos;
}

// 0 if the upload has no required order.
std::uint64_t find_instance_number(const upload::VersionKey& key,
                                   const std::vector<const FileInstance*>& instances) {
  return instances.size() == 1 && !has_overwritten_bytes(key) ? instances.front()->number : 0;
}

}  // namespace

void AgentChecker::add_attempt(const ingest::OpenRequest& open) {
  auto& uploads = world_.get_history().uploads;
  if (!world_.get_files().has_stream(open.key)) keys_.push_back(open.key);
  world_.get_files().add_stream(open.key);
  auto& instances = (attempts_[{open.ordinal, open.key}] = {uploads.size()}).instances;
  for (const FileInstance& instance : spool_.get_instances()) {
    // A superseded log that has left the spool takes this suffix.
    const std::string& name = open.key.name;
    if (instance.names.contains(name.ends_with(".deleted") || has_overwritten_bytes(open.key)
                                    ? name.substr(0, name.find(".log") + 4)
                                    : name) &&
        instance.modification_times_ns.contains(open.modification_time_ns)) {
      instances.push_back(&instance);
    }
  }
  if (is_gap_record(open.key)) {
    attempts_.at({open.ordinal, open.key}).modification_time_ns = open.modification_time_ns;
  } else if (instances.empty()) {
    world_.report_violation(fmt::format("no file had the name and modification_time_ns={} of {}",
                                        open.modification_time_ns, describe_key(open.key)));
  }
  uploads.push_back({.interval = {instances.empty() ? TimePoint() : instances.front()->appeared_at},
                     .version = to_version(open.key),
                     .size = kUnsealedSizeBound,
                     .instance_number = find_instance_number(open.key, instances),
                     .may_complete = false});
}

bool AgentChecker::may_fork(const upload::VersionKey& key) const {
  return std::ranges::any_of(attempts_, [&](const auto& entry) {
    const history::Upload& upload = world_.get_history().uploads[entry.second.history_index];
    return entry.first.second == key && upload.interval.invoked_at <= fork_end_;
  });
}

void AgentChecker::handle_open(const ingest::OpenRequest& open) {
  if (!attempts_.contains({open.ordinal, open.key})) add_attempt(open);
  if (!open.expected_sha256) return;
  const Attempt& attempt = attempts_.at({open.ordinal, open.key});
  world_.get_history().uploads[attempt.history_index].sha256 = to_hex(*open.expected_sha256);
}

bool AgentChecker::match_seal(const FileInstance& instance, const upload::VersionKey& key,
                              Bytes bytes, Attempt& attempt) const {
  if (!LogChecker::is_log(instance)) {
    return std::ranges::any_of(instance.contents, [&](const Buffer& content) {
      return to_string_view(content).starts_with(to_string_view(bytes));
    });
  }
  const std::optional<std::size_t> offset =
      log_checker_.find_offset(instance, bytes, has_overwritten_bytes(key));
  if (offset) attempt.log_ranges[&instance] = {*offset, {bytes.begin(), bytes.end()}};
  return offset.has_value();
}

void AgentChecker::handle_seal(const CommitReport& attempt, const upload::Seal& seal) {
  for (const auto& [other_key, other] : attempts_) {
    if (other_key.second == attempt.key && other.seal.value_or(seal) != seal &&
        !may_fork(attempt.key)) {
      world_.report_violation(describe_key(attempt.key) + " has two Seals");
    }
  }
  Attempt& record = attempts_.at({attempt.ordinal, attempt.key});
  record.seal = seal;
  const std::optional<Bytes> bytes = world_.get_files().find_sealed_content(attempt.key, seal);
  std::erase_if(record.instances, [&](const FileInstance* instance) {
    return !bytes || !match_seal(*instance, attempt.key, *bytes, record);
  });
  if (record.instances.empty() && !is_gap_record(attempt.key)) {
    world_.report_violation(
        fmt::format("{} is sealed with {} bytes that its file never had at once",
                    describe_key(attempt.key), seal.size));
  }
  history::Upload& upload = world_.get_history().uploads[record.history_index];
  upload.may_complete = true;
  upload.sealed_at = std::min(upload.sealed_at, world_.get_time());
  upload.size = seal.size;
  upload.sha256 = to_hex(seal.sha256);
  if (record.instances.size() == 1)
    upload.instance_number = find_instance_number(attempt.key, record.instances);
}

void AgentChecker::handle_completion(const CommitReport& report) {
  Attempt& attempt = attempts_.at({report.ordinal, report.key});
  attempt.is_complete = attempt.seal == report.seal;
  if (attempt.is_complete) {
    if (is_gap_record(report.key)) log_checker_.add_gap_record(attempt.modification_time_ns);
    for (const auto& [instance, range] : attempt.log_ranges)
      log_checker_.add_complete_version(*instance, range);
  }
  if (attempt.instances.size() != 1 || attempt.instances.front()->appeared_at <= repetition_end_ ||
      attempt.instances.front()->change_count > 1) {
    return;
  }
  for (const auto& [other_key, other] : attempts_) {
    if (&other == &attempt || !other.is_complete || other.instances != attempt.instances) continue;
    // After the removal of its version, a file starts again under its present path.
    const auto names_other = [this, &name = other_key.second.name](const history::Remove& remove) {
      return remove.selector.truck == truck_ && remove.selector.name == name;
    };
    if (std::ranges::any_of(world_.get_history().removes, names_other)) continue;
    world_.report_violation(
        fmt::format("an unchanged file has two completions: {} with ordinal={}, and ordinal={}",
                    describe_key(report.key), report.ordinal.value, other_key.first.value));
  }
}

void AgentChecker::handle_fork(const upload::VersionKey& key) {
  if (forked_keys_.insert(key).second) {
    world_.get_history().copy_losses.push_back({{world_.get_time()}, to_version(key)});
  }
  if (!may_fork(key)) world_.report_violation(describe_key(key) + " was sent with two contents");
}

void AgentChecker::handle_event(const upload::UploadEvent& event) {
  if (event.kind == upload::EventKind::kFailed) return;
  const upload::VersionKey key{truck_, event.description.name, event.description.upload_id};
  const auto attempt = attempts_.find({event.ordinal, key});
  if (attempt == attempts_.end()) {
    return world_.report_violation(
        fmt::format("no server opened ordinal={} of {}, which has the event '{}'",
                    event.ordinal.value, describe_key(key), to_string(event.kind)));
  }
  history::Upload& upload = world_.get_history().uploads[attempt->second.history_index];
  if (upload.outcome == history::Outcome::kSucceeded) return;
  if (event.kind == upload::EventKind::kCompleted) {
    upload.outcome = history::Outcome::kSucceeded;
    upload.interval.answered_at = world_.get_time();
  } else {
    // An attempt outlives the process, which forgets its highest offset.
    upload.reports.push_back({world_.get_time(), event.committed_offset, true});
  }
}

void AgentChecker::check_deletion(const std::string& path, const SpoolInode& inode) {
  if (inode.instance == nullptr) return;
  // A copy may lack the last bytes of its log, and a power loss divides a log into two versions.
  const bool is_saved_log = LogChecker::is_log(*inode.instance) && !inode.content.empty() &&
                            log_checker_.has_saved_bytes(*inode.instance, inode.content);
  const upload::Seal seal{inode.content.size(), compute_sha256(inode.content)};
  std::map<std::string, bool> is_latest_by_name;  // Versions have an order only within a name.
  std::set<std::string> saved_names;
  for (const auto& [key, attempt] : attempts_) {
    // On FAT, nothing tells a file from a later one with the same name, time and content.
    const auto is_same_file = [&](const FileInstance* instance) {
      return instance == inode.instance ||
             (attempt.seal == seal && inode.instance->names.contains(key.second.name) &&
              instance->modification_times_ns.contains(inode.stat.modification_time_ns));
    };
    if (!attempt.seal || has_overwritten_bytes(key.second) ||
        std::ranges::none_of(attempt.instances, is_same_file))
      continue;
    const auto range = attempt.log_ranges.find(inode.instance);
    const bool is_match =
        attempt.seal == seal || (is_saved_log && range != attempt.log_ranges.end() &&
                                 range->second.is_consistent(inode.content));
    if (is_match || attempt.instances.size() == 1) is_latest_by_name[key.second.name] = is_match;
    if (is_match && attempt.is_complete) saved_names.insert(key.second.name);
  }
  const bool is_saved = !saved_names.empty();
  const auto has_latest = [&](const std::string& name) { return is_latest_by_name.at(name); };
  // An undone rewrite is newer than the file's content, so it may stay the latest of a former name.
  const bool is_latest = inode.instance->is_reverted ? std::ranges::any_of(saved_names, has_latest)
                                                     : std::ranges::all_of(saved_names, has_latest);
  if (is_saved && is_latest && inode.writer_count == 0) return;
  world_.report_violation(fmt::format(
      "P8: {} deleted {} with size={}, although is_saved={} is_latest={} writer_count={}", truck_,
      path, seal.size, is_saved, is_latest, inode.writer_count));
}

}  // namespace haul::simulation
