// An opener's SYNs on one path, repeated until one is answered.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "transport/mptcp/path_set.h"
#include "transport/tcp/handshake.h"

namespace haul::mptcp {

// Routes a flow's segments to a connection that has no subflow for it yet.
class FlowReservation {
 public:
  FlowReservation(Context& context, Connection& connection, const tcp::Offer& offer);
  FlowReservation(const FlowReservation&) = delete;
  FlowReservation& operator=(const FlowReservation&) = delete;
  // Keeps the route if a subflow has taken it over.
  ~FlowReservation();

 private:
  Context& context_;
  FlowKey key_;
};

enum class HandshakeKind : std::uint8_t { kCapable, kPlain, kJoin };

// A SYN and the reply that acknowledges it.
struct HandshakeAnswer {
  bool is_refusal = false;
  tcp::Parameters parameters;
  SubflowIdentity identity;
  std::uint32_t nonce = 0;
};

class HandshakeAttempt {
 public:
  // After this many SYNs without an answer, the path probably drops them.
  static constexpr int kInitialSynCount = 4;

  HandshakeAttempt(Context& context, Connection& connection, HandshakeKind kind,
                   std::uint8_t address_id = 0)
      : context_(context), connection_(connection), kind_(kind), address_id_(address_id) {}

  // Sends a SYN to each destination of `path` if that is due. Returns the time of the next ones.
  TimePoint send_due_syns(TimePoint now, const Path& path, Duration max_interval);
  void send_syns(TimePoint now, const Path& path);
  // Returns the answer that ends the attempt: the first SYN/ACK, or the last destination's RST.
  std::optional<HandshakeAnswer> handle_reply(TimePoint now, const Route& route,
                                              const wire::Segment& segment);

  [[nodiscard]] int get_send_count() const { return send_count_; }
  [[nodiscard]] TimePoint get_last_send_time() const { return last_send_time_; }

 private:
  struct Syn {
    tcp::Offer offer;
    std::uint32_t nonce = 0;
    std::unique_ptr<FlowReservation> reservation;
  };

  void select_flows(TimePoint now, const Path& path);

  Context& context_;
  Connection& connection_;
  HandshakeKind kind_;
  std::uint8_t address_id_;
  SubflowIdentity identity_;
  absl::InlinedVector<SocketAddress, 1> destinations_;
  std::vector<Syn> syns_;  // Without those that were refused.
  int send_count_ = 0;
  TimePoint first_send_time_;
  TimePoint last_send_time_;
  double jitter_ = 1;  // Scales the interval after the last SYN.
};

}  // namespace haul::mptcp
