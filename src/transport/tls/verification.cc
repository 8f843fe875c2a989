#include "transport/tls/verification.h"

namespace haul::tls {
namespace {

void delete_policy(void* /*parent*/, void* policy, CRYPTO_EX_DATA* /*data*/, int /*index*/,
                   long /*number*/, void* /*argument*/) {
  delete static_cast<PeerPolicy*>(policy);
}

int get_policy_index() {
  static const int kIndex = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, delete_policy);
  return kIndex;
}

int get_time_index() {
  static const int kIndex = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return kIndex;
}

int check_verified_chain(X509_STORE_CTX* store, const PeerPolicy& policy) {
  const auto* connection =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const auto* time = static_cast<const WallTime*>(SSL_get_ex_data(connection, get_time_index()));
  const UnixTime now = time == nullptr ? read_system_clock().seconds : time->seconds;
  const auto* chain = X509_STORE_CTX_get0_chain(store);
  for (int index = 1; index < sk_X509_num(chain); ++index) {
    if (to_unix_time(X509_get0_notAfter(sk_X509_value(chain, index))) < now) {
      return X509_V_ERR_CERT_HAS_EXPIRED;
    }
  }
  if (!policy) return X509_V_OK;
  const auto peer = read_identity(*X509_STORE_CTX_get0_cert(store));
  return peer ? policy(*peer) : X509_V_ERR_INVALID_PURPOSE;
}

int verify_certificate(X509_STORE_CTX* store, void* policy) {
  // OpenSSL's own time checks cannot express WallTime::is_lower_bound.
  X509_STORE_CTX_set_flags(store, X509_V_FLAG_NO_CHECK_TIME);
  if (X509_verify_cert(store) != 1) {
    if (!read_identity(*X509_STORE_CTX_get0_cert(store))) {
      X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_UNTRUSTED);
    }
    return 0;
  }
  const int result = check_verified_chain(store, *static_cast<const PeerPolicy*>(policy));
  X509_STORE_CTX_set_error(store, result);
  return result == X509_V_OK ? 1 : 0;
}

}  // namespace

void require_peer_certificate(SSL_CTX& context, PeerPolicy policy) {
  delete static_cast<PeerPolicy*>(SSL_CTX_get_ex_data(&context, get_policy_index()));
  auto* owned_policy = new PeerPolicy(std::move(policy));
  HAUL_CHECK(SSL_CTX_set_ex_data(&context, get_policy_index(), owned_policy) == 1);
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(&context, verify_certificate, owned_policy);
}

void set_verification_time(SSL& connection, const WallTime* time) {
  HAUL_CHECK(SSL_set_ex_data(&connection, get_time_index(), const_cast<WallTime*>(time)) == 1);
}

}  // namespace haul::tls
