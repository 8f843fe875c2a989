// The routes of `haul archive`, which ask every member of the cluster.
#pragma once

#include "server/service/admin_service.h"
#include "server/service/backend.h"
#include "server/service/peer_query.h"

namespace haul::server {

// `backend` must outlive `admin`.
void add_archive_routes(AdminService& admin, Backend& backend, const std::string& server_name);

// Does not respond if the register cannot be stored.
void answer_archive_query(Backend& backend, const ArchiveQuery& query, QueryResponder respond);

}  // namespace haul::server
