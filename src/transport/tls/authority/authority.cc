#include "transport/tls/authority/authority.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "base/sha256.h"
#include "base/text.h"
#include "transport/tls/openssl.h"

namespace haul::tls {
namespace {

using NumberPtr = Owned<BIGNUM, BN_free>;
using TimePtr = Owned<ASN1_TIME, ASN1_TIME_free>;

void add_subject_attribute(X509& certificate, int attribute, std::string_view value) {
  HAUL_CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), attribute,
                                        MBSTRING_UTF8, to_bytes(value).data(),
                                        static_cast<int>(value.size()), -1, 0) == 1);
}

CertificatePtr create_certificate(RandomSource& random, EVP_PKEY& key, std::string_view unit,
                                  std::string_view name, Validity validity) {
  std::array<std::uint8_t, 16> serial{};
  random.fill_bytes(serial);
  CertificatePtr certificate(X509_new());
  X509* raw = certificate.get();
  HAUL_CHECK(X509_set_version(raw, X509_VERSION_3) == 1 && X509_set_pubkey(raw, &key) == 1);
  const ASN1_BIT_STRING* public_key = X509_get0_pubkey_bitstr(raw);
  std::ranges::copy(hash_public_key(Bytes(public_key->data, public_key->length)), serial.begin());
  HAUL_CHECK(ASN1_STRING_set(X509_get_serialNumber(raw), serial.data(), serial.size()) == 1 &&
             ASN1_TIME_set(X509_getm_notBefore(raw), validity.not_before) != nullptr &&
             ASN1_TIME_set(X509_getm_notAfter(raw), validity.not_after) != nullptr);
  add_subject_attribute(*raw, NID_organizationalUnitName, unit);
  add_subject_attribute(*raw, NID_commonName, name);
  return certificate;
}

// `extensions` holds identifiers with values in the syntax of x509v3_config(5).
void sign_certificate(X509& certificate, X509& issuer, EVP_PKEY& issuer_key,
                      const std::vector<std::pair<int, const char*>>& extensions) {
  HAUL_CHECK(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_nconf_nid(nullptr, &context, identifier, value));
    HAUL_CHECK(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
  }
  HAUL_CHECK(X509_sign(&certificate, &issuer_key, nullptr) > 0);
}

}  // namespace

struct Authority::Material {
  KeyPtr key;
  CertificatePtr certificate;

  [[nodiscard]] UnixTime get_expiry_time() const {
    return to_unix_time(X509_get0_notAfter(certificate.get()));
  }

  // Returns PEM text.
  Expected<std::string> certify_key(RandomSource& random, EVP_PKEY& subject_key, Role role,
                                    const std::string& name, Validity validity) const {
    const UnixTime authority_end = get_expiry_time();
    if (authority_end < validity.not_before) {
      return make_error(ErrorCause::kFailed, "the authority expired at {}",
                        format_unix_time(authority_end));
    }
    validity.not_after = std::min(validity.not_after, authority_end);
    const CertificatePtr issued =
        create_certificate(random, subject_key, to_string(role), name, validity);
    std::vector<std::pair<int, const char*>> extensions{
        {NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, role == Role::kServer ? "serverAuth,clientAuth" : "clientAuth"},
        {NID_authority_key_identifier, "keyid"}};
    // For HTTPS clients that insist on a host name, such as curl and Prometheus.
    if (role == Role::kServer) extensions.emplace_back(NID_subject_alt_name, "DNS:haul-server");
    sign_certificate(*issued, *certificate, *key, extensions);
    return to_pem(*issued);
  }
};

Authority Authority::generate(RandomSource& random, Validity validity) {
  KeyPtr key = generate_key(random);
  // The suffix distinguishes the old and the new authority during a rotation.
  const std::string name = fmt::format("haul CA {:08x}", random.draw_u32());
  CertificatePtr certificate = create_certificate(random, *key, "authority", name, validity);
  sign_certificate(*certificate, *certificate, *key,
                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                    {NID_key_usage, "critical,keyCertSign,cRLSign"},
                    {NID_subject_key_identifier, "hash"}});
  return Authority(std::make_shared<Material>(Material{std::move(key), std::move(certificate)}));
}

Expected<Authority> Authority::parse(const std::string& certificates, const std::string& key) {
  auto parsed_key = parse_key(key, kAuthorityKeyFileName);
  HAUL_TRY(parsed_key);
  auto candidates = parse_certificates(certificates, kAuthoritiesFileName);
  HAUL_TRY(candidates);
  const auto match = std::ranges::find_if(*candidates, [&](const CertificatePtr& candidate) {
    return X509_check_private_key(candidate.get(), parsed_key->get()) == 1;
  });
  ERR_clear_error();
  if (match == candidates->end()) {
    return make_error(ErrorCause::kInvalidArgument, "{}: no certificate belongs to {}",
                      kAuthoritiesFileName, kAuthorityKeyFileName);
  }
  X509_get_extension_flags(match->get());  // Decoded on first use, which threads would share.
  return Authority(std::make_shared<Material>(Material{std::move(*parsed_key), std::move(*match)}));
}

