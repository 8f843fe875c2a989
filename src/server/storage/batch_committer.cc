#include "server/storage/batch_committer.h"

namespace haul::storage {

void BatchCommitter::process(TimePoint now) {
  while (get_next_deadline() <= now) {
    write_batch(parts_.scheduler.take_batch(now, parts_.counters.buffered_bytes));
  }
}

TimePoint BatchCommitter::get_next_deadline() const {
  if (!parts_.data_log.has_free_lane()) return kNever;
  return parts_.scheduler.get_next_deadline(parts_.counters.buffered_bytes);
}

BatchPiece BatchCommitter::take_piece(BatchMember& member) {
  ActiveUpload& upload = *member.upload;
  BatchPiece piece{.hash_state = upload.stored.get_hash_state()};
  auto chunk = upload.pending_chunks.begin();
  for (; chunk != upload.pending_chunks.end() && piece.size < kMaxPieceSize; ++chunk) {
    auto& byte_counts = member.writer_byte_counts;
    if (byte_counts.empty() || byte_counts.back().first != chunk->writer) {
      byte_counts.emplace_back(chunk->writer, 0);
    }
    byte_counts.back().second += chunk->data.size();
    piece.size += chunk->data.size();
    piece.chunks.push_back(std::move(chunk->data));
  }
  upload.pending_chunks.erase(upload.pending_chunks.begin(), chunk);
  upload.pending_size -= piece.size;
  return piece;
}

void BatchCommitter::write_batch(const std::vector<ActiveUpload*>& batch) {
  std::vector<BatchMember> members;
  std::vector<BatchPiece> pieces;
  bool has_last_byte = false;
  for (ActiveUpload* upload : batch) {
    upload->is_busy = true;
    has_last_byte |= upload->received_size == upload->get_identity().size;
    if (const auto& failure = parts_.index.get_failure()) {
      fail_upload(*upload, *failure);
    } else if (upload->unchecked_size > 0 && upload->received_size == upload->get_identity().size) {
      check_prefix(*upload);
    } else {
      pieces.push_back(take_piece(members.emplace_back(BatchMember{upload})));
    }
  }
  if (pieces.empty()) return;
  ++parts_.counters.batch_count;
  parts_.data_log.write(std::move(pieces), /*is_urgent=*/has_last_byte,
                        [this, members = std::move(members)](const BatchResult& result) {
                          handle_batch_written(members, result);
                        });
}

void BatchCommitter::check_prefix(ActiveUpload& upload) {
  reader_.check_copy(upload, [this, &upload](const Expected<>& result) {
    if (result) return uploads_.finish_operation(upload);
    if (result.error().cause != ErrorCause::kFailed) return fail_upload(upload, result.error());
    uploads_.reject_copy(
        upload, upload.stored,
        {ErrorCause::kUnavailable,
         fmt::format("the stored prefix of {} is damaged: {}",
                     describe_upload(upload.get_identity()), result.error().message)});
  });
}

void BatchCommitter::handle_batch_written(const std::vector<BatchMember>& members,
                                          const BatchResult& result) {
  if (result.space) parts_.admission.set_space(*result.space);
  if (!result.status) ++parts_.counters.disk_error_count;
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (const auto& [writer, byte_count] : members[index].writer_byte_counts) {
      uploads_.release_bytes(writer, byte_count);
    }
    if (result.status) {
      commit_piece(*members[index].upload, result.pieces[index]);
    } else {
      fail_upload(*members[index].upload, result.status.error());
    }
  }
}

void BatchCommitter::commit_piece(ActiveUpload& upload, const BatchPiece& piece) {
  StoredRecord stored = upload.stored;
  UploadRecord& record = stored.record;
  const std::uint64_t new_size = record.stored_size + piece.size;
  stored.merge_state({.generation = upload.write_generation});
  if (stored.copy_id == 0 && piece.size > 0) stored.copy_id = parts_.records.allocate_copy_id();
  parts_.data_log.add_extents(stored.copy_id, record.stored_size, piece.extents);
  uploads_.limit_reservation(upload, record.identity.size - new_size);
  record.is_verified = new_size == record.identity.size;
  if (record.is_verified) {
    if (const Sha256Digest digest = piece.hash_state.compute_digest();
        digest != record.identity.sha256) {
      return reject_content(upload, std::move(stored), digest);
    }
    ++parts_.counters.completion_count;
    stored.hash_state.reset();
    if (!upload.is_replica) {
      record.state.completion_sequence = parts_.records.allocate_completion_sequence();
    }
  } else {
    stored.set_hash_state(piece.hash_state);
  }
  parts_.counters.committed_byte_count += piece.size;
  record.stored_size = new_size;
  record.state.known_size = std::max(record.state.known_size, new_size);
  record.has_hash_mismatch = false;
  record.update_unix_seconds = unix_seconds_;
  stored.is_processed = false;
  uploads_.commit_record(upload, std::move(stored));
}

void BatchCommitter::reject_content(ActiveUpload& upload, StoredRecord stored,
                                    const Sha256Digest& digest) {
  ++parts_.counters.hash_mismatch_count;
  // A copy that consists of this piece alone is garbage too, though no durable record names it.
  upload.stored.copy_id = stored.copy_id;
  stored.record.has_hash_mismatch = true;
  const UploadIdentity& identity = upload.get_identity();
  uploads_.reject_copy(
      upload, std::move(stored),
      {ErrorCause::kFailed,
       fmt::format("the received bytes of {} have SHA-256 {}, expected {}",
                   describe_upload(identity), to_hex(digest), to_hex(identity.sha256))});
}

// The bytes are discarded, never synced again: the truck sends them again from the stored offset.
void BatchCommitter::fail_upload(ActiveUpload& upload, const Error& cause) {
  uploads_.discard_pending_data(upload);
  uploads_.fail_writers(upload,
                        {{ErrorCause::kUnavailable,
                          fmt::format("the server's disk cannot store {}: {}",
                                      describe_upload(upload.get_identity()), cause.message)}});
  uploads_.limit_reservation(upload, 0);
  uploads_.finish_operation(upload);
}

}  // namespace haul::storage
