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

// Reserves a change of holds or rules, and then sends it with its tag. If this call fails or is
// interrupted, the change cannot take effect after a later command has shown or changed them.
Expected<std::string> send_policy_change(Client& client, const char* method, std::string_view path,
                                         const QueryParameters& parameters,
                                         const std::string& body = {});

}  // namespace haul::admin
