#include "transport/tls/authority/authority_directory.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <optional>

#include "base/file.h"
#include "base/parallel.h"
#include "base/sha256.h"
#include "transport/tls/authority/authority.h"
#include "transport/tls/openssl.h"

namespace haul::tls {
namespace {

namespace fs = std::filesystem;

constexpr UnixTime kSecondsPerDay = 86'400;
constexpr std::string_view kIssuedDirectoryName = "issued";
// Holds the path of the CA directory that `init --previous` has made from this one.
constexpr std::string_view kSuccessorFileName = "successor";
constexpr std::string_view kUnknownCertificateCause =
    "it uses a certificate that this CA directory lacks, which may be an old copy";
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
  return make_error(ErrorCause::kFailed, "cannot create the directory {}: {}", directory.string(),
                    error.message());
}

// Serializes the commands that read and then replace a file of one CA directory. Those that only
// add a certificate pass LOCK_SH, so that a concurrent revocation or rotation does not miss it.
[[nodiscard]] FileDescriptor wait_for_directory_lock(const fs::path& directory,
                                                     int operation = LOCK_EX) {
  FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // If the directory cannot be opened, the caller's next file operation reports the cause.
  if (descriptor.is_valid()) ::flock(descriptor.get(), operation);
  return descriptor;
}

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
  if (!revocations && revocations.error().cause != ErrorCause::kNotFound) HAUL_TRY(revocations);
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
  return make_error(ErrorCause::kInvalidArgument,
                    "{} is not a CA directory from `haul credentials init`: {}", directory.string(),
                    loaded.error().message);
}

// A successor copies the certificates and revocations once, so it would miss every later change.
// Fails if `directory` has a successor other than `allowed_successor`.
Expected<LoadedAuthority> load_active_authority(const fs::path& directory,
                                                const std::string& allowed_successor = {}) {
  auto loaded = load_authority(directory);
  HAUL_TRY(loaded);
  const fs::path path = directory / kSuccessorFileName;
  const auto content = read_file(path, kMaxCredentialFileSize);
  if (!content && content.error().cause == ErrorCause::kNotFound) return loaded;
  HAUL_TRY(content);
  const std::string successor(absl::StripTrailingAsciiWhitespace(*content));
  if (!successor.empty() && successor == allowed_successor) return loaded;
  return make_error(
      ErrorCause::kFailed,
      "a rotation has replaced the authority in {}, so use the CA directory {}; if "
      "that has neither issued nor revoked anything, deleting {} cancels the rotation",
      directory.string(), successor, path.string());
}

Expected<IssuedCertificate> parse_certificate(const std::string& pem, const fs::path& path) {
  const auto certificates = parse_certificates(pem, path.string());
  HAUL_TRY(certificates);
  const auto identity = read_identity(*certificates->front());
  HAUL_TRY(identity);
  const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(certificates->front().get());
  return IssuedCertificate{*identity, pem, {key->data, key->data + key->length}};
}

Expected<IssuedCertificate> load_certificate(const fs::path& path) {
  const auto pem = read_file(path, kMaxCredentialFileSize);
  HAUL_TRY(pem);
  return parse_certificate(*pem, path);
}

// One directory for each name, so that a renewal does not read the whole fleet's certificates.
fs::path get_issued_directory(const fs::path& directory, const std::string& name) {
  const fs::path root = directory / kIssuedDirectoryName;
  return name.empty() ? root : root / to_hex(compute_sha256(to_bytes(name))).substr(0, 32);
}

enum class Selection : std::uint8_t { kAll, kRevoked };

