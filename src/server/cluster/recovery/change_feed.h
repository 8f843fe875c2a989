// Serves this server's changed records to the replicas that catch up from it.
#pragma once

#include "server/cluster/core/catch_up_state.h"
#include "server/cluster/recovery/manifest_cursor_table.h"
#include "server/cluster/recovery/node_metadata.h"

namespace haul::cluster {

class ChangeFeed {
 public:
  ChangeFeed(Context& context, const CatchUpState& catch_up_state, const NodeMetadata& metadata,
             const ManifestCursorTable& manifest_cursors)
      : context_(context),
        catch_up_state_(catch_up_state),
        metadata_(metadata),
        manifest_cursors_(manifest_cursors) {}

  // Precondition: the request carries this server's map version.
  void handle_request(const Requester& requester, const ChangesRequest& request);

 private:
  void add_page(ServerId recipient, storage::ScanPage page, ChangesReply& reply) const;

  Context& context_;
  const CatchUpState& catch_up_state_;
  const NodeMetadata& metadata_;
  const ManifestCursorTable& manifest_cursors_;
};

}  // namespace haul::cluster
