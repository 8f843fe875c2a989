// The part of WriteOperation that drives a StagedWrite, and falls back from it to replication.
#include <algorithm>
#include <memory>

#include "server/cluster/quorum/write_operation.h"

namespace haul::cluster {
namespace {

// Well below the server delay at which a truck changes its server.
constexpr Duration kStagingReportInterval = 500ms;

}  // namespace

void WriteOperation::select_commit_path() {
  if (phase_ == Phase::kDraining) return;
  if (staged_) {
    if (!is_placement_stageable(context_, stream_.opening.key.truck))
      fall_back(ReplicationCause::kPlacement);
    return;
  }
  if (replication_cause_) return;
  replication_cause_ =
      resources_.chunk_admission.admit_upload(context_, stream_.opening, staging_support_);
  if (replication_cause_) return;
  staged_ = std::make_unique<StagedWrite>(
      context_, resources_.chunk_admission, stream_, quorum_, [&context = context_, id = get_id()] {
        if (auto* self = context.find_operation<WriteOperation>(id)) self->mark_changed();
      });
}

WriteRole WriteOperation::select_role(ServerId server) const {
  if (!staged_) return WriteRole::kReplica;
  return server == context_.self ? WriteRole::kStager : WriteRole::kWitness;
}

std::uint64_t WriteOperation::get_own_held_size() const {
  const std::size_t rank = find_own_rank(context_, stream_.opening.key.truck);
  if (rank >= followers_.size()) return 0;
  const std::optional<WriteStatus>& status = quorum_.get_status(rank);
  return status ? status->held_size : 0;
}

void WriteOperation::advance_staging() {
  if (const std::optional<ReplicationCause> cause = staged_->find_obstacle())
    return fall_back(*cause);
  if (phase_ == Phase::kOpening) {
    const std::uint64_t recorded_size = quorum_.get_highest(&WriteStatus::required_size);
    if (!check_stored_id() || !has_enough_statuses(recorded_size)) return;
    const std::optional<Sha256State> resume_state = staged_->try_open();
    if (!resume_state) return;
    report_open(staged_->get_committed_size(), resume_state);
  }
  const bool has_awaited_replicas = staged_->awaits_replicas();
  staged_->advance_write(is_closed_);
  raise_committed_offset(staged_->get_committed_size());
  if (staged_->is_completed()) return report_completion();
  if (try_fall_back()) return;
  if (!has_awaited_replicas && staged_->awaits_replicas()) progress_time_ = context_.now;

  // After a failover, the truck continues into the window while this server restores the prefix.
  AppendWindow& window = stream_.window;
  WriteFollower& own_follower = followers_[find_own_rank(context_, stream_.opening.key.truck)];
  if (own_follower.is_behind(window)) {
    if (own_follower.is_stalled()) {
      resources_.chunk_admission.exclude_version(stream_.opening.key, ReplicationCause::kDisk);
      return fail_writer({ErrorCause::kUnavailable, "the server cannot restore the chunks"},
                         /*should_reopen=*/true);
    }
    own_follower.request_repair(context_.now, window.get_start(), /*is_urgent=*/true);
  }
  // Without a second replica nothing commits, so the truck must see that it waits.
  if (!staged_->awaits_replicas()) {
    if (get_own_held_size() > staged_offset_) progress_time_ = context_.now;
    report_staging(own_follower.is_behind(window) || (staged_->awaits_archive() && !is_waiting()));
  }
  // A later writer that has extended the copy commits these bytes too.
  if (is_closed_ && !stream_.seal &&
      (committed_offset_ >= window.get_end() || get_own_held_size() > window.get_end())) {
    start_draining();
  }
}

bool WriteOperation::try_fall_back() {
  if (!staged_->is_archive_failing()) {
    fallback_ticket_.reset();
    return false;
  }
  resources_.chunk_admission.record_archive_failure(context_.now);
  if (!fallback_ticket_) fallback_ticket_.emplace(resources_.fallbacks);
  const std::uint64_t end_offset = stream_.window.get_end();
  const bool is_truck_waiting =
      end_offset == stream_.opening.expected_size ||
      end_offset >= committed_offset_ + context_.find_chunk_archive()->get_limits().max_staged_size;
  // The replicas of a closed writer copy in the background, at the rate of repairs.
  if (!is_closed_ && !fallback_ticket_->try_start(is_truck_waiting)) return false;
  fall_back(ReplicationCause::kArchive);
  return true;
}

void WriteOperation::fall_back(ReplicationCause cause) {
  if (staged_->has_sent_seal()) {
    return fail_writer({ErrorCause::kUnavailable, "the upload must complete by replication"},
                       /*should_reopen=*/true);
  }
  resources_.chunk_admission.exclude_version(stream_.opening.key, cause);
  // The truck may have moved to another server, whose Seal must not make this one copy the bytes.
  if (cause == ReplicationCause::kResumed && phase_ == Phase::kAppending) {
    return fail_writer({ErrorCause::kUnavailable, "another writer has changed the upload"},
                       /*should_reopen=*/true);
  }
  if (cause != ReplicationCause::kArchive) fallback_ticket_.reset();
  staged_->release_stream();
  staged_.reset();
  replication_cause_ = cause;
  counted_offset_ = 0;
  for (WriteFollower& follower : followers_) follower.change_role(WriteRole::kReplica);
  quorum_ = WriteQuorum(followers_.size());
  progress_time_ = context_.now;
  is_backfilling_ = phase_ == Phase::kAppending;
  is_closed_ ? start_draining() : mark_changed();
}

// The truck continues meanwhile, and the window retains its bytes for the replicas.
void WriteOperation::advance_backfill() {
  const AppendWindow& window = stream_.window;
  if (const WriteStatus* commit = quorum_.find_commit();
      commit != nullptr && commit->held_size >= std::max(committed_offset_, window.get_start())) {
    is_backfilling_ = false;
    fallback_ticket_.reset();
    return;
  }
  for (WriteFollower& follower : followers_) {
    if (follower.is_behind(window))
      follower.request_repair(context_.now, window.get_start(), /*is_urgent=*/true);
  }
  report_staging(/*is_advancing=*/context_.now - progress_time_ < kStagingReportInterval);
}

void WriteOperation::report_staging(bool is_advancing) {
  AppendWindow& window = stream_.window;
  const std::uint64_t held_size = get_own_held_size();
  const bool is_restoring = staged_ && held_size < window.get_start() &&
                            resources_.retained_bytes < context_.config.max_retained_bytes / 2;
  const std::uint64_t offset = std::min(is_restoring ? UINT64_MAX : held_size, window.get_end());
  window.release_chunks(std::min(
      offset, committed_offset_ + context_.find_chunk_archive()->get_limits().max_staged_size));
  report_releases();
  if (offset <= staged_offset_ &&
      !(is_advancing && context_.now - staging_report_time_ >= kStagingReportInterval)) {
    return;
  }
  staged_offset_ = std::max(staged_offset_, offset);
  staging_report_time_ = context_.now;
  send_reply(ingest::StagedReply{staged_offset_});
}

}  // namespace haul::cluster
