// The endpoints of the admin API for the labels of trucks and the configurations of groups.
#pragma once

#include "server/fleet/group_service.h"
#include "server/service/admin_service.h"

namespace haul::server {

using ConfigurationCheck = std::function<Expected<>(const std::string& text)>;

// `groups` must outlive the requests of `admin`.
void add_group_routes(AdminService& admin, fleet::GroupService& groups,
                      ConfigurationCheck check_configuration);

}  // namespace haul::server
