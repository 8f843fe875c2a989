#include "tls/authority_directory.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/file.h"
#include "tls/authority.h"
#include "tls/openssl.h"

namespace haul::tls {
namespace {

namespace fs = std::filesystem;

constexpr UnixTime kSecondsPerDay = 86'400;
constexpr std::string_view kIssuedDirectoryName = "issued";
constexpr mode_t kPrivateMode = 0600;
constexpr mode_t kPublicMode = 0644;

// Starts a day early, for hosts whose clock is behind.
Validity compute_validity(std::uint64_t day_count) {
  const UnixTime now = read_system_clock().seconds;
  return {now - kSecondsPerDay, now + static_cast<UnixTime>(day_count) * kSecondsPerDay};
}

Expected<> ensure_directory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (!error) return {};
  return make_error(ErrorKind::kPermanent, "cannot create the directory {}: {}", directory.string(),
                    error.message());
}

// Serializes the commands that read and then replace a file of one CA directory.
class DirectoryLock {
 public:
  explicit DirectoryLock(const fs::path& directory)
      : descriptor_(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
    // If the directory cannot be opened, the caller's next file operation reports the cause.
    if (descriptor_ >= 0) flock(descriptor_, LOCK_EX);
  }
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock() {
    if (descriptor_ >= 0) close(descriptor_);
  }

 private:
  int descriptor_;
};

struct LoadedAuthority {
  Authority authority;
  std::string authorities;
  std::string revocations;
  std::set<std::string> revoked_serials;
};

Expected<LoadedAuthority> read_authority(const fs::path& directory) {
  const auto key = read_file(directory / kAuthorityKeyFileName, kMaxCredentialFileSize);
  HAUL_TRY(key);
  const auto authorities = read_file(directory / kAuthoritiesFileName, kMaxCredentialFileSize);
  HAUL_TRY(authorities);
  const auto revocations = read_file(directory / kRevocationsFileName, kMaxCredentialFileSize);
  if (!revocations && revocations.error().kind != ErrorKind::kNotFound) HAUL_TRY(revocations);
  const auto authority = Authority::parse(*authorities, *key);
  HAUL_TRY(authority);
  LoadedAuthority loaded{*authority, *authorities, revocations.value_or("")};
  const auto lists = parse_revocation_lists(loaded.revocations, kRevocationsFileName);
  HAUL_TRY(lists);
  for (const auto& list : *lists) loaded.revoked_serials.merge(list_revoked_serials(*list));
  return loaded;
}

Expected<LoadedAuthority> load_authority(const fs::path& directory) {
  auto loaded = read_authority(directory);
  if (loaded) return loaded;
  return make_error(ErrorKind::kUsage, "{} is not a CA directory from `haul credentials init`: {}",
                    directory.string(), loaded.error().message);
}

Expected<Identity> parse_identity(const std::string& pem, const fs::path& path) {
  const auto certificates = parse_certificates(pem, path.string());
  HAUL_TRY(certificates);
  return read_identity(*certificates->front());
}

Expected<Identity> load_identity(const fs::path& path) {
  const auto pem = read_file(path, kMaxCredentialFileSize);
  HAUL_TRY(pem);
  return parse_identity(*pem, path);
}

Expected<> check_replaceable(const fs::path& output_directory, Role role, const std::string& name) {
  std::error_code error;
  if (fs::exists(output_directory / kAuthorityKeyFileName, error)) {
    return make_error(ErrorKind::kUsage, "the output directory {} is a CA directory",
                      output_directory.string());
  }
  const auto existing = load_identity(output_directory / kCertificateFileName);
  if (!existing || (existing->role == role && existing->name == name)) return {};
  return make_error(ErrorKind::kUsage, "{} already holds the credentials of {} '{}'",
                    output_directory.string(), to_string(existing->role), existing->name);
}

}  // namespace

