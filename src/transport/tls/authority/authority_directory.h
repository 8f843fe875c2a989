// The operations of `haul credentials` on a CA directory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "transport/tls/identity.h"

namespace haul::tls {

inline constexpr std::uint64_t kDefaultAuthorityDayCount = 7300;
inline constexpr std::uint64_t kDefaultCertificateDayCount = 825;
inline constexpr std::uint64_t kMaxDayCount = 36'500;

// Creates the directory if needed. Never replaces an existing authority.
Expected<> initialize_authority(const std::filesystem::path& directory,
                                std::uint64_t day_count = kDefaultAuthorityDayCount);

// The same, for a rotation: the new authority takes over the trusted authorities, the issued
// certificates and the revocations of `previous_directory`, where every later operation but
// list_certificates() fails.
Expected<> initialize_successor(const std::filesystem::path& directory,
                                const std::filesystem::path& previous_directory,
                                std::uint64_t day_count);
// Removes the previous authorities from the directory's ca.pem. Fails if a holder of a valid
// certificate has none from this authority.
Expected<> retire_previous_authorities(const std::filesystem::path& directory);

// Writes a credentials directory with a new key. One that holds another identity is refused.
Expected<Identity> issue_credentials(const std::filesystem::path& directory, Role role,
                                     const std::string& name,
                                     const std::filesystem::path& output_directory,
                                     std::uint64_t day_count = kDefaultCertificateDayCount);

// Writes every file of a credentials directory but the key: a new certificate for the key of the
// one in `output_directory`, or else of the holder's newest that is not revoked. Refuses the key of
// a revoked one.
Expected<Identity> renew_credentials(const std::filesystem::path& directory, Role role,
                                     const std::string& name,
                                     const std::filesystem::path& output_directory,
                                     std::uint64_t day_count);

// The same for the key of the PKCS #10 request in `request_path`.
Expected<Identity> sign_request(const std::filesystem::path& directory, Role role,
                                const std::string& name, const std::filesystem::path& request_path,
                                const std::filesystem::path& output_directory,
                                std::uint64_t day_count);

struct IssuedCertificate {
  Identity identity;
  std::string pem;
  std::string public_key;
  std::filesystem::file_time_type write_time;
  bool is_revoked = false;
  bool has_previous_issuer = false;
};

// Every certificate issued from the directory, ordered by role, name and time of issue.
Expected<std::vector<IssuedCertificate>> list_certificates(const std::filesystem::path& directory);

struct FleetRenewal {
  std::string truck;                                     // Empty for all.
  std::map<std::string, std::string> presented_serials;  // By truck, as far as they are known.
  std::uint64_t expiry_day_count = 0;                    // Renews those that expire this soon.
  std::uint64_t day_count = kDefaultCertificateDayCount;
};

struct FleetRenewalResult {
  // Each that its truck has not presented yet, those of earlier runs included.
  std::vector<IssuedCertificate> undelivered;
  std::size_t renewed_count = 0;
  std::map<std::string, std::string> skipped_trucks;  // With the cause.
};

// Renews each truck's newest key that is not revoked.
Expected<FleetRenewalResult> renew_truck_certificates(const std::filesystem::path& directory,
                                                      const FleetRenewal& renewal);

// Adds to the directory's crl.pem every certificate issued so far that has `name` and `serial`,
// where an empty argument matches all, and the others for the same keys under any name, and returns
// them. Unless it is empty, `presented` is added with its key, even if the directory lacks that
// certificate. Fails with kNotFound if there is nothing to add.
Expected<std::vector<Identity>> revoke_certificates(const std::filesystem::path& directory,
                                                    const std::string& name,
                                                    const std::string& serial,
                                                    const PresentedCertificate& presented);

}  // namespace haul::tls
