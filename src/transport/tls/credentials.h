// One host's key, certificate, trusted authorities and revocation lists.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "transport/tls/identity.h"

struct ssl_st;      // NOLINT(readability-identifier-naming): OpenSSL's SSL.
struct ssl_ctx_st;  // NOLINT(readability-identifier-naming): OpenSSL's SSL_CTX.

namespace haul::tls {

// The files of a credentials directory.
inline constexpr std::string_view kKeyFileName = "key.pem";
inline constexpr std::string_view kCertificateFileName = "certificate.pem";
inline constexpr std::string_view kAuthoritiesFileName = "ca.pem";
inline constexpr std::string_view kRevocationsFileName = "crl.pem";  // Optional.

// A revocation list of 120,000 certificates has 6 MB.
inline constexpr std::size_t kMaxCredentialFileSize = std::size_t{64} << 20;

// PEM text. `authorities` and `revocations` may hold several entries, or none for `revocations`.
struct CredentialFiles {
  std::string key;
  std::string certificate;
  std::string authorities;
  std::string revocations;

  bool operator==(const CredentialFiles&) const = default;
};

Expected<CredentialFiles> read_credential_files(const std::filesystem::path& directory);

struct VerifiedCertificate {
  Identity identity;
  std::string pem;
};

struct RevocationList {
  std::string pem;
  std::set<std::string> serials;
  std::optional<std::size_t> authority;  // The index of the trusted one that has signed it.
};

class Credentials;
using CredentialsPtr = std::shared_ptr<const Credentials>;
using SslContextPtr = std::shared_ptr<ssl_ctx_st>;

// Immutable and thread-safe. A renewal loads a new object.
class Credentials : public std::enable_shared_from_this<Credentials> {
 public:
  // Each fails with ErrorCause::kInvalidArgument and names the file and the cause.
  static Expected<CredentialsPtr> load(const std::filesystem::path& directory);
  // Also fails if the certificate has another role.
  static Expected<CredentialsPtr> load(const std::filesystem::path& directory, Role expected_role);
  static Expected<CredentialsPtr> parse(const CredentialFiles& files);
  ~Credentials();

  [[nodiscard]] const Identity& get_identity() const;
  // The text of crl.pem.
  [[nodiscard]] const std::string& get_revocations_pem() const;
  // Also returns the lists that no trusted authority has signed.
  [[nodiscard]] Expected<std::vector<RevocationList>> verify_revocation_lists(
      const std::string& pem) const;
  // A copy that also refuses the certificates with `serials`. Session tickets stay valid.
  [[nodiscard]] CredentialsPtr add_revoked_serials(std::set<std::string> serials) const;
  // Fails if `peer` is revoked, expired, not yet valid or from an authority that is not trusted. A
  // time before the start of this host's own certificate is treated as a lower bound at that start.
  [[nodiscard]] Expected<> check_peer(const Identity& peer, WallTime time) const;

  // Returns each certificate in `pem`. Fails with kInvalidArgument
  // unless a trusted authority has signed each, and each passes check_peer() at the system time.
  [[nodiscard]] Expected<std::vector<VerifiedCertificate>> verify_certificates(
      const std::string& pem, std::string_view source_name) const;

  // For TLS 1.3 over kernel sockets, in either direction (Boost.Asio takes ownership, so call
  // SSL_CTX_up_ref). The handshake fails unless the peer has a trusted certificate with one of
  // `peer_roles` that passes check_peer() at the system time. Sessions are not resumed.
  [[nodiscard]] SslContextPtr create_ssl_context(std::initializer_list<Role> peer_roles) const;
  // The same for a context that another library created.
  void configure_ssl_context(ssl_ctx_st& context, std::initializer_list<Role> peer_roles) const;

  // For the handshake of a Session.
  [[nodiscard]] ssl_ctx_st& get_session_context() const;

 private:
  struct Material;
  Credentials(std::shared_ptr<const Material> material, std::set<std::string> revoked_serials);

  std::shared_ptr<const Material> material_;
  std::set<std::string> revoked_serials_;
};

// After the handshake on a context from create_ssl_context().
Expected<Identity> get_peer_identity(const ssl_st& connection);

}  // namespace haul::tls
