// What `erase` and `retention set` need to know about holds and rules before they act.
#pragma once

#include "admin/client/client.h"
#include "server/catalog/policy.h"

namespace haul::admin {

Expected<std::vector<catalog::Hold>> fetch_holds(Client& client,
                                                 const std::optional<std::string>& truck = {});

// Lists every version, and describes what `rules` would delete now.
Expected<std::string> preview_retention(Client& client, const catalog::RetentionRules& rules,
                                        bool is_json);

}  // namespace haul::admin
