#include "server/exporter/manifest/manifest_writer.h"

#include <algorithm>

#include "server/exporter/manifest/manifest.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

// A token bucket limits the manifests that are not full, so an idle server writes at once.
constexpr Duration kManifestInterval = 1s;
constexpr int kBurstManifestCount = 5;
constexpr Duration kUrgentInterval = 100ms;
constexpr std::size_t kFullEntryCount = 64;
// A stream with a failed commit announces nothing further. It is replaced once it has this age, so
// that an outage of some replicas starts few streams.
constexpr Duration kMinStreamAge = 1min;

}  // namespace

void ManifestWriter::write_entry(catalog::Version version, EntryCallback callback) {
  const bool is_referenced = callback != nullptr;
  const bool is_multipart =
      is_referenced && version.state.get_known_size() > context_.config.part_bytes;
  // Evictions wait for the manifest, and a refused truck that repeats its files outdates it.
  const bool frees_space = context_.may_evict() && context_.store.needs_space(version.key.truck);
  archive_decision({std::move(version), std::move(callback), is_referenced},
                   [this, is_multipart, frees_space](Entry entry) {
                     Batch& batch = append_entry(std::move(entry));
                     batch.multipart_count += is_multipart ? 1 : 0;
                     batch.is_urgent |= frees_space;
                   });
}

void ManifestWriter::write_removal(catalog::Version version, EntryCallback callback) {
  archive_decision({std::move(version), std::move(callback)},
                   [this](Entry entry) { append_entry(std::move(entry)).is_urgent = true; });
}

// A PUT can take effect after a restore of all replicas and a new hold. A late prepare is harmless,
// a late accept yields to the ballot that has seen the prepare, and a late tombstone follows an
// accept that `hold add` has seen. See models/decision.m.
void ManifestWriter::archive_decision(Entry entry, const std::function<void(Entry)>& append) {
  const storage::UploadState& state = entry.version.state;
  const storage::RemovalOrder& order = state.removal_intent.accepted;
  if (!order.has_skipped_archive || order.verdict != storage::RemovalVerdict::kDelete ||
      order.attempt <= state.purged_attempt) {
    return append(std::move(entry));
  }
  const auto write_first = [this, callback = entry.callback](const catalog::Version& step,
                                                             std::function<void()> continuation) {
    const auto handle_result = [callback, continuation = std::move(continuation)](
                                   const Expected<storage::ManifestReference>& result) {
      if (result) return continuation();
      if (callback) callback(result);
    };
    append_entry({step, handle_result}).is_urgent = true;
  };
  const storage::RemovalOrder& prepared = state.removal_intent.prepared;
  const catalog::Version prepare{entry.version.key,
                                 {.latest_attempt = std::max(prepared.attempt, order.attempt),
                                  .removal_intent = {.prepared = prepared}}};
  catalog::Version accept = prepare;
  accept.state.removal_intent.accepted = order;
  write_first(prepare, [write_first, accept, append, entry = std::move(entry)] {
    write_first(accept, [append, entry] { append(entry); });
  });
}

ManifestWriter::Batch& ManifestWriter::append_entry(Entry entry) {
  catalog::Version archived = entry.version;
  // A webhook that is configured later must not receive the whole archive after a rebuild.
  for (storage::Completion& completion : archived.state.completions) {
    completion.is_notified |= context_.event_sender == nullptr;
  }
  entry.revision = archived.state.manifest ? archived.state.manifest->revision + 1 : 1;
  archived.state.manifest = {entry.revision};
  if (batches_.empty() || batches_.back().manifest.size() > kMaxManifestSize / 4) {
    batches_.emplace_back();
  }
  append_manifest_entry(batches_.back().manifest, archived);
  ++unwritten_entry_count_;
  batches_.back().entries.push_back(std::move(entry));
  return batches_.back();
}

// A waiting export keeps its slot, and multipart uploads have only `concurrency` of them.
bool ManifestWriter::is_full(const Batch& batch) const {
  return batches_.size() > 1 || batch.entries.size() >= kFullEntryCount ||
         2 * batch.multipart_count >= context_.config.concurrency;
}

TimePoint ManifestWriter::get_next_deadline() const {
  if (is_writing_ || batches_.empty() || !context_.coordinator.get_cluster_id()) return kNever;
  if (is_full(batches_.front())) return TimePoint{};
  return std::min(budget_time_, batches_.front().is_urgent ? next_urgent_time_ : kNever);
}

void ManifestWriter::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  budget_time_ =
      std::clamp(budget_time_, now - (kBurstManifestCount - 1) * kManifestInterval, now) +
      kManifestInterval;
  next_urgent_time_ = now + kUrgentInterval;
  if (!stream_ || (stream_->has_failed_commit && now - stream_->start_time >= kMinStreamAge)) {
    stream_ = std::make_shared<Stream>(Stream{context_.random.draw_u64() | 1, now});
  }
  Batch batch = std::move(batches_.front());
  batches_.pop_front();
  write_batch(std::move(batch));
}

// No commit follows a failed PUT, so it only leaves a gap in the numbers, whether or not it lands.
void ManifestWriter::write_batch(Batch batch) {
  const Payload payload = Payload::create(duplicate_entries(batch.manifest));
  const storage::ManifestReference reference{.number = ++stream_->last_number,
                                             .sha256 = payload.sha256,
                                             .stream = stream_->id,
                                             .unix_seconds = context_.store.get_unix_seconds()};
  stream_->unfinished_numbers.insert(reference.number);
  is_writing_ = true;
  auto commit_entries = [this, stream = stream_, reference,
                         entries = std::move(batch.entries)](const Expected<StoredObject>& result) {
    is_writing_ = false;
    unwritten_entry_count_ -= entries.size();
    for (const Entry& entry : entries) {
      if (result) {
        commit_entry(stream, entry, reference);
      } else if (entry.callback) {
        entry.callback(make_unexpected(result.error()));
      }
    }
    finish_step(*stream, reference.number);
  };
  store_metadata(context_, make_manifest_key({*context_.coordinator.get_cluster_id()}, reference),
                 payload, std::move(commit_entries));
}

void ManifestWriter::commit_entry(const std::shared_ptr<Stream>& stream, Entry entry,
                                  storage::ManifestReference reference) {
  reference.revision = entry.revision;
  if (entry.commits_reference) entry.version.state.manifest = reference;
  stream->unfinished_numbers.insert(reference.number);
  auto handle_result = [this, stream, reference,
                        callback = std::move(entry.callback)](const Expected<>& result) {
    // The number stays unfinished, since the commit may still take effect.
    stream->has_failed_commit |= !result;
    if (result) finish_step(*stream, reference.number);
    if (callback) callback(result.map([&] { return reference; }));
  };
  context_.coordinator.commit_state(std::move(entry.version.key), std::move(entry.version.state),
                                    context_.defer_callback(std::move(handle_result)));
}

void ManifestWriter::finish_step(Stream& stream, std::uint64_t number) {
  std::multiset<std::uint64_t>& numbers = stream.unfinished_numbers;
  HAUL_CHECK(numbers.contains(number));
  numbers.erase(numbers.find(number));
  if (&stream != stream_.get()) return;
  context_.coordinator.announce_manifest(
      {stream.id, numbers.empty() ? stream.last_number : *numbers.begin() - 1});
}

}  // namespace haul::exporter
