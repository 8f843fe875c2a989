// Verification of a peer's certificate during the handshake. Private to this layer.
#pragma once

#include <functional>

#include "transport/tls/openssl.h"

namespace haul::tls {

// Returns X509_V_OK, or the X509_V_ERR_* that selects the alert.
using PeerPolicy = std::function<int(const Identity& peer)>;

// Requires a peer certificate that chains to an unexpired authority of the context's store and
// passes `policy`, if there is one. The validity period of that certificate is left to the caller.
// An untrusted certificate without a role fails with X509_V_ERR_CERT_UNTRUSTED.
void require_peer_certificate(SSL_CTX& context, PeerPolicy policy);

// Replaces the system clock for one connection. `time` must outlive the handshake.
void set_verification_time(SSL& connection, const WallTime* time);

}  // namespace haul::tls
