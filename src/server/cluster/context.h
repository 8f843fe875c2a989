// What the components of a node share: the map, the time, messaging and running operations.
#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/random.h"
#include "server/cluster/messages.h"
#include "server/cluster/node_config.h"
#include "server/storage/store.h"

namespace haul::cluster {

class Context;

// An exchange with other servers that this node drives. The Context owns it.
class Operation {
 public:
  explicit Operation(Context& context) : context_(context) {}
  virtual ~Operation() = default;

  // Called first, and again after each map change, which invalidates the replies received so far.
  // Never called while no map is known.
  virtual void send_requests() = 0;
  virtual void handle_reply(ServerId sender, PeerMessage& message) = 0;
  virtual void handle_timeout() = 0;

  [[nodiscard]] OperationId get_id() const { return id_; }

 protected:
  // Replaces the previous timer.
  void start_timer(Duration delay);
  void stop_timer();
  [[nodiscard]] bool is_timer_running() const { return deadline_ != kNever; }
  // No further call reaches the operation. It is destroyed after the current one returns.
  void finish();

  Context& context_;

 private:
  friend class Context;
  OperationId id_ = 0;
  TimePoint deadline_ = kNever;
};

class Context {
 public:
  using Event = absl::AnyInvocable<void()>;
  using MessageRouter = std::function<void(ServerId recipient, PeerMessage message)>;

  Context(NodeConfig node_config, storage::Store& local_store, RandomSource& random_source,
          TimePoint start_time, MessageRouter router);

  void send_message(ServerId recipient, OperationId operation_id, MessageBody body);
  [[nodiscard]] std::uint64_t get_map_version() const;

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
  // Runs the posted events, those that they post, and the expired timers.
  void run_events();
  [[nodiscard]] TimePoint get_next_deadline() const;

  OperationId start_operation(std::unique_ptr<Operation> operation);
  template <typename Derived = Operation>
  [[nodiscard]] Derived* find_operation(OperationId id) const {
    const auto entry = operations_.find(id);
    return entry == operations_.end() ? nullptr : static_cast<Derived*>(entry->second.get());
  }
  void restart_operations();
  [[nodiscard]] std::size_t get_operation_count() const { return operations_.size(); }

  // Counts the failure and describes it.
  Error make_unavailable_error(std::string_view cause);

  const NodeConfig config;
  const ServerId self;
  const Incarnation incarnation;
  storage::Store& store;
  RandomSource& random;
  TimePoint now;
  std::shared_ptr<const Placement> placement;  // Null until a map is known.
  std::set<ServerId> silent_peers;  // Missed a reply and sent nothing since; reads ask them last.
  std::map<ServerId, TimePoint> peer_message_times;  // Of the last message from each.
  std::set<ServerId> rebuilding_peers;               // See rebuild_notices.h.
  NodeCounters counters;

 private:
  friend class Operation;

  MessageRouter router_;
  std::vector<Event> events_;
  OperationId last_operation_id_;
  std::map<OperationId, std::unique_ptr<Operation>> operations_;
  std::vector<std::unique_ptr<Operation>> finished_operations_;
  std::set<std::pair<TimePoint, OperationId>> timers_;
};

}  // namespace haul::cluster
