#include "server/cluster/chunks/chunk_writer.h"

#include <algorithm>
#include <utility>

namespace haul::cluster {
namespace {

constexpr Duration kRetryDelay = 1s;
// A truck that reopens its upload often would otherwise never reach ChunkLimits::chunk_interval.
constexpr Duration kResumedChunkInterval = 1s;

}  // namespace

// The chunks of an earlier writer may be in an archive that has moved since, so they are listed
// before a record builds on them.
ChunkWriter::ChunkWriter(Context& context, ChunkAdmission& admission, VersionKey key,
                         const storage::Attempt& attempt, const Sha256State& start_state,
                         std::function<void()> handle_change)
    : context_(context),
      archive_(*context.find_chunk_archive()),
      admission_(admission),
      key_(std::move(key)),
      attempt_(attempt),
      handle_change_(std::move(handle_change)),
      written_state_(start_state),
      cut_state_(start_state),
      staged_state_(start_state),
      requested_check_size_(start_state.byte_count) {}

void ChunkWriter::add_staged_state(const Sha256State& state) {
  if (state.byte_count <= staged_state_.byte_count) return;
  staged_state_ = state;
  const Duration interval = archive_.get_limits().chunk_interval;
  const bool is_resumed =
      requested_check_size_ > 0 && requested_check_size_ == cut_state_.byte_count;
  cut_time_ =
      std::min(cut_time_,
               context_.now + (is_resumed ? std::min(interval, kResumedChunkInterval) : interval));
}

// The replicas refuse a Seal that does not match.
void ChunkWriter::add_completed_state(const UploadState& state) {
  if (!last_chunk_ && state.seal &&
      storage::ChunkSet{attempt_, cut_state_}.matches_seal(*state.seal))
    last_chunk_ = {state, {.start_time = context_.now}};
}

void ChunkWriter::cut_chunk() {
  chunks_.push_back(
      {std::exchange(cut_state_, staged_state_), staged_state_, {.start_time = context_.now}});
  cut_time_ = kNever;
}

void ChunkWriter::send_requests(bool should_flush) {
  const std::uint64_t uncut_size = staged_state_.byte_count - cut_state_.byte_count;
  if (uncut_size > 0 &&
      (should_flush || uncut_size >= archive_.get_limits().chunk_size || context_.now >= cut_time_))
    cut_chunk();
  if (check_ && check_->has_succeeded) {
    checked_size_ = written_state_.byte_count;
    check_.reset();
  }
  const auto needs_check = [this] {
    return checked_size_ < requested_check_size_ &&
           written_state_.byte_count >= requested_check_size_;
  };
  for (; !check_ && !needs_check() && !chunks_.empty() && chunks_.front().request.has_succeeded;
       chunks_.pop_front()) {
    written_state_ = chunks_.front().end_state;
  }
  if (!check_ && needs_check()) check_ = {.start_time = context_.now};
  if (check_) {
    send_request(*check_, [this](Callback<> callback) {
      archive_.check_chunks(key_, {attempt_, written_state_}, std::move(callback));
    });
  }
  for (PendingChunk& chunk : chunks_) {
    send_request(chunk.request, [&](Callback<> callback) {
      archive_.write_chunk({key_, attempt_, chunk.start_state, chunk.end_state}, weak_from_this(),
                           std::move(callback));
    });
  }
  if (!last_chunk_) return;
  send_request(last_chunk_->request, [this](Callback<> callback) {
    archive_.write_chunk({key_, attempt_, cut_state_, cut_state_, last_chunk_->completed_state},
                         weak_from_this(), std::move(callback));
  });
}

// A request is destroyed only after its success, or with this writer.
void ChunkWriter::send_request(Request& request, const std::function<void(Callback<>)>& send) {
  if (context_.now < request.due_time) return;
  request.due_time = kNever;
  send(context_.defer_callback([writer = weak_from_this(), &request](const Expected<>& result) {
    if (const auto self = writer.lock()) self->handle_reply(request, result);
  }));
}

void ChunkWriter::handle_reply(Request& request, const Expected<>& result) {
  request.has_succeeded = result.has_value();
  request.has_failed = !result;
  if (!result) {
    request.due_time = context_.now + kRetryDelay;
  } else if (context_.now - request.start_time < archive_.get_limits().fallback_delay &&
             !(check_ && &request == &*check_)) {
    admission_.record_archive_success();
  }
  handle_change_();
}

bool ChunkWriter::is_failing() const {
  const auto is_late = [this](const Request& request) {
    return request.has_failed ||
           (!request.has_succeeded &&
            context_.now - request.start_time >= archive_.get_limits().fallback_delay);
  };
  return (check_ && is_late(*check_)) || (last_chunk_ && is_late(last_chunk_->request)) ||
         std::ranges::any_of(chunks_, is_late, &PendingChunk::request);
}

}  // namespace haul::cluster