// Those with `name`, or all if it is empty.
Expected<std::vector<IssuedCertificate>> find_certificates(const fs::path& directory,
                                                           const LoadedAuthority& loaded,
                                                           const std::string& name,
                                                           Selection selection = Selection::kAll) {
  std::vector<fs::path> paths;
  const fs::path root = get_issued_directory(directory, name);
  std::error_code error;
  for (fs::recursive_directory_iterator entry(root, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != ".pem") continue;
    if (selection == Selection::kAll ||
        is_serial_revoked(loaded.revoked_serials, entry->path().stem())) {
      paths.push_back(entry->path());
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCause::kFailed, "cannot list {}: {}", root.string(), error.message());
  }
  std::vector<IssuedCertificate> certificates(paths.size());
  HAUL_TRY(run_in_parallel(paths.size(), [&](std::size_t index) {
    return load_certificate(paths[index]).map([&](IssuedCertificate certificate) {
      std::error_code ignored;
      certificate.write_time = fs::last_write_time(paths[index], ignored);
      certificate.is_revoked = is_revoked(loaded.revoked_serials, certificate.identity);
      certificate.has_previous_issuer = !loaded.authority.is_issuer_of(certificate.identity);
      certificates[index] = std::move(certificate);
    });
  }));
  std::ranges::sort(certificates, {}, [](const IssuedCertificate& certificate) {
    const Identity& identity = certificate.identity;
    return std::tie(identity.role, identity.name, identity.not_before, certificate.write_time);
  });
  return certificates;
}

// The serial of a revoked certificate, by its public key. One key can have several names.
using RevokedKeys = std::map<std::string, std::string>;

Expected<RevokedKeys> find_revoked_keys(const fs::path& directory, const LoadedAuthority& loaded) {
  RevokedKeys keys;
  if (loaded.revoked_serials.empty()) return keys;
  const auto certificates = find_certificates(directory, loaded, {}, Selection::kRevoked);
  HAUL_TRY(certificates);
  for (const IssuedCertificate& certificate : *certificates) {
    keys[certificate.public_key] = certificate.identity.serial;
  }
  return keys;
}

// Fails if the key of the certificate `pem` was revoked under any name.
Expected<> check_key(const fs::path& directory, const LoadedAuthority& loaded,
                     const std::string& pem) {
  const auto certificate = parse_certificate(pem, kCertificateFileName);
  HAUL_TRY(certificate);
  const auto revoked_keys = find_revoked_keys(directory, loaded);
  HAUL_TRY(revoked_keys);
  const auto revocation = revoked_keys->find(certificate->public_key);
  // The directory may have no certificate of a revoked key.
  const std::string serial =
      revocation == revoked_keys->end() ? certificate->identity.key_hash : revocation->second;
  if (!is_serial_revoked(loaded.revoked_serials, serial)) return {};
  return make_error(
      ErrorCause::kFailed,
      "the key of {} '{}' is revoked (serial={}); `haul credentials issue` creates a new "
      "key, and so does `haul enrol` after {} is deleted",
      to_string(certificate->identity.role), certificate->identity.name, serial, kKeyFileName);
}

// Returns the certificate that `output_directory` holds. Fails if it has another holder.
Expected<std::optional<Identity>> inspect_output(const fs::path& output_directory, Role role,
                                                 const std::string& name) {
  std::error_code error;
  if (fs::exists(output_directory / kAuthorityKeyFileName, error)) {
    return make_error(ErrorCause::kInvalidArgument, "the output directory {} is a CA directory",
                      output_directory.string());
  }
  const auto existing = load_certificate(output_directory / kCertificateFileName);
  if (!existing) return std::nullopt;
  const Identity& identity = existing->identity;
  if (identity.role == role && identity.name == name) return identity;
  return make_error(ErrorCause::kInvalidArgument, "{} already holds the credentials of {} '{}'",
                    output_directory.string(), to_string(identity.role), identity.name);
}

Expected<> record_certificate(const fs::path& directory, const IssuedCertificate& certificate) {
  const fs::path issued_directory = get_issued_directory(directory, certificate.identity.name);
  HAUL_TRY(ensure_directory(issued_directory));
  return write_file_atomically(issued_directory / (certificate.identity.serial + ".pem"),
                               certificate.pem, kPublicMode);
}

