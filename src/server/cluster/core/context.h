// What the components of a node share: the map, the time, messaging and running operations.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/any_invocable.h>

#include <memory>
#include <set>
#include <vector>

#include "server/cluster/core/backlog_detector.h"
#include "server/cluster/core/node_config.h"
#include "server/cluster/core/peer_links.h"
#include "server/cluster/core/recovery_state.h"
#include "server/storage/store.h"

namespace haul::cluster {

class Context;

// An exchange with other servers that this node drives. The Context owns it.
class Operation {
 public:
  explicit Operation(Context& context) : context_(context) {}
  virtual ~Operation() = default;

  // Called first, and again after each map change, which invalidates the replies received so far.
  // Never called while no map is known; handle_timeout() is then called after the timeout.
  virtual void send_requests() = 0;
  // Messages to or from `peer` were lost.
  virtual void resend_request(ServerId peer) = 0;
  virtual void handle_reply(ServerId sender, MessageBody& body) = 0;
  virtual void handle_timeout() = 0;

  [[nodiscard]] OperationId get_id() const { return id_; }

 protected:
  // Replaces the previous timer.
  void start_timer(Duration delay);
  // Does nothing if the timer expires sooner.
  void advance_timer(Duration delay);
  void stop_timer();
  // No further call reaches the operation. It is destroyed after the current one returns.
  void finish();

  Context& context_;

 private:
  friend class Context;
  OperationId id_ = 0;
  TimePoint deadline_ = kNever;
};

// Where the reply to a request goes.
struct Requester {
  ServerId server = 0;
  Incarnation incarnation = 0;
  OperationId operation_id = 0;
  std::uint64_t map_version = 0;
};

class Context {
 public:
  using Event = absl::AnyInvocable<void()>;

  Context(NodeConfig node_config, storage::Store& local_store, RandomSource& random_source,
          TimePoint start_time, PeerSink peer_sink);

  // `chunk_bytes` counts against has_send_window().
  void send_message(ServerId recipient, OperationId operation_id, MessageBody body,
                    Channel channel = Channel::kControl, std::size_t chunk_bytes = 0);
  [[nodiscard]] Requester identify_requester(ServerId sender, OperationId operation_id) const;
  // Does nothing if the requester has restarted, or will repeat its request under a later map.
  void send_reply(const Requester& requester, MessageBody body,
                  Channel channel = Channel::kControl);
  [[nodiscard]] bool has_send_window(ServerId server, Channel channel) const;
  // It has acknowledged nothing for so long that operations stop waiting for it where they can.
  [[nodiscard]] bool is_silent(ServerId server) const;
  // Trucks wait for the capacity that a third copy of a file of `truck` would take.
  [[nodiscard]] bool should_defer_third_copy(const std::string& truck) const;
  // As of its latest frame.
  [[nodiscard]] bool shares_map(ServerId server) const;
  // The one that acknowledgements name.
  [[nodiscard]] Incarnation get_incarnation(ServerId server) const;
  // Sorted.
  [[nodiscard]] std::vector<KnownIncarnation> list_incarnations() const;
  [[nodiscard]] std::uint64_t get_map_version() const { return condition.map_version; }
  [[nodiscard]] std::string get_server_name(ServerId server) const;
  // Null without an export target.
  [[nodiscard]] catalog::ChunkArchive* find_chunk_archive() const {
    return archive != nullptr ? archive->get_chunk_archive() : nullptr;
  }

  // Runs `event` in the next run_events(), in order.
  void post_event(Event event) { events_.push_back(std::move(event)); }
  // Wraps a callback for the store, so that it runs as an event, with a current `now`.
  template <typename Handler>
  auto defer_callback(Handler handler) {
    return [this, handler = std::move(handler)](auto result) mutable {
      post_event([handler = std::move(handler), result = std::move(result)]() mutable {
        handler(std::move(result));
      });
    };
  }
  // Runs the posted events, and those that they post.
  void run_events();
  void run_timers();
  // Destroys the events and operations, which refer to the components.
  void discard_work();
  [[nodiscard]] TimePoint get_next_deadline() const;

  OperationId start_operation(std::unique_ptr<Operation> operation);
  template <typename Derived = Operation>
  [[nodiscard]] Derived* find_operation(OperationId id) const {
    const auto entry = operations_.find(id);
    return entry == operations_.end() ? nullptr : static_cast<Derived*>(entry->second.get());
  }
  // In the order of their starts. `visitor` may start and finish operations.
  void visit_operations(const std::function<void(Operation&)>& visitor) const;
  [[nodiscard]] std::size_t get_operation_count() const { return operations_.size(); }

  // Counts the failure and describes it.
  Error make_unavailable_error(std::string_view cause);
  // Counts a loss once, although the truck repeats `reported_offset` in each Open.
  void record_lost_commit(const upload::VersionKey& key, std::uint64_t reported_offset,
                          std::uint64_t resume_offset);
  // Set while no upload, reservation or query may be answered, whatever the replicas say.
  [[nodiscard]] std::optional<Error> find_suspension() const;
  // Even if this server has no export target.
  [[nodiscard]] bool has_cluster_archive() const {
    return archive != nullptr || lacks_export_target;
  }
  // Fails with kUnavailable while `lacks_export_target`.
  [[nodiscard]] Expected<> check_export_target() const;
  // What a server with a pending check lacks, as the predicate of a sentence.
  [[nodiscard]] const char* describe_pending_check() const;
  // As of its latest frame.
  [[nodiscard]] bool has_lost_data(ServerId server) const;
  // Set if a version of `truck`, or without one of any truck, may exist that no replica knows.
  [[nodiscard]] std::optional<Error> find_data_loss(const std::optional<std::string>& truck) const;

  const NodeConfig config;
  const ServerId self;
  const Incarnation incarnation;
  storage::Store& store;
  RandomSource& random;
  TimePoint now;
  PeerLinks links;
  ServerCondition condition;                   // This server's.
  std::shared_ptr<const Placement> placement;  // Null until a map is known.
  catalog::Archive* archive = nullptr;
  bool lacks_export_target = false;         // As in catalog::Coordinator. See ArchiveReplica.
  std::vector<PeerMessage> local_messages;  // From this server to itself.
  // Former replicas that have offered the only copy of some version. Reads ask them last.
  std::map<PartitionIndex, std::set<ServerId>> offering_servers;
  RecoveryState recovery{config.may_be_restored};
  std::set<std::uint64_t> running_ballots;  // Of the deletions that this process drives.
  OperationId map_confirmation_id = 0;      // See confirm_map().
  BacklogDetector backlog;
  NodeCounters counters;
  TimePoint next_loss_log_time;
  TimePoint segment_retry_time;  // Until then, no upload waits for the catalog's segments.

 private:
  friend class Operation;

  std::vector<Event> events_;
  OperationId last_operation_id_ = 0;
  absl::flat_hash_map<OperationId, std::unique_ptr<Operation>> operations_;
  std::vector<std::unique_ptr<Operation>> finished_operations_;
  absl::btree_set<std::pair<TimePoint, OperationId>> timers_;
  absl::flat_hash_set<std::size_t> counted_loss_hashes_;
};

}  // namespace haul::cluster
