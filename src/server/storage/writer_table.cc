#include "server/storage/writer_table.h"

#include <algorithm>

#include "base/prefetch.h"

namespace haul::storage {
namespace {

constexpr std::size_t kMaxActiveUploadCount = 1'000'000;
// Before an upload is refused, those that received nothing for this long lose their reservations.
constexpr Duration kYieldIdleTime = 5s;
constexpr Duration kMinYieldInterval = 1s;

// An exported version usually completes again without its bytes.
std::uint64_t get_expected_size(const ActiveUpload& upload, const Writer& writer) {
  const ExportRecord* object = upload.stored.record.state.find_object();
  if (object != nullptr && !object->is_partial) return 0;
  return std::min(writer.state.expected_size, upload.get_seal_size());
}

}  // namespace

class WriterTable::Handle final : public CopyWriter {
 public:
  Handle(WriterTable& table, std::shared_ptr<Writer> writer)
      : table_(table), writer_(std::move(writer)) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() override {
    writer_->is_close_requested = true;
    if (writer_->phase == Writer::Phase::kOpen) table_.end_writer(writer_);
  }

  void append_data(std::uint64_t offset, SharedBytes data,
                   const std::optional<Sha256State>& base_state) override {
    table_.append_data(writer_, {offset, std::move(data),
                                 base_state ? std::make_unique<Sha256State>(*base_state) : nullptr,
                                 std::nullopt, writer_->attempt});
  }
  void append_range(std::uint64_t offset, CopyRange range, const Attempt& owner) override {
    table_.append_data(writer_, {offset, std::move(range.data), nullptr, range.end_digest, owner,
                                 range.provenance});
  }
  void flush_data() override { table_.flush_data(*writer_); }
  void set_staging(bool is_staging) override { writer_->is_staging = is_staging; }

