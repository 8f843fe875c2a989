// Writes states to the archive, many to a manifest.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// The store's metadata holds the key of the last manifest that this disk has written or restored.
inline constexpr const char* kLastManifestKey = "export_last_manifest";
// A key with the median clock's time at which kLastManifestKey was stored. It exists only while a
// fast clock has put kLastManifestKey ahead of that time.
inline constexpr const char* kMedianManifestKey = "export_median_manifest";
// A key with the highest restore sequence of any server. It is stored only while that is ahead of
// this disk's, as after the correction of several fast clocks.
inline constexpr const char* kHighestRestoreKey = "export_highest_restore";

// A replica that is restored from a backup of `store` skips the manifests far below this sequence.
std::uint64_t get_restore_sequence(const storage::MetadataStore& store);

// Updates these keys atomically. If this is lost, the next start only reads manifests again.
void store_last_manifest_key(Context& context, const KeyLayout& layout, const std::string& key);

// Writes one manifest at a time, with ascending keys. Callers limit their waiting entries.
class ManifestWriter final : public Task {
 public:
  explicit ManifestWriter(Context& context);

  using EntryCallback = Callback<storage::ManifestReference>;

  // Succeeds once the archive has a verified manifest with `version`. The scrub checks that
  // manifest if the caller commits the reference. Requires a cluster id.
  // `callback` is null if no record will reference the manifest.
  void write_entry(catalog::Version version, EntryCallback callback);
  // Call it for each changed record. Keeps kLastManifestKey recent while only other servers write
  // manifests, so that a start does not read all of theirs.
  void advance_last_key(const storage::UploadRecord& record);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct Batch {
    Buffer manifest;
    std::vector<std::pair<std::uint32_t, EntryCallback>> callbacks;  // With each revision.
  };

  void advance_sequence();
  void save_last_key(const KeyLayout& layout, const std::string& key);

  Context& context_;
  std::deque<Batch> batches_;
  bool is_writing_ = false;
  TimePoint next_write_time_;
  TimePoint next_advance_time_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace haul::exporter
