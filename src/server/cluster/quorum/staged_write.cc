#include "server/cluster/quorum/staged_write.h"

#include <algorithm>
#include <utility>

#include "server/cluster/core/attempt_state.h"
#include "server/cluster/core/wall_clocks.h"

namespace haul::cluster {
namespace {

// For the status of the third replica, and for the last chunk of the previous entry server. The
// truck would otherwise send up to ChunkLimits::chunk_interval again.
constexpr Duration kStatusTimeout = 100ms;
constexpr Duration kLastChunkTimeout = 700ms;

}  // namespace

std::size_t find_own_rank(const Context& context, const std::string& truck) {
  const ServerList& servers = context.placement->get_replicas(truck).servers;
  return static_cast<std::size_t>(std::ranges::find(servers, context.self) - servers.begin());
}

// A truck's first bytes precede its check of the stored ones, so they wait for try_open().
StagedWrite::StagedWrite(Context& context, ChunkAdmission& admission, WriteStream& stream,
                         const WriteQuorum& quorum, std::function<void()> handle_change)
    : context_(context),
      admission_(admission),
      stream_(stream),
      quorum_(quorum),
      handle_change_(std::move(handle_change)) {
  stream_.withholds_bytes = stream_.withholds_seal = true;
}

void StagedWrite::release_stream() {
  stream_.withholds_bytes = stream_.withholds_seal = false;
  stream_.chunk_record.reset();
}

const std::optional<WriteStatus>& StagedWrite::get_own_status() const {
  return quorum_.get_status(find_own_rank(context_, stream_.opening.key.truck));
}

std::optional<ReplicationCause> StagedWrite::find_obstacle() const {
  if (!is_placement_stageable(context_, stream_.opening.key.truck))
    return ReplicationCause::kPlacement;
  const std::optional<WriteStatus>& own_status = get_own_status();
  if (own_status && own_status->refusal) return ReplicationCause::kDisk;
  if (has_sent_seal()) return std::nullopt;
  if (quorum_.count_statuses(
          [](const WriteStatus& status) { return !status.is_stageable && !status.refusal; }) > 0) {
    return ReplicationCause::kResumed;
  }
  if (stream_.window.get_end() > stream_.opening.expected_size ||
      (stream_.seal && stream_.seal->seal.size != stream_.opening.expected_size)) {
    return ReplicationCause::kGrowing;
  }
  return std::nullopt;
}

void StagedWrite::send_record(const Sha256State& state) {
  if (stream_.chunk_record && stream_.chunk_record->hash_state.byte_count >= state.byte_count)
    return;
  stream_.chunk_record = {state, estimate_save_unix_seconds(context_)};
}

bool StagedWrite::awaits_previous_stager() const {
  const Duration waiting_time = context_.now - start_time_;
  if (quorum_.get_highest(&WriteStatus::needs_chunk)) return waiting_time < kLastChunkTimeout;
  const auto has_record = [](const WriteStatus& status) { return status.chunk_state.has_value(); };
  const ServerList& servers = context_.placement->get_replicas(stream_.opening.key.truck).servers;
  for (std::size_t rank = 0; rank < servers.size(); ++rank) {
    if (!quorum_.get_status(rank) && !context_.is_silent(servers[rank]))
      return waiting_time < kStatusTimeout && quorum_.count_statuses(has_record) > 0;
  }
  return false;
}

std::optional<Sha256State> StagedWrite::try_open() {
  const std::optional<WriteStatus>& own_status = get_own_status();
  if (!own_status || quorum_.find_commit() == nullptr || awaits_previous_stager())
    return std::nullopt;
  Sha256State recorded_state;
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    const std::optional<WriteStatus>& status = quorum_.get_status(rank);
    if (status && status->chunk_state &&
        status->chunk_state->byte_count > recorded_state.byte_count)
      recorded_state = *status->chunk_state;
  }
  send_record(recorded_state);
  recorded_state = stream_.chunk_record.value_or(ChunkRecord()).hash_state;
  if (quorum_.find_chunk_commit().value_or(0) < recorded_state.byte_count) return std::nullopt;
  committed_size_ = recorded_state.byte_count;
  writer_ = std::make_shared<ChunkWriter>(context_, admission_, stream_.opening.key,
                                          storage::Attempt{stream_.opening.ordinal}, recorded_state,
                                          handle_change_);
  stream_.withholds_bytes = false;
  return own_status->held_size > committed_size_ ? own_status->hash_state.value_or(recorded_state)
                                                 : recorded_state;
}

void StagedWrite::advance_write(bool should_flush) {
  if (has_sent_seal()) return;
  const std::optional<std::uint64_t> commit_size = quorum_.find_chunk_commit();
  is_attempt_recorded_ |= commit_size.has_value();
  // An earlier writer's record may be longer, but this one reports only what it has checked.
  committed_size_ = std::max(
      committed_size_, std::min(commit_size.value_or(0), writer_->get_written_state().byte_count));
  const std::uint64_t end_offset = stream_.window.get_end();
  const std::optional<WriteStatus>& own_status = get_own_status();
  const std::uint64_t staged_size = own_status ? own_status->held_size : 0;
  if (own_status && own_status->hash_state && staged_size <= end_offset)
    writer_->add_staged_state(*own_status->hash_state);
  if (!is_attempt_recorded_) return;

  // The listing overlaps the last record, and the round trip in which an agent sends its Seal.
  const std::uint64_t file_size = stream_.opening.expected_size;
  writer_->send_requests((own_status && own_status->needs_chunk) ||
                         (staged_size == end_offset && (should_flush || end_offset == file_size)));
  const bool has_dated_seal = stream_.seal && stream_.is_seal_dated;
  if (has_dated_seal && staged_size >= file_size)
    writer_->add_completed_state(
        add_completion(make_attempt_state(stream_.opening), *stream_.seal));
  if (writer_->get_written_state().byte_count == file_size) writer_->request_check(file_size);
  writer_->send_requests(/*should_flush=*/false);
  send_record(writer_->get_written_state());
  stream_.withholds_seal = !has_dated_seal || writer_->awaits_last_chunk() ||
                           committed_size_ < file_size || writer_->get_checked_size() < file_size ||
                           staged_size < file_size;
}

bool StagedWrite::is_completed() const {
  const std::optional<WriteStatus>& own_status = get_own_status();
  return has_sent_seal() && own_status && own_status->phase == AttemptPhase::kCompleted &&
         quorum_.is_completed();
}

bool StagedWrite::awaits_replicas() const {
  return !is_attempt_recorded_ || has_sent_seal() ||
         committed_size_ < writer_->get_written_state().byte_count;
}

}  // namespace haul::cluster
