// Passes over the index and the catalog segments at a limited rate: checks each version's manifest
// and the objects of live versions. It repeats the purge of a removed one once, since a late write
// may have recreated an object.
#pragma once

#include "server/exporter/work/archive_verification.h"
#include "server/exporter/work/catalog_walk.h"

namespace haul::exporter {

class ArchiveScrub final : public Task {
 public:
  ArchiveScrub(const CatalogParts& parts, const ArchiveVerification& verification, TimePoint now);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  // Empty unless the check of some version has failed, and has not succeeded since.
  [[nodiscard]] const std::string& get_failure() const {
    if (!page_failure_.empty()) return page_failure_;
    return failure_.empty() ? catalog_failure_ : failure_;
  }

 private:
  // The parts of a pass.
  enum class Source : std::uint8_t { kIndex = 0, kNewTombstones = 1, kCatalog = 2 };

  // In the store's metadata, so a pass continues after a restart.
  struct Progress {
    std::int64_t last_pass_unix_seconds = 0;  // Its end; 0 while a pass runs.
    std::optional<upload::VersionKey> after;
    bool was_external = false;
    bool could_evict = false;
    // Eviction has become possible, so this pass only queues the copies that were kept.
    bool is_requeueing = false;
    std::vector<upload::VersionKey> failed_keys;  // These are checked again without a new pass.
    Source source = Source::kIndex;
    // The store's change sequence up to which tombstones were purged again, and will have been.
    std::uint64_t purged_sequence = 0;
    std::uint64_t next_purged_sequence = 0;

    HAUL_FIELDS(last_pass_unix_seconds, after, was_external, could_evict, is_requeueing,
                failed_keys, source, purged_sequence, next_purged_sequence)
  };

  [[nodiscard]] bool has_target_changed() const;
  [[nodiscard]] TimePoint get_step_time() const;
  [[nodiscard]] TimePoint get_retry_time() const;
  void retry_record(TimePoint now);
  void retry_cataloged_record(const upload::VersionKey& key);
  void pause_during_outage();
  void record_failure(const upload::VersionKey& key, const Error& error);
  void read_page();
  void handle_page(Expected<storage::ScanPage> page);
  void finish_page(TimePoint now);
  void save_progress();
  void scrub_record(const storage::UploadRecord& record, Source source, TimePoint now);
  void scrub_manifest(const storage::UploadRecord& record, TimePoint now);
  void check_object(const upload::VersionKey& key, const storage::ExportRecord& object,
                    TimePoint now);
  void charge_request(std::uint64_t byte_count, TimePoint now);
  template <typename Value>
  Callback<Value> track_request(const upload::VersionKey& key);

  const CatalogParts parts_;
  Context& context_;
  ManifestChecker manifest_checker_{context_, parts_.manifests, parts_.segments,
                                    /*replaces_damaged_manifests=*/true};
  const ArchiveVerification& verification_;  // Its pass has the rates meanwhile.
  Progress progress_;
  std::optional<storage::ScanPage> page_;  // Its remaining records, in reverse.
  std::size_t running_count_ = 0;
  TimePoint step_time_;
  TimePoint retry_time_;
  std::optional<upload::VersionKey> retried_key_;  // The latest one.
  std::string failure_;
  std::string page_failure_;
  std::string catalog_failure_;  // Until the next pass.
};

}  // namespace haul::exporter
