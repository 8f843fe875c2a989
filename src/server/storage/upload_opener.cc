#include "server/storage/upload_opener.h"

namespace haul::storage {
namespace {

constexpr std::size_t kMaxActiveUploadCount = 1'000'000;
// A truck's claim above this is ignored, so that generations cannot wrap around.
constexpr std::uint64_t kMaxKnownGeneration = std::uint64_t{1} << 62;

std::uint64_t get_next_generation(const UploadState& state) {
  return state.is_live() ? state.generation : state.generation + 1;
}

}  // namespace

void UploadOpener::open_writer(const std::shared_ptr<Writer>& writer, const OpenRequest& request) {
  uploads_.add_writer(writer);
  Opening opening{writer, nullptr, request.known_generation, request.known_committed_offset};
  if (const Expected<> valid = parts_.admission.check_identity(request.identity); !valid) {
    return refuse_writer(opening, {valid.error()});
  }
  if (const auto& failure = parts_.index.get_failure()) {
    return refuse_writer(opening, {{ErrorCause::kUnavailable,
                                    "the server's disk cannot be written: " + failure->message}});
  }
  if (uploads_.get_upload_count() >= kMaxActiveUploadCount) {
    return refuse_writer(opening,
                         {{ErrorCause::kUnavailable,
                           fmt::format("the server has reached its limit of {} active uploads",
                                       kMaxActiveUploadCount)}});
  }
  uploads_.enqueue_operation(request.identity, false,
                             [this, opening](const Expected<ActiveUpload*>& upload) mutable {
                               if (!upload) return refuse_writer(opening, {upload.error()});
                               opening.upload = *upload;
                               opening.upload->is_replica = opening.writer->replica_generation > 0;
                               select_generation(opening);
                             });
}

void UploadOpener::select_generation(const Opening& opening) {
  ActiveUpload& upload = *opening.upload;
  const UploadRecord& record = upload.stored.record;
  const std::uint64_t next_generation = get_next_generation(record.state);
  std::uint64_t generation = opening.writer->replica_generation;
  if (generation == 0) {
    // Within a generation the offset never decreases, so a disk that has less than was reported,
    // because it was replaced or an idle prefix was evicted, starts a new generation.
    generation = next_generation;
    const bool is_complete = record.state.is_complete();
    if (!is_complete && record.state.known_size > record.stored_size) ++generation;
    if (!is_complete && opening.known_generation < kMaxKnownGeneration &&
        std::pair(opening.known_generation, opening.known_committed_offset) >
            std::pair(generation, record.stored_size)) {
      generation = opening.known_generation + (opening.known_committed_offset > 0 ? 1 : 0);
    }
  }
  if (generation < next_generation) {
    return refuse_writer(opening, {{ErrorCause::kUnavailable,
                                    fmt::format("generation {} of {} has ended", generation,
                                                describe_upload(record.identity))},
                                   true});
  }
  if (generation > next_generation) {
    StoredRecord stored = upload.stored;
    stored.merge_state({.generation = generation});
    return uploads_.commit_record(upload, std::move(stored),
                                  [this, opening] { select_generation(opening); });
  }
  const bool has_content = record.is_verified || record.is_fully_exported();
  const bool has_lost_content = !upload.is_replica && record.state.is_complete() && !has_content;
  if (record.is_damaged || has_lost_content) return reject_damaged_copy(opening);
  if (has_content) return repeat_completion(opening);
  admit_writer(opening, generation);
}

void UploadOpener::reject_damaged_copy(const Opening& opening) {
  ActiveUpload& upload = *opening.upload;
  uploads_.reject_copy(
      upload, upload.stored,
      {ErrorCause::kUnavailable,
       fmt::format("the stored copy of {} is damaged", describe_upload(upload.get_identity()))},
      [this, opening] { select_generation(opening); });
}

void UploadOpener::repeat_completion(const Opening& opening) {
  reader_.check_copy(*opening.upload, [this, opening](const Expected<>& result) {
    if (!result && result.error().cause == ErrorCause::kFailed) {
      return reject_damaged_copy(opening);
    }
    if (!result) return refuse_writer(opening, {result.error()});
    ActiveUpload& upload = *opening.upload;
    const std::uint64_t generation = upload.stored.record.state.generation;
    const std::uint64_t size = upload.get_identity().size;
    uploads_.send_reply(opening.writer, OpenedReply{generation, size, size});
    const auto finish = [this, opening, generation] {
      uploads_.end_writer(opening.writer, CompletedReply{generation});
      uploads_.finish_operation(*opening.upload);
    };
    if (upload.is_replica) return finish();
    StoredRecord stored = upload.stored;
    stored.merge_state({.generation = generation,
                        .completion_sequence = parts_.records.allocate_completion_sequence()});
    uploads_.commit_record(upload, std::move(stored), finish);
  });
}

void UploadOpener::admit_writer(const Opening& opening, std::uint64_t generation) {
  ActiveUpload& upload = *opening.upload;
  const std::uint64_t byte_count =
      upload.get_identity().size - upload.stored.record.stored_size - upload.reserved_bytes;
  if (byte_count == 0) return start_writer(opening, generation);
  parts_.admission.reserve(upload.get_identity(), byte_count,
                           [this, opening, generation, byte_count](const Expected<>& result) {
                             if (!result) return refuse_writer(opening, {result.error()});
                             opening.upload->reserved_bytes += byte_count;
                             start_writer(opening, generation);
                           });
}

void UploadOpener::start_writer(const Opening& opening, std::uint64_t generation) {
  ActiveUpload& upload = *opening.upload;
  upload.write_generation = generation;
  uploads_.send_reply(opening.writer, OpenedReply{generation, upload.stored.record.stored_size,
                                                  upload.received_size});
  uploads_.attach_writer(opening.writer, upload);
  if (opening.writer->is_closed) uploads_.end_writer(opening.writer, std::nullopt);
  if (upload.get_identity().size == 0) return committer_.commit_piece(upload, {});
  uploads_.finish_operation(upload);
}

void UploadOpener::refuse_writer(const Opening& opening, FailedReply reply) {
  if (!reply.should_reopen) ++parts_.counters.refused_upload_count;
  uploads_.end_writer(opening.writer, std::move(reply));
  if (opening.upload != nullptr) uploads_.finish_operation(*opening.upload);
}

}  // namespace haul::storage
