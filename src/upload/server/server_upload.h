// One open handle on the server: its reassembler and its writer at the coordinator.
#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "upload/protocol/ingest.h"
#include "upload/protocol/protocol.h"
#include "upload/ranges/reassembler.h"

namespace haul::upload {

//   kAwaitingOrdinal --the truck's ordinal, or the name's first--> kOpening --OpenedReply--> kOpen
//
// The first state may have a reservation in progress. The reservation of an epoch never leaves it.
class ServerUpload {
 public:
  using Request = decltype(ingest::IngestRequest::body);
  // Each method appends what the coordinator must be sent. A ReserveRequest and an OpenRequest
  // start a new writer.
  using Requests = std::vector<Request>;

  ServerUpload(Handle handle, ReassemblerId id, CreditBudget& budget)
      : reassembler_(handle, id, budget) {}

  // The first call describes the upload; later ones can add its ordinal and its Seal.
  Expected<> handle_open(const std::string& truck, const Open& open, Requests& requests);
  void assign_ordinal(Ordinal ordinal, Requests& requests);
  Expected<> set_seal(const ingest::SealRequest& seal, Requests& requests);
  // Returns false if the range was discarded for lack of credit.
  Expected<bool> add_range(std::uint64_t offset, const SharedBytes& data, Requests& requests);
  // Returns what the truck must be told. Precondition: `reply` is not a ReleasedReply.
  UploadReply handle_reply(const ingest::IngestReply& reply, Requests& requests);
  // Returns true if the offset has risen.
  bool raise_staged_offset(std::uint64_t offset) {
    return offset > std::exchange(staged_offset_, std::max(staged_offset_, offset));
  }
  // One connection delivers in order, and needs credit only until there is an ordinal.
  void raise_credit(bool is_striped);

  // What a connection that attaches now has missed.
  [[nodiscard]] std::vector<UploadReply> list_past_replies(bool includes_opening) const;
  [[nodiscard]] const Window& get_window() const { return reassembler_.get_window(); }
  [[nodiscard]] bool is_final(const UploadReply& reply) const;
  [[nodiscard]] bool is_waiting_for_storage() const;
  // It is open, and its Seal has not taken effect.
  [[nodiscard]] bool is_receiving() const { return state_ == State::kOpen && !is_seal_forwarded_; }
  [[nodiscard]] std::uint64_t get_expected_size() const { return expected_size_; }
  [[nodiscard]] bool has_expected_size() const {
    return get_window().prefix_size == expected_size_;
  }

 private:
  enum class State : std::uint8_t { kAwaitingOrdinal, kOpening, kOpen };

  void start_attempt(Ordinal ordinal, Requests& requests);
  void forward_seal(Requests& requests);

  Reassembler reassembler_;
  State state_ = State::kAwaitingOrdinal;
  bool is_epoch_reservation_ = true;
  bool is_reserving_ = true;
  bool is_seal_forwarded_ = false;
  bool may_skip_prefix_ = true;
  std::unique_ptr<ingest::OpenRequest> open_request_;  // In kAwaitingOrdinal.
  std::optional<ingest::SealRequest> seal_;
  Ordinal ordinal_;                    // Reserved, or named by the truck.
  bool is_ordinal_confirmed_ = false;  // The truck has named it, so the Seal may have it.
  Opened opened_;                      // In kOpen.
  std::uint64_t expected_size_ = 0;
  std::uint64_t committed_offset_ = 0;
  std::uint64_t staged_offset_ = 0;
};

}  // namespace haul::upload
