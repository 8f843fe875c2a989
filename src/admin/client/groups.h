// The operator's side of labels, groups and rollouts.
#pragma once

#include "admin/client/report.h"

namespace haul::admin {

// Each of `labels` is "KEY=VALUE". Writes the resulting labels of each truck.
Expected<> change_labels(Client& client, const std::vector<std::string>& trucks,
                         const std::vector<std::string>& labels, const OutputWriter& write);
// Also those that have never reported.
Expected<std::vector<std::string>> list_selected_trucks(Client& client,
                                                        const std::string& selector);
// Likewise, but fails with kNotFound if there is none.
Expected<std::vector<std::string>> select_trucks(Client& client, const std::string& selector);
// A table of the layers, or one JSON object per line.
Expected<> write_groups(Client& client, bool is_json, const OutputWriter& write);
// Empty if the group has no such layer.
Expected<std::string> fetch_group_configuration(Client& client, const std::string& selector,
                                                bool is_rollout);
// To stderr.
void warn_about_stopped_rollouts(Client& client);

}  // namespace haul::admin