// Writes no key if `key` is empty.
Expected<Identity> write_credentials(const fs::path& directory, const LoadedAuthority& loaded,
                                     const std::string& key, const std::string& pem,
                                     const fs::path& output_directory) {
  const auto certificate = parse_certificate(pem, kCertificateFileName);
  HAUL_TRY(certificate);
  // Recorded first, so that no certificate exists that cannot be revoked.
  HAUL_TRY(record_certificate(directory, *certificate));
  HAUL_TRY(ensure_directory(output_directory));
  HAUL_TRY(write_file_atomically(output_directory / kAuthoritiesFileName, loaded.authorities,
                                 kPublicMode));
  HAUL_TRY(write_file_atomically(output_directory / kRevocationsFileName, loaded.revocations,
                                 kPublicMode));
  if (!key.empty())
    HAUL_TRY(write_file_atomically(output_directory / kKeyFileName, key, kPrivateMode));
  HAUL_TRY(write_file_atomically(output_directory / kCertificateFileName, pem, kPublicMode));
  return certificate->identity;
}

Expected<> write_revocations(const fs::path& directory, const Authority& authority,
                             const std::set<std::string>& serials) {
  return write_file_atomically(directory / kRevocationsFileName,
                               authority.sign_revocations(serials, read_system_clock().seconds),
                               kPublicMode);
}

// `history` has the certificates of one truck, the newest last.
Expected<> renew_truck(const fs::path& directory, const LoadedAuthority& loaded,
                       const RevokedKeys& revoked_keys, const FleetRenewal& renewal,
                       const std::vector<IssuedCertificate>& history, FleetRenewalResult& result) {
  const auto last_valid =
      std::find_if(history.rbegin(), history.rend(),
                   [](const IssuedCertificate& certificate) { return !certificate.is_revoked; });
  if (last_valid == history.rend()) return {};
  const IssuedCertificate& newest = *last_valid;
  const std::string& name = newest.identity.name;
  const auto serial = renewal.presented_serials.find(name);
  const bool has_presented = serial != renewal.presented_serials.end();
  const auto presented = std::ranges::find_if(history, [&](const IssuedCertificate& certificate) {
    return has_presented && certificate.identity.serial == serial->second;
  });
  const bool is_known = presented != history.end();
  const IssuedCertificate& installed =
      is_known ? *presented
               : *std::ranges::find(history, newest.public_key, &IssuedCertificate::public_key);
  const UnixTime due_time = compute_validity(renewal.expiry_day_count).not_after;
  if (has_presented && !is_known) {
    result.skipped_trucks[name] = kUnknownCertificateCause;
  } else if (revoked_keys.contains(newest.public_key)) {
    result.skipped_trucks[name] = "its key was revoked";
  } else if (installed.public_key != newest.public_key) {
    result.skipped_trucks[name] = "it does not use the newest key that was issued to it";
  } else if (installed.has_previous_issuer && (is_known || newest.has_previous_issuer)) {
    result.skipped_trucks[name] = "it needs the ca.pem of the new authority";
  } else if ((is_known ? installed : newest).identity.not_after < read_system_clock().seconds) {
    result.skipped_trucks[name] = "its certificate has expired, so it cannot connect";
  } else if (newest.identity.not_before > read_system_clock().seconds) {
    result.skipped_trucks[name] = "its certificate is not valid yet, by this host's clock";
  }
  if (result.skipped_trucks.contains(name)) return {};
  // Servers forget a silent truck, and with it which of the renewals it has installed.
  if (!is_known && installed.identity.not_after < read_system_clock().seconds) {
    result.skipped_trucks[name] =
        "no server remembers it, and it cannot connect unless it has installed a renewal";
  } else if (!is_known && installed.has_previous_issuer) {
    result.skipped_trucks[name] =
        "no server remembers it, and it may lack the ca.pem of the new authority";
    // A truck that presents the new certificate counts as having that ca.pem.
    if (loaded.authorities != loaded.authority.get_certificate_pem()) return {};
  }
  const UnixTime authority_end = loaded.authority.get_expiry_time();
  if (authority_end < due_time) {
    result.skipped_trucks[name] =
        fmt::format("the authority expires at {}; rotate it", format_unix_time(authority_end));
  }
  if (newest.identity.not_after >= std::min(due_time, authority_end)) {
    if (&installed != &newest) result.undelivered.push_back(newest);
  } else {
    SecureRandom random;
    auto renewed = loaded.authority.renew(random, newest.pem, compute_validity(renewal.day_count))
                       .and_then([](const std::string& pem) {
                         return parse_certificate(pem, kCertificateFileName);
                       });
    HAUL_TRY(renewed);
    HAUL_TRY(record_certificate(directory, *renewed));
    result.undelivered.push_back(std::move(*renewed));
    ++result.renewed_count;
  }
  return {};
}

