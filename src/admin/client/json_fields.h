// Formats the members of the admin API's objects for a terminal.
#pragma once

#include "admin/client/client.h"

namespace haul::admin {

// A string or a number; "-" if it is absent, null or empty.
std::string format_field(const Json& object, const char* name);
std::string format_size_field(const Json& object, const char* name);
// From "name", or "name_hex" if it is present.
std::string format_name_field(const Json& object);
tls::UnixTime get_time_field(const Json& object, const char* name);
// The member "labels", as "KEY=VALUE,KEY=VALUE".
std::string format_labels_field(const Json& object);

}  // namespace haul::admin
