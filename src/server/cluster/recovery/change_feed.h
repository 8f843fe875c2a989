// Serves this server's changed records to the replicas that catch up from it.
#pragma once

#include "server/cluster/core/catch_up_state.h"
#include "server/cluster/recovery/manifest_cursor_table.h"
#include "server/cluster/recovery/node_metadata.h"
#include "server/cluster/recovery/recent_changes.h"

namespace haul::cluster {

class ChangeFeed {
 public:
  ChangeFeed(Context& context, const CatchUpState& catch_up_state, const NodeMetadata& metadata,
             const ManifestCursorTable& manifest_cursors, const RecentChanges& recent_changes)
      : context_(context),
        catch_up_state_(catch_up_state),
        metadata_(metadata),
        manifest_cursors_(manifest_cursors),
        recent_changes_(recent_changes) {}

  // Precondition: the request carries this server's map version.
  void handle_request(const Requester& requester, const ChangesRequest& request);

 private:
  void send_recent_changes(const Requester& requester, const ChangesRequest& request,
                           ChangesReply reply);
  void send_selection(const Requester& requester, const ChangesRequest& request,
                      ChangesReply reply);
  void scan_page(const Requester& requester, const ChangesRequest& request, ChangesReply reply);
  void add_page(ServerId recipient, storage::ScanPage page, ChangesReply& reply) const;

  Context& context_;
  const CatchUpState& catch_up_state_;
  const NodeMetadata& metadata_;
  const ManifestCursorTable& manifest_cursors_;
  const RecentChanges& recent_changes_;
};

}  // namespace haul::cluster
