#include "transport/tls/identity.h"

#include <fmt/chrono.h>
#include <openssl/asn1.h>
#include <openssl/err.h>

#include <algorithm>
#include <ctime>

#include "base/bytes.h"
#include "base/sha256.h"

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
    case Role::kDispatcher:
      return "dispatcher";
  }
  return "unknown";
}

Expected<Role> parse_role(std::string_view text) {
  for (const Role role :
       {Role::kTruck, Role::kServer, Role::kOperator, Role::kViewer, Role::kDispatcher}) {
    if (text == to_string(role)) return role;
  }
  return make_error(ErrorCause::kInvalidArgument,
                    "role '{}' is not truck, server, operator, dispatcher or viewer", text);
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

std::string get_key_prefix(const std::string& serial) {
  return serial.substr(0, 2 * kKeyPrefixSize);
}

bool is_serial_revoked(const std::set<std::string>& revoked_serials, const std::string& serial) {
  return revoked_serials.contains(serial) || revoked_serials.contains(get_key_prefix(serial));
}

bool is_revoked(const std::set<std::string>& revoked_serials, const Identity& identity) {
  return is_serial_revoked(revoked_serials, identity.serial) ||
         revoked_serials.contains(identity.key_hash);
}

std::array<std::uint8_t, kKeyPrefixSize> hash_public_key(Bytes public_key) {
  std::array<std::uint8_t, kKeyPrefixSize> prefix{};
  std::copy_n(compute_sha256(public_key).begin(), prefix.size(), prefix.begin());
  prefix[0] = (prefix[0] & 0x3f) | 0x40;  // Positive, and of a fixed size in DER.
  return prefix;
}

std::size_t count_revoked_certificates(const std::set<std::string>& revoked_serials) {
  return static_cast<std::size_t>(std::ranges::count_if(
      revoked_serials,
      [](const std::string& serial) { return serial.size() != 2 * kKeyPrefixSize; }));
}

}  // namespace haul::tls