struct Inheritance {
  std::string authorities;
  std::set<std::string> revoked_serials;
  std::vector<IssuedCertificate> certificates;
};

Expected<> check_authority_absent(const fs::path& directory) {
  for (const std::string_view name : {kAuthorityKeyFileName, kAuthoritiesFileName}) {
    if (std::error_code error; fs::exists(directory / name, error)) {
      return make_error(ErrorCause::kInvalidArgument,
                        "{} already exists; an authority is never replaced",
                        (directory / name).string());
    }
  }
  return {};
}

Expected<> create_authority(const fs::path& directory, std::uint64_t day_count,
                            const Inheritance& inheritance) {
  HAUL_TRY(ensure_directory(directory));
  const FileDescriptor lock = wait_for_directory_lock(directory);
  HAUL_TRY(check_authority_absent(directory));
  SecureRandom random;
  const Authority authority = Authority::generate(random, compute_validity(day_count));
  for (const IssuedCertificate& certificate : inheritance.certificates) {
    HAUL_TRY(record_certificate(directory, certificate));
  }
  if (!inheritance.revoked_serials.empty()) {
    HAUL_TRY(write_revocations(directory, authority, inheritance.revoked_serials));
  }
  HAUL_TRY(write_file_atomically(directory / kAuthorityKeyFileName, authority.get_key_pem(),
                                 kPrivateMode));
  return write_file_atomically(directory / kAuthoritiesFileName,
                               authority.get_certificate_pem() + inheritance.authorities,
                               kPublicMode);
}

}  // namespace

Expected<> initialize_authority(const fs::path& directory, std::uint64_t day_count) {
  return create_authority(directory, day_count, {});
}

Expected<> initialize_successor(const fs::path& directory, const fs::path& previous_directory,
                                std::uint64_t day_count) {
  const FileDescriptor lock = wait_for_directory_lock(previous_directory);
  HAUL_TRY(check_authority_absent(directory));
  std::error_code ignored;
  const std::string successor = fs::absolute(directory, ignored).lexically_normal();
  // An interrupted command may be repeated.
  const auto previous = load_active_authority(previous_directory, successor);
  HAUL_TRY(previous);
  auto certificates = find_certificates(previous_directory, *previous, {});
  HAUL_TRY(certificates);
  HAUL_TRY(ensure_directory(directory));
  HAUL_TRY(write_file_atomically(previous_directory / kSuccessorFileName, successor + "\n",
                                 kPublicMode));
  return create_authority(
      directory, day_count,
      {previous->authorities, previous->revoked_serials, std::move(*certificates)});
}

Expected<> retire_previous_authorities(const fs::path& directory) {
  const FileDescriptor lock = wait_for_directory_lock(directory);
  const auto loaded = load_active_authority(directory);
  HAUL_TRY(loaded);
  const auto certificates = find_certificates(directory, *loaded, {});
  HAUL_TRY(certificates);
  const UnixTime now = read_system_clock().seconds;
  std::map<std::pair<Role, std::string>, bool> has_current_certificate;
  for (const IssuedCertificate& certificate : *certificates) {
    const Identity& identity = certificate.identity;
    if (certificate.is_revoked || identity.not_after < now) continue;
    has_current_certificate[{identity.role, identity.name}] |= !certificate.has_previous_issuer;
  }
  std::erase_if(has_current_certificate, [](const auto& entry) { return entry.second; });
  if (!has_current_certificate.empty()) {
    const auto& [role, name] = has_current_certificate.begin()->first;
    return make_error(
        ErrorCause::kFailed,
        "{} '{}' and {} other holders depend on a previous authority; renew or revoke them first",
        to_string(role), name, has_current_certificate.size() - 1);
  }
  return write_file_atomically(directory / kAuthoritiesFileName,
                               loaded->authority.get_certificate_pem(), kPublicMode);
}

