// RAND_METHOD is deprecated, but is the only generator hook of OpenSSL 3.0 short of a provider.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "transport/tls/openssl.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>

#include <ctime>

namespace haul::tls {
namespace {

thread_local RandomSource* simulated_random = nullptr;

int generate_random_bytes(unsigned char* output, int size) {
  if (simulated_random == nullptr) return RAND_OpenSSL()->bytes(output, size);
  simulated_random->fill_bytes({output, static_cast<std::size_t>(size)});
  return 1;
}

int refuse_password(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) {
  return -1;
}

BioPtr open_text(const std::string& text) {
  return BioPtr(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// Reads PEM objects until the text ends. Blank text has none; other text must have at least one.
template <typename Pointer, auto Read>
Expected<std::vector<Pointer>> parse_objects(const std::string& pem, std::string_view file_name,
                                             std::string_view description) {
  const BioPtr input = open_text(pem);
  std::vector<Pointer> objects;
  ERR_clear_error();
  while (Pointer object{Read(input.get(), nullptr, refuse_password, nullptr)}) {
    objects.push_back(std::move(object));
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string reason = take_openssl_error();
  if (!is_at_end || (objects.empty() && pem.find_first_not_of(" \t\r\n") != std::string::npos)) {
    return make_error(ErrorCause::kInvalidArgument, "{}: entry {} is not a PEM {} ({})", file_name,
                      objects.size() + 1, description, reason);
  }
  return objects;
}

template <typename Write>
std::string capture_text(Write write) {
  const BioPtr output(BIO_new(BIO_s_mem()));
  HAUL_CHECK(write(output.get()) == 1);
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

std::string format_serial(const ASN1_INTEGER* serial) {
  const Bytes bytes(ASN1_STRING_get0_data(serial), ASN1_STRING_length(serial));
  return fmt::format("{:02X}", fmt::join(bytes, ""));
}

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason == nullptr ? "no reason given" : reason;
}

Expected<KeyPtr> parse_key(const std::string& pem, std::string_view file_name) {
  KeyPtr key(PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, refuse_password, nullptr));
  if (key) return key;
  return make_error(ErrorCause::kInvalidArgument, "{}: not an unencrypted PEM private key ({})",
                    file_name, take_openssl_error());
}

Expected<std::vector<CertificatePtr>> parse_certificates(const std::string& pem,
                                                         std::string_view file_name) {
  auto certificates =
      parse_objects<CertificatePtr, PEM_read_bio_X509>(pem, file_name, "certificate");
  if (certificates && certificates->empty()) {
    return make_error(ErrorCause::kInvalidArgument, "{}: the file is empty", file_name);
  }
  return certificates;
}

Expected<std::vector<RevocationListPtr>> parse_revocation_lists(const std::string& pem,
                                                                std::string_view file_name) {
  return parse_objects<RevocationListPtr, PEM_read_bio_X509_CRL>(pem, file_name, "revocation list");
}

Expected<std::vector<SigningRequestPtr>> parse_signing_requests(const std::string& pem,
                                                                std::string_view file_name) {
  return parse_objects<SigningRequestPtr, PEM_read_bio_X509_REQ>(pem, file_name,
                                                                 "certificate request");
}

KeyPtr generate_key(RandomSource& random) {
  std::array<std::uint8_t, 32> seed{};
  random.fill_bytes(seed);
  KeyPtr key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()));
  HAUL_CHECK(key != nullptr);
  return key;
}

std::string to_pem(const EVP_PKEY& key) {
  return capture_text([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string to_pem(const X509& certificate) {
  return capture_text([&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
}

std::string to_pem(const X509_CRL& revocation_list) {
  return capture_text(
      [&](BIO* output) { return PEM_write_bio_X509_CRL(output, &revocation_list); });
}

std::string to_pem(const X509_REQ& request) {
  return capture_text([&](BIO* output) { return PEM_write_bio_X509_REQ(output, &request); });
}

UnixTime to_unix_time(const ASN1_TIME* time) {
  std::tm fields{};
  return ASN1_TIME_to_tm(time, &fields) == 1 ? timegm(&fields) : 0;
}

std::set<std::string> list_revoked_serials(X509_CRL& revocation_list) {
  std::set<std::string> serials;
  const auto* entries = X509_CRL_get_REVOKED(&revocation_list);
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    serials.insert(
        format_serial(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return serials;
}

std::uint32_t hash_name(const X509_NAME* name) {
  return X509_NAME_hash_ex(name, nullptr, nullptr, nullptr);
}

Expected<std::string> read_subject_attribute(const X509_NAME* subject, int attribute) {
  const int index = X509_NAME_get_index_by_NID(subject, attribute, -1);
  unsigned char* text = nullptr;
  int size = -1;
  if (index >= 0 && X509_NAME_get_index_by_NID(subject, attribute, index) < 0) {
    size =
        ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  }
  if (size < 0) {
    return make_error(ErrorCause::kInvalidArgument, "the subject must have exactly one {}",
                      OBJ_nid2ln(attribute));
  }
  std::string value(text, text + size);
  OPENSSL_free(text);
  return value;
}

Expected<Identity> read_identity(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const auto role =
      read_subject_attribute(subject, NID_organizationalUnitName).and_then(parse_role);
  HAUL_TRY(role);
  auto name = read_subject_attribute(subject, NID_commonName);
  HAUL_TRY(name);
  HAUL_TRY(validate_name(*name));
  const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(&certificate);
  const auto key_hash = hash_public_key(Bytes(key->data, key->length));
  return Identity{.role = *role,
                  .name = std::move(*name),
                  .serial = format_serial(X509_get0_serialNumber(&certificate)),
                  .not_before = to_unix_time(X509_get0_notBefore(&certificate)),
                  .not_after = to_unix_time(X509_get0_notAfter(&certificate)),
                  .issuer_hash = hash_name(X509_get_issuer_name(&certificate)),
                  .key_hash = fmt::format("{:02X}", fmt::join(key_hash, ""))};
}

ScopedSimulatedRandom::ScopedSimulatedRandom(std::uint64_t seed) : random_(seed) {
  static const RAND_METHOD kMethod{.bytes = generate_random_bytes, .status = [] { return 1; }};
  static const bool kIsInstalled = RAND_set_rand_method(&kMethod) == 1;
  HAUL_CHECK(kIsInstalled);
  simulated_random = &random_;
}

ScopedSimulatedRandom::~ScopedSimulatedRandom() { simulated_random = nullptr; }

}  // namespace haul::tls
