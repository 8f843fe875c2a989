// Answers the listings and write-backs of other servers from this server's records.
#pragma once

#include <deque>

#include "server/cluster/replica/repair.h"

namespace haul::cluster {

// Each request carries this server's map version. It is answered, even after a failure, unless the
// map changes first.
class ReplicaService {
 public:
  ReplicaService(Context& context, const CatchUpState& catch_up_state, LocalCopies& copies,
                 RepairQueue& repairs)
      : context_(context), catch_up_state_(catch_up_state), copies_(copies), repairs_(repairs) {}

  void handle_request(const Requester& requester, SyncRequest request);
  // `changed_after` is what request.cursor means for this disk.
  void handle_request(const Requester& requester, const ListRequest& request,
                      std::uint64_t changed_after);
  // Call it a few times a second.
  void report_repair_progress();

 private:
  struct PendingSync {
    Requester requester;
    VersionKey key;
    TimePoint request_time;
    upload::Ordinal ordinal;  // Of the latest attempt in the request.
    bool is_answered = false;
  };

  void add_roots(const std::optional<std::string>& first_truck,
                 const std::vector<storage::UploadRecord>& records, ListReply& reply) const;
  void answer_sync(const std::shared_ptr<PendingSync>& sync, const Expected<>& result);
  void send_sync_reply(const PendingSync& sync, const Expected<storage::UploadRecord>& record,
                       const Expected<>& result);

  Context& context_;
  const CatchUpState& catch_up_state_;
  LocalCopies& copies_;
  RepairQueue& repairs_;
  std::deque<std::shared_ptr<PendingSync>> repairing_syncs_;
};

}  // namespace haul::cluster
