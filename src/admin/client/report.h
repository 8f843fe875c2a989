// The output of `haul list` and `haul status`.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "admin/client/client.h"

namespace haul::admin {

using OutputWriter = std::function<Expected<>(std::string_view text)>;

// Each writes page by page, so its memory does not depend on the number of entries.

// A table, or one JSON object per line.
Expected<> write_upload_list(Client& client, const ListRequest& request, bool is_json,
                             const OutputWriter& write);
// The same for the completions that no earlier call with `cursor_path` has written. After a
// failure, the next call writes them again.
Expected<> write_new_completions(Client& client, ListRequest request,
                                 const std::filesystem::path& cursor_path, bool is_json,
                                 const OutputWriter& write);
// A summary and a table of trucks, or one JSON object.
Expected<> write_status(Client& client, bool is_json, const OutputWriter& write);

}  // namespace haul::admin
