// What one write operation has sent to one replica.
#pragma once

#include "server/cluster/core/context.h"
#include "server/cluster/quorum/append_window.h"

namespace haul::cluster {

// What every replica of a write operation is to receive.
struct WriteStream {
  OperationId operation_id = 0;
  Channel channel = Channel::kBulk;
  WriteOpening opening;
  AppendWindow window;
  std::uint64_t flush_offset = 0;  // Later bytes may wait in the stores for a batch.
  std::optional<WriteSeal> seal;
  bool is_seal_dated = false;  // No replica receives `seal` before.
  bool needs_hash_state = true;
  // These three are for commits through chunks. See StagedWrite.
  bool withholds_bytes = false;
  bool withholds_seal = false;
  std::optional<ChunkRecord> chunk_record;
};

class WriteFollower {
 public:
  // `request_count` continues after a map change, so that earlier statuses stay recognizable.
  WriteFollower(ServerId server, std::uint64_t request_count, WriteRole role)
      : server_(server), request_count_(request_count), role_(role) {}

  // Sends the opening, the chunks that the send window allows, the Seal and a requested repair.
  // Returns false if chunks remain for lack of window. If `is_spare`, the chunks must also fit
  // PeerLink::has_spare_window().
  bool send_requests(Context& context, WriteStream& stream, bool is_spare);
  // Has the replica fetch what it was not sent of the first `committed_size` bytes.
  void end_subscription(Context& context, const WriteStream& stream, std::uint64_t committed_size);
  // The next status describes the replica afresh, and tells where to continue.
  void restart_subscription();
  void change_role(WriteRole role);
  void request_repair(TimePoint now, std::uint64_t size, bool is_urgent);
  void resume_chunks() { is_paused_ = false; }
  // Returns false for a status that precedes the latest opening.
  bool handle_status(const WriteStatus& status);

  [[nodiscard]] ServerId get_server() const { return server_; }
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  [[nodiscard]] bool has_answered() const { return phase_ > Phase::kOpening; }
  // The first byte that it will need from the window. Empty if it needs none.
  [[nodiscard]] std::optional<std::uint64_t> get_needed_offset(const AppendWindow& window) const;
  [[nodiscard]] bool is_behind(const AppendWindow& window) const {
    return phase_ == Phase::kOpen && role_ != WriteRole::kWitness &&
           sent_offset_ < window.get_start();
  }
  // It has been sent the bytes before `offset`, and has refused none.
  [[nodiscard]] bool is_streaming_from(std::uint64_t offset) const {
    return phase_ != Phase::kRefusing && role_ == WriteRole::kReplica && !is_paused_ &&
           sent_offset_ >= offset;
  }
  // It has failed to fetch what it was last asked to fetch urgently.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

 private:
  enum class Phase : std::uint8_t { kUnopened, kOpening, kOpen, kRefusing, kEnded };

  struct Repair {
    std::uint64_t size = 0;
    bool is_urgent = false;
    std::uint64_t request_number = 0;  // 0 until it is sent.
  };

  void send_request(Context& context, const WriteStream& stream, WriteRequest request,
                    std::size_t chunk_bytes);

  ServerId server_;
  std::uint64_t request_count_;
  WriteRole role_;
  std::optional<std::uint64_t> sent_record_size_;
  std::uint64_t opening_number_ = 0;
  Phase phase_ = Phase::kUnopened;
  std::uint64_t sent_offset_ = 0;
  std::uint64_t chunk_end_ = 0;  // Where the replica needs no base state.
  bool has_sent_seal_ = false;
  std::uint64_t rewind_request_count_ = 0;  // Statuses of earlier requests cause no rewind.
  std::optional<std::uint64_t> rewind_offset_;
  bool is_paused_ = false;  // It rejected the same offset twice.
  std::optional<Repair> repair_;
  bool is_stalled_ = false;
  TimePoint next_repair_time_;
};

}  // namespace haul::cluster
