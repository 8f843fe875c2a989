// The operations of `haul credentials` on a CA directory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "tls/identity.h"

namespace haul::tls {

inline constexpr std::uint64_t kDefaultAuthorityDayCount = 7300;
inline constexpr std::uint64_t kDefaultCertificateDayCount = 825;

// Creates the directory if needed. Never replaces an existing authority.
Expected<> initialize_authority(const std::filesystem::path& directory,
                                std::uint64_t day_count = kDefaultAuthorityDayCount);

// Writes a credentials directory. One that holds the same role and name is renewed; one that holds
// another identity is refused.
Expected<Identity> issue_credentials(const std::filesystem::path& directory, Role role,
                                     const std::string& name,
                                     const std::filesystem::path& output_directory,
                                     std::uint64_t day_count = kDefaultCertificateDayCount);

struct IssuedCertificate {
  Identity identity;
  bool is_revoked = false;
};

// Every certificate issued from the directory, ordered by role, name and expiry.
Expected<std::vector<IssuedCertificate>> list_certificates(const std::filesystem::path& directory);

// Adds to the directory's crl.pem every certificate issued so far that has `name` and `serial`,
// where an empty argument matches all, and returns them. Fails with kNotFound if there is none.
Expected<std::vector<Identity>> revoke_certificates(const std::filesystem::path& directory,
                                                    const std::string& name,
                                                    const std::string& serial);

}  // namespace haul::tls