Expected<Identity> issue_credentials(const fs::path& directory, Role role, const std::string& name,
                                     const fs::path& output_directory, std::uint64_t day_count) {
  const FileDescriptor lock = wait_for_directory_lock(directory, LOCK_SH);
  const auto loaded = load_active_authority(directory);
  HAUL_TRY(loaded);
  HAUL_TRY(inspect_output(output_directory, role, name));
  SecureRandom random;
  const auto files = loaded->authority.issue(random, role, name, compute_validity(day_count));
  HAUL_TRY(files);
  return write_credentials(directory, *loaded, files->key, files->certificate, output_directory);
}

Expected<Identity> renew_credentials(const fs::path& directory, Role role, const std::string& name,
                                     const fs::path& output_directory, std::uint64_t day_count) {
  HAUL_TRY(validate_name(name));
  const FileDescriptor lock = wait_for_directory_lock(directory, LOCK_SH);
  const auto loaded = load_active_authority(directory);
  HAUL_TRY(loaded);
  const auto existing = inspect_output(output_directory, role, name);
  HAUL_TRY(existing);
  auto certificates = find_certificates(directory, *loaded, name);
  HAUL_TRY(certificates);
  // A revoked spare key must not hide the key that the holder uses.
  std::ranges::stable_partition(*certificates, &IssuedCertificate::is_revoked);
  const auto current = std::find_if(
      certificates->rbegin(), certificates->rend(), [&](const IssuedCertificate& certificate) {
        return certificate.identity.role == role &&
               (!*existing || (*existing)->serial == certificate.identity.serial);
      });
  if (current == certificates->rend()) {
    return make_error(ErrorCause::kNotFound, "{} issued no certificate to {} '{}'{}",
                      directory.string(), to_string(role), name,
                      *existing ? " with the serial " + (*existing)->serial : "");
  }
  HAUL_TRY(check_key(directory, *loaded, current->pem));
  SecureRandom random;
  const auto pem = loaded->authority.renew(random, current->pem, compute_validity(day_count));
  HAUL_TRY(pem);
  return write_credentials(directory, *loaded, {}, *pem, output_directory);
}

Expected<Identity> sign_request(const fs::path& directory, Role role, const std::string& name,
                                const fs::path& request_path, const fs::path& output_directory,
                                std::uint64_t day_count) {
  const FileDescriptor lock = wait_for_directory_lock(directory, LOCK_SH);
  const auto loaded = load_active_authority(directory);
  HAUL_TRY(loaded);
  HAUL_TRY(inspect_output(output_directory, role, name));
  const auto request = read_file(request_path, kMaxCredentialFileSize);
  if (!request) return make_error(ErrorCause::kInvalidArgument, "{}", request.error().message);
  SecureRandom random;
  const auto pem =
      loaded->authority.sign_request(random, *request, role, name, compute_validity(day_count));
  if (!pem)
    return make_error(pem.error().cause, "{}: {}", request_path.string(), pem.error().message);
  HAUL_TRY(check_key(directory, *loaded, *pem));
  return write_credentials(directory, *loaded, {}, *pem, output_directory);
}

