// Combines this server's revocations and suspensions with those of every other server.
#pragma once

#include <list>
#include <set>

#include "server/fleet/revocation_replicator.h"

namespace haul::fleet {

struct AccessState {
  std::set<std::string> revoked_serials;
  std::set<std::string> suspended_trucks;
  // False until the server has its peers' documents. It must accept no truck or operator before.
  bool is_current = false;
  std::set<std::string> inherited_trucks;  // The suspended ones that no server of the map lists.

  bool operator==(const AccessState&) const = default;
};

// `store`, `replicator` and `random` must outlive it.
class AccessControl final : public Task {
 public:
  // What a peer's latest frame says. See RevocationReplicator::get_access_digest().
  struct PeerDigest {
    std::uint64_t digest = 0;
    TimePoint arrival_time;
  };
  using DigestReader = std::function<std::optional<PeerDigest>(const std::string& server)>;

  // `handle_change` runs inside process() after get_state() has changed.
  AccessControl(std::string server_name, DocumentStore& store, DocumentReplicator& replicator,
                RandomSource& random, std::function<void()> handle_change);

  // From this server's ca.pem, crl.pem and `revoked_trucks`. get_state() reflects them at once.
  void set_local_lists(RevocationReplicator::ListParser parse_lists, const std::string& pem,
                       std::set<std::string> suspended_trucks);
  // The suspensions of any other server are inherited; see make_suspension_updates().
  void set_peers(std::vector<std::string> peers);
  // Spares the comparisons with the replicas to which uploads are flowing.
  void set_digest_reader(DigestReader read_digest) { read_digest_ = std::move(read_digest); }
  void handle_document_change(const Document& document);
  [[nodiscard]] const AccessState& get_state() const { return state_; }
  [[nodiscard]] RevocationReplicator& get_revocations() { return revocations_; }
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

  // True if get_state() is current, and has all that one of `servers`, if there is any, and a
  // member of every majority of the voters had at most 0.5 s before `now`. Asks them if that will
  // soon be too long ago.
  [[nodiscard]] bool confirm_revocations(TimePoint now, const std::vector<std::string>& servers);
  // Calls `callback` inside process() once the same holds for `now`, or fails with kUnavailable.
  void wait_for_revocations(TimePoint now, std::vector<std::string> servers,
                            ResultCallback callback);
  // Succeeds if the certificate of `holder` is not revoked, by confirm_revocations() with any
  // peer, once the server lacks no list of the archive. `callback` may run inside this call.
  void authorize_holder(TimePoint now, const tls::Identity& holder, ResultCallback callback);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct Comparison {
    std::optional<TimePoint> confirmed_time;  // When the last one that found no difference began.
    std::optional<TimePoint> frame_time;      // When the last frame with an equal digest arrived.
    std::optional<TimePoint> start_time;      // Of the running one.
    TimePoint next_time;
  };
  struct Waiter {
    TimePoint time;
    std::vector<std::string> servers;
    ResultCallback callback;
    bool needs_lists = false;  // See RevocationReplicator::may_lack_lists().
  };

  void start_comparison(TimePoint now, const std::string& server);
  void compare_with_replicas(TimePoint now, const std::vector<std::string>& servers);
  void update_majority_time(TimePoint now);
  [[nodiscard]] bool has_confirmed_server(const std::vector<std::string>& servers,
                                          TimePoint earliest_time) const;
  [[nodiscard]] bool is_confirmed(TimePoint time, const std::vector<std::string>& servers) const;
  void update_state(TimePoint now);
  void release_waiters(TimePoint now);
  [[nodiscard]] TimePoint get_update_time() const;
  void publish_suspensions();
  [[nodiscard]] bool is_caught_up() const {
    return replicator_.is_caught_up() && revocations_.is_caught_up();
  }
  [[nodiscard]] AccessState compute_state() const;

  std::string server_name_;
  DocumentStore& store_;
  DocumentReplicator& replicator_;
  RevocationReplicator revocations_;
  std::function<void()> handle_change_;
  DigestReader read_digest_;
  std::optional<std::vector<std::string>> peers_;
  std::set<std::string> local_suspended_trucks_;
  AccessState state_;
  bool is_stale_ = true;
  TimePoint next_update_time_;
  std::uint64_t change_count_ = 0;
  std::map<std::string, Comparison> comparisons_;  // By server.
  // A member of every majority has a confirmed_time of at least this.
  std::optional<TimePoint> majority_time_;
  TimePoint next_majority_update_time_;
  std::list<Waiter> waiters_;
  TimePoint next_release_time_;
};

}  // namespace haul::fleet
