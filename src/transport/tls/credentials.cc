#include "transport/tls/credentials.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/file.h"
#include "transport/tls/handshake.h"
#include "transport/tls/openssl.h"
#include "transport/tls/verification.h"

namespace haul::tls {
namespace {

// Fixed, so that a handshake has the same bytes, and a simulation the same result, on every host.
constexpr const char* kSignatureAlgorithms =
    "ed25519:ECDSA+SHA256:ECDSA+SHA384:RSA-PSS+SHA256:RSA-PSS+SHA384";

std::optional<std::size_t> find_signer(X509_CRL& list,
                                       const std::vector<CertificatePtr>& authorities) {
  const auto signer = std::ranges::find_if(authorities, [&](const CertificatePtr& authority) {
    return X509_CRL_verify(&list, X509_get0_pubkey(authority.get())) == 1;
  });
  ERR_clear_error();
  if (signer == authorities.end()) return std::nullopt;
  return signer - authorities.begin();
}

}  // namespace

struct Credentials::Material {
  KeyPtr key;
  CertificatePtr certificate;
  std::vector<CertificatePtr> authorities;
  std::set<std::uint32_t> authority_hashes;
  Identity identity;
  SslContextPtr session_context;
  std::string revocations_pem;

  // Fails if OpenSSL refuses the key, for example as too short.
  [[nodiscard]] bool configure(SSL_CTX& context) const {
    X509_STORE* store = X509_STORE_new();
    for (const auto& authority : authorities) X509_STORE_add_cert(store, authority.get());
    SSL_CTX_set_cert_store(&context, store);
    // The peer has the authority's certificate, and would spend 0.2 ms on decoding another copy.
    SSL_CTX_set_mode(&context, SSL_MODE_NO_AUTO_CHAIN);
    SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_OFF);
    // A host's default may put P-384 first, which OpenSSL 3.0 computes with generic arithmetic.
    return SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION) == 1 &&
           SSL_CTX_set1_groups_list(&context, "X25519:P-256:P-384") == 1 &&
           SSL_CTX_set1_sigalgs_list(&context, kSignatureAlgorithms) == 1 &&
           SSL_CTX_set1_client_sigalgs_list(&context, kSignatureAlgorithms) == 1 &&
           SSL_CTX_set_ciphersuites(&context, "TLS_AES_128_GCM_SHA256") == 1 &&
           SSL_CTX_use_certificate(&context, certificate.get()) == 1 &&
           SSL_CTX_use_PrivateKey(&context, key.get()) == 1;
  }

  [[nodiscard]] Expected<std::set<std::string>> parse_revocations(const std::string& pem) const {
    const auto lists = parse_revocation_lists(pem, kRevocationsFileName);
    HAUL_TRY(lists);
    std::set<std::string> revoked_serials;
    for (const RevocationListPtr& list : *lists) {
      if (!find_signer(*list, authorities)) {
        return make_error(ErrorCause::kInvalidArgument,
                          "{}: a list is not signed by an authority in {}", kRevocationsFileName,
                          kAuthoritiesFileName);
      }
      revoked_serials.merge(list_revoked_serials(*list));
    }
    return revoked_serials;
  }
};

Expected<CredentialFiles> read_credential_files(const std::filesystem::path& directory) {
  CredentialFiles files;
  for (const auto& [name, text] :
       {std::pair(kCertificateFileName, &files.certificate), std::pair(kKeyFileName, &files.key),
        std::pair(kAuthoritiesFileName, &files.authorities),
        std::pair(kRevocationsFileName, &files.revocations)}) {
    auto content = read_file(directory / name, kMaxCredentialFileSize);
    if (content) {
      *text = std::move(*content);
    } else if (name != kRevocationsFileName || content.error().cause != ErrorCause::kNotFound) {
      return make_error(ErrorCause::kInvalidArgument, "cannot load credentials: {}",
                        content.error().message);
    }
  }
  return files;
}

Credentials::Credentials(std::shared_ptr<const Material> material,
                         std::set<std::string> revoked_serials)
    : material_(std::move(material)), revoked_serials_(std::move(revoked_serials)) {}
Credentials::~Credentials() = default;

Expected<CredentialsPtr> Credentials::load(const std::filesystem::path& directory) {
  const auto files = read_credential_files(directory);
  HAUL_TRY(files);
  auto credentials = parse(*files);
  if (credentials) return credentials;
  return make_error(ErrorCause::kInvalidArgument, "cannot load credentials: {}",
                    (directory / credentials.error().message).string());
}

Expected<CredentialsPtr> Credentials::load(const std::filesystem::path& directory,
                                           Role expected_role) {
  auto credentials = load(directory);
  if (!credentials || (*credentials)->get_identity().role == expected_role) return credentials;
  return make_error(ErrorCause::kInvalidArgument,
                    "the credentials in {} have the role {}, expected {}", directory.string(),
                    to_string((*credentials)->get_identity().role), to_string(expected_role));
}

