// The opener's handshakes: races the first subflow, then keeps one subflow on each enabled
// interface.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "transport/mptcp/context.h"
#include "transport/mptcp/subflow.h"
#include "transport/tcp/handshake.h"

namespace haul::mptcp {

class PathManager {
 public:
  PathManager(TimePoint now, Context& context, Connection& connection, ConnectOptions options);

  // Starts, repeats and abandons handshakes. Returns the time at which it has more to do.
  TimePoint manage_paths(TimePoint now);
  void handle_handshake_reply(TimePoint now, const Route& route, const wire::Segment& segment);
  void handle_join_completed(const Subflow& subflow);
  void handle_subflow_closed(const Subflow& subflow, CloseCause cause);
  void cancel_joins();
  void cancel_attempts();

  void add_remote_address(const wire::AddAddress& option);
  void remove_remote_address(std::uint8_t address_id);
  void set_policy(InterfacePolicy policy);
  void set_probe_interval(Duration interval) { probe_interval_ = interval; }
  void invalidate_paths() { are_paths_current_ = false; }
  [[nodiscard]] std::vector<PathStatus> get_path_statuses() const;

 private:
  enum class AttemptKind : std::uint8_t { kCapable, kPlain, kJoin };

  struct RemoteAddress {
    std::uint8_t address_id = 0;
    SocketAddress address;
  };

  // A SYN that awaits its answer.
  struct Attempt {
    AttemptKind kind = AttemptKind::kCapable;
    tcp::Offer offer;
    SubflowIdentity identity;
    std::uint32_t nonce = 0;
    int send_count = 0;
    TimePoint first_send_time;
    TimePoint last_send_time;
    double jitter = 1;  // Scales the interval after the last SYN.
  };

  // A first subflow whose SYN/ACK has arrived and is not yet acknowledged.
  struct Candidate {
    tcp::Parameters parameters;
    SubflowIdentity identity;
    std::optional<std::uint64_t> remote_key;  // Unset for plain TCP.
    std::optional<Counter> cause;             // Of the fallback.
    wire::Segment reset;                      // The reply that refuses the SYN/ACK.
    TimePoint deadline;
    bool allows_joins_to_source = true;
  };

  struct Path {
    NetworkInterface interface;
    InterfaceUse use = InterfaceUse::kDisabled;
    std::unique_ptr<Attempt> attempt;
    std::unique_ptr<Attempt>
        plain_attempt;  // Beside `attempt`, in case SYNs with options are dropped.
    // `attempt` after it has lost the race, and then its answer. Neither is retransmitted.
    std::unique_ptr<Attempt> late_attempt;
    std::unique_ptr<Candidate> spare;
    CloseCause last_cause = CloseCause::kLocal;
    int failure_count = 0;  // Consecutive.
    TimePoint failure_time;
    PathStatus history;  // Of the closed subflows.
  };

  Path* find_path(InterfaceId interface_id);
  void update_paths();
  void update_path(InterfaceId interface_id);
  void close_path(Path& path, bool is_address_usable);
  [[nodiscard]] const RemoteAddress* select_remote_address(const Path& path) const;
  [[nodiscard]] PathState get_path_state(const Path& path) const;

  TimePoint race_first_subflow(TimePoint now, Path& path);
  TimePoint maintain_subflow(TimePoint now, Path& path);
  [[nodiscard]] TimePoint get_retry_time(const Path& path) const;
  void record_failure(TimePoint now, Path& path, CloseCause cause);

  // Starts `attempt` if it is null, and sends its SYN when due. Returns the time of the next SYN.
  TimePoint run_attempt(TimePoint now, Path& path, std::unique_ptr<Attempt>& attempt,
                        AttemptKind kind);
  std::unique_ptr<Attempt> create_attempt(TimePoint now, const Path& path, AttemptKind kind);
  void send_syn(TimePoint now, Attempt& attempt);
  void cancel_attempt(std::unique_ptr<Attempt>& attempt);
  void discard_candidate(std::unique_ptr<Candidate>& candidate);
  std::uint8_t allocate_address_id();

  void handle_refusal(TimePoint now, Path& path, AttemptKind kind, const wire::Options& options);
  void handle_first_syn_ack(TimePoint now, Path& path, const Attempt& attempt,
                            const wire::Segment& segment);
  void handle_join_syn_ack(TimePoint now, Path& path, const Attempt& attempt,
                           const wire::Segment& segment);
  static Candidate make_candidate(TimePoint now, const Attempt& attempt,
                                  const wire::Segment& syn_ack);
  void establish_connection(TimePoint now, const Candidate& candidate);

  void keep_spare_handshake(TimePoint now, Candidate candidate);
  void take_spare_handshake(PathManager& source);
  // Returns the time of the next expiry.
  TimePoint expire_spare_handshake(TimePoint now, Path& path);

  Context& context_;
  Connection& connection_;
  InterfacePolicy policy_;
  std::vector<Path> paths_;
  std::vector<RemoteAddress> remote_addresses_;
  // Becomes the first subflow at its deadline. A plain one is held briefly in case a multipath
  // one follows.
  std::unique_ptr<Candidate> candidate_;
  TimePoint start_time_;
  TimePoint last_turn_time_;
  Duration probe_interval_ = 1s;
  Duration first_handshake_rtt_{};  // Of the subflow that won the race.
  std::uint16_t server_port_;
  std::uint8_t last_address_id_ = 0;
  bool offers_multipath_;
  bool are_paths_current_ = false;
};

}  // namespace haul::mptcp
