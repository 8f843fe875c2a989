// The settings and the status of a pool of connections.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "transport/congestion/controller.h"
#include "transport/mptcp/config.h"
#include "upload/ranges/send_limit.h"

namespace haul::tls {
class Context;
}

namespace haul::upload {

struct PoolConfig {
  std::shared_ptr<tls::Context> tls_context;
  std::shared_ptr<congestion::Group> congestion_group;  // Not null.
  mptcp::InterfacePolicy interface_policy;
  mptcp::StreamConfig stream;
  // The peer may acknowledge a TLS handshake long before it answers, when it is overloaded.
  bool has_handshake_queue = true;
  // No bytes wait for an idle pool, so it tries one link and one further server at a time, with
  // growing delays. A fleet's reconnections then cannot overload the servers.
  bool backs_off_while_idle = true;
};

enum class LinkKind : std::uint8_t {
  kUnusable,  // See LinkStatus::cause.
  kSubflow,   // Of the multipath connection.
  kPlain,     // Has a connection of its own, because it cannot join.
};

constexpr std::string_view to_string(LinkKind kind) {
  constexpr std::array<std::string_view, 3> kNames{"unusable", "subflow", "plain"};
  return kNames.at(static_cast<std::size_t>(kind));
}

// One interface. Its state is kActive unless it is unusable, and its byte totals cover every
// connection that the pool has had.
struct LinkStatus : mptcp::PathStatus {
  LinkKind kind = LinkKind::kUnusable;
  std::string cause;            // Why it is not a subflow; may be empty.
  double bytes_per_second = 0;  // That the server receives while the link has any to send.
  SendLimit limit = SendLimit::kIdle;
};

struct PoolCounters {
  std::uint64_t opened_connection_count = 0;
  std::uint64_t server_change_count = 0;
  std::uint64_t record_failure_count = 0;  // Connections that ended because a path altered bytes.
};

struct PoolStatus {
  std::optional<SocketAddress> server;  // Once it has accepted the truck.
  bool is_multipath = false;            // One of the connections is.
  std::size_t connection_count = 0;
  std::string last_error;  // Why a connection failed; empty while another works.
  std::vector<LinkStatus> paths;
};

}  // namespace haul::upload
