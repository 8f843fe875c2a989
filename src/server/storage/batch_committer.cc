#include "server/storage/batch_committer.h"

#include "base/prefetch.h"

namespace haul::storage {
namespace {

// The write of `piece` has just checked its own segment, which suffices for a completion now.
void update_unchecked_segments(ActiveUpload& upload, const BatchPiece& piece) {
  const Extent& last = piece.extents.back();
  SegmentSizes& sizes = upload.unchecked_segments;
  std::erase_if(sizes, [&](const auto& segment) { return segment.first == last.segment_number; });
  const bool is_check_due = upload.pending_size == 0 && !upload.operations.empty() &&
                            upload.operations.front().needs_check;
  if (!is_check_due && piece.hash_state.byte_count < upload.get_seal_size()) {
    sizes.emplace_back(last.segment_number, last.position + last.size);
  }
}

}  // namespace

// Bulk batches choose first, so that a flood of small files cannot keep every writer.
void BatchCommitter::process(TimePoint now) {
  for (const Lane lane : {Lane::kBulk, Lane::kExpress}) {
    while (get_lane_deadline(lane) <= now) {
      write_batch(lane, parts_.scheduler.take_batch(lane, now, parts_.counters.buffered_bytes));
    }
  }
}

TimePoint BatchCommitter::get_next_deadline() const {
  return std::min(get_lane_deadline(Lane::kBulk), get_lane_deadline(Lane::kExpress));
}

TimePoint BatchCommitter::get_lane_deadline(Lane lane) const {
  if (!parts_.data_log.has_free_writer(lane)) return kNever;
  return parts_.scheduler.get_next_deadline(lane, parts_.counters.buffered_bytes);
}

BatchPiece BatchCommitter::take_piece(BatchMember& member) {
  ActiveUpload& upload = *member.upload;
  BatchPiece piece{.hash_state = upload.get_copy().get_hash_state().value_or(Sha256State())};
  auto chunk = upload.pending_chunks.begin();
  if (chunk != upload.pending_chunks.end() && (chunk->is_range || piece.hash_state.byte_count == 0))
    member.owner = chunk->attempt;
  for (; chunk != upload.pending_chunks.end() && piece.size < kMaxPieceSize; ++chunk) {
    auto& byte_counts = member.writer_byte_counts;
    if (byte_counts.empty() || byte_counts.back().first != chunk->writer) {
      byte_counts.emplace_back(chunk->writer, 0);
    }
    byte_counts.back().second += chunk->data.size();
    if (chunk->base_state) {
      piece.checkpoints.push_back(
          {piece.size, to_prefix_digest(chunk->base_state->compute_digest()), piece.size});
    }
    if (chunk->end_digest != 0) {
      piece.checkpoints.push_back({piece.size + chunk->data.size(), chunk->end_digest, piece.size});
    }
    member.provenance = std::max(member.provenance, chunk->provenance);
    member.ends_with_range = chunk->is_range;
    member.is_staged &= chunk->is_staged;
    piece.size += chunk->data.size();
    piece.chunks.push_back(std::move(chunk->data));
  }
  upload.pending_chunks.erase(upload.pending_chunks.begin(), chunk);
  upload.pending_size -= piece.size;
  if (upload.pending_size == 0) upload.first_pending_time = kNever;
  return piece;
}

void BatchCommitter::write_batch(Lane lane, const std::vector<ActiveUpload*>& batch) {
  std::vector<BatchMember> members;
  std::vector<BatchPiece> pieces;
  members.reserve(batch.size());
  pieces.reserve(batch.size());
  for (ActiveUpload* upload : batch) {
    HAUL_CHECK(!upload->is_busy);
    if (const auto& failure = parts_.index.get_failure()) {
      fail_upload(*upload, *failure);
      uploads_.wake_upload(*upload);
    } else {
      upload->is_busy = true;
      pieces.push_back(take_piece(members.emplace_back(BatchMember{upload})));
    }
  }
  if (pieces.empty()) return;
  ++parts_.counters.batch_count;
  parts_.data_log.write(std::move(pieces), lane,
                        [this, members = std::move(members)](const BatchResult& result) {
                          handle_batch_written(members, result);
                        });
}

void BatchCommitter::handle_batch_written(const std::vector<BatchMember>& members,
                                          const BatchResult& result) {
  if (result.space) parts_.admission.set_space(*result.space);
  if (!result.status) parts_.errors.record_error(result.status.error());
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (index + 1 < members.size()) prefetch_object(*members[index + 1].upload);
    const BatchMember& member = members[index];
    const BatchPiece& piece = result.pieces[index];
    for (const auto& source : member.writer_byte_counts) {
      const bool has_ended_piece =
          &source == &member.writer_byte_counts.back() && !piece.has_diverged;
      writers_.release_bytes(source.first, source.second,
                             has_ended_piece ? &piece.hash_state : nullptr);
    }
    if (!result.status) {
      fail_upload(*member.upload, result.status.error());
    } else {
      if (piece.size > 0) record_piece(member, piece);
      if (piece.has_diverged) reject_divergent_writer(member, piece.size);
    }
    uploads_.resume_upload(*member.upload);
  }
}

