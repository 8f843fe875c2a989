// The rules by which one write operation commits through chunks. See models/chunks.m.
//
//   open       The entry server and a quorum show that the version has no other bytes.
//   stage      Two replicas store the attempt's empty ChunkRecord. The entry server syncs bytes.
//   commit     The archive acknowledges a chunk and all earlier ones; two replicas store the
//              record.
//   complete   A listing has every chunk, and the archive has the completed state; the entry
//              server's copy and a witness take the Seal.
#pragma once

#include "server/cluster/chunks/chunk_writer.h"
#include "server/cluster/quorum/write_follower.h"
#include "server/cluster/quorum/write_quorum.h"

namespace haul::cluster {

// It reads the replicas' statuses in `quorum`, and sets what they are sent in `stream`.
class StagedWrite {
 public:
  StagedWrite(Context& context, ChunkAdmission& admission, WriteStream& stream,
              const WriteQuorum& quorum, std::function<void()> handle_change);
  StagedWrite(const StagedWrite&) = delete;
  StagedWrite& operator=(const StagedWrite&) = delete;

  // Leaves `stream` as for replication.
  void release_stream();
  // Why the operation must replicate from now on, whatever the archive does.
  [[nodiscard]] std::optional<ReplicationCause> find_obstacle() const;
  // Returns the state at which the truck continues, once the earlier commits are known.
  std::optional<Sha256State> try_open();
  // After try_open() has succeeded. With `should_flush`, no further byte is expected.
  void advance_write(bool should_flush);

  [[nodiscard]] std::uint64_t get_committed_size() const { return committed_size_; }
  [[nodiscard]] bool is_completed() const;
  // Replicas may complete the attempt without its bytes, so it can no longer replicate.
  [[nodiscard]] bool has_sent_seal() const { return !stream_.withholds_seal; }
  // For a record or the Seal.
  [[nodiscard]] bool awaits_replicas() const;
  [[nodiscard]] bool awaits_archive() const { return writer_ && writer_->awaits_archive(); }
  [[nodiscard]] bool is_archive_failing() const { return writer_ && writer_->is_failing(); }
  [[nodiscard]] TimePoint get_next_cut_time() const {
    return writer_ ? writer_->get_next_cut_time() : kNever;
  }

 private:
  [[nodiscard]] const std::optional<WriteStatus>& get_own_status() const;
  [[nodiscard]] bool awaits_previous_stager() const;
  void send_record(const Sha256State& state);

  Context& context_;
  ChunkAdmission& admission_;
  WriteStream& stream_;
  const WriteQuorum& quorum_;
  std::function<void()> handle_change_;
  std::shared_ptr<ChunkWriter> writer_;  // Null until it is open.
  const TimePoint start_time_ = context_.now;
  bool is_attempt_recorded_ = false;
  std::uint64_t committed_size_ = 0;
};

// Precondition: this server is a replica of `truck`.
std::size_t find_own_rank(const Context& context, const std::string& truck);

}  // namespace haul::cluster
