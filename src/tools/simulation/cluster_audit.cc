#include "tools/simulation/cluster_audit.h"

#include <fmt/core.h>

#include <algorithm>

#include "tools/simulation/archived_chunks.h"
#include "tools/simulation/synced_state.h"

namespace haul::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 120s;
// From the first request, or from the replacement of a disk for which the query may have waited.
constexpr Duration kQueryTimeout = 30s;
constexpr Duration kReplacementDelay = 20s;
// A flipped bit in a file that nobody reads is found by the next pass of the scrub.
constexpr Duration kRepairTimeout = 15min;
// Until the manifests of the last objects and tombstones are written.
constexpr Duration kManifestDelay = 60s;

class Auditor {
 public:
  explicit Auditor(SimulatedCluster& cluster) : cluster_(cluster), world_(cluster.get_world()) {}

  void run() {
    if (!wait_until(kRecoveryTimeout, [&] { return cluster_.are_trucks_idle(); })) {
      return report_timeout("the trucks have not finished their uploads");
    }
    if (!wait_until(kRecoveryTimeout, [&] { return cluster_.is_healthy(); })) {
      return report_timeout("the cluster is not healthy");
    }
    // The replicas continue a removal that has failed.
    if (!wait_until(kRecoveryTimeout, [&] { return !has_pending_intent(); })) {
      return report_timeout("a removal is neither completed nor cancelled");
    }
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
      if (cluster_.get_server(index).is_running() && !read_everything(index)) return;
    }
    std::string deficit;
    if (!wait_until(kRepairTimeout, [&] {
          deficit = find_missing_copy();
          if (deficit.empty() && cluster_.get_shape().has_archive) deficit = find_export_deficit();
          if (deficit.empty()) deficit = find_surplus_chunk();
          return deficit.empty();
        })) {
      report_timeout(deficit);
    }
    check_forked_copies();
  }

  bool wait_for_export() {
    return !has_damaged_only_disk() &&
           wait_until(kRepairTimeout, [&] { return is_everything_exported(); }) &&
           cluster_.run_for(kManifestDelay);
  }

 private:
  using Query = std::function<void(SimulatedOperator::Completion)>;

  bool wait_until(Duration timeout, const std::function<bool()>& is_done) {
    const TimePoint deadline = world_.get_time() + timeout;
    for (Duration interval = 250ms; !is_done(); interval += interval / 2) {
      const Duration remaining = deadline - world_.get_time();
      if (timeout - remaining >= kReplacementDelay) replace_failed_disk();
      if (remaining <= 0s || !cluster_.run_for(std::min(interval, remaining))) return false;
    }
    return true;
  }

  void report_timeout(const std::string& condition) {
    if (world_.get_violations().empty()) world_.report_violation("without any fault, " + condition);
  }

  [[nodiscard]] bool has_damaged_only_disk() const {
    return cluster_.is_single_server() && cluster_.get_damaged_server();
  }

  // Repeats `query` while it is unavailable. A version whose last copy has read errors stays
  // unavailable, since they may end.
  bool require_answer(const std::string& description, const Query& query,
                      bool may_be_damaged = false) {
    Error error;
    const auto try_query = [&] {
      auto outcome = std::make_shared<std::optional<history::Outcome>>();
      query([outcome](history::Outcome value) { *outcome = value; });
      error = {ErrorCause::kTimeout, "no answer"};
      if (!cluster_.run_until(kQueryTimeout, [&] { return outcome->has_value(); })) return false;
      error = cluster_.get_operator().get_last_error();
      return *outcome != history::Outcome::kUnknown ||
             (may_be_damaged &&
              (error.cause == ErrorCause::kDamaged || cluster_.get_damaged_server()));
    };
    const TimePoint started_at = world_.get_time();
    const bool is_answered =
        wait_until(kQueryTimeout, try_query) ||
        (disk_replaced_at_ > started_at &&
         wait_until(disk_replaced_at_ + kQueryTimeout - world_.get_time(), try_query));
    if (!is_answered) report_timeout(description + " fails: " + error.message);
    return is_answered;
  }

  // Each version is read through one server, and the latest version of its name through another.
  bool read_everything(std::size_t server_index) {
    SimulatedServer& server = cluster_.get_server(server_index);
    SimulatedOperator& reader = cluster_.get_operator();
    const std::string server_name = get_server_name(server_index);
    if (!require_answer("list on " + server_name,
                        [&](auto done) { reader.list_files(server, {.limit = 7}, done); })) {
      return false;
    }
    std::size_t position = server_index;
    const std::vector<upload::VersionKey> keys = world_.get_files().list_keys();
    for (const upload::VersionKey& key : keys) {
      const std::size_t turn = position++ % cluster_.get_server_count();
      if (turn > 1) continue;
      catalog::VersionQuery query{{key.truck, key.name}, turn == 0};
      if (turn == 0) query.filter.upload_id = key.upload_id;
      const bool may_be_damaged = std::ranges::any_of(keys, [&](const upload::VersionKey& other) {
        return (turn == 0 ? other == key : other.truck == key.truck && other.name == key.name) &&
               checker_.may_be_lost(other);
      });
      pending_filter_ = query.filter;
      if (!require_answer(
              fmt::format("get of {} on {}", describe_key(key), server_name),
              [&](auto done) { reader.get_file(server, query, done); }, may_be_damaged)) {
        return false;
      }
    }
    pending_filter_.reset();
    return true;
  }

  // A get or a repair waits for a damaged disk that may have the only copy of its bytes: those that
  // were never committed, or whose object the archive has lost. Nothing else may wait.
  [[nodiscard]] bool is_irreparable(const storage::UploadRecord& record) const {
    if (!pending_filter_ || pending_filter_->truck != record.key.truck ||
        pending_filter_->name != record.key.name) {
      return false;
    }
    const auto reported = checker_.get_reported_versions().find(record.key);
    return reported == checker_.get_reported_versions().end() ||
           record.copy.get_stored_size() > reported->second.offset ||
           checker_.may_be_removed(record.key) || checker_.may_be_lost(record.key);
  }

  bool has_irreparable_copy(SimulatedServer& server) {
    auto page = std::make_shared<storage::ScanPage>();
    server.post_action([&server, page](cluster::Node&) {
      server.get_store()->scan_records({.set = storage::RecordSet::kDamaged}, [page](auto result) {
        if (result) *page = std::move(*result);
      });
    });
    cluster_.run_for(100ms);
    return std::ranges::any_of(page->records, std::bind_front(&Auditor::is_irreparable, this));
  }

  // What an operator does when the damaged server reports an unusable index, or damage that stays.
  void replace_failed_disk() {
    const std::optional<std::size_t> index = cluster_.get_damaged_server();
    if (!index || cluster_.is_single_server()) return;
    SimulatedServer& server = cluster_.get_server(*index);
    if (!server.is_running() || (server.get_store()->get_statistics().disk_failure.empty() &&
                                 !has_irreparable_copy(server))) {
      return;
    }
    cluster_.crash_server(*index, CrashKind::kWipe);
    HAUL_CHECK(cluster_.start_server(*index).has_value());
    disk_replaced_at_ = world_.get_time();
  }

  std::deque<SyncedState> read_disks() {
    std::deque<SyncedState> disks;
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
      SimulatedServer& server = cluster_.get_server(index);
      if (server.is_running()) disks.emplace_back(server.get_disk());
    }
    return disks;
  }

  bool has_pending_intent() {
    if (world_.get_history().removes.empty()) return false;
    std::deque<SyncedState> disks = read_disks();
    return std::ranges::any_of(world_.get_files().list_keys(), [&](const upload::VersionKey& key) {
      storage::UploadState state;
      for (SyncedState& disk : disks) {
        if (const auto record = disk.find_record(key)) state = merge_states(state, record->state);
      }
      return state.has_pending_intent();
    });
  }

  void check_forked_copies() {
    const FileLibrary& files = world_.get_files();
    for (const upload::VersionKey& key : files.list_keys()) {
      if (!files.is_forked(key)) continue;
      for (SyncedState& disk : read_disks()) {
        if (!disk.find_prefix(files, key).ends_at_wrong_bytes) continue;
        world_.report_violation(fmt::format("a copy of {} mixes two contents: {}",
                                            describe_key(key), disk.describe_record(key)));
      }
    }
  }

  // Versions may have equal content, so only their records tell whose an object is.
  bool is_everything_exported() {
    std::deque<SyncedState> disks = read_disks();
    return std::ranges::all_of(world_.get_files().list_keys(), [&](const upload::VersionKey& key) {
      const history::ListEntry* entry = find_list_entry(key);
      if (entry && !entry->committed_offset) return false;
      // Only an exported record leaves for a catalog segment.
      const auto has_record = [&](SyncedState& disk) {
        return disk.find_record(key).value_or(storage::UploadRecord{}).state.is_live();
      };
      if (std::ranges::none_of(disks, has_record)) return true;
      return !entry || std::ranges::any_of(disks, [&](SyncedState& disk) {
        const storage::UploadState state =
            disk.find_record(key).value_or(storage::UploadRecord{}).state;
        if (state.is_complete() && state.archived_attempt < state.completions.back().attempt)
          return false;
        return std::ranges::any_of(state.exports, [&](const storage::ExportRecord& object) {
          return !state.is_covered(object.attempt) && object.size >= entry->committed_offset &&
                 object.is_partial != entry->is_complete;
        });
      });
    });
  }

  std::string find_missing_copy() {
    std::deque<SyncedState> disks = read_disks();
    for (const upload::VersionKey& key : world_.get_files().list_keys()) {
      const history::ListEntry* entry = find_list_entry(key);
      if (!entry || entry->committed_offset.value_or(0) == 0 || replicated_versions_.contains(key))
        continue;
      // Restored agent state has sent two contents under this id, so no prefix is the right one.
      if (!entry->is_complete && world_.get_files().is_forked(key)) continue;
      std::size_t count = 0;
      std::string copies;
      for (SyncedState& disk : disks) {
        const SyncedPrefix prefix = disk.find_prefix(world_.get_files(), key);
        if (prefix.covers({*entry->committed_offset, entry->is_complete})) ++count;
        copies += " " + prefix.to_string();
      }
      const ClusterShape& shape = cluster_.get_shape();
      const bool is_exported = has_object(key, *entry->committed_offset);
      const bool is_replicated = count >= std::min(shape.member_count, cluster::kReplicaCount);
      const bool is_safe = is_exported
                               ? is_replicated || shape.evicts
                               : is_replicated && !(shape.has_archive && entry->is_complete);
      if (!is_safe && !((count == 0 || has_damaged_only_disk()) && checker_.may_be_lost(key))) {
        pending_filter_ = {key.truck, key.name};
        return fmt::format("{} offset={} lacks a copy: is_exported={} and the disks have synced{}",
                           describe_key(key), *entry->committed_offset, is_exported, copies);
      }
      replicated_versions_.insert(key);
    }
    return {};
  }

  std::string find_export_deficit() {
    for (const auto& [key, version] : checker_.get_reported_versions()) {
      for (const upload::Ordinal ordinal : version.completed_ordinals) {
        // An event names the object, so it waits while the version has no intact copy.
        if (cluster_.get_webhook().has_event(key, ordinal) ||
            (checker_.may_be_lost(key) &&
             (has_damaged_only_disk() || !has_own_object(key, version.offset)))) {
          continue;
        }
        return fmt::format("ordinal={} of {} has no event", ordinal.value, describe_key(key));
      }
      if (!world_.get_files().find_file(key) || find_list_entry(key) ||
          cluster_.get_operator().has_kept_objects(key)) {
        continue;
      }
      for (const ArchivedObject* object : cluster_.get_archive().find_objects(key, 1)) {
        if (!object->is_present()) continue;
        return fmt::format("{} is not listed, but has object {}", describe_key(key), object->key);
      }
    }
    return {};
  }

  // A chunk may stay only while a removal would find it, and no object has its bytes.
  std::string find_surplus_chunk() {
    if (std::ranges::none_of(cluster_.get_archive().get_chunks(), &ArchivedObject::is_present))
      return {};
    std::deque<SyncedState> disks = read_disks();
    for (const ArchivedObject* object : cluster_.get_archive().get_chunks()) {
      const auto chunk =
          object->is_present() ? decode_chunk(world_.get_files(), *object) : std::nullopt;
      if (!chunk) continue;
      storage::UploadState state;
      for (SyncedState& disk : disks) {
        if (const auto record = disk.find_record(chunk->key))
          state = merge_states(state, record->state);
      }
      const storage::Attempt attempt{chunk->ordinal};
      const storage::ExportRecord* exported = state.find_object();
      if (state.is_covered(attempt) ||
          std::ranges::count(state.chunk_sets, attempt, &storage::ChunkSet::attempt) == 0 ||
          (exported != nullptr && exported->size >= chunk->end_offset &&
           (!exported->is_partial || exported->attempt >= attempt))) {
        return fmt::format("{} keeps chunk {}", describe_key(chunk->key), object->key);
      }
    }
    return {};
  }

  bool has_object(const upload::VersionKey& key, std::uint64_t size) {
    return std::ranges::any_of(cluster_.get_archive().find_objects(key, size),
                               &ArchivedObject::is_present);
  }

  // Another version may have an object with the same bytes.
  bool has_own_object(const upload::VersionKey& key, std::uint64_t size) {
    // The only disk may have been wiped between its PUT and its record, which nothing can repeat.
    const auto has_export_record = [&](SyncedState& disk) {
      return !disk.find_record(key).value_or(storage::UploadRecord{}).state.exports.empty();
    };
    if (std::ranges::any_of(find_chunks(world_.get_files(), cluster_.get_archive(), key),
                            [](const ArchivedChunk& chunk) { return chunk.object->is_damaged; })) {
      std::deque<SyncedState> disks = read_disks();
      if (std::ranges::none_of(disks, has_export_record)) return false;
    }
    const auto objects = cluster_.get_archive().find_objects(key, size);
    const bool has_lost_object = std::ranges::any_of(objects, [&](const ArchivedObject* object) {
      return object->is_damaged && std::ranges::none_of(objects, [&](const ArchivedObject* other) {
               return other->is_present() && other->key == object->key;
             });
    });
    return std::ranges::any_of(objects, [&](const ArchivedObject* object) {
      return object->is_present() && !(has_lost_object && matches_other_version(*object, key));
    });
  }

  bool matches_other_version(const ArchivedObject& object, const upload::VersionKey& key) {
    return std::ranges::any_of(
        world_.get_files().list_keys(), [&](const upload::VersionKey& other) {
          return other != key &&
                 std::ranges::count(cluster_.get_archive().find_objects(other, 0), &object) > 0;
        });
  }

  const history::ListEntry* find_list_entry(const upload::VersionKey& key) {
    const auto& entries = world_.get_history().lists.back().entries;
    const auto found = std::ranges::find(entries, to_version(key), &history::ListEntry::version);
    return found == entries.end() ? nullptr : &*found;
  }

  SimulatedCluster& cluster_;
  World& world_;
  const DurabilityChecker& checker_ = cluster_.get_durability_checker();
  std::set<upload::VersionKey> replicated_versions_;
  TimePoint disk_replaced_at_;
  std::optional<catalog::VersionFilter> pending_filter_;  // Of the awaited get or repair.
};

}  // namespace

bool wait_for_export(SimulatedCluster& cluster) {
  return cluster.get_world().get_violations().empty() && Auditor(cluster).wait_for_export();
}

std::size_t audit_cluster(SimulatedCluster& cluster) {
  if (cluster.get_world().get_violations().empty()) Auditor(cluster).run();
  for (SimulatedAgent& agent : cluster.get_agents()) {
    if (cluster.get_world().get_violations().empty()) agent.check_log_losses();
  }
  return cluster.get_world().check_history();
}

}  // namespace haul::simulation