Expected<FleetRenewalResult> renew_truck_certificates(const fs::path& directory,
                                                      const FleetRenewal& renewal) {
  // A concurrent revocation would miss the new certificates.
  const FileDescriptor lock = wait_for_directory_lock(directory);
  const auto loaded = load_active_authority(directory);
  HAUL_TRY(loaded);
  auto certificates = find_certificates(directory, *loaded, renewal.truck);
  HAUL_TRY(certificates);
  std::set<std::string> issued_serials;
  std::vector<std::vector<IssuedCertificate>> histories;
  for (IssuedCertificate& certificate : *certificates) {
    issued_serials.insert(certificate.identity.serial);
    if (certificate.identity.role != Role::kTruck) continue;
    const auto presented = renewal.presented_serials.find(certificate.identity.name);
    if (histories.empty() || histories.back().back().identity.name != certificate.identity.name) {
      histories.emplace_back();
    } else if (certificate.identity.not_before > read_system_clock().seconds &&
               (presented == renewal.presented_serials.end() ||
                presented->second != certificate.identity.serial)) {
      continue;  // A fast clock has issued it, and servers would refuse it.
    }
    histories.back().push_back(std::move(certificate));
  }
  if (histories.empty() && !renewal.truck.empty()) {
    return make_error(ErrorCause::kNotFound, "{} issued no certificate to truck '{}'",
                      directory.string(), renewal.truck);
  }
  const auto revoked_keys = find_revoked_keys(directory, *loaded);
  HAUL_TRY(revoked_keys);
  std::vector<FleetRenewalResult> parts(histories.size());
  HAUL_TRY(run_in_parallel(histories.size(), [&](std::size_t index) {
    return renew_truck(directory, *loaded, *revoked_keys, renewal, histories[index], parts[index]);
  }));
  FleetRenewalResult result;
  for (FleetRenewalResult& part : parts) {
    std::ranges::move(part.undelivered, std::back_inserter(result.undelivered));
    result.renewed_count += part.renewed_count;
    result.skipped_trucks.merge(part.skipped_trucks);
  }
  // The directory may have no valid certificate of such a truck at all.
  for (const auto& [name, serial] : renewal.presented_serials) {
    if (!issued_serials.contains(serial) && !is_serial_revoked(loaded->revoked_serials, serial))
      result.skipped_trucks.try_emplace(name, kUnknownCertificateCause);
  }
  return result;
}

Expected<std::vector<IssuedCertificate>> list_certificates(const fs::path& directory) {
  const auto loaded = load_authority(directory);
  HAUL_TRY(loaded);
  return find_certificates(directory, *loaded, {});
}

Expected<std::vector<Identity>> revoke_certificates(const fs::path& directory,
                                                    const std::string& name,
                                                    const std::string& serial,
                                                    const PresentedCertificate& presented) {
  const auto is_digit = [](char digit) {
    return std::string_view("0123456789ABCDEF").find(digit) != std::string_view::npos;
  };
  if (!std::ranges::all_of(presented.serial + presented.key_hash, is_digit)) {
    return make_error(ErrorCause::kFailed,
                      "the presented serial={:?} or key_hash={:?} is not hexadecimal",
                      presented.serial, presented.key_hash);
  }
  const FileDescriptor lock = wait_for_directory_lock(directory);
  auto loaded = load_active_authority(directory);
  HAUL_TRY(loaded);
  const auto certificates = find_certificates(directory, *loaded, {});
  HAUL_TRY(certificates);
  const std::string key_prefix = get_key_prefix(absl::AsciiStrToUpper(serial));
  std::set<std::string> revoked_keys;
  for (const IssuedCertificate& certificate : *certificates) {
    if ((name.empty() || certificate.identity.name == name) &&
        (serial.empty() || get_key_prefix(certificate.identity.serial) == key_prefix)) {
      revoked_keys.insert(certificate.public_key);
    }
  }
  if (!presented.serial.empty()) {
    loaded->revoked_serials.insert({presented.serial, presented.key_hash.empty()
                                                          ? get_key_prefix(presented.serial)
                                                          : presented.key_hash});
  } else if (revoked_keys.empty()) {
    return make_error(ErrorCause::kNotFound, "{} issued no certificate with name='{}' serial='{}'",
                      directory.string(), name, serial);
  }
  std::vector<Identity> matches;
  for (const IssuedCertificate& certificate : *certificates) {
    if (!revoked_keys.contains(certificate.public_key)) continue;
    matches.push_back(certificate.identity);
    loaded->revoked_serials.insert({certificate.identity.serial, certificate.identity.key_hash});
  }
  HAUL_TRY(write_revocations(directory, loaded->authority, loaded->revoked_serials));
  return matches;
}

}  // namespace haul::tls
