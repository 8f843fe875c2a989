// What a certificate of the fleet says about its holder.
#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/error.h"

namespace haul::tls {

// Stored in the subject's organizational unit.
enum class Role : std::uint8_t { kTruck, kServer, kOperator, kViewer, kDispatcher };

std::string_view to_string(Role role);
Expected<Role> parse_role(std::string_view text);

// Seconds since 1970-01-01 UTC.
using UnixTime = std::int64_t;

// "2030-01-31T23:59:59Z".
std::string format_unix_time(UnixTime time);

struct WallTime {
  UnixTime seconds = 0;
  // The true time is unknown but not earlier than `seconds`. Expiry is still checked; the start of
  // a validity period cannot be.
  bool is_lower_bound = false;
};

WallTime read_system_clock();

// The limit of an X.509 common name (RFC 5280 appendix A.1).
inline constexpr std::size_t kMaxNameSize = 64;

// A name has 1 to kMaxNameSize bytes of UTF-8 and no control character.
Expected<> validate_name(std::string_view name);

struct Identity {
  Role role = Role::kTruck;
  std::string name;    // The subject's common name.
  std::string serial;  // Uppercase hexadecimal, as `openssl x509 -serial` prints it.
  UnixTime not_before = 0;
  UnixTime not_after = 0;
  std::uint32_t issuer_hash =
      0;                 // Of the issuer's name. It selects an authority and proves nothing.
  std::string key_hash;  // What get_key_prefix() returns for new certificates of the key.

  HAUL_FIELDS(role, name, serial, not_before, not_after, issuer_hash, key_hash)
};

// What the servers remember of a truck's last handshake.
struct PresentedCertificate {
  std::string serial;
  std::string key_hash;  // Empty if an earlier release has recorded that handshake.
};

// A serial number starts with this many bytes of a hash of its key. Revoking that prefix as a
// serial number of its own covers the certificates of the key that the authority has no record of.
inline constexpr std::size_t kKeyPrefixSize = 10;

std::string get_key_prefix(const std::string& serial);
bool is_serial_revoked(const std::set<std::string>& revoked_serials, const std::string& serial);
// Also by its key, since the serial numbers of 0.2.0 and earlier are random.
bool is_revoked(const std::set<std::string>& revoked_serials, const Identity& identity);
std::array<std::uint8_t, kKeyPrefixSize> hash_public_key(Bytes public_key);
// Omits the key prefixes.
std::size_t count_revoked_certificates(const std::set<std::string>& revoked_serials);

}  // namespace haul::tls
