#include "tools/simulation/durability_checker.h"

#include <algorithm>

#include "tools/simulation/archived_chunks.h"
#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kChunkHolderIndex = SIZE_MAX;

bool has_lost_chunk(SimulatedCluster& cluster, const upload::VersionKey& key) {
  return std::ranges::any_of(
      find_chunks(cluster.get_world().get_files(), cluster.get_archive(), key),
      [](const ArchivedChunk& chunk) { return chunk.object->is_damaged; });
}

}  // namespace

DurabilityChecker::DurabilityChecker(SimulatedCluster& cluster, double check_probability)
    : cluster_(cluster),
      world_(cluster.get_world()),
      check_probability_(check_probability),
      random_(world_.draw_seed()) {}

void DurabilityChecker::record_copy(std::size_t server_index, const storage::UploadRecord& record) {
  if (!cluster_.get_shape().chunk_limits) return;
  auto& sizes = copy_sizes_[record.key];
  const std::uint64_t size = record.copy.get_stored_size();
  if (size > 0 || sizes.contains(server_index)) sizes[server_index] = size;
}

void DurabilityChecker::record_disk_fault(std::size_t server_index) {
  damaged_server_indexes_.insert(server_index);
  world_.get_history().copy_losses.push_back({{world_.get_time()}});
}

void DurabilityChecker::record_early_commit(const upload::VersionKey& key) {
  world_.get_history().copy_losses.push_back(
      {{world_.get_time(), world_.get_time()}, to_version(key)});
}

void DurabilityChecker::end_disk_faults() {
  for (auto& [interval, version] : world_.get_history().copy_losses) {
    if (!version) interval.answered_at = std::min(interval.answered_at, world_.get_time());
  }
}

void DurabilityChecker::record_reservation(const Reservation& reservation) {
  reservation_times_[{reservation.key, reservation.ordinal}] = reservation.requested_at;
  log_event(reservation.key, fmt::format("ordinal={} is reserved", reservation.ordinal.value));
}

void DurabilityChecker::record_open(const upload::VersionKey& key, upload::Ordinal ordinal) {
  if (first_open_times_.try_emplace({key, ordinal}, world_.get_time()).second) {
    log_event(key, fmt::format("ordinal={} is opened", ordinal.value));
  }
}

void DurabilityChecker::check_commit(const CommitReport& report) {
  log_event(report.key, fmt::format("ordinal={} is told offset={} is_complete={}",
                                    report.ordinal.value, report.offset, report.seal.has_value()));
  ReportedVersion& version = reported_versions_[report.key];
  version.offset = std::max(version.offset, report.offset);
  std::uint64_t& attempt_offset = version.attempt_offsets[report.ordinal];
  attempt_offset = std::max(attempt_offset, report.offset);
  if (report.seal) {
    if (version.seal.value_or(*report.seal) != *report.seal) {
      world_.report_violation(describe_key(report.key) + " was completed with two Seals");
    }
    if (observer_) observer_();
    version.seal = report.seal;
    version.completed_ordinals.insert(report.ordinal);
    version.completion_opened_at = std::max(version.completion_opened_at, report.opened_at);
  }
  // A repeated completion may rest on an old copy or on an object, so each one is checked.
  const bool is_selected = random_.draw_bool(check_probability_) ||
                           (report.seal && version.completed_ordinals.size() > 1);
  if (!is_selected || (report.offset == 0 && !report.seal) ||
      may_be_removed(report.key, report.ordinal)) {
    return;
  }
  // Only a completion, after which the truck deletes its file, needs a new check of the object.
  const std::string deficit = find_deficit(report.key, report.offset, report.seal.has_value(),
                                           report.seal ? report.opened_at : TimePoint(), {});
  if (deficit.empty()) return;
  world_.report_violation(fmt::format("P7: offset={} is_complete={} of {} was reported, but {}",
                                      report.offset, report.seal.has_value(),
                                      describe_key(report.key), deficit));
}

