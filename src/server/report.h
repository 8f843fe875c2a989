// The output of `haul list` and `haul status`.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "server/admin_client.h"

namespace haul::server {

using OutputWriter = std::function<Expected<>(std::string_view text)>;

// Each writes page by page, so its memory does not depend on the number of entries.

// A table, or one JSON object per line.
Expected<> write_upload_list(AdminClient& client, const std::optional<std::string>& truck,
                             bool is_json, const OutputWriter& write);
// A summary and a table of trucks, or one JSON object.
Expected<> write_status(AdminClient& client, bool is_json, const OutputWriter& write);

}  // namespace haul::server