std::string Authority::get_certificate_pem() const { return to_pem(*material_->certificate); }
std::string Authority::get_key_pem() const { return to_pem(*material_->key); }

UnixTime Authority::get_expiry_time() const { return material_->get_expiry_time(); }

bool Authority::is_issuer_of(const Identity& identity) const {
  return identity.issuer_hash == hash_name(X509_get_subject_name(material_->certificate.get()));
}

Expected<CredentialFiles> Authority::issue(RandomSource& random, Role role, const std::string& name,
                                           Validity validity) const {
  HAUL_TRY(validate_name(name));
  const KeyPtr key = generate_key(random);
  const auto certificate = material_->certify_key(random, *key, role, name, validity);
  HAUL_TRY(certificate);
  return CredentialFiles{
      .key = to_pem(*key), .certificate = *certificate, .authorities = get_certificate_pem()};
}

Expected<std::string> Authority::renew(RandomSource& random, const std::string& certificate,
                                       Validity validity) const {
  const auto parsed = parse_certificates(certificate, kCertificateFileName);
  HAUL_TRY(parsed);
  const auto identity = read_identity(*parsed->front());
  HAUL_TRY(identity);
  return material_->certify_key(random, *X509_get0_pubkey(parsed->front().get()), identity->role,
                                identity->name, validity);
}

Expected<std::string> Authority::sign_request(RandomSource& random, const std::string& request,
                                              Role role, const std::string& name,
                                              Validity validity) const {
  HAUL_TRY(validate_name(name));
  const auto requests = parse_signing_requests(request, "the request");
  HAUL_TRY(requests);
  X509_REQ* parsed = requests->size() == 1 ? requests->front().get() : nullptr;
  EVP_PKEY* key = X509_REQ_get0_pubkey(parsed);
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      X509_REQ_verify(parsed, key) != 1) {
    ERR_clear_error();
    return make_error(ErrorCause::kInvalidArgument,
                      "expected one certificate request that its Ed25519 key has signed");
  }
  const auto requested_name =
      read_subject_attribute(X509_REQ_get_subject_name(parsed), NID_commonName);
  HAUL_TRY(requested_name);
  if (*requested_name != name) {
    return make_error(ErrorCause::kInvalidArgument, "the request has the name '{}', expected '{}'",
                      escape_unprintable(*requested_name), name);
  }
  return material_->certify_key(random, *key, role, name, validity);
}

std::string Authority::sign_revocations(const std::set<std::string>& serials, UnixTime now) const {
  const RevocationListPtr list(X509_CRL_new());
  const TimePtr time(ASN1_TIME_set(nullptr, now));
  const X509* issuer = material_->certificate.get();
  HAUL_CHECK(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
             X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer)) == 1 &&
             X509_CRL_set1_lastUpdate(list.get(), time.get()) == 1 &&
             X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer)) == 1);
  for (const std::string& serial : serials) {
    BIGNUM* number = nullptr;
    HAUL_CHECK(BN_hex2bn(&number, serial.c_str()) > 0);
    const Owned<ASN1_INTEGER, ASN1_INTEGER_free> integer(
        BN_to_ASN1_INTEGER(NumberPtr(number).get(), nullptr));
    X509_REVOKED* entry = X509_REVOKED_new();
    HAUL_CHECK(X509_REVOKED_set_serialNumber(entry, integer.get()) == 1 &&
               X509_REVOKED_set_revocationDate(entry, time.get()) == 1 &&
               X509_CRL_add0_revoked(list.get(), entry) == 1);
  }
  HAUL_CHECK(X509_CRL_sign(list.get(), material_->key.get(), nullptr) > 0);
  return to_pem(*list);
}

CredentialsPtr create_test_credentials(Role role, const std::string& name) {
  constexpr Validity kValidity{.not_before = 1'577'836'800, .not_after = 4'102'444'800};
  static SeededRandom authority_random(1);
  static const Authority kAuthority = Authority::generate(authority_random, kValidity);
  static std::mutex mutex;
  static std::map<std::pair<Role, std::string>, CredentialsPtr> cache;

  const std::lock_guard lock(mutex);
  CredentialsPtr& credentials = cache[{role, name}];
  if (!credentials) {
    const auto digest = compute_sha256(to_bytes(fmt::format("{}/{}", to_string(role), name)));
    SeededRandom random(load_big_endian<std::uint64_t>(digest.data()));
    credentials =
        kAuthority.issue(random, role, name, kValidity).and_then(Credentials::parse).value();
  }
  return credentials;
}

Context create_simulated_context(Role role, const std::string& name, RandomSource& random) {
  return Context(create_test_credentials(role, name),
                 {.wall_clock = [] { return kSimulatedWallTime; }, .simulated_random = &random});
}

}  // namespace haul::tls
