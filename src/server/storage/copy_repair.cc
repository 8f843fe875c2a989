#include "server/storage/copy_repair.h"

#include "server/storage/extent_io.h"

namespace haul::storage {
namespace {

// After this time a pass records its progress, and lets the upload's operations run.
constexpr Duration kMaxPassDuration = 1s;
// The sum of the running passes' read sizes. Each holds up to twice its own.
constexpr std::uint64_t kMaxRunningBytes = 2 * kMaxReadSize;
// A pass syncs a segment of its own, and commits need the other disk threads.
constexpr std::uint64_t kMaxRunningPassCount = 8;

std::uint64_t get_charged_size(const DamagedCopy& copy) {
  return std::clamp<std::uint64_t>(copy.content.size, kMaxRunningBytes / kMaxRunningPassCount,
                                   kMaxReadSize);
}

SharedBytes copy_pending_bytes(const ActiveUpload& upload, std::size_t size) {
  Buffer bytes;
  bytes.reserve(size);
  for (auto chunk = upload.pending_chunks.begin(); bytes.size() < size; ++chunk) {
    Encoder(bytes).write_raw(
        chunk->data.view.first(std::min(chunk->data.size(), size - bytes.size())));
  }
  return SharedBytes::take(std::move(bytes));
}

}  // namespace

void CopyRepair::locate_damage(ActiveUpload& upload, std::uint64_t offset) {
  const Copy& copy = upload.get_copy();
  if (copy.is_mismatched() || offset >= copy.get_intact_size()) return;
  upload::Seal content = upload.stored.record.state.seal.value_or(upload::Seal());
  if (const auto* damaged = std::get_if<DamagedCopy>(&copy.state)) {
    content = damaged->content;
  } else if (const auto* prefix = std::get_if<PrefixCopy>(&copy.state)) {
    content = {prefix->hash_state.byte_count, prefix->hash_state.compute_digest()};
  }
  queue_pass({.upload = &upload, .progress = {.content = content}});
}

void CopyRepair::continue_repair(ActiveUpload& upload) {
  if (const auto* damaged = std::get_if<DamagedCopy>(&upload.get_copy().state)) {
    queue_pass({.upload = &upload, .progress = *damaged, .uses_pending_bytes = true});
  }
}

void CopyRepair::request_check(const upload::VersionKey& key) {
  uploads_.enqueue_operation(key, false, [this](const Expected<ActiveUpload*>& upload) {
    if (upload) continue_repair(**upload);
  });
}

void CopyRepair::queue_pass(const Pass& pass) {
  HAUL_CHECK(!pass.upload->is_busy);
  pass.upload->is_busy = true;
  // Reads see only the durable extents.
  uploads_.call_when_durable(*pass.upload, [this, pass] {
    waiting_passes_.push_back(pass);
    start_waiting_passes();
  });
}

void CopyRepair::start_waiting_passes() {
  for (; !waiting_passes_.empty(); waiting_passes_.pop_front()) {
    const std::uint64_t size = get_charged_size(waiting_passes_.front().progress);
    if (running_bytes_ + size > kMaxRunningBytes) return;
    running_bytes_ += size;
    waiting_passes_.front().deadline = parts_.jobs.get_time() + kMaxPassDuration;
    read_next_range(waiting_passes_.front());
  }
}

void CopyRepair::read_next_range(const Pass& pass) {
  const std::uint64_t copy_id = pass.upload->stored.copy_id;
  const std::uint64_t offset = pass.progress.intact_state.byte_count;
  parts_.data_log.read(copy_id, offset, [=, this](Expected<CopyRange> bytes) {
    if (bytes) return hash_range(pass, std::move(bytes->data));
    if (!pass.uses_pending_bytes || pass.upload->pending_size == 0) return finish_pass(pass);
    parts_.data_log.find_extents(copy_id, offset, [this, pass](Expected<ExtentRange> range) {
      if (range) return replace_extents(pass, std::move(*range));
      writers_.fail_writers(*pass.upload, range.error());
      finish_pass(pass);
    });
  });
}

void CopyRepair::hash_range(Pass pass, SharedBytes bytes) {
  parts_.jobs.submit(
      [state = pass.progress.intact_state, bytes = std::move(bytes)]() mutable {
        state.update(bytes.view);
        return state;
      },
      [this, pass](const Sha256State& state) mutable {
        pass.progress.intact_state = state;
        if (pass.uses_pending_bytes) writers_.skip_to_offset(*pass.upload, state.byte_count);
        if (state.byte_count < pass.progress.content.size) {
          if (parts_.jobs.get_time() < pass.deadline) return read_next_range(pass);
          request_check(pass.upload->get_key());
        }
        finish_pass(pass);
      });
}

void CopyRepair::replace_extents(const Pass& pass, ExtentRange range) {
  ActiveUpload& upload = *pass.upload;
  upload.repair_size = range.offset + range.extents.front().size;
  if (upload.received_size < upload.repair_size) {
    // The writer's window may be smaller than the extent.
    for (PendingChunk& chunk : upload.pending_chunks) {
      writers_.release_bytes(std::exchange(chunk.writer, nullptr), chunk.data.size());
    }
    return finish_pass(pass);
  }
  while (range.get_end_offset() > upload.received_size) range.extents.pop_back();
  HAUL_CHECK(range.offset == upload.get_pending_offset());
  const SharedBytes content = copy_pending_bytes(upload, range.get_end_offset() - range.offset);
  parts_.jobs.submit(
      [&file_system = file_system_, number = parts_.data_log.allocate_segment_number(),
       extents = range.extents, content, buffer = allocate_read_buffer(range.extents)] {
        return copy_extents(file_system, number, extents, content.view, buffer);
      },
      [this, pass, range, content](Expected<std::vector<Extent>> extents) {
        if (!extents) {
          fail_repair(*pass.upload, extents.error());
          return finish_pass(pass);
        }
        parts_.data_log.replace_extents(pass.upload->stored.copy_id, range,
                                        {range.offset, std::move(*extents)},
                                        parts_.records.allocate_copy_id());
        hash_range(pass, content);
      });
}

void CopyRepair::fail_repair(ActiveUpload& upload, Error error) {
  error.message = fmt::format("cannot repair the stored copy of {}: {}",
                              describe_upload(upload.get_key()), error.message);
  if (error.cause != ErrorCause::kContentMismatch) {
    parts_.errors.record_error(error);
    return writers_.fail_writers(upload, error);
  }
  // The mismatch is permanent only for a writer that supplied all of the bytes.
  const auto source = std::ranges::find_if(upload.writers, [&](const auto& writer) {
    return std::ranges::all_of(upload.pending_chunks, [&](const PendingChunk& chunk) {
      return chunk.source == writer.get();
    });
  });
  if (source != upload.writers.end()) writers_.fail_writer(std::shared_ptr(*source), error);
  writers_.fail_writers(upload, {ErrorCause::kCancelled, error.message});
}

void CopyRepair::finish_pass(const Pass& pass) {
  ActiveUpload& upload = *pass.upload;
  const auto& [content, hash_state] = pass.progress;
  const std::uint64_t old_intact_size = upload.get_copy().get_intact_size();
  StoredRecord stored = upload.stored;
  if (hash_state.byte_count < content.size) {
    stored.record.copy.state = pass.progress;
  } else if (hash_state.compute_digest() == content.sha256) {
    stored.is_processed &= !stored.record.copy.is_damaged();
    stored.record.copy.state = PrefixCopy{hash_state};
  } else {
    stored.record.copy.state = MismatchedCopy{hash_state};
  }
  uploads_.write_record(upload, std::move(stored));
  if (hash_state.byte_count < old_intact_size) {
    writers_.fail_writers(upload,
                          {ErrorCause::kCancelled,
                           fmt::format("the stored copy of {} is damaged at offset {}",
                                       describe_upload(upload.get_key()), hash_state.byte_count)});
  }
  writers_.skip_to_offset(upload, hash_state.byte_count);
  uploads_.resume_upload(upload);
  running_bytes_ -= get_charged_size(pass.progress);
  start_waiting_passes();
}

}  // namespace haul::storage
