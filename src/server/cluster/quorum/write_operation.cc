#include "server/cluster/quorum/write_operation.h"

#include <span>

#include "base/prefetch.h"
#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/quorum/map_confirmation.h"
#include "server/cluster/quorum/read_operation.h"

namespace haul::cluster {
namespace {

// A file up to this size, like an urgent one, does not wait behind bulk data.
constexpr std::uint64_t kMaxControlFileSize = 256 * kKibibyte;
// After this long without progress, a replica that is behind is needed for the quorum.
constexpr Duration kRecoveryInterval = 150ms;
// After this long without progress, the truck sends again what no answering replica holds.
constexpr Duration kWriteBackTimeout = 3s;
// After this long without progress, no replica counts as spare.
constexpr Duration kSpareFollowerTimeout = 2s;
// After this long without a quorum, an agent is asked for an attempt that can commit early.
constexpr Duration kNewEpochDelay = 1s;
// After this long with a quorum but without a proof for its stored id, an agent takes a new id.
constexpr Duration kIdProofTimeout = 3s;
// Reopening cannot speed up replicas that are only slow, so they get this many operation timeouts.
constexpr int kSlowReplicaTimeoutFactor = 4;
// Replaces kWriteBackTimeout once the archive has answered, since it then reports only whole
// blocks.
constexpr int kObjectCheckTimeoutFactor = kSlowReplicaTimeoutFactor - 1;

Channel select_channel(const ingest::OpenRequest& request) {
  const bool is_small = request.expected_size > 0 && request.expected_size <= kMaxControlFileSize;
  return is_small || request.priority > 0 ? Channel::kControl : Channel::kBulk;
}

// During a handoff, two replicas can answer although both holders of a commit are silent.
bool are_two_sources_briefly_silent(const Context& context, const VersionKey& key) {
  return std::ranges::count_if(
             context.placement->get_replicas(key.truck).list_sources(), [&](ServerId server) {
               return context.is_silent(server) &&
                      context.links.find_link(server)->get_silence(context.now) < kDepartedSilence;
             }) >= 2;
}

// A commit awaits only the fastest other replica.
Duration find_peer_delay(const Context& context, std::span<const WriteFollower> followers) {
  std::optional<Duration> min_delay;
  for (const WriteFollower& follower : followers) {
    const PeerLink* link = context.links.find_link(follower.get_server());
    const std::optional<Duration> delay =
        link != nullptr ? link->get_delay(context.now) : std::nullopt;
    if (delay) min_delay = std::min(*delay, min_delay.value_or(*delay));
  }
  return min_delay.value_or(0s);
}

}  // namespace

WriteOperation::WriteOperation(Context& context, WriteResources& resources,
                               ingest::WriterId writer_id, ingest::OpenRequest request)
    : Operation(context),
      resources_(resources),
      writer_id_(writer_id),
      known_committed_offset_(request.known_committed_offset),
      stream_{.channel = select_channel(request),
              .opening = {std::move(request.key), request.ordinal, request.expected_size,
                          request.expected_sha256, request.modification_time_ns,
                          request.checks_order, request.recording_start_ns,
                          std::move(request.labels), request.priority > 0, request.id_origin},
              .window = AppendWindow(resources.retained_bytes)},
      progress_time_(context.now),
      staging_support_(request.staging) {}

void WriteOperation::append_data(const ingest::AppendRequest& request) {
  prefetch_object(*this);
  if (is_superseded_)
    return resources_.reply_sink({writer_id_, ingest::ReleasedReply{request.data.size()}});
  if (!is_waiting()) progress_time_ = context_.now;
  stream_.window.add_append(request);
  if (request.should_flush) stream_.flush_offset = stream_.window.get_end();
  report_releases();
  mark_changed();
}

void WriteOperation::seal_version(const ingest::SealRequest& request) {
  if (stream_.seal) return;
  if (!is_waiting()) progress_time_ = context_.now;
  stream_.seal = {request.seal, request.modification_time_ns};
  mark_changed();
}

// A completion needs another replica anyway, so its date can wait for that one's clock.
void WriteOperation::date_seal() {
  if (!stream_.seal || stream_.is_seal_dated) return;
  const auto has_sent_frame = [this](const WriteFollower& follower) {
    const PeerLink* link = context_.links.find_link(follower.get_server());
    return link != nullptr && link->get_incarnation() != 0;
  };
  if (followers_.size() != 1 && std::ranges::none_of(followers_, has_sent_frame)) return;
  stream_.seal->unix_seconds = estimate_save_unix_seconds(context_);
  stream_.is_seal_dated = true;
}

// Staged bytes first get their chunk.
void WriteOperation::close_writer() {
  is_closed_ = true;
  if (!staged_ || phase_ != Phase::kAppending) return start_draining();
  stream_.flush_offset = stream_.window.get_end();
  stream_.window.release_chunks(stream_.window.get_end());
  report_releases();
  mark_changed();
}

void WriteOperation::mark_changed() {
  if (!std::exchange(is_changed_, true)) resources_.changed_operations.push_back(get_id());
}

void WriteOperation::send_changes() {
  date_seal();
  if (staged_ || is_backfilling_) apply_statuses();
  is_changed_ = false;
  bool has_spare_chunks = false;
  for (WriteFollower& follower : followers_) {
    const bool is_follower_spare = is_spare(follower);
    if (follower.send_requests(context_, stream_, is_follower_spare)) continue;
    has_spare_chunks |= is_follower_spare;
    if (!is_follower_spare)
      resources_.blocked_operations[{follower.get_server(), stream_.channel}].insert(get_id());
  }
  trim_window();
  if (phase_ == Phase::kDraining && stream_.window.get_start() == stream_.window.get_end()) {
    return end_operation();
  }
  if (is_waiting() || has_spare_chunks || (staged_ && staged_->awaits_archive()))
    return advance_timer(kRecoveryInterval);
  const TimePoint cut_time = staged_ ? staged_->get_next_cut_time() : kNever;
  cut_time == kNever ? stop_timer() : advance_timer(cut_time - context_.now);
}

// Third copies would otherwise queue for seconds before the bytes of those writes that need the
// link.
bool WriteOperation::is_spare(const WriteFollower& follower) const {
  const PeerLink* link = context_.links.find_link(follower.get_server());
  if (link == nullptr || !link->is_slow(context_.now) || stream_.channel != Channel::kBulk ||
      needs_all_followers_ || staged_ || is_backfilling_) {
    return false;
  }
  // If all links are slow, the trucks must slow down instead, or the third copies would never
  // follow.
  const auto can_commit = [&](const WriteFollower& other) {
    const PeerLink* other_link = context_.links.find_link(other.get_server());
    return (other_link == nullptr || !other_link->is_slow(context_.now)) &&
           !context_.is_silent(other.get_server()) && other.is_streaming_from(committed_offset_);
  };
  return static_cast<std::size_t>(std::ranges::count_if(followers_, can_commit)) >=
         get_quorum_size(followers_.size());
}

void WriteOperation::trim_window() {
  // A silent replica may only be busy, but a dead one must leave room for the others.
  const bool awaits_silent = resources_.retained_bytes <= context_.config.max_retained_bytes / 2;
  std::uint64_t needed_offset = UINT64_MAX;
  for (const WriteFollower& follower : followers_) {
    const std::optional<std::uint64_t> offset = follower.get_needed_offset(stream_.window);
    if (offset && resources_.retained_bytes <= context_.config.max_retained_bytes &&
        (*offset >= stream_.window.get_end() || awaits_silent ||
         !context_.is_silent(follower.get_server()))) {
      needed_offset = std::min(needed_offset, *offset);
    }
  }
  AppendWindow& window = stream_.window;
  if (phase_ == Phase::kDraining && needed_offset >= window.get_end()) {
    return window.restart_at(window.get_end());
  }
  window.forget_chunks(needed_offset);
}

void WriteOperation::send_requests() {
  std::uint64_t request_count = 0;
  for (const WriteFollower& follower : followers_) {
    request_count = std::max(request_count, follower.get_request_count());
  }
  followers_.clear();
  select_commit_path();
  for (const ServerId server :
       context_.placement->get_replicas(stream_.opening.key.truck).servers) {
    followers_.emplace_back(server, request_count, select_role(server));
  }
  quorum_ = WriteQuorum(followers_.size());
  map_check_ = MapCheck::kIdle;
  id_check_time_.reset();
  stream_.operation_id = get_id();
  mark_changed();
}

void WriteOperation::resend_request(ServerId peer) {
  auto* follower = std::ranges::find(followers_, peer, &WriteFollower::get_server);
  if (follower == followers_.end()) return;
  follower->restart_subscription();
  mark_changed();
}

void WriteOperation::handle_reply(ServerId sender, MessageBody& body) {
  prefetch_object(*this);
  auto* status = std::get_if<WriteStatus>(&body);
  auto* follower = std::ranges::find(followers_, sender, &WriteFollower::get_server);
  if (follower == followers_.end()) return;
  const auto rank = static_cast<std::size_t>(follower - followers_.begin());
  if (const auto* progress = std::get_if<CheckProgress>(&body)) {
    return report_check_progress(rank, progress->checked_size);
  }
  if (std::holds_alternative<AdoptionNotice>(body)) return quorum_.mark_adopting(rank);
  if (status == nullptr || !follower->handle_status(*status)) return;
  const std::optional<WriteStatus>& previous = quorum_.get_status(rank);
  // A damaged extent is replaced as a whole, so its replica collects bytes without a commit.
  const bool is_collecting_extent = previous && status->held_size < status->required_size &&
                                    status->released_size > previous->released_size;
  const bool has_repaired =
      previous && status->held_size > previous->held_size && status->is_repairing;
  const bool has_left_quorum_wait = previous && previous->awaits_quorum && !status->awaits_quorum;
  if ((is_collecting_extent || has_repaired || has_left_quorum_wait) &&
      phase_ != Phase::kDraining) {
    progress_time_ = std::max(progress_time_, context_.now - kRecoveryInterval);
  }
  if (status->appended_state) stream_.window.add_hash_state(*status->appended_state);
  quorum_.set_status(rank, std::move(*status));
  apply_statuses();
  mark_changed();
}

void WriteOperation::apply_statuses() {
  if (phase_ == Phase::kDraining) return;
  const auto fail_version = [&](ErrorCause cause, std::string_view text,
                                bool should_reopen = false) {
    fail_writer({cause, fmt::format("{} {}", storage::describe_upload(stream_.opening.key), text)},
                should_reopen);
  };
  if (quorum_.get_highest(&WriteStatus::phase) == AttemptPhase::kRemoved) {
    const auto has_tombstone = [](const WriteStatus& status) {
      return status.phase == AttemptPhase::kRemoved && !status.is_only_fenced;
    };
    if (quorum_.count_statuses(has_tombstone) > 0)
      return fail_version(ErrorCause::kRemoved, "was removed");
    if (!quorum_.has_quorum()) return;
    return fail_version(ErrorCause::kRemoved, "was fenced for a removal", /*should_reopen=*/true);
  }
  if (quorum_.is_forked()) {
    return fail_version(ErrorCause::kContentMismatch, "has different bytes on two replicas");
  }
  if (std::optional<Error> error = context_.find_suspension()) {
    return fail_writer(std::move(*error), /*should_reopen=*/true);
  }
  if (phase_ == Phase::kOpening && quorum_.needs_new_id()) {
    return request_new_id("the archive cannot show that its id is unused");
  }
  std::optional<Error> error;
  if (quorum_.count_statuses([](const WriteStatus& status) {
        return status.refusal.has_value();
      }) >= get_quorum_size(followers_.size())) {
    error = quorum_.find_refusal();
  }
  if (error) return fail_writer(std::move(*error), /*should_reopen=*/false);
  if (staged_) return advance_staging();
  if (phase_ == Phase::kOpening) try_open();
  if (phase_ != Phase::kAppending) return;
  if (is_backfilling_) advance_backfill();
  report_commit();
  if (phase_ == Phase::kAppending && quorum_.is_completed()) report_completion();
}

void WriteOperation::report_completion() {
  if (!stream_.seal) return;
  ++context_.counters.completion_count;
  start_draining();
  send_reply(ingest::CompletedReply{stream_.seal->seal});
}

void WriteOperation::try_open() {
  const WriteStatus* commit = quorum_.find_commit();
  if (commit == nullptr || !check_stored_id()) return;
  const std::uint64_t required_size = quorum_.get_highest(&WriteStatus::required_size);
  if (!quorum_.is_completed() &&
      ((commit->held_size < required_size && request_write_back(required_size)) ||
       !has_enough_statuses(commit->held_size))) {
    return report_restore_progress(commit->held_size);
  }
  const std::uint64_t size = required_size > 0 ? commit->held_size : 0;
  const std::optional<Sha256State> resume_state = size > 0 ? commit->hash_state : Sha256State{};
  // With a hash state, an agent of 0.2.1 accepts the Opened before it knows its own Seal, and
  // forgets the stored one at its next Open, which needs no proof after a commit. An empty file has
  // none. See models/stored_id.m.
  const std::optional<upload::Seal> seal = quorum_.get_highest(&WriteStatus::seal);
  if (stream_.opening.id_origin == ingest::IdOrigin::kStored &&
      staging_support_ == upload::StagingSupport::kUnknown && resume_state && seal &&
      (seal->size > 0 || stream_.opening.expected_size > 0) &&
      upload::derive_upload_id(*seal) != stream_.opening.key.upload_id) {
    return request_new_id("it has a Seal that an agent of 0.2.1 might not compare");
  }
  report_open(size, resume_state);
}

// A second Seal would replace the first, so a stored id needs the evidence of a query.
bool WriteOperation::check_stored_id() {
  if (stream_.opening.id_origin != ingest::IdOrigin::kStored) return true;
  if (quorum_.find_commit() == nullptr) return false;
  if (quorum_.has_different_seals()) {
    request_new_id("its replicas have different Seals");
    return false;
  }
  if (!id_check_time_) id_check_time_ = context_.now;
  const Duration waiting_time = context_.now - *id_check_time_;
  if (quorum_.includes_reported_seals()) {
    const std::size_t current_count = quorum_.count_statuses(
        [](const WriteStatus& status) { return status.eligibility.is_current; });
    if (map_check_ == MapCheck::kSucceeded || current_count == followers_.size() ||
        !needs_map_confirmation(context_)) {
      return true;
    }
    if (waiting_time >= kThirdReplicaTimeout || count_working_followers() < followers_.size())
      start_map_check();
  }
  if (waiting_time >= kIdProofTimeout)
    request_new_id("too few current replicas or voters can show that its id is unused");
  return false;
}

void WriteOperation::start_map_check() {
  if (std::exchange(map_check_, MapCheck::kRunning) == MapCheck::kRunning) return;
  auto handle_result = [&context = context_, id = get_id(),
                        map_version = context_.get_map_version()](const Expected<>& result) {
    auto* operation = context.find_operation<WriteOperation>(id);
    if (operation == nullptr || context.get_map_version() != map_version) return;
    operation->map_check_ = result ? MapCheck::kSucceeded : MapCheck::kIdle;
    if (operation->phase_ != Phase::kOpening) return;
    operation->apply_statuses();
    operation->mark_changed();
  };
  confirm_map(context_, context_.defer_callback(handle_result));
}

void WriteOperation::request_new_id(std::string_view reason) {
  fail_writer({ErrorCause::kContentMismatch,
               fmt::format("{} needs a new upload id, since {}",
                           storage::describe_upload(stream_.opening.key), reason)},
              /*should_reopen=*/false);
}

// Two replicas with a damaged or an old disk among them may lack a commit that the third one has.
bool WriteOperation::has_enough_statuses(std::uint64_t committed_size) const {
  const Duration waiting_time = context_.now - progress_time_;
  if (committed_size < known_committed_offset_ && waiting_time < kWriteBackTimeout) {
    return std::ranges::all_of(followers_, &WriteFollower::has_answered) ||
           quorum_.can_restore_commit();
  }
  return quorum_.count_statuses([](const WriteStatus& status) {
    return status.eligibility.is_current;
  }) >= get_quorum_size(followers_.size()) ||
         waiting_time >= kRecoveryInterval ||
         std::ranges::all_of(followers_, [&](const WriteFollower& follower) {
           return follower.has_answered() || context_.is_silent(follower.get_server());
         });
}

bool WriteOperation::request_write_back(std::uint64_t size) {
  std::size_t candidate_count = 0;
  std::size_t answering_count = 0;
  bool awaits_quorum = false;
  Duration timeout = kWriteBackTimeout;
  for (std::size_t rank = 0; rank < followers_.size(); ++rank) {
    WriteFollower& follower = followers_[rank];
    const std::optional<WriteStatus>& status = quorum_.get_status(rank);
    const bool is_silent = context_.is_silent(follower.get_server());
    // It cannot store the attempt, so the truck's bytes would commit no sooner than a write-back.
    const bool is_blocked = status && status->refusal && status->refusal->to_error().is_temporary();
    answering_count += is_silent || is_blocked ? 0 : 1;
    if (status && status->held_size < size) {
      awaits_quorum |= status->awaits_quorum && !is_silent;
      follower.request_repair(context_.now, size, /*is_urgent=*/true);
      if (status->refusal || follower.is_stalled()) continue;
    }
    if (is_silent) continue;
    ++candidate_count;
    if (quorum_.is_checking_object(rank)) {
      timeout = std::max(timeout, kObjectCheckTimeoutFactor * context_.config.operation_timeout);
    }
  }
  // A silent or slow source proves nothing, so that wait ends only with the operation's timeout.
  const std::size_t quorum_size = get_quorum_size(followers_.size());
  // A witness of a commit holds no byte until it has restored the chunks.
  const catalog::ChunkArchive* chunks = context_.find_chunk_archive();
  const bool may_have_chunks =
      chunks != nullptr && chunks->get_support() != catalog::ChunkSupport::kDisabled;
  const bool may_restore_chunks =
      may_have_chunks && quorum_.get_highest(&WriteStatus::held_size) < size;
  return quorum_.can_restore_commit() || awaits_quorum || answering_count < quorum_size ||
         are_two_sources_briefly_silent(context_, stream_.opening.key) ||
         (candidate_count >= (may_restore_chunks ? 1 : quorum_size) &&
          context_.now - progress_time_ < timeout);
}

// `resume_state` is beyond `committed_size` if this server has staged bytes.
void WriteOperation::report_open(std::uint64_t committed_size,
                                 const std::optional<Sha256State>& resume_state) {
  committed_offset_ = counted_offset_ = committed_size;
  ingest::OpenedReply reply{
      .committed_offset = committed_offset_,
      .resume_offset = resume_state ? resume_state->byte_count : committed_offset_,
      .resume_state = resume_state,
      .seal = quorum_.get_highest(&WriteStatus::seal),
      .generation = quorum_.get_highest(&WriteStatus::removal_count) + 1,
      .superseding_epoch = quorum_.get_highest(&WriteStatus::superseding_epoch),
      .may_restore_prefix = committed_offset_ < quorum_.get_highest(&WriteStatus::required_size) &&
                            !quorum_.get_highest(&WriteStatus::is_unrepairable)};
  if (!reply.resume_state && !reply.seal && stream_.seal) reply.seal = stream_.seal->seal;
  const bool may_restore_commit =
      reply.may_restore_prefix &&
      quorum_.get_highest(&WriteStatus::required_size) >= known_committed_offset_;
  const bool is_early = quorum_.count_statuses([](const WriteStatus& status) {
    return status.eligibility.is_early;
  }) > 0;
  if (committed_offset_ < known_committed_offset_ && !may_restore_commit && !is_early) {
    context_.record_lost_commit(stream_.opening.key, known_committed_offset_, committed_offset_);
  }
  // A read error may end, and a stream's truck cannot send those bytes again.
  reply.may_restore_prefix |= quorum_.get_highest(&WriteStatus::is_damaged);
  if (AppendWindow& window = stream_.window; reply.resume_offset > window.get_end()) {
    window.restart_at(reply.resume_offset);
    if (reply.resume_state) window.add_hash_state(*reply.resume_state);
    is_superseded_ = !reply.resume_state;
  }
  phase_ = Phase::kAppending;
  stream_.needs_hash_state = false;
  if (stream_.opening.id_origin == ingest::IdOrigin::kStored)
    stream_.opening.id_origin = ingest::IdOrigin::kOwn;
  progress_time_ = context_.now;
  send_reply(reply);
}

void WriteOperation::raise_committed_offset(std::uint64_t offset) {
  NodeCounters& counters = context_.counters;
  if (replication_cause_ && offset > counted_offset_) {
    counters.replicated_byte_counts[static_cast<std::size_t>(*replication_cause_)] +=
        offset - std::exchange(counted_offset_, offset);
  }
  if (offset <= committed_offset_) return;
  counters.committed_byte_count += offset - committed_offset_;
  if (staged_) counters.chunked_byte_count += offset - committed_offset_;
  committed_offset_ = offset;
  progress_time_ = context_.now;
  send_reply(ingest::CommittedReply{committed_offset_});
}

void WriteOperation::report_commit() {
  if (const WriteStatus* commit = quorum_.find_commit()) raise_committed_offset(commit->held_size);
  AppendWindow& window = stream_.window;
  const std::optional<upload::Seal> seal =
      stream_.seal ? stream_.seal->seal : quorum_.get_highest(&WriteStatus::seal);
  const bool is_at_end = seal && committed_offset_ >= seal->size;
  if (committed_offset_ > window.get_end()) {
    // Only the truck can tell whether those bytes are its own, from a new OpenedReply.
    if (!is_at_end) {
      return fail_writer({ErrorCause::kUnavailable, "another writer has extended the upload"},
                         /*should_reopen=*/true);
    }
    window.restart_at(committed_offset_);
    is_superseded_ = true;
  } else if (!is_at_end && committed_offset_ > window.get_start()) {
    // It has been reported, unless the replicas have these bytes from another writer.
    window.compute_hash_state(committed_offset_);
  }
  window.release_chunks(std::max(committed_offset_, quorum_.get_released_size()));
  report_releases();
  for (WriteFollower& follower : followers_) {
    if (follower.is_behind(window) && committed_offset_ >= window.get_start() &&
        !context_.should_defer_third_copy(stream_.opening.key.truck)) {
      follower.request_repair(context_.now, window.get_start(), /*is_urgent=*/false);
    }
  }
}

void WriteOperation::report_check_progress(std::size_t rank, std::uint64_t checked_size) {
  const bool is_opening = phase_ == Phase::kOpening;
  const std::uint64_t previous_size = quorum_.get_checked_size(is_opening);
  const bool has_restarted = checked_size < quorum_.exchange_checked_size(rank, checked_size);
  const std::uint64_t size = quorum_.get_checked_size(is_opening);
  // A truck counts lower sizes as progress only under a new handle.
  if (is_opening && has_restarted && size < previous_size) {
    return fail_writer({ErrorCause::kUnavailable, "a replica has restarted its check"},
                       /*should_reopen=*/true);
  }
  if (phase_ == Phase::kDraining || size <= previous_size) return;
  progress_time_ = std::max(progress_time_, context_.now - kRecoveryInterval);
  send_reply(ingest::CheckedReply{size});
}

// Only for bytes that no replica holds. The truck ignores sizes below the highest one, so a report
// of a short write-back would hide the progress of the read-back that follows it.
void WriteOperation::report_restore_progress(std::uint64_t restored_size) {
  if (restored_size <= restored_size_ || quorum_.get_highest(&WriteStatus::held_size) >=
                                             quorum_.get_highest(&WriteStatus::required_size)) {
    return;
  }
  restored_size_ = restored_size;
  send_reply(ingest::CheckedReply{restored_size});
}

void WriteOperation::handle_timeout() {
  mark_changed();
  if (phase_ == Phase::kOpening) apply_statuses();
  const Duration waiting_time = is_waiting() ? context_.now - progress_time_ : Duration();
  if (waiting_time < kRecoveryInterval) return;
  const Duration timeout = context_.config.operation_timeout;
  if (phase_ == Phase::kDraining) return waiting_time < timeout ? void() : end_operation();
  needs_all_followers_ |= waiting_time >= kSpareFollowerTimeout;
  if (waiting_time >= kNewEpochDelay && needs_new_epoch()) return request_new_epoch();

  const std::size_t quorum_size = get_quorum_size(followers_.size());
  const auto stalled_count = std::ranges::count_if(followers_, [&](const WriteFollower& follower) {
    return follower.is_behind(stream_.window) && follower.is_stalled();
  });
  const bool is_slow = count_working_followers() >= quorum_size;
  if (static_cast<std::size_t>(stalled_count) < quorum_size &&
      waiting_time < timeout * (is_slow ? kSlowReplicaTimeoutFactor : 1)) {
    return recover_followers();
  }
  const std::optional<Error> refusal = quorum_.find_refusal();
  if (refusal && refusal->cause != ErrorCause::kLimitExceeded) {
    return fail_writer(*refusal, /*should_reopen=*/false);
  }
  if (staged_ && stream_.window.get_end() > get_own_held_size())
    resources_.chunk_admission.exclude_version(stream_.opening.key, ReplicationCause::kDisk);
  fail_writer(context_.make_unavailable_error(describe_followers()), /*should_reopen=*/true);
}

// Only an agent can take another epoch, and it counts no steps. The Opened that asks for it must
// not admit an id that a replica may yet refuse.
bool WriteOperation::needs_new_epoch() const {
  const upload::Ordinal ordinal = stream_.opening.ordinal;
  const auto is_silent = [this](const WriteFollower& follower) {
    return context_.is_silent(follower.get_server());
  };
  return quorum_.count_statuses(
             [](const WriteStatus& status) { return status.eligibility.needs_new_epoch; }) == 1 &&
         quorum_.has_eligible_replica() && ordinal.get_epoch() > 0 &&
         ordinal.value % (1U << upload::Ordinal::kStepBits) == 0 &&
         std::ranges::count_if(followers_, is_silent) == 1 && count_working_followers() == 1;
}

// An agent takes a new epoch if the first Opened of an upload shows a higher one. After any other
// failure it starts the upload again, with the same id. That Opened must not admit a stored id.
void WriteOperation::request_new_epoch() {
  if (stream_.opening.id_origin == ingest::IdOrigin::kStored)
    return request_new_id("two of its replicas do not answer");
  const bool checks_order = phase_ == Phase::kOpening && stream_.opening.checks_order;
  if (checks_order) {
    send_reply(ingest::OpenedReply{.resume_state = Sha256State{},
                                   .superseding_epoch = upload::Ordinal::kMaxEpoch});
  }
  fail_writer(
      {ErrorCause::kUnavailable,
       fmt::format("two replicas of truck {:?} do not answer, so the upload needs a new attempt",
                   stream_.opening.key.truck)},
      /*should_reopen=*/checks_order);
}

void WriteOperation::recover_followers() {
  std::size_t streaming_count = count_working_followers();
  for (const WriteFollower& follower : followers_) {
    streaming_count -= follower.is_behind(stream_.window) && streaming_count > 0 ? 1 : 0;
  }
  // On a saturated server, a late commit does not suggest that a streaming replica has failed.
  const Duration stall_time =
      context_.condition.health.is_saturated() ? kWriteBackTimeout : 4 * kRecoveryInterval;
  const bool is_urgent = streaming_count < get_quorum_size(followers_.size()) ||
                         context_.now - progress_time_ >= stall_time;
  for (std::size_t rank = 0; rank < followers_.size(); ++rank) {
    WriteFollower& follower = followers_[rank];
    follower.resume_chunks();
    if (follower.has_answered() && quorum_.is_outdated(rank)) {
      follower.restart_subscription();
    } else if (is_urgent && phase_ == Phase::kAppending && follower.is_behind(stream_.window)) {
      follower.request_repair(context_.now, stream_.window.get_start(), /*is_urgent=*/true);
    }
  }
}

bool WriteOperation::is_waiting() const {
  if (staged_ && phase_ == Phase::kAppending)
    return staged_->awaits_replicas() || stream_.window.get_end() > get_own_held_size();
  return phase_ != Phase::kAppending || is_backfilling_ ||
         stream_.window.get_end() > committed_offset_ ||
         (stream_.seal && stream_.window.get_end() >= stream_.seal->seal.size);
}

std::size_t WriteOperation::count_working_followers() const {
  std::size_t count = 0;
  for (std::size_t rank = 0; rank < followers_.size(); ++rank) {
    const WriteFollower& follower = followers_[rank];
    const bool is_failing =
        !context_.shares_map(follower.get_server()) || context_.is_silent(follower.get_server()) ||
        quorum_.is_outdated(rank) || (follower.is_behind(stream_.window) && follower.is_stalled());
    count += is_failing ? 0 : 1;
  }
  return count;
}

std::string WriteOperation::describe_followers() const {
  std::string text = fmt::format("no two replicas of truck {:?} commit", stream_.opening.key.truck);
  for (std::size_t rank = 0; rank < followers_.size(); ++rank) {
    const WriteFollower& follower = followers_[rank];
    const std::optional<WriteStatus>& status = quorum_.get_status(rank);
    std::string_view state =
        follower.is_behind(stream_.window) ? "is repairing its copy" : "answers";
    if (status && !status->eligibility.may_commit) state = "is catching up";
    if (!status || context_.is_silent(follower.get_server())) state = "does not answer";
    text += fmt::format("; {} {}", context_.get_server_name(follower.get_server()), state);
  }
  return text;
}

void WriteOperation::fail_writer(Error error, bool should_reopen) {
  stream_.window.restart_at(stream_.window.get_end());
  start_draining();
  send_reply(ingest::FailedReply{std::move(error), should_reopen});
}

void WriteOperation::send_reply(decltype(ingest::IngestReply::body) body) {
  if (!is_closed_) resources_.reply_sink({writer_id_, std::move(body)});
}

void WriteOperation::start_draining() {
  HAUL_CHECK(phase_ != Phase::kDraining);
  phase_ = Phase::kDraining;
  progress_time_ = context_.now;
  fallback_ticket_.reset();
  is_backfilling_ = false;
  if (stream_.withholds_bytes) stream_.window.restart_at(stream_.window.get_end());
  stream_.window.release_chunks(stream_.window.get_end());
  report_releases();
  mark_changed();
}

void WriteOperation::report_releases() {
  if (const std::uint64_t byte_count = stream_.window.take_released_bytes(); byte_count > 0) {
    resources_.reply_sink(
        {writer_id_, ingest::ReleasedReply{byte_count, find_peer_delay(context_, followers_)}});
  }
}

// A replica that was skipped learns it at once, so that it never reports its copies complete.
void WriteOperation::end_operation() {
  stream_.window.restart_at(stream_.window.get_end());
  for (WriteFollower& follower : followers_) {
    follower.end_subscription(context_, stream_, committed_offset_);
    const auto blocked =
        resources_.blocked_operations.find({follower.get_server(), stream_.channel});
    if (blocked != resources_.blocked_operations.end()) blocked->second.erase(get_id());
  }
  finish();
}

}  // namespace haul::cluster
