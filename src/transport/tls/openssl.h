// Ownership of OpenSSL objects, PEM text and certificate fields. Private to this layer.
#pragma once

#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/random.h"
#include "transport/tls/identity.h"

namespace haul::tls {

template <auto Free>
struct Deleter {
  template <typename Object>
  void operator()(Object* object) const {
    Free(object);
  }
};
template <typename Object, auto Free>
using Owned = std::unique_ptr<Object, Deleter<Free>>;

using BioPtr = Owned<BIO, BIO_free>;
using KeyPtr = Owned<EVP_PKEY, EVP_PKEY_free>;
using CertificatePtr = Owned<X509, X509_free>;
using RevocationListPtr = Owned<X509_CRL, X509_CRL_free>;
using SigningRequestPtr = Owned<X509_REQ, X509_REQ_free>;
using SslPtr = Owned<SSL, SSL_free>;

// Returns the reason of this thread's oldest OpenSSL error, and clears the error queue.
std::string take_openssl_error();

// Each names `file_name` in its error. The key must not be encrypted.
Expected<KeyPtr> parse_key(const std::string& pem, std::string_view file_name);
Expected<std::vector<CertificatePtr>> parse_certificates(const std::string& pem,
                                                         std::string_view file_name);
Expected<std::vector<RevocationListPtr>> parse_revocation_lists(const std::string& pem,
                                                                std::string_view file_name);
Expected<std::vector<SigningRequestPtr>> parse_signing_requests(const std::string& pem,
                                                                std::string_view file_name);

KeyPtr generate_key(RandomSource& random);  // Ed25519.

std::string to_pem(const EVP_PKEY& key);
std::string to_pem(const X509& certificate);
std::string to_pem(const X509_CRL& revocation_list);
std::string to_pem(const X509_REQ& request);

UnixTime to_unix_time(const ASN1_TIME* time);
std::set<std::string> list_revoked_serials(X509_CRL& revocation_list);
std::uint32_t hash_name(const X509_NAME* name);
// Fails unless `subject` has exactly one such attribute.
Expected<std::string> read_subject_attribute(const X509_NAME* subject, int attribute);
Expected<Identity> read_identity(const X509& certificate);

// While it exists, OpenSSL draws this thread's random bytes from a generator with `seed`.
class ScopedSimulatedRandom {
 public:
  explicit ScopedSimulatedRandom(std::uint64_t seed);
  ScopedSimulatedRandom(const ScopedSimulatedRandom&) = delete;
  ScopedSimulatedRandom& operator=(const ScopedSimulatedRandom&) = delete;
  ~ScopedSimulatedRandom();

 private:
  SeededRandom random_;
};

}  // namespace haul::tls