void DurabilityChecker::check_dropped_copy(std::size_t server_index,
                                           const storage::UploadRecord& record,
                                           storage::DropReason reason) {
  const upload::VersionKey& key = record.key;
  if (record.copy.get_stored_size() == 0) return;
  if (observer_) observer_();
  log_event(key, fmt::format("{} frees {} bytes, reason={}", get_server_name(server_index),
                             record.copy.get_stored_size(), static_cast<int>(reason)));
  const auto report = [&](const std::string& cause) {
    world_.report_violation(fmt::format("P8: {} freed {} bytes of {} {}",
                                        get_server_name(server_index),
                                        record.copy.get_stored_size(), describe_key(key), cause));
  };
  // Replicas of a fork may differ only until a Seal selects one content.
  const bool is_forked = world_.get_files().is_forked(key);
  const std::optional<upload::Seal> seal = find_seal(record);
  const bool is_unsealed_fork = is_forked && !seal;
  const FileLibrary sealed_content =
      is_forked && seal ? world_.get_files().select_sealed_content(key, *seal) : FileLibrary();
  const FileLibrary& files = is_forked ? sealed_content : world_.get_files();
  const SimulatedServer& server = cluster_.get_server(server_index);
  const auto read_copy = [&] { return SyncedState(server.get_disk()).find_prefix(files, key); };
  const auto objects = cluster_.get_archive().find_objects(key, record.copy.get_intact_size());
  if (reason == storage::DropReason::kEvicted ||
      (reason == storage::DropReason::kHandedOff && !objects.empty())) {
    world_.get_history().copy_losses.push_back({{world_.get_time()}, to_version(key)});
    evictions_[key].push_back(
        {server_index, record.copy.get_stored_size(),
         may_be_removed(key) ? record.state.removed_attempt.ordinal : upload::Ordinal()});
  }
  switch (reason) {
    case storage::DropReason::kEvicted: {
      const auto is_evidence = [&](const ArchivedObject* object) {
        return object->reader_ids.contains(server.get_process_id()) &&
               (files.has_bytes(key, 0, object->content) || read_copy().ends_at_wrong_bytes);
      };
      if (is_unsealed_fork || std::ranges::any_of(objects, is_evidence)) return;
      return report("without having seen an intact object");
    }
    case storage::DropReason::kMismatched:
      if (is_unsealed_fork || read_copy().size < record.copy.get_stored_size()) return;
      return report("as mismatched, but they are the truck's");
    case storage::DropReason::kRemoved:
      if (const upload::Ordinal owner = record.find_copy_owner().ordinal;
          !may_be_removed(key, owner) && !may_be_removed_before_open(key, owner)) {
        report("as removed, but no operator ordered that");
      }
      return;
    case storage::DropReason::kHandedOff: {
      const std::uint64_t offset =
          std::min(get_protected_offset(key), record.copy.get_intact_size());
      if (offset == 0) return;
      const std::string deficit = find_deficit(key, offset, false, TimePoint(), server_index);
      if (!deficit.empty()) report("after a handoff, but " + deficit);
    }
  }
}

void DurabilityChecker::check_deleted_chunk(const ArchivedObject& object) {
  const std::optional<ArchivedChunk> chunk = decode_chunk(world_.get_files(), object);
  if (!chunk) return;
  const upload::VersionKey& key = chunk->key;
  // The Seal of a fork may select a shorter content.
  const std::uint64_t size = world_.get_files().is_forked(key) ? 0 : chunk->end_offset;
  const auto is_replacement = [](const ArchivedObject* other) {
    return other->is_present() || other->is_damaged;
  };
  if (std::ranges::any_of(cluster_.get_archive().find_objects(key, size), is_replacement)) {
    // The chunks have stood in for a second disk's copy.
    if (std::ranges::count(evictions_[key], kChunkHolderIndex, &Eviction::server_index) > 0) return;
    world_.get_history().copy_losses.push_back({{world_.get_time()}, to_version(key)});
    evictions_[key].push_back({kChunkHolderIndex, UINT64_MAX});
  } else if (!may_be_removed(key, chunk->ordinal) &&
             !may_be_removed_before_open(key, chunk->ordinal)) {
    world_.report_violation(
        fmt::format("P8: chunk {} of {} was deleted, but no object has its bytes", object.key,
                    describe_key(key)));
  }
}

