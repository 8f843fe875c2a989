// The opener's side of a library stream. With TLS, it runs on the connection pool of uploads.
#pragma once

#include "transport/mptcp/endpoint.h"
#include "transport/tls/context.h"
#include "truck/stream/stream_session.h"

namespace haul::library {

// A plaintext stream if `tls_context` is null. The references must outlive the result.
std::unique_ptr<StreamSession> open_stream(TimePoint now, mptcp::Endpoint& endpoint,
                                           RandomSource& random,
                                           std::shared_ptr<tls::Context> tls_context,
                                           const SocketAddress& server, Duration progress_timeout);

}  // namespace haul::library
