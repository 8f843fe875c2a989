#include "transport/tls/identity.h"

#include <fmt/chrono.h>
#include <openssl/asn1.h>
#include <openssl/err.h>

#include <algorithm>
#include <ctime>

#include "base/bytes.h"

namespace haul::tls {

std::string_view to_string(Role role) {
  switch (role) {
    case Role::kTruck:
      return "truck";
    case Role::kServer:
      return "server";
    case Role::kOperator:
      return "operator";
    case Role::kViewer:
      return "viewer";
  }
  return "unknown";
}

Expected<Role> parse_role(std::string_view text) {
  for (const Role role : {Role::kTruck, Role::kServer, Role::kOperator, Role::kViewer}) {
    if (text == to_string(role)) return role;
  }
  return make_error(ErrorCause::kInvalidArgument,
                    "role '{}' is not truck, server, operator or viewer", text);
}

std::string format_unix_time(UnixTime time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(static_cast<std::time_t>(time)));
}

WallTime read_system_clock() { return {.seconds = std::time(nullptr)}; }

Expected<> validate_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) {
    return make_error(ErrorCause::kInvalidArgument, "a name must have 1 to {} bytes, but has {}",
                      kMaxNameSize, name.size());
  }
  if (std::ranges::any_of(to_bytes(name), [](int byte) { return byte < 0x20 || byte == 0x7f; })) {
    return make_error(ErrorCause::kInvalidArgument, "a name must not contain a control character");
  }
  if (ASN1_mbstring_copy(nullptr, to_bytes(name).data(), static_cast<int>(name.size()),
                         MBSTRING_UTF8, B_ASN1_UTF8STRING) < 0) {
    ERR_clear_error();
    return make_error(ErrorCause::kInvalidArgument, "a name must be valid UTF-8");
  }
  return {};
}

}  // namespace haul::tls
