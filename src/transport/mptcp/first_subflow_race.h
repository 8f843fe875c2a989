// Opens a connection's first subflow by a handshake on every path.
#pragma once

#include "transport/mptcp/handshake_attempt.h"

namespace haul::mptcp {

class FirstSubflowRace {
 public:
  FirstSubflowRace(TimePoint now, Context& context, Connection& connection, PathSet& paths,
                   const ConnectOptions& options)
      : context_(context),
        connection_(connection),
        paths_(paths),
        start_time_(now),
        offers_multipath_(options.offers_multipath),
        is_suspended_(options.suspends_handshake) {}

  // Returns the time at which it has more to do.
  TimePoint run_handshakes(TimePoint now);
  void handle_reply(TimePoint now, const Route& route, const wire::Segment& segment);
  void cancel_handshakes(const Path& path);
  void resume_handshake() { is_suspended_ = false; }

  // Of a handshake that is answered and not completed.
  [[nodiscard]] std::optional<Duration> get_handshake_rtt(const Path& path) const;
  [[nodiscard]] int get_syn_count(const Path& path) const;

 private:
  // A handshake whose SYN/ACK has arrived and is not yet acknowledged.
  struct Candidate {
    FlowReservation reservation;
    tcp::Parameters parameters;
    std::size_t path_index = 0;
    wire::Segment reset;  // The reply that refuses the SYN/ACK.
    TimePoint deadline;
    std::optional<std::uint64_t> remote_key;  // Unset for plain TCP.
    std::optional<Counter> cause;             // Of the fallback.
    bool allows_joins_to_source = true;
  };
  using CandidatePtr = std::unique_ptr<Candidate>;

  struct PathHandshakes {
    std::unique_ptr<HandshakeAttempt> attempt;
    // Beside `attempt`, in case SYNs with options are dropped.
    std::unique_ptr<HandshakeAttempt> plain_attempt;
  };

  [[nodiscard]] bool is_decided() const;
  [[nodiscard]] bool is_fallback_cheap() const;
  [[nodiscard]] HandshakeKind get_kind() const {
    return offers_multipath_ ? HandshakeKind::kCapable : HandshakeKind::kPlain;
  }
  TimePoint send_syns(TimePoint now, const Path& path);
  CandidatePtr make_candidate(TimePoint now, const Path& path, HandshakeKind kind,
                              const HandshakeAnswer& answer, const wire::Segment& syn_ack);
  void handle_refusal(TimePoint now, Path& path);
  void handle_plain_candidate(TimePoint now, HandshakeKind kind, CandidatePtr candidate);
  void establish_connection(TimePoint now, CandidatePtr candidate);
  void refuse_candidate(const Candidate& candidate);
  // A late answer still shows whether its path strips options. Returns the time of the expiry.
  TimePoint expire_late_attempt(TimePoint now, const Path& path);

  Context& context_;
  Connection& connection_;
  PathSet& paths_;
  std::vector<PathHandshakes> handshakes_;  // By path index.
  // Becomes the first subflow at its deadline. A plain one is held briefly in case a multipath
  // one follows.
  CandidatePtr candidate_;
  TimePoint start_time_;
  bool offers_multipath_;
  bool is_suspended_;
};

}  // namespace haul::mptcp
