#include "server/exporter/manifest/manifest_writer.h"

#include "server/exporter/manifest/manifest.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

// A manifest with fewer entries than this follows the previous one only after the interval.
constexpr std::size_t kFullEntryCount = 64;
constexpr Duration kManifestInterval = 100ms;
constexpr Duration kLastKeyAdvanceInterval = 10s;
// Covers the error of the median's estimate.
constexpr std::uint64_t kMaxSequenceLeadMilliseconds = 5'000;
// Twice this is within the range that a restored replica reads below its restore sequence.
constexpr std::uint64_t kMaxSequenceLagMilliseconds = 25'000;

std::uint64_t get_stored_sequence(const storage::MetadataStore& store, const char* name) {
  return get_manifest_sequence(to_string_view(store.get_metadata(name)));
}

}  // namespace

std::uint64_t get_restore_sequence(const storage::MetadataStore& store) {
  const std::uint64_t sequence = get_stored_sequence(store, kLastManifestKey);
  // A server that has not read the manifests of a fast clock writes its own below them.
  if (store.get_metadata(kMedianManifestKey).empty()) return sequence;
  return std::min(sequence, get_stored_sequence(store, kMedianManifestKey));
}

void store_last_manifest_key(Context& context, const KeyLayout& layout, const std::string& key) {
  const auto put_value = [&](const char* name, const std::string& value) {
    context.store.put_metadata(name, {value.begin(), value.end()}, [](const Expected<>&) {});
  };
  put_value(kLastManifestKey, key);
  const std::int64_t median_seconds =
      std::max<std::int64_t>(context.coordinator.estimate_median_unix_seconds(), 0);
  const std::uint64_t median_sequence = static_cast<std::uint64_t>(median_seconds) * 1000;
  std::uint64_t restore_sequence = get_manifest_sequence(key);
  if (restore_sequence > median_sequence + kMaxSequenceLeadMilliseconds) {
    restore_sequence = median_sequence;
    put_value(kMedianManifestKey, make_manifest_key(layout, median_sequence, {}));
  } else if (!context.store.get_metadata(kMedianManifestKey).empty()) {
    put_value(kMedianManifestKey, "");
  }
  const std::uint64_t highest_sequence =
      context.coordinator.merge_restore_sequence(restore_sequence);
  if (highest_sequence > restore_sequence + kMaxSequenceLagMilliseconds) {
    put_value(kHighestRestoreKey, make_manifest_key(layout, highest_sequence, {}));
  }
}

ManifestWriter::ManifestWriter(Context& context) : context_(context) {
  context.coordinator.merge_restore_sequence(std::max(
      get_restore_sequence(context.store), get_stored_sequence(context.store, kHighestRestoreKey)));
}

void ManifestWriter::write_entry(catalog::Version version, EntryCallback callback) {
  // A webhook that is configured later must not receive the whole archive after a rebuild.
  for (storage::Completion& completion : version.state.completions) {
    completion.is_notified |= context_.event_sender == nullptr;
  }
  if (batches_.empty() || batches_.back().manifest.size() > kMaxManifestSize / 4) {
    batches_.emplace_back();
  }
  const std::uint32_t revision = version.state.manifest ? version.state.manifest->revision + 1 : 1;
  version.state.manifest = {revision};
  append_manifest_entry(batches_.back().manifest, version);
  batches_.back().callbacks.emplace_back(revision, std::move(callback));
}

TimePoint ManifestWriter::get_next_deadline() const {
  if (is_writing_ || batches_.empty() || !context_.coordinator.get_cluster_id()) return kNever;
  return batches_.front().callbacks.size() >= kFullEntryCount ? TimePoint{} : next_write_time_;
}

void ManifestWriter::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  Batch batch = std::move(batches_.front());
  batches_.pop_front();
  is_writing_ = true;
  next_write_time_ = now + kManifestInterval;
  advance_sequence();
  const Payload payload = Payload::create(duplicate_entries(batch.manifest));
  const KeyLayout layout{*context_.coordinator.get_cluster_id()};
  const std::string key = make_manifest_key(layout, last_sequence_, payload.sha256);
  store_metadata(context_, key, payload,
                 [this, layout, key, sha256 = payload.sha256,
                  callbacks = std::move(batch.callbacks)](const auto& result) {
                   is_writing_ = false;
                   for (const auto& [revision, callback] : callbacks) {
                     if (!callback) continue;
                     const storage::ManifestReference reference{revision, last_sequence_, sha256};
                     callback(result.map([&](const StoredObject&) { return reference; }));
                   }
                   if (!result) return;
                   save_last_key(layout, key);
                 });
}

// Equivalent to writing an empty manifest.
void ManifestWriter::advance_last_key(const storage::UploadRecord& record) {
  if (!record.state.manifest || is_writing_ || context_.jobs.get_time() < next_advance_time_ ||
      context_.store.is_disk_full() || !context_.coordinator.get_replica_rank(record.key.truck)) {
    return;
  }
  advance_sequence();
  save_last_key(context_.archive.get_layout(),
                make_manifest_key(context_.archive.get_layout(), last_sequence_, {}));
}

void ManifestWriter::advance_sequence() {
  next_advance_time_ = context_.jobs.get_time() + kLastKeyAdvanceInterval;
  // Restored replicas skip the manifests far below their last key, so a slow clock must not set it.
  const std::int64_t unix_seconds = std::max<std::int64_t>(
      {context_.store.get_unix_seconds(), context_.coordinator.estimate_median_unix_seconds(), 0});
  last_sequence_ =
      std::max({last_sequence_ + 1, get_stored_sequence(context_.store, kLastManifestKey) + 1,
                static_cast<std::uint64_t>(unix_seconds) * 1000});
  const std::uint64_t restore_sequence = context_.coordinator.merge_restore_sequence(0);
  if (last_sequence_ + kMaxSequenceLagMilliseconds < restore_sequence)
    last_sequence_ = restore_sequence + 1;
}

void ManifestWriter::save_last_key(const KeyLayout& layout, const std::string& key) {
  if (!context_.archive.is_index_complete() || context_.coordinator.may_lack_history()) return;
  store_last_manifest_key(context_, layout, key);
}

}  // namespace haul::exporter