void DurabilityChecker::check_deleted_object(const ArchivedObject& object) {
  if (object.is_chunk()) return check_deleted_chunk(object);
  std::string violation;
  for (const upload::VersionKey& key : world_.get_files().list_keys()) {
    if (std::ranges::count(cluster_.get_archive().find_objects(key, 0), &object) == 0) continue;
    if (!may_be_removed(key)) {
      violation = "no operator removed " + describe_key(key);
      continue;
    }
    // The version may have been sent again since.
    const std::uint64_t offset = get_protected_offset(key);
    const auto is_substitute = [&](const ArchivedObject* other) {
      return other != &object && (other->is_present() || other->is_damaged);
    };
    if (offset == 0 ||
        std::ranges::any_of(cluster_.get_archive().find_objects(key, offset), is_substitute) ||
        find_deficit(key, offset, false, std::nullopt, {}).empty()) {
      return;
    }
    violation = fmt::format("a later attempt of {} depends on it", describe_key(key));
  }
  if (violation.empty()) return;
  world_.report_violation(fmt::format("P8: object {} was deleted, but {}", object.key, violation));
}

std::uint64_t DurabilityChecker::get_protected_offset(const upload::VersionKey& key) {
  std::uint64_t highest = 0;
  for (const auto& [ordinal, offset] : reported_versions_[key].attempt_offsets) {
    if (!may_be_removed(key, ordinal)) highest = std::max(highest, offset);
  }
  return highest;
}

void DurabilityChecker::log_event(const upload::VersionKey& key, const std::string& event) {
  event_logs_[key] +=
      fmt::format("{:10.6f} s  {}\n", to_seconds(world_.get_time().time_since_epoch()), event);
}

std::string DurabilityChecker::describe_events(const upload::VersionKey& key) const {
  const auto found = event_logs_.find(key);
  return found == event_logs_.end() ? "" : found->second;
}

bool DurabilityChecker::may_be_removed(const upload::VersionKey& key,
                                       upload::Ordinal ordinal) const {
  const auto first_open = first_open_times_.find({key, ordinal});
  return has_removal_since(
      key, first_open == first_open_times_.end() ? TimePoint() : first_open->second);
}

bool DurabilityChecker::may_be_removed_before_open(const upload::VersionKey& key,
                                                   upload::Ordinal ordinal) const {
  const auto reservation = reservation_times_.find({key, ordinal});
  const auto reported = reported_versions_.find(key);
  return reservation != reservation_times_.end() && has_removal_since(key, reservation->second) &&
         (reported == reported_versions_.end() ||
          !reported->second.attempt_offsets.contains(ordinal));
}

bool DurabilityChecker::has_removal_since(const upload::VersionKey& key, TimePoint time) const {
  const SeededFile* file = world_.get_files().find_file(key);
  return std::ranges::any_of(world_.get_history().removes, [&](const history::Remove& remove) {
    if (remove.interval.answered_at < time) return false;
    const history::Selector& selector = remove.selector;
    return remove.outcome != history::Outcome::kNotFound && selector.truck == key.truck &&
           selector.name == key.name &&
           (!selector.upload_id || *selector.upload_id == to_hex(key.upload_id)) &&
           (!selector.sha256 || !file || *selector.sha256 == to_hex(file->get_seal().sha256));
  });
}

bool DurabilityChecker::may_be_lost(const upload::VersionKey& key) const {
  if (cluster_.is_single_server() && cluster_.get_damaged_server()) return true;
  if (has_lost_chunk_and_disk(key)) return true;
  const auto found = reported_versions_.find(key);
  const ReportedVersion version =
      found == reported_versions_.end() ? ReportedVersion() : found->second;
  if (!may_depend_on_object(key, version)) return false;
  return std::ranges::any_of(cluster_.get_archive().find_objects(key, 0), [&](const auto* object) {
    return object->is_damaged && object->ended_at >= version.completion_opened_at;
  });
}

bool DurabilityChecker::has_damaged_holder(const upload::VersionKey& key) const {
  const auto sizes = copy_sizes_.find(key);
  return sizes != copy_sizes_.end() && std::ranges::any_of(sizes->second, [this](const auto& copy) {
           return damaged_server_indexes_.contains(copy.first);
         });
}

