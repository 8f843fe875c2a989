#include "server/cluster/write_operation.h"

#include "server/cluster/rebuild_notices.h"

namespace haul::cluster {
namespace {

constexpr Duration kRepairRequestInterval = 1s;
constexpr std::size_t kMaxAppendSize = 4 * kMebibyte;

// Appends continue a local copy, so the replica must first fetch what only the export target holds.
bool cannot_restore_evicted_prefix(const UploadReply& reply) {
  return reply.copy.is_unrepairable && reply.accepted_size < reply.copy.held_size;
}

}  // namespace

WriteOperation::WriteOperation(Context& context, SendWindows& send_windows,
                               storage::WriterId writer_id, storage::OpenRequest request,
                               const storage::IngestReplySink& reply_sink)
    : UploadOperation(context, std::move(request.identity)),
      send_windows_(send_windows),
      writer_id_(writer_id),
      known_generation_(request.known_generation),
      known_committed_offset_(std::min(request.known_committed_offset, identity_.size)),
      may_be_abandoned_(request.may_be_abandoned),
      confirmation_(std::move(request.confirmation)),
      reply_sink_(reply_sink) {}

void WriteOperation::append_data(storage::AppendRequest request) {
  if (phase_ == Phase::kOpening) {
    window_.push_back(std::move(request));
    return;
  }
  const std::uint64_t size = request.data.size();
  if (request.offset > window_end_ || request.offset + size <= window_end_ ||
      request.offset + size > identity_.size) {
    release_bytes(size);
    return;
  }
  release_bytes(window_end_ - request.offset);
  for (std::uint64_t index = window_end_ - request.offset; index < size;) {
    const std::uint64_t length = std::min(size - index, kMaxAppendSize);
    window_.push_back({window_end_, request.data.slice(index, length)});
    window_end_ += length;
    index += length;
  }
  if (!is_timer_running()) note_progress();
  send_appends();
}

void WriteOperation::close_writer() {
  is_closed_ = true;
  if (window_.empty() && phase_ <= Phase::kAppending) release_resources();
}

void WriteOperation::send_appends() {
  if (phase_ != Phase::kAppending) return;
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    Follower& follower = followers_[rank];
    if (follower.is_paused || follower.sent_offset < get_window_start()) continue;
    auto append = std::ranges::partition_point(window_, [&](const storage::AppendRequest& entry) {
      return entry.offset + entry.data.size() <= follower.sent_offset;
    });
    for (; append != window_.end(); ++append) {
      SharedBytes data = append->data.slice(follower.sent_offset - append->offset);
      if (!send_windows_.reserve_bytes(replicas_[rank], data.size(), get_id())) break;
      follower.sent_offset += data.size();
      send_request(rank, {.generation = generation_, .data = std::move(data)});
    }
  }
}

void WriteOperation::send_requests() {
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    send_windows_.forget_operation(replicas_[rank], get_id());
    followers_[rank] = {.sent_offset = window_end_, .rewind_request_count = request_count_};
  }
  if (!is_timer_running()) note_progress();
  UploadOperation::send_requests();
}

void WriteOperation::send_request(std::size_t rank, UploadRequest request) {
  const Follower& follower = followers_[rank];
  request.position = {++request_count_, follower.sent_offset,
                      send_windows_.get_sent_byte_count(replicas_[rank])};
  UploadOperation::send_request(rank, std::move(request));
}

void WriteOperation::resend_requests() {
  if (phase_ != Phase::kAppending) {
    UploadOperation::resend_requests();
    return;
  }
  for (Follower& follower : followers_) follower.is_paused = false;
  send_appends();
  // A group commit may take a few hundred milliseconds.
  if (retry_count_ < 2 && get_second_highest(&UploadReply::accepted_size) >= window_end_) return;
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    if (followers_[rank].sent_offset < get_window_start() || window_end_ == identity_.size) {
      request_repair(rank, /*is_urgent=*/true);
    } else {
      send_request(rank, {});
    }
  }
}

void WriteOperation::handle_status(std::size_t rank) {
  const std::uint64_t generation = get_open_generation(quorum_.get_reply(rank)->copy.state);
  if (phase_ == Phase::kEndingGeneration) {
    if (!quorum_.is_state_committed(desired_state_)) return;
    fail_writer({ErrorCause::kFailed, end_cause_}, /*should_reopen=*/true);
  } else if (phase_ != Phase::kOpening && generation > generation_) {
    fail_writer({ErrorCause::kUnavailable,
                 fmt::format("generation {} of {:?} has ended", generation_, identity_.name)},
                /*should_reopen=*/true);
  } else if (detect_hash_mismatch(rank)) {
    end_generation(fmt::format("the bytes received for {:?} do not match sha256={}", identity_.name,
                               to_hex(identity_.sha256)));
  } else if (phase_ == Phase::kOpening) {
    try_open();
  } else {
    advance_upload(rank);
  }
}

void WriteOperation::handle_unavailable(Error error) {
  fail_writer(std::move(error), /*should_reopen=*/true);
}

