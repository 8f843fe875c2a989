// The routes of `haul hold` and `haul retention`.
#pragma once

#include "server/catalog/policy.h"
#include "server/service/admin_service.h"

namespace haul::server {

// `policy` must outlive `admin`.
void add_policy_routes(AdminService& admin, catalog::Policy& policy);

}  // namespace haul::server
