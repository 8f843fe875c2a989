// Serves this server's changed records to the replicas that catch up from it.
#pragma once

#include "server/cluster/currency.h"
#include "server/cluster/incarnation_table.h"
#include "server/cluster/node_metadata.h"

namespace haul::cluster {

class ChangeFeed {
 public:
  ChangeFeed(Context& context, const Currency& currency, const IncarnationTable& incarnations,
             const NodeMetadata& metadata)
      : context_(context), currency_(currency), incarnations_(incarnations), metadata_(metadata) {}

  // Precondition: the request carries this server's map version.
  void handle_request(ServerId sender, Incarnation incarnation, OperationId operation_id,
                      const ChangesRequest& request);

 private:
  void add_page(ServerId recipient, const storage::ScanPage& page, ChangesReply& reply) const;

  Context& context_;
  const Currency& currency_;
  const IncarnationTable& incarnations_;
  const NodeMetadata& metadata_;
  std::set<ServerId> scanning_peers_;
};

}  // namespace haul::cluster