Expected<CredentialsPtr> Credentials::parse(const CredentialFiles& files) {
  auto key = parse_key(files.key, kKeyFileName);
  HAUL_TRY(key);
  auto certificates = parse_certificates(files.certificate, kCertificateFileName);
  HAUL_TRY(certificates);
  auto authorities = parse_certificates(files.authorities, kAuthoritiesFileName);
  HAUL_TRY(authorities);
  auto identity = read_identity(*certificates->front());
  if (!identity) {
    return make_error(ErrorCause::kInvalidArgument, "{}: {}", kCertificateFileName,
                      identity.error().message);
  }
  auto material = std::make_unique<Material>(
      Material{.key = std::move(*key),
               .certificate = std::move(certificates->front()),
               .authorities = std::move(*authorities),
               .identity = std::move(*identity),
               .session_context = {SSL_CTX_new(TLS_method()), SSL_CTX_free},
               .revocations_pem = files.revocations});
  // OpenSSL decodes a certificate's extensions on first use, which handshake threads would share.
  X509_get_extension_flags(material->certificate.get());
  for (const CertificatePtr& authority : material->authorities) {
    X509_get_extension_flags(authority.get());
    material->authority_hashes.insert(hash_name(X509_get_subject_name(authority.get())));
  }
  auto revoked_serials = material->parse_revocations(files.revocations);
  HAUL_TRY(revoked_serials);
  if (X509_check_private_key(material->certificate.get(), material->key.get()) != 1 ||
      !material->configure(*material->session_context)) {
    return make_error(ErrorCause::kInvalidArgument, "{}: the key cannot be used with {} ({})",
                      kKeyFileName, kCertificateFileName, take_openssl_error());
  }
  Handshake::configure_context(*material->session_context);
  return CredentialsPtr(new Credentials(std::move(material), std::move(*revoked_serials)));
}

CredentialsPtr Credentials::add_revoked_serials(std::set<std::string> serials) const {
  serials.insert(revoked_serials_.begin(), revoked_serials_.end());
  return CredentialsPtr(new Credentials(material_, std::move(serials)));
}

const Identity& Credentials::get_identity() const { return material_->identity; }

const std::string& Credentials::get_revocations_pem() const { return material_->revocations_pem; }

Expected<std::vector<RevocationList>> Credentials::verify_revocation_lists(
    const std::string& pem) const {
  const auto parsed = parse_revocation_lists(pem, kRevocationsFileName);
  HAUL_TRY(parsed);
  std::vector<RevocationList> lists;
  for (const RevocationListPtr& list : *parsed) {
    lists.push_back(
        {to_pem(*list), list_revoked_serials(*list), find_signer(*list, material_->authorities)});
  }
  return lists;
}

Expected<std::vector<VerifiedCertificate>> Credentials::verify_certificates(
    const std::string& pem, std::string_view source_name) const {
  const auto certificates = parse_certificates(pem, source_name);
  HAUL_TRY(certificates);
  std::vector<VerifiedCertificate> verified;
  for (const CertificatePtr& certificate : *certificates) {
    const bool is_signed = std::ranges::any_of(material_->authorities, [&](const auto& authority) {
      return X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) == 1;
    });
    ERR_clear_error();
    const Expected<Identity> identity = read_identity(*certificate);
    const Expected<> result = identity.and_then([&](const Identity& holder) -> Expected<> {
      if (is_signed) return check_peer(holder, read_system_clock());
      return make_error(ErrorCause::kFailed, "no authority in {} has signed it",
                        kAuthoritiesFileName);
    });
    if (!result) {
      return make_error(ErrorCause::kInvalidArgument, "{}: certificate {}: {}", source_name,
                        verified.size() + 1, result.error().message);
    }
    verified.push_back({*identity, to_pem(*certificate)});
  }
  return verified;
}

Expected<> Credentials::check_peer(const Identity& peer, WallTime time) const {
  if (time.seconds < material_->identity.not_before) {
    time = {.seconds = material_->identity.not_before, .is_lower_bound = true};
  }
  const auto refuse = [&](const std::string& cause) {
    return make_error(ErrorCause::kFailed, "the certificate of {} '{}' {}", to_string(peer.role),
                      peer.name, cause);
  };
  if (is_revoked(revoked_serials_, peer)) {
    return refuse(fmt::format("is revoked (serial={})", peer.serial));
  }
  // Ends the sessions that an authority admitted before a reload removed it.
  if (!material_->authority_hashes.contains(peer.issuer_hash)) {
    return refuse(fmt::format("was issued by a CA that is not in {}", kAuthoritiesFileName));
  }
  if (time.seconds > peer.not_after) {
    return refuse(fmt::format("expired at {}; this host's time is {}",
                              format_unix_time(peer.not_after), format_unix_time(time.seconds)));
  }
  if (time.seconds < peer.not_before && !time.is_lower_bound) {
    return refuse(fmt::format("is not valid before {}; this host's time is {}",
                              format_unix_time(peer.not_before), format_unix_time(time.seconds)));
  }
  return {};
}

SslContextPtr Credentials::create_ssl_context(std::initializer_list<Role> peer_roles) const {
  SslContextPtr context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  configure_ssl_context(*context, peer_roles);
  return context;
}

void Credentials::configure_ssl_context(SSL_CTX& context,
                                        std::initializer_list<Role> peer_roles) const {
  HAUL_CHECK(material_->configure(context));
  SSL_CTX_set_num_tickets(&context, 0);
  require_peer_certificate(
      context, [self = shared_from_this(), roles = std::set(peer_roles)](const Identity& peer) {
        if (!roles.contains(peer.role)) return X509_V_ERR_INVALID_PURPOSE;
        if (is_revoked(self->revoked_serials_, peer)) return X509_V_ERR_CERT_REVOKED;
        const WallTime time = read_system_clock();
        if (self->check_peer(peer, time)) return X509_V_OK;
        return time.seconds < peer.not_before ? X509_V_ERR_CERT_NOT_YET_VALID
                                              : X509_V_ERR_CERT_HAS_EXPIRED;
      });
}

SSL_CTX& Credentials::get_session_context() const { return *material_->session_context; }

Expected<Identity> get_peer_identity(const SSL& connection) {
  const X509* certificate = SSL_get0_peer_certificate(&connection);
  if (certificate == nullptr) return make_error(ErrorCause::kFailed, "the peer has no certificate");
  return read_identity(*certificate);
}

}  // namespace haul::tls
