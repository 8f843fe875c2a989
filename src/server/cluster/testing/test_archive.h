// An archive in memory, in place of the exporter.
#pragma once

#include <map>

#include "server/catalog/coordinator.h"

namespace haul::cluster::testing {

struct TestArchiveContent {
  bool is_down = false;
  ErrorCause failure_cause = ErrorCause::kUnavailable;  // While it is down.
  bool is_eviction_enabled = true;
  bool fails_deletions = false;
  bool stalls_checks = false;
  std::vector<std::pair<catalog::ProgressObserver, storage::Callback<>>> stalled_checks;
  std::size_t max_read_size = SIZE_MAX;
  std::size_t intact_size = 0;  // Of the blocks of an altered object that match its hash list.
  bool defers_next_read = false;
  std::function<void()> resume_read;  // Set by that read.
  std::optional<catalog::ClusterId> cluster_id;
  std::set<std::string> member_tags;
  std::vector<catalog::ArchivedCluster> other_clusters;
  std::map<std::string, SharedBytes> objects;
  std::optional<catalog::Version> manifest;
  std::optional<catalog::CatalogedVersion> cataloged_version;  // Only a lookup finds it.
};

// One server's access to the content. It answers inside each call, which the node tolerates.
class TestArchive final : public catalog::Archive {
 public:
  TestArchive(TestArchiveContent& content, catalog::Coordinator& coordinator)
      : content_(content), coordinator_(coordinator) {}

  [[nodiscard]] bool is_eviction_enabled() const override { return content_.is_eviction_enabled; }
  void check_object(upload::VersionKey key, storage::ExportRecord object,
                    catalog::ProgressObserver observer, storage::Callback<> callback) override;
  void read_object(upload::VersionKey key, storage::ExportRecord object, std::uint64_t offset,
                   bool is_seal_compared, storage::Callback<SharedBytes> callback) override;
  void check_locks(catalog::Version /*version*/,
                   storage::Callback<catalog::LockReport> callback) override {
    callback(catalog::LockReport{});
  }
  void write_state(catalog::Version version,
                   storage::Callback<std::optional<storage::ManifestReference>> callback) override;
  void delete_lockable_objects(catalog::Version /*version*/,
                               storage::Callback<catalog::ObjectDeletion> callback) override {
    callback(make_error(ErrorCause::kFailed, "this archive has no locks"));
  }
  void delete_objects(catalog::Version version, bool is_sole_version,
                      storage::Callback<std::vector<std::string>> callback) override;
  void list_cataloged(catalog::SegmentQuery /*query*/,
                      storage::Callback<catalog::SegmentPage> callback) override {
    callback(make_error(ErrorCause::kUnavailable, "this archive has no segments"));
  }
  void read_root_id(std::string /*truck*/, std::uint64_t /*number*/,
                    storage::Callback<std::uint64_t> callback) override {
    callback(0);
  }
  void find_cataloged(storage::AgedRoot /*root*/, std::vector<upload::VersionKey> keys,
                      storage::Callback<catalog::CatalogedVersions> callback) override {
    catalog::CatalogedVersions versions(keys.size());
    for (std::size_t index = 0; index < keys.size(); ++index) {
      if (content_.cataloged_version && content_.cataloged_version->key == keys[index])
        versions[index] = content_.cataloged_version;
    }
    callback(check_availability().map([&] { return versions; }));
  }
  void list_clusters(storage::Callback<std::vector<catalog::ArchivedCluster>> callback) override;
  void restore_index(catalog::RestoreScope scope, storage::Callback<> callback) override;
  [[nodiscard]] bool is_identity_verified() const override { return true; }

 private:
  [[nodiscard]] Expected<> check_availability() const;

  TestArchiveContent& content_;
  catalog::Coordinator& coordinator_;
};

}  // namespace haul::cluster::testing
