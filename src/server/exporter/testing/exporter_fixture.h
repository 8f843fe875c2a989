// An exporter on a simulated store, with a scripted coordinator, target and webhook.
#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "server/exporter/core/keys.h"
#include "server/exporter/exporter.h"
#include "server/exporter/testing/memory_target.h"
#include "server/storage/testing/store_harness.h"

namespace haul::exporter {

using storage::testing::make_test_file;
using storage::testing::TestFile;

// Answers from the local store, merged with what `peer_states` says that other replicas know.
class ScriptedCoordinator final : public catalog::Coordinator {
 public:
  explicit ScriptedCoordinator(storage::testing::StoreHarness& harness) : harness_(harness) {}

  void read_version(upload::VersionKey key, Callback<catalog::SizedVersion> callback) override;
  void read_with_siblings(upload::VersionKey key, Sha256Digest sha256,
                          Callback<catalog::VersionWithSiblings> callback) override;
  void read_completed_versions(upload::VersionKey key, std::size_t min_completion_count,
                               Callback<catalog::CompletedVersions> callback) override;
  void commit_state(upload::VersionKey key, storage::UploadState state,
                    Callback<> callback) override;
  void find_peer_copy(upload::VersionKey key, upload::Seal, Callback<bool> callback) override {
    callback(peer_copies.contains(key));
  }
  [[nodiscard]] std::optional<std::size_t> get_replica_rank(const std::string&) const override {
    return rank;
  }
  [[nodiscard]] std::uint32_t get_partition(const std::string&) const override { return 0; }
  [[nodiscard]] catalog::OwnPartitions list_own_partitions(TimePoint) const override {
    return rank == 0U ? catalog::OwnPartitions{.merged_partitions = {0}} : catalog::OwnPartitions();
  }
  void confirm_map(Callback<> callback) override {
    callback(is_map_current ? Expected<>()
                            : make_error(ErrorCause::kUnavailable, "a later map exists"));
  }
  [[nodiscard]] std::optional<catalog::ClusterId> get_cluster_id() const override {
    return is_id_known ? std::optional(id) : std::nullopt;
  }
  [[nodiscard]] std::string get_member_tag() const override { return "member"; }
  [[nodiscard]] bool may_replace_cluster(const catalog::ArchivedCluster&) const override {
    return false;
  }
  [[nodiscard]] bool may_lack_history() const override { return is_history_unverified; }
  [[nodiscard]] bool needs_archive_check() const override { return !is_checked; }
  [[nodiscard]] const catalog::ManifestCursors& get_manifest_cursors() const override {
    return manifest_cursors;
  }
  void merge_manifest_cursors(const catalog::ManifestCursors& cursors) override;
  void note_recent_manifests_read() override { has_read_recent_manifests = true; }
  void announce_manifest(const catalog::ManifestCursor& cursor) override { announcement = cursor; }
  void set_rebuilding(bool value) override { is_rebuilding = value; }
  [[nodiscard]] const catalog::ArchiveRegister& get_archive_register() const override {
    return archive.archive_register;
  }
  void merge_archive_register(const catalog::ArchiveRegister& other) override;
  [[nodiscard]] bool lacks_export_target() const override { return false; }
  void announce_archive_location(catalog::LocationHash location) override;
  void announce_archive_pass(const catalog::ArchiveRegister& pass_register,
                             catalog::PassResult result) override;
  [[nodiscard]] std::uint64_t get_stable_map_version() const override { return map_version; }
  [[nodiscard]] bool should_exports_yield() const override { return has_backlog; }
  [[nodiscard]] bool is_urgent_version(const upload::VersionKey& key) const override {
    return urgent_keys.contains(key);
  }

  std::map<upload::VersionKey, storage::UploadState> peer_states;
  // Until the next commit of the key, reads omit this disk and return this state.
  std::map<upload::VersionKey, storage::UploadState> quorum_states;
  std::size_t sibling_read_count = 0;
  std::uint64_t max_committed_size = UINT64_MAX;
  std::optional<std::size_t> rank = 0;
  catalog::ClusterId id{1};
  catalog::ArchiveAnnouncement archive;
  std::uint64_t map_version = 1;
  catalog::ManifestCursors manifest_cursors;
  catalog::ManifestCursor announcement;
  std::set<upload::VersionKey> uncommittable_keys;
  std::set<upload::VersionKey> peer_copies;
  std::set<upload::VersionKey> urgent_keys;
  bool has_backlog = false;
  bool has_read_recent_manifests = false;
  bool is_checked = false;
  bool is_history_unverified = false;
  bool is_id_known = true;
  bool is_map_current = true;
  bool has_read_quorum = true;
  bool is_rebuilding = false;

 private:
  storage::testing::StoreHarness& harness_;
};

class ScriptedWebhook final : public EventSender, public Task {
 public:
  void send_event(CompletionEvent event, Callback<> callback) override;
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  std::function<RequestFault(const nlohmann::json& event)> select_fault;
  std::vector<nlohmann::json> accepted_events;
  std::vector<nlohmann::json> refused_events;

 private:
  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> responses_;
};

class ExporterFixture : public ::testing::Test {
 protected:
  static constexpr std::size_t kPartSize = 64 * kKibibyte;

  ExporterFixture();
  ~ExporterFixture() override { stop_server(); }

  // Both cut the power of the previous server, and apply `config_`.
  void restart_server();
  void replace_disk();

  void run_for(Duration duration) { harness_->run_for(duration); }
  TestFile save_file(TestFile file);
  // Also runs until nothing is left to do.
  TestFile export_file(TestFile file);
  Expected<std::vector<std::string>> remove_file(const TestFile& file, bool keeps_objects = false);
  Expected<> check_object(const TestFile& file);
  Expected<Buffer> read_object(const TestFile& file);
  void restore_index(catalog::RestoreScope scope = catalog::RestoreScope::kAll);

  storage::UploadRecord get_record(const TestFile& file) { return harness_->find_record(file.key); }
  bool has_copy(const TestFile& file) { return !get_record(file).copy.is_absent(); }
  // True if the object under `key`, by default the documented one, has the file's bytes.
  bool has_object(const TestFile& file, const std::string& key = "") const;
  // Without those below .haul/.
  [[nodiscard]] std::vector<std::string> list_data_keys() const;
  static std::string make_content_key(const TestFile& file);
  static std::string make_attempt_key(const TestFile& file);
  static RequestFault make_fault(ErrorCause cause) { return {10ms, Error{cause, "injected"}}; }
  // Every request on a key that starts with `prefix` fails.
  void fail_requests(const std::string& prefix, ErrorCause cause = ErrorCause::kUnavailable);

  ExportConfig config_{.partial_idle_time = 1min, .part_bytes = kPartSize, .scrub_interval = 1h};
  bool is_single_server_ = false;
  MemoryBucket bucket_;
  std::function<RequestFault(RequestKind, const std::string& key)> select_fault_;
  std::map<RequestKind, std::size_t> data_request_counts_;  // On keys outside .haul/.
  std::optional<storage::testing::StoreHarness> harness_;
  std::optional<ScriptedCoordinator> coordinator_;
  std::optional<MemoryTarget> target_;
  std::optional<ScriptedWebhook> webhook_;
  std::unique_ptr<Exporter> exporter_;

 private:
  void stop_server();

  SeededRandom random_{1};
};

}  // namespace haul::exporter
