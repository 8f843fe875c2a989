#include "transport/tls/record.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include "transport/tls/aes_gcm.h"
#include "transport/tls/openssl.h"

namespace haul::tls {
namespace {

OSSL_PARAM make_octet_parameter(const char* name, Bytes value) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<std::uint8_t*>(value.data()),
                                           value.size());
}

// HKDF-Expand-Label with an empty context (RFC 8446 section 7.1).
void expand_label(const TrafficSecret& secret, std::string_view label, MutableBytes output) {
  thread_local const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> kContext = [] {
    const Owned<EVP_KDF, EVP_KDF_free> function(EVP_KDF_fetch(nullptr, "TLS13-KDF", nullptr));
    Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function.get()));
    int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
    std::string digest = "SHA256";
    const std::array parameters{
        OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
        OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
        make_octet_parameter(OSSL_KDF_PARAM_PREFIX, to_bytes("tls13 ")),
        OSSL_PARAM_construct_end()};
    HAUL_CHECK(EVP_KDF_CTX_set_params(context.get(), parameters.data()) == 1);
    return context;
  }();
  const std::array parameters{make_octet_parameter(OSSL_KDF_PARAM_KEY, secret),
                              make_octet_parameter(OSSL_KDF_PARAM_LABEL, to_bytes(label)),
                              OSSL_PARAM_construct_end()};
  HAUL_CHECK(EVP_KDF_derive(kContext.get(), output.data(), output.size(), parameters.data()) == 1);
}

}  // namespace

RecordCipher::RecordCipher(const TrafficSecret& secret, std::uint64_t sequence_number)
    : secret_(secret), sequence_number_(sequence_number) {
  expand_label(secret_, "key", key_);
  expand_label(secret_, "iv", initialization_vector_);
}

void RecordCipher::update_key() {
  TrafficSecret next_secret{};
  expand_label(secret_, "traffic upd", next_secret);
  *this = RecordCipher(next_secret, 0);
}

// RFC 8446 section 5.3.
std::array<std::uint8_t, 12> RecordCipher::take_nonce() {
  auto nonce = initialization_vector_;
  store_big_endian(&nonce[4], load_big_endian<std::uint64_t>(&nonce[4]) ^ sequence_number_++);
  return nonce;
}

void RecordCipher::seal_record(std::span<const Bytes> plaintext, MutableBytes record) {
  std::ranges::copy(kRecordPrefix, record.begin());
  store_big_endian(&record[kRecordPrefix.size()],
                   static_cast<std::uint16_t>(record.size() - kRecordHeaderSize));
  get_thread_aes_gcm().encrypt(key_, take_nonce(), record.first(kRecordHeaderSize), plaintext,
                               &record[kRecordHeaderSize], record.last(kRecordTagSize).data());
}

bool RecordCipher::open_record(Bytes header, std::span<const Bytes> ciphertext, Bytes tag,
                               std::uint8_t* output) {
  return get_thread_aes_gcm().decrypt(key_, take_nonce(), header, ciphertext, output, tag.data());
}

}  // namespace haul::tls