void WriteOperation::try_open() {
  if (const std::optional<Error> error = find_rebuild_error(context_)) {
    fail_writer(*error, /*should_reopen=*/false);
    return;
  }
  if (!quorum_.is_settled() && !can_resume_unsettled()) {
    write_back();
    return;
  }
  const Progress& committed = quorum_.get_committed();
  const Progress known{known_generation_, known_committed_offset_};
  const bool lacks_known_bytes =
      committed.generation == known_generation_ && !committed.covers(known);
  if (!lacks_known_bytes && (committed.completion_sequence == 0 || committed.is_verified)) {
    // Only two current replicas can supply the sequence number; try_complete() waits for them.
    if (!quorum_.is_settled() || !request_confirmation()) report_open();
  } else if (!lacks_known_bytes || quorum_.is_lost(known)) {
    ++context_.counters.lost_upload_count;
    end_generation(fmt::format("every copy of {:?} is damaged after offset {}", identity_.name,
                               committed.size));
  }
}

// While fewer than two replicas are current, the truck's own last commit stands in for the read.
bool WriteOperation::can_resume_unsettled() const {
  const Progress& committed = quorum_.get_committed();
  return retry_count_ > 0 && known_generation_ > 0 && committed.generation == known_generation_ &&
         quorum_.get_target().generation == known_generation_ &&
         committed.size >= known_committed_offset_ && committed.completion_sequence == 0 &&
         quorum_.is_consistent();
}

void WriteOperation::report_open() {
  phase_ = Phase::kAppending;
  generation_ = quorum_.get_committed().generation;
  committed_offset_ = quorum_.get_committed().size;
  window_end_ = std::max(committed_offset_, get_second_highest(&UploadReply::accepted_size));
  reply_sink_({writer_id_, storage::OpenedReply{generation_, committed_offset_, window_end_}});
  note_progress();
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    followers_[rank].sent_offset = window_end_;
    followers_[rank].rewind_request_count = request_count_;
    if (identity_.size == 0) send_request(rank, {.generation = generation_, .data = SharedBytes{}});
  }
  for (storage::AppendRequest& append : std::exchange(window_, {})) append_data(std::move(append));
  if (window_end_ == committed_offset_ && window_end_ < identity_.size) stop_timer();
  try_complete();
}

void WriteOperation::advance_upload(std::size_t rank) {
  if (quorum_.count_replies([](const auto& reply) { return !reply.refusal.empty(); }) >= 2) {
    const UploadReply& reply = *quorum_.get_reply(rank);
    fail_writer({reply.is_refusal_permanent ? ErrorCause::kFailed : ErrorCause::kUnavailable,
                 "two replicas refuse the upload: " + reply.refusal},
                /*should_reopen=*/false);
    return;
  }
  if (quorum_.count_replies(cannot_restore_evicted_prefix) >= 2) {
    ++context_.counters.lost_upload_count;
    end_generation(
        fmt::format("the exported prefix of {:?} is missing or altered", identity_.name));
    return;
  }
  update_follower(rank);
  const bool has_released = release_appends();
  if (report_commit() || has_released) note_progress();
  send_appends();
  if (committed_offset_ == identity_.size) {
    try_complete();
  } else if (window_.empty() && is_closed_) {
    release_resources();
  } else if (window_end_ <= committed_offset_) {
    stop_timer();
  }
}

void WriteOperation::update_follower(std::size_t rank) {
  const UploadReply& reply = *quorum_.get_reply(rank);
  Follower& follower = followers_[rank];
  const std::uint64_t accepted_size =
      reply.write_generation == generation_ ? std::min(reply.accepted_size, window_end_) : 0;
  follower.sent_offset = std::max(follower.sent_offset, accepted_size);
  if (reply.position.request_number > follower.rewind_request_count &&
      accepted_size < reply.position.sent_offset) {
    follower.is_paused = follower.rewind_offset == accepted_size;
    follower.rewind_offset = follower.sent_offset = accepted_size;
    follower.rewind_request_count = request_count_;
  }
}

void WriteOperation::request_repair(std::size_t rank, bool is_urgent) {
  followers_[rank].next_repair_time = context_.now + kRepairRequestInterval;
  send_request(
      rank, {.generation = generation_, .repair_size = get_window_start(), .is_urgent = is_urgent});
}

bool WriteOperation::release_appends() {
  const std::uint64_t released_size =
      std::max(committed_offset_, get_second_highest(&UploadReply::released_size));
  std::uint64_t byte_count = 0;
  while (!window_.empty() &&
         window_.front().offset + window_.front().data.size() <= released_size) {
    byte_count += window_.front().data.size();
    window_.pop_front();
  }
  release_bytes(byte_count);
  return byte_count > 0;
}

