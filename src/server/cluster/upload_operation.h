// Operations on one upload: they read its replicas and write back what only one of them has.
#pragma once

#include "server/cluster/context.h"
#include "server/cluster/quorum.h"
#include "server/storage/catalog.h"

namespace haul::cluster {

class UploadOperation : public Operation {
 public:
  UploadOperation(Context& context, storage::UploadIdentity identity)
      : Operation(context), identity_(std::move(identity)), progress_time_(context.now) {}

  void send_requests() override;
  void handle_reply(ServerId sender, PeerMessage& message) final;
  void handle_timeout() final;

 protected:
  virtual void handle_status(std::size_t rank) = 0;
  virtual void handle_unavailable(Error error) = 0;
  // Completes and sends a request that asks only for the status, or that writes back.
  virtual void send_request(std::size_t rank, UploadRequest request);
  // Repeats whatever may have been lost.
  virtual void resend_requests();

  // Asks each lagging replica to reach the others' progress and `desired_state_`, once per target.
  void write_back();
  // Restarts the retransmission timer and the operation timeout.
  void note_progress();

  const storage::UploadIdentity identity_;
  std::array<ServerId, kReplicaCount> replicas_{};
  Quorum quorum_;
  storage::UploadState desired_state_;
  std::uint32_t retry_count_ = 0;  // Since the last progress.

 private:
  struct WriteBack {
    std::optional<storage::UploadState> state;
    std::optional<std::uint64_t> repair_size;
    bool operator==(const WriteBack&) const = default;
  };

  [[nodiscard]] WriteBack plan_write_back(std::size_t rank) const;
  void send_write_back(std::size_t rank, const WriteBack& plan);
  [[nodiscard]] std::string describe_replicas() const;

  std::array<WriteBack, kReplicaCount> sent_write_backs_;
  TimePoint progress_time_;
};

// Ends when the quorum is settled and two replicas have synced `desired_state`.
void settle_upload(Context& context, storage::UploadIdentity identity,
                   storage::UploadState desired_state, storage::Callback<Quorum> callback);

}  // namespace haul::cluster