 private:
  WriterTable& table_;
  std::shared_ptr<Writer> writer_;
};

// A callback that the store drops may own a CopyWriter, whose destructor then runs after this one.
WriterTable::~WriterTable() {
  for (const ActiveUpload* upload : uploads_.list_uploads()) {
    for (const auto& writer : upload->writers) writer->phase = Writer::Phase::kEnded;
  }
}

std::unique_ptr<CopyWriter> WriterTable::open_writer(upload::VersionKey key, UploadState state,
                                                     WriterEventSink sink, WriterPurpose purpose) {
  auto writer = std::make_shared<Writer>(
      Writer{.sink = std::move(sink), .state = std::move(state), .purpose = purpose});
  if (const Expected<> checked = check_store(key, *writer); !checked) {
    refuse_writer(writer, checked.error());
  } else {
    writer->upload = &uploads_.enqueue_operation(
        std::move(key), false, [this, writer](const Expected<ActiveUpload*>& upload) {
          if (!upload) return refuse_writer(writer, upload.error());
          admit_writer(writer, /*is_space_measured=*/false);
        });
    ++writer->upload->user_count;
  }
  return std::make_unique<Handle>(*this, std::move(writer));
}

Expected<> WriterTable::check_store(const upload::VersionKey& key, const Writer& writer) const {
  HAUL_TRY(parts_.admission.check_limits(key, writer.state.expected_size, writer.purpose));
  if (const auto& failure = parts_.index.get_failure()) {
    return make_error(failure->cause, "the server's disk cannot be written: {}", failure->message);
  }
  if (uploads_.get_upload_count() >= kMaxActiveUploadCount) {
    return make_error(ErrorCause::kOverloaded,
                      "the server has reached its limit of {} active uploads",
                      kMaxActiveUploadCount);
  }
  return {};
}

// Measures the free space first if the last figure is old, and before it refuses.
void WriterTable::admit_writer(const std::shared_ptr<Writer>& writer, bool is_space_measured) {
  ActiveUpload& upload = *writer->upload;
  if (const UploadState& state = upload.stored.record.state;
      (state.is_removed() || writer->state.is_removed()) &&
      merge_states(state, writer->state).is_removed()) {
    return fail_writer(writer,
                       {ErrorCause::kRemoved, describe_upload(upload.get_key()) + " was removed"});
  }
  const Expected<> admitted = parts_.admission.check_opening(
      upload.stored, upload.claim, get_expected_size(upload, *writer), writer->purpose);
  if (admitted && (is_space_measured || parts_.admission.is_space_current())) {
    return start_writer(writer);
  }
  if (is_space_measured) return refuse_writer(writer, admitted.error());
  if (!admitted && parts_.jobs.get_time() >= next_yield_time_) yield_reservations(kYieldIdleTime);
  upload.is_busy = true;
  parts_.admission.measure_space([this, writer, &upload](const Expected<>& result) {
    uploads_.resume_upload(upload);
    if (!result) return refuse_writer(writer, result.error());
    admit_writer(writer, /*is_space_measured=*/true);
  });
}

void WriterTable::start_writer(const std::shared_ptr<Writer>& writer) {
  ActiveUpload& upload = *writer->upload;
  writer->phase = Writer::Phase::kOpen;
  upload.writers.push_back(writer);
  ++writer_count_;
  upload.has_urgent_writer |= writer->purpose == WriterPurpose::kUrgentUpload;
  upload.expected_size = std::max(upload.expected_size, get_expected_size(upload, *writer));
  upload.writer_state = upload.writer_state ? merge_states(*upload.writer_state, writer->state)
                                            : std::move(writer->state);
  upload.activity_time = parts_.jobs.get_time();
  upload.has_yielded_reservation = false;
  update_claim(upload);
  expiry_time_ = std::min(expiry_time_, upload.activity_time + parts_.config.reservation_timeout);
  uploads_.call_when_durable(
      upload, [writer, offset = upload.received_size] { writer->sink(WriterOpened{offset}); });
  for (Append& append : std::exchange(writer->early_appends, {})) {
    append_data(writer, std::move(append));
  }
  if (writer->is_flush_requested) flush_data(*writer);
  if (writer->is_close_requested) end_writer(writer);
}

void WriterTable::refuse_writer(const std::shared_ptr<Writer>& writer, const Error& error) {
  ++parts_.counters.refused_upload_count;
  if (writer->upload != nullptr)
    parts_.admission.record_refusal(writer->upload->get_key().truck, error.cause);
  fail_writer(writer, error);
}

void WriterTable::fail_writer(const std::shared_ptr<Writer>& writer, const Error& error) {
  if (writer->phase == Writer::Phase::kEnded) return;
  const auto report = [writer, error] { writer->sink(WriterFailed{error}); };
  if (writer->upload != nullptr) {
    uploads_.call_when_durable(*writer->upload, report);
  } else {
    parts_.jobs.post(report);
  }
  end_writer(writer);
}

void WriterTable::end_writer(const std::shared_ptr<Writer>& writer) {
  for (const Append& append : std::exchange(writer->early_appends, {})) {
    queue_release(writer, append.data.size());
  }
  ActiveUpload* upload = std::exchange(writer->upload, nullptr);
  const bool was_open = std::exchange(writer->phase, Writer::Phase::kEnded) == Writer::Phase::kOpen;
  if (upload == nullptr) return;
  --upload->user_count;
  if (was_open) {
    --writer_count_;
    upload->writers.erase(std::ranges::find(upload->writers, writer));
  }
  uploads_.wake_upload(*upload);
}

void WriterTable::fail_writers(ActiveUpload& upload, const Error& error) {
  for (const auto& writer : decltype(upload.writers)(upload.writers)) fail_writer(writer, error);
  discard_pending_data(upload);
}

void WriterTable::discard_pending_data(ActiveUpload& upload) {
  for (const PendingChunk& chunk : std::exchange(upload.pending_chunks, {})) {
    release_bytes(chunk.writer, chunk.data.size());
  }
  upload.pending_size = upload.flush_size = upload.repair_size = 0;
  upload.received_size = upload.get_copy().get_intact_size();
  upload.unchecked_size = std::min(upload.unchecked_size, upload.received_size);
}

void WriterTable::append_data(const std::shared_ptr<Writer>& writer, Append append) {
  if (writer->phase == Writer::Phase::kOpening) {
    return writer->early_appends.push_back(std::move(append));
  }
  std::uint64_t discarded_size = append.data.size();
  if (writer->phase == Writer::Phase::kOpen)
    discarded_size -= accept_data(writer, std::move(append));
  queue_release(writer, discarded_size);
}

std::uint64_t WriterTable::accept_data(const std::shared_ptr<Writer>& writer, Append append) {
  ActiveUpload& upload = *writer->upload;
  prefetch_object(upload);
  const upload::VersionKey& key = upload.get_key();
  if (upload.get_copy().is_mismatched()) {
    fail_writer(writer, {ErrorCause::kContentMismatch,
                         fmt::format("the stored bytes of {} do not match its size and SHA-256",
                                     describe_upload(key))});
    return 0;
  }
  if (const UploadState& state = upload.stored.record.state;
      state.removed_attempt.is_set() && state.is_covered(append.attempt)) {
    fail_writer(writer, {ErrorCause::kRemoved, describe_upload(key) + " was removed"});
    return 0;
  }
  if (append.offset > upload.received_size) return 0;
  const std::uint64_t held_size =
      std::min<std::uint64_t>(append.data.size(), upload.received_size - append.offset);
  if (append.base_state ||
      (writer->base_state && writer->base_state->byte_count != append.offset)) {
    writer->base_state = std::move(append.base_state);
  }
  if (append.offset == 0 && held_size > 0 && append.end_digest.value_or(0) == 0) {
    writer->base_state = std::make_unique<Sha256State>();
  }
  if (writer->base_state) writer->base_state->update(append.data.view.first(held_size));

  const std::optional<upload::Seal>& seal = upload.stored.record.state.seal;
  const std::uint64_t end_offset =
      std::min(append.offset + append.data.size(), seal ? seal->size : UINT64_MAX);
  if (end_offset <= upload.received_size) return 0;
  if (writer->accepted_end != upload.received_size && !writer->base_state && !append.end_digest) {
    fail_writer(writer, {ErrorCause::kCancelled,
                         fmt::format("an append to {} follows another writer's at offset={}, and "
                                     "has no base state",
                                     describe_upload(key), upload.received_size)});
    return 0;
  }
  const std::uint64_t new_size = end_offset - upload.received_size;
  if (end_offset > upload.get_copy().get_stored_size()) {  // A repair needs no further space.
    const std::uint64_t final_size = std::min(upload.expected_size, upload.get_seal_size());
    const Expected<> admitted =
        parts_.admission.check_limits(key, end_offset, writer->purpose).and_then([&] {
          return parts_.admission.check_append(
              key, new_size, std::max(final_size, end_offset) - upload.received_size,
              writer->purpose);
        });
    if (!admitted) {
      refuse_writer(writer, admitted.error());
      return 0;
    }
  }
  append.data.view = append.data.view.subspan(held_size, new_size);
  upload.pending_chunks.push_back({writer, std::move(append.data), std::move(writer->base_state),
                                   append.end_digest.value_or(0), append.attempt,
                                   append.end_digest.has_value(), append.provenance});
  writer->accepted_end = end_offset;
  upload.pending_size += new_size;
  upload.received_size = end_offset;
  upload.activity_time = kNever;
  upload.has_yielded_reservation = false;
  parts_.counters.buffered_bytes += new_size;
  update_claim(upload);
  uploads_.wake_upload(upload);
  return new_size;
}

void WriterTable::flush_data(Writer& writer) {
  writer.is_flush_requested = true;
  if (writer.phase != Writer::Phase::kOpen) return;
  writer.upload->flush_size = writer.upload->received_size;
  uploads_.wake_upload(*writer.upload);
}

void WriterTable::release_bytes(const std::shared_ptr<Writer>& writer, std::uint64_t byte_count,
                                const Sha256State* end_state) {
  if (!writer || byte_count == 0) return;
  HAUL_CHECK(byte_count <= parts_.counters.buffered_bytes);
  parts_.counters.buffered_bytes -= byte_count;
  queue_release(writer, byte_count);
  if (end_state != nullptr) releases_.back().second.end_state = *end_state;
}

void WriterTable::queue_release(const std::shared_ptr<Writer>& writer, std::uint64_t byte_count) {
  if (byte_count == 0) return;
  if (releases_.empty() || releases_.back().first != writer) releases_.push_back({writer, {}});
  releases_.back().second.byte_count += byte_count;
}

void WriterTable::skip_to_offset(ActiveUpload& upload, std::uint64_t offset) {
  auto chunk = upload.pending_chunks.begin();
  while (upload.pending_size > 0 && upload.get_pending_offset() < offset) {
    const std::uint64_t size =
        std::min<std::uint64_t>(chunk->data.size(), offset - upload.get_pending_offset());
    release_bytes(chunk->writer, size);
    upload.pending_size -= size;
    if (chunk->base_state) chunk->base_state->update(chunk->data.view.first(size));
    chunk->data.view = chunk->data.view.subspan(size);
    if (chunk->data.size() > 0) continue;
    const auto skipped = chunk++;
    if (chunk != upload.pending_chunks.end() && chunk->writer == skipped->writer) {
      if (!chunk->base_state) chunk->base_state = std::move(skipped->base_state);
    } else if (skipped->writer && !skipped->writer->base_state) {
      skipped->writer->base_state = std::move(skipped->base_state);
    }
  }
  upload.pending_chunks.erase(upload.pending_chunks.begin(), chunk);
  upload.received_size = std::max(upload.received_size, offset);
  if (upload.pending_size > 0) return;
  // No batch has compared the skipped bytes with their base state.
  for (const auto& writer : upload.writers) writer->accepted_end = 0;
}

void WriterTable::update_claim(ActiveUpload& upload) {
  const std::uint64_t stored_size = upload.get_copy().get_stored_size();
  const std::uint64_t held_size = std::max(stored_size, upload.received_size);
  std::uint64_t final_size = 0;
  if (!upload.writers.empty() && !upload.has_yielded_reservation) {
    final_size = std::min(upload.expected_size, upload.get_seal_size());
  }
  parts_.admission.update_claim(upload.get_key().truck, upload.claim, held_size - stored_size,
                                std::max(final_size, held_size) - held_size);
}

void WriterTable::yield_reservations(Duration min_idle_time) {
  const TimePoint now = parts_.jobs.get_time();
  next_yield_time_ = now + kMinYieldInterval;
  for (ActiveUpload* upload : uploads_.list_uploads()) {
    if (upload->activity_time > now - min_idle_time) continue;
    upload->has_yielded_reservation = true;
    update_claim(*upload);
  }
}

void WriterTable::process(TimePoint now) {
  for (const auto& [writer, release] : std::exchange(releases_, {})) writer->sink(release);
  if (now < expiry_time_) return;
  const Duration timeout = parts_.config.reservation_timeout;
  yield_reservations(timeout);
  expiry_time_ = writer_count_ == 0 ? kNever : now + timeout / 4 + 1ms;
}

TimePoint WriterTable::get_next_deadline() const {
  return releases_.empty() ? expiry_time_ : TimePoint{};
}

}  // namespace haul::storage