bool DurabilityChecker::has_lost_chunk_and_disk(const upload::VersionKey& key) const {
  if (!has_damaged_holder(key)) return false;
  std::uint64_t intact_size = 0;
  for (const auto& [index, size] : copy_sizes_.at(key)) {
    if (!damaged_server_indexes_.contains(index)) intact_size = std::max(intact_size, size);
  }
  return std::ranges::any_of(find_chunks(world_.get_files(), cluster_.get_archive(), key),
                             [&](const ArchivedChunk& chunk) {
                               return chunk.object->is_damaged && chunk.end_offset > intact_size;
                             });
}

bool DurabilityChecker::is_committed_by_chunks(const upload::VersionKey& key, std::uint64_t offset,
                                               TimePoint since, int required_count) {
  if (offset == 0 || get_chunked_size(find_chunks(world_.get_files(), cluster_.get_archive(), key),
                                      since) < offset)
    return false;
  int record_count = 0;
  for (const std::size_t index : cluster_.list_servers_by_preference(key.truck)) {
    const auto record = SyncedState(cluster_.get_server(index).get_disk()).find_record(key);
    if (record && record->state.get_known_size() >= offset) ++record_count;
    if (record_count >= required_count) return true;
  }
  return false;
}

std::optional<upload::Seal> DurabilityChecker::find_seal(const storage::UploadRecord& record) {
  const auto found = reported_versions_.find(record.key);
  return found != reported_versions_.end() && found->second.seal ? found->second.seal
                                                                 : record.state.seal;
}

bool DurabilityChecker::may_depend_on_object(const upload::VersionKey& key,
                                             const ReportedVersion& version) const {
  if (!cluster_.get_shape().evicts) return false;
  std::set<std::size_t> server_indexes = damaged_server_indexes_;
  if (has_lost_chunk(cluster_, key)) server_indexes.insert(kChunkHolderIndex);
  if (const auto found = evictions_.find(key); found != evictions_.end()) {
    for (const Eviction& eviction : found->second) {
      std::uint64_t offset = 0;
      for (const auto& [ordinal, attempt_offset] : version.attempt_offsets) {
        if (ordinal > eviction.removed_ordinal) offset = std::max(offset, attempt_offset);
      }
      if (offset <= eviction.size) server_indexes.insert(eviction.server_index);
    }
  }
  return server_indexes.size() >= (cluster_.is_single_server() ? 1U : 2U);
}

SyncedPrefix DurabilityChecker::read_prefix(std::size_t server_index,
                                            const upload::VersionKey& key) {
  const SimulatedServer& server = cluster_.get_server(server_index);
  return SyncedState(server.get_disk()).find_prefix(world_.get_files(), key);
}

// A damaged server may have lost its copy after acknowledging it.
std::string DurabilityChecker::find_deficit(const upload::VersionKey& key, std::uint64_t offset,
                                            bool is_complete, std::optional<TimePoint> since,
                                            std::optional<std::size_t> excluded_index) {
  const int required_count =
      (cluster_.is_single_server() ? 1 : 2) - (cluster_.get_damaged_server() ? 1 : 0);
  const bool has_object =
      since && cluster_.get_shape().evicts &&
      std::ranges::any_of(cluster_.get_archive().find_objects(key, offset),
                          [&](const ArchivedObject* object) { return object->ended_at >= since; });
  int copy_count = has_object ? required_count : 0;
  // The chunks are one copy. A damaged server may have had the other.
  if (!has_object &&
      is_committed_by_chunks(key, offset, since.value_or(TimePoint()), required_count))
    copy_count = has_damaged_holder(key) ? required_count : 1;
  int completion_count = is_complete ? 0 : required_count;
  std::string copies;
  for (const std::size_t index : cluster_.list_servers_by_preference(key.truck)) {
    if (std::min(copy_count, completion_count) >= required_count) return {};
    if (index == excluded_index) continue;
    const SyncedPrefix prefix = read_prefix(index, key);
    if (prefix.size >= offset) ++copy_count;
    if (prefix.is_complete) ++completion_count;
    copies += fmt::format(" {}={}", get_server_name(index), prefix.to_string());
  }
  if (std::min(copy_count, completion_count) >= required_count) return {};
  return fmt::format("has_object={} and the disks have synced{}", has_object, copies);
}

}  // namespace haul::simulation
