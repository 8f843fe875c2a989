// Answers the requests of entry servers from this server's copies.
#pragma once

#include "server/cluster/currency.h"
#include "server/cluster/incarnation_table.h"
#include "server/cluster/repair.h"

namespace haul::cluster {

// Precondition of each request: it carries this server's map version.
class ReplicaService {
 public:
  ReplicaService(Context& context, const Currency& currency, const IncarnationTable& incarnations,
                 LocalCopies& copies, RepairQueue& repairs)
      : context_(context),
        currency_(currency),
        incarnations_(incarnations),
        copies_(copies),
        repairs_(repairs) {}

  void handle_request(ServerId sender, OperationId operation_id, UploadRequest request);
  void handle_request(ServerId sender, OperationId operation_id, const ListRequest& request);
  void handle_request(ServerId sender, OperationId operation_id, const ReadRequest& request);

  // The status goes to the copy's subscribers in the next send_statuses().
  void mark_changed(const LocalCopy& copy);
  void send_statuses();

 private:
  void apply_request(LocalCopy& copy, const UploadRequest& request);
  [[nodiscard]] bool should_open_window(ServerId sender, const SendPosition& position);
  [[nodiscard]] std::optional<UploadReply> build_reply(const LocalCopy& copy);

  Context& context_;
  const Currency& currency_;
  const IncarnationTable& incarnations_;
  LocalCopies& copies_;
  RepairQueue& repairs_;
  std::set<storage::UploadIdentity> changed_uploads_;
  std::map<ServerId, std::uint64_t> acknowledged_byte_counts_;
  std::uint64_t reply_count_ = 0;
};

}  // namespace haul::cluster