void BatchCommitter::record_piece(const BatchMember& member, const BatchPiece& piece) {
  ActiveUpload& upload = *member.upload;
  StoredRecord stored = upload.stored;
  UploadRecord& record = stored.record;
  const std::uint64_t offset = record.copy.get_stored_size();
  HAUL_CHECK(piece.hash_state.byte_count == offset + piece.size);
  if (stored.copy_id == 0) stored.copy_id = parts_.records.allocate_copy_id();
  parts_.data_log.add_extents(stored.copy_id, offset, piece.extents);
  for (const Extent& extent : piece.extents)
    stored.padding_bytes += round_up(extent.size) - extent.size;
  update_unchecked_segments(upload, piece);
  parts_.counters.committed_byte_count += piece.size;
  record.copy.state = PrefixCopy{piece.hash_state};
  record.provenance = member.ends_with_range || piece.has_diverged
                          ? std::max(record.provenance, member.provenance)
                          : Provenance::kConfirmed;
  if (const auto writer_state = std::exchange(upload.writer_state, {})) {
    record.state = merge_states(record.state, *writer_state);
  }
  const Attempt owner =
      offset > 0 ? std::max({member.owner, record.state.find_owner(offset), record.staging_attempt})
                 : member.owner;
  if (member.is_staged) {
    record.staging_attempt = owner;
  } else {
    record.state.record_append(
        offset + piece.size,
        std::clamp(unix_seconds_, min_append_unix_seconds_, max_append_unix_seconds_));
    record.state.add_synced_size(offset + piece.size, owner);
  }
  record.update_unix_seconds = unix_seconds_;
  stored.is_processed = false;
  uploads_.write_record(upload, std::move(stored));
}

// The other writers must open again, since the bytes after `accepted_size` are discarded.
void BatchCommitter::reject_divergent_writer(const BatchMember& member,
                                             std::uint64_t accepted_size) {
  ActiveUpload& upload = *member.upload;
  ++parts_.counters.hash_mismatch_count;
  const std::string message =
      fmt::format("an append to {} does not extend the {} bytes that are stored",
                  describe_upload(upload.get_key()), upload.get_copy().get_stored_size());
  auto source = member.writer_byte_counts.begin();
  for (; accepted_size >= source->second; ++source) accepted_size -= source->second;
  if (source->first) writers_.fail_writer(source->first, {ErrorCause::kContentMismatch, message});
  writers_.fail_writers(upload, {ErrorCause::kCancelled, message});
}

// The bytes are discarded, never synced again: the truck sends them again from the stored offset.
void BatchCommitter::fail_upload(ActiveUpload& upload, const Error& cause) {
  writers_.fail_writers(upload, {cause.is_temporary() ? cause.cause : ErrorCause::kIo,
                                 fmt::format("the server's disk cannot store {}: {}",
                                             describe_upload(upload.get_key()), cause.message)});
}

}  // namespace haul::storage