bool WriteOperation::report_commit() {
  const Progress& committed = quorum_.get_committed();
  if (committed.generation != generation_ || committed.size <= committed_offset_) return false;
  context_.counters.committed_byte_count += committed.size - committed_offset_;
  committed_offset_ = committed.size;
  reply_sink_({writer_id_, storage::CommittedReply{generation_, committed_offset_}});
  release_appends();
  // Another writer may have supplied bytes beyond this one's.
  window_end_ = std::max(window_end_, committed_offset_);
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    if (followers_[rank].sent_offset < get_window_start() &&
        context_.now >= followers_[rank].next_repair_time) {
      request_repair(rank, /*is_urgent=*/false);
    }
  }
  return true;
}

void WriteOperation::try_complete() {
  if (phase_ == Phase::kCompleting) {
    if (!quorum_.is_state_committed(desired_state_)) return;
    ++context_.counters.completion_count;
    end_writer(storage::CompletedReply{generation_});
    return;
  }
  // Two current replicas together know every completion sequence number that is committed.
  const std::size_t ready_count = quorum_.count_replies([&](const UploadReply& reply) {
    return reply.is_current && reply.copy.is_verified && reply.copy.state.generation == generation_;
  });
  if (ready_count < 2 || !quorum_.get_committed().is_verified || request_confirmation()) return;
  // A new number would be wrong if this server was paused since the confirmation.
  const bool is_repeated = confirmation_ && quorum_.get_merged_state().is_complete();
  phase_ = Phase::kCompleting;
  desired_state_ = {.generation = generation_,
                    .completion_sequence =
                        is_repeated ? confirmation_->completion_sequence : compute_next_sequence()};
  note_progress();
  write_back();
}

std::uint64_t WriteOperation::compute_next_sequence() const {
  std::uint64_t highest_sequence = 0;
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    if (const auto& reply = quorum_.get_reply(rank)) {
      highest_sequence = std::max(highest_sequence, reply->highest_completion_sequence);
    }
  }
  return highest_sequence + 1;
}

// The truck may have finished elsewhere while this server was paused or cut off. A new completion
// would then hide a later version, and a new generation would undo a removal.
bool WriteOperation::request_confirmation() {
  const storage::UploadState state = quorum_.get_merged_state();
  const bool has_ended = state.generation > 0 && !state.is_live();
  const bool is_confirmed =
      confirmation_ && confirmation_->ended_generation >= state.ended_generation;
  if (!may_be_abandoned_ || is_confirmed || (!state.is_complete() && !has_ended)) return false;
  end_writer(storage::FailedReply{
      {ErrorCause::kUnavailable,
       fmt::format("{:?} was sent before; open it again to confirm", identity_.name)},
      /*should_reopen=*/true,
      storage::Confirmation{identity_, compute_next_sequence(), state.ended_generation}});
  return true;
}

// One mismatch may be that replica's own fault, and it then repairs its copy from the others.
bool WriteOperation::detect_hash_mismatch(std::size_t rank) {
  const CopyStatus& copy = quorum_.get_reply(rank)->copy;
  followers_[rank].has_reported_mismatch |=
      copy.has_hash_mismatch && copy.state.generation == quorum_.get_target().generation;
  return std::ranges::count(followers_, true, &Follower::has_reported_mismatch) >= 2 &&
         quorum_.count_replies([](const UploadReply& reply) { return reply.is_current; }) >= 2 &&
         !quorum_.get_merged_state().is_complete();
}

void WriteOperation::end_generation(std::string cause) {
  const std::uint64_t generation =
      phase_ == Phase::kOpening ? std::max(quorum_.get_committed().generation, std::uint64_t{1})
                                : generation_;
  phase_ = Phase::kEndingGeneration;
  end_cause_ = std::move(cause);
  desired_state_ = {.generation = generation, .ended_generation = generation};
  note_progress();
  UploadOperation::resend_requests();
}

std::uint64_t WriteOperation::get_second_highest(std::uint64_t UploadReply::*field) const {
  std::array<std::uint64_t, kReplicaCount> values{};
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    const std::optional<UploadReply>& reply = quorum_.get_reply(rank);
    if (reply && reply->write_generation == generation_) values[rank] = (*reply).*field;
  }
  std::ranges::sort(values);
  return values[kReplicaCount - 2];
}

void WriteOperation::fail_writer(Error error, bool should_reopen) {
  end_writer(storage::FailedReply{std::move(error), should_reopen});
}

template <typename Reply>
void WriteOperation::end_writer(Reply reply) {
  release_resources();
  reply_sink_({writer_id_, std::move(reply)});
}

void WriteOperation::release_bytes(std::uint64_t byte_count) {
  if (byte_count > 0) reply_sink_({writer_id_, storage::ReleasedReply{byte_count}});
}

void WriteOperation::release_resources() {
  std::uint64_t byte_count = 0;
  for (const storage::AppendRequest& append : std::exchange(window_, {})) {
    byte_count += append.data.size();
  }
  release_bytes(byte_count);
  for (const ServerId replica : replicas_) send_windows_.forget_operation(replica, get_id());
  finish();
}

}  // namespace haul::cluster
