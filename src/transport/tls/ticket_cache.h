// The server's record of the sessions that clients may resume. Private to this layer.
#pragma once

#include "transport/tls/openssl.h"

namespace haul::tls {

// Makes the tickets of `context` single-use keys into a cache that all threads share, which keeps
// between 65,536 and 131,072 of the newest. OpenSSL's own tickets contain the peer's certificate,
// and decoding that is half of the cost of a resumption (journal/tls-handshakes.md).
void attach_ticket_cache(SSL_CTX& context);
// Call it from the context's new-session callback, on the server side.
void store_ticket_secret(const SSL& connection, const SSL_SESSION& session);
// From the peer's certificate or, if a server resumed, from the cache.
Expected<Identity> get_session_peer(const SSL& connection);

}  // namespace haul::tls