Expected<> initialize_authority(const fs::path& directory, std::uint64_t day_count) {
  HAUL_TRY(ensure_directory(directory));
  const DirectoryLock lock(directory);
  for (const std::string_view name : {kAuthorityKeyFileName, kAuthoritiesFileName}) {
    if (std::error_code error; fs::exists(directory / name, error)) {
      return make_error(ErrorKind::kUsage, "{} already exists; an authority is never replaced",
                        (directory / name).string());
    }
  }
  SecureRandom random;
  const Authority authority = Authority::generate(random, compute_validity(day_count));
  HAUL_TRY(write_file_atomically(directory / kAuthorityKeyFileName, authority.get_key_pem(),
                                 kPrivateMode));
  return write_file_atomically(directory / kAuthoritiesFileName, authority.get_certificate_pem(),
                               kPublicMode);
}

Expected<Identity> issue_credentials(const fs::path& directory, Role role, const std::string& name,
                                     const fs::path& output_directory, std::uint64_t day_count) {
  const auto loaded = load_authority(directory);
  HAUL_TRY(loaded);
  HAUL_TRY(check_replaceable(output_directory, role, name));
  SecureRandom random;
  const auto files = loaded->authority.issue(random, role, name, compute_validity(day_count));
  HAUL_TRY(files);
  auto identity = parse_identity(files->certificate, kCertificateFileName);
  HAUL_TRY(identity);
  // Recorded first, so that no certificate exists that cannot be revoked.
  HAUL_TRY(ensure_directory(directory / kIssuedDirectoryName));
  HAUL_TRY(write_file_atomically(directory / kIssuedDirectoryName / (identity->serial + ".pem"),
                                 files->certificate, kPublicMode));
  HAUL_TRY(ensure_directory(output_directory));
  HAUL_TRY(write_file_atomically(output_directory / kAuthoritiesFileName, loaded->authorities,
                                 kPublicMode));
  HAUL_TRY(write_file_atomically(output_directory / kRevocationsFileName, loaded->revocations,
                                 kPublicMode));
  HAUL_TRY(write_file_atomically(output_directory / kKeyFileName, files->key, kPrivateMode));
  HAUL_TRY(write_file_atomically(output_directory / kCertificateFileName, files->certificate,
                                 kPublicMode));
  return identity;
}

Expected<std::vector<IssuedCertificate>> list_certificates(const fs::path& directory) {
  const auto loaded = load_authority(directory);
  HAUL_TRY(loaded);
  std::vector<IssuedCertificate> certificates;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(directory / kIssuedDirectoryName, error)) {
    if (entry.path().extension() != ".pem") continue;
    const auto identity = load_identity(entry.path());
    HAUL_TRY(identity);
    certificates.push_back({*identity, loaded->revoked_serials.contains(identity->serial)});
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorKind::kPermanent, "cannot list {}: {}",
                      (directory / kIssuedDirectoryName).string(), error.message());
  }
  std::ranges::sort(certificates, {}, [](const IssuedCertificate& certificate) {
    const Identity& identity = certificate.identity;
    return std::tie(identity.role, identity.name, identity.not_after, identity.serial);
  });
  return certificates;
}

Expected<std::vector<Identity>> revoke_certificates(const fs::path& directory,
                                                    const std::string& name,
                                                    const std::string& serial) {
  const DirectoryLock lock(directory);
  auto loaded = load_authority(directory);
  HAUL_TRY(loaded);
  const auto certificates = list_certificates(directory);
  HAUL_TRY(certificates);
  std::vector<Identity> matches;
  for (const auto& [identity, is_revoked] : *certificates) {
    if ((name.empty() || identity.name == name) &&
        (serial.empty() || absl::EqualsIgnoreCase(identity.serial, serial))) {
      matches.push_back(identity);
      loaded->revoked_serials.insert(identity.serial);
    }
  }
  if (matches.empty()) {
    return make_error(ErrorKind::kNotFound, "{} issued no certificate with name='{}' serial='{}'",
                      directory.string(), name, serial);
  }
  HAUL_TRY(write_file_atomically(
      directory / kRevocationsFileName,
      loaded->authority.sign_revocations(loaded->revoked_serials, read_system_clock().seconds),
      kPublicMode));
  return matches;
}

}  // namespace haul::tls
