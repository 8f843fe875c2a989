#include "server/cluster/quorum/write_follower.h"

namespace haul::cluster {
namespace {

// A request takes no further chunk beyond this size.
constexpr std::size_t kRequestSize = 96 * kKibibyte;
constexpr Duration kRepairRetryInterval = 500ms;

}  // namespace

bool WriteFollower::send_requests(Context& context, WriteStream& stream, bool is_spare) {
  const bool takes_bytes = role_ != WriteRole::kWitness && !stream.withholds_bytes;
  if (phase_ == Phase::kUnopened && takes_bytes)
    sent_offset_ = std::max(sent_offset_, stream.window.get_start());
  while (phase_ <= Phase::kOpen) {
    const bool has_chunks = takes_bytes && !is_paused_ &&
                            sent_offset_ >= stream.window.get_start() &&
                            sent_offset_ < stream.window.get_end();
    const bool has_window = has_chunks && context.has_send_window(server_, stream.channel) &&
                            (!is_spare || context.links.find_link(server_)->has_spare_window());
    const bool has_seal = stream.is_seal_dated && !stream.withholds_seal && !has_sent_seal_;
    const bool has_record =
        stream.chunk_record && sent_record_size_ != stream.chunk_record->hash_state.byte_count;
    const bool has_repair = repair_ && repair_->request_number == 0;
    if (!has_window && !has_seal && !has_repair && !has_record && phase_ != Phase::kUnopened)
      return !has_chunks;

    WriteRequest request;
    std::size_t chunk_bytes = 0;
    if (has_window && sent_offset_ != chunk_end_) {
      request.base_state = stream.window.compute_hash_state(sent_offset_);
    }
    while (has_window && sent_offset_ < stream.window.get_end() && chunk_bytes < kRequestSize) {
      const SharedBytes& chunk = request.chunks.emplace_back(stream.window.get_chunk(sent_offset_));
      chunk_bytes += chunk.size();
      chunk_end_ = sent_offset_ += chunk.size();
    }
    request.should_flush =
        sent_offset_ >= stream.flush_offset && sent_offset_ - chunk_bytes < stream.flush_offset;
    if (phase_ == Phase::kUnopened) {
      phase_ = Phase::kOpening;
      opening_number_ = request_count_ + 1;
      request.opening = stream.opening;
      request.opening->role = role_;
    }
    if (stream.chunk_record && has_record) {
      request.chunk_record = stream.chunk_record;
      sent_record_size_ = stream.chunk_record->hash_state.byte_count;
    }
    if (repair_ && has_repair) {
      repair_->request_number = request_count_ + 1;
      request.repair_size = repair_->size;
      request.is_repair_urgent = repair_->is_urgent;
    }
    if (has_seal) request.seal = stream.seal;
    has_sent_seal_ |= has_seal;
    send_request(context, stream, std::move(request), chunk_bytes);
  }
  return true;
}

void WriteFollower::send_request(Context& context, const WriteStream& stream, WriteRequest request,
                                 std::size_t chunk_bytes) {
  request.request_number = ++request_count_;
  request.sent_offset = sent_offset_;
  request.needs_hash_state = stream.needs_hash_state;
  context.send_message(server_, stream.operation_id, std::move(request), stream.channel,
                       chunk_bytes);
}

void WriteFollower::end_subscription(Context& context, const WriteStream& stream,
                                     std::uint64_t committed_size) {
  if (std::exchange(phase_, Phase::kEnded) != Phase::kEnded) {
    const bool lacks_bytes = role_ == WriteRole::kReplica && sent_offset_ < committed_size;
    send_request(context, stream,
                 {.repair_size = lacks_bytes ? committed_size : 0, .is_last = true}, 0);
  }
}

void WriteFollower::restart_subscription() {
  phase_ = Phase::kUnopened;
  has_sent_seal_ = is_paused_ = false;
  chunk_end_ = 0;
  rewind_offset_.reset();
  repair_.reset();
  sent_record_size_.reset();
}

void WriteFollower::change_role(WriteRole role) {
  role_ = role;
  restart_subscription();
}

void WriteFollower::request_repair(TimePoint now, std::uint64_t size, bool is_urgent) {
  if (phase_ != Phase::kOpen || (repair_ && repair_->is_urgent >= is_urgent)) return;
  if (now < next_repair_time_ && (is_stalled_ || !is_urgent)) return;
  next_repair_time_ = now + kRepairRetryInterval;
  repair_ = {size, is_urgent};
}

bool WriteFollower::handle_status(const WriteStatus& status) {
  if (phase_ == Phase::kUnopened || phase_ == Phase::kEnded ||
      status.request_number < opening_number_) {
    return false;
  }
  phase_ = status.refusal ? Phase::kRefusing : Phase::kOpen;
  if (status.phase != AttemptPhase::kOpen) phase_ = Phase::kEnded;
  if (repair_ && repair_->request_number != 0 && status.request_number >= repair_->request_number &&
      !status.is_repairing) {
    is_stalled_ = repair_->is_urgent && status.held_size < repair_->size;
    repair_.reset();
  }
  sent_offset_ = std::max(sent_offset_, status.accepted_size);
  if (status.request_number > rewind_request_count_ && status.accepted_size < status.sent_offset) {
    is_paused_ = rewind_offset_ == status.accepted_size;
    rewind_offset_ = sent_offset_ = status.accepted_size;
    rewind_request_count_ = request_count_;
    chunk_end_ = 0;
  }
  return true;
}

std::optional<std::uint64_t> WriteFollower::get_needed_offset(const AppendWindow& window) const {
  if (phase_ > Phase::kOpen || role_ == WriteRole::kWitness) return std::nullopt;
  if (sent_offset_ >= window.get_start()) return sent_offset_;
  return repair_ && repair_->size >= window.get_start() ? std::optional(repair_->size)
                                                        : std::nullopt;
}

}  // namespace haul::cluster
