#include "upload/server/pool_table.h"

#include <map>
#include <queue>

#include "upload/server/server_pool.h"

namespace haul::upload {
namespace {

constexpr Duration kDrainPollInterval = 100ms;

}  // namespace

class PoolTable::Implementation {
 public:
  Implementation(ServerConfig config, RandomSource& random, ingest::IngestRequestSink request_sink,
                 SessionOutputSink output_sink)
      : context_{std::move(config), random, std::move(request_sink), std::move(output_sink)} {}

  void queue_input(SessionInput input) { inputs_.push_back(std::move(input)); }
  void queue_reply(ingest::IngestReply reply) { replies_.push_back(std::move(reply)); }
  PoolContext& get_context() { return context_; }

  // The oldest session is the most likely to be dead.
  void end_spare_sessions(TimePoint now, std::size_t count) {
    std::vector<SessionId> ids;
    for (auto truck = trucks_.begin(); truck != trucks_.end() && ids.size() < count; ++truck) {
      for (const auto& [pool_id, pool] : truck->second.pools) {
        if (pool->has_spare_session()) ids.push_back(pool->get_oldest_session());
      }
    }
    for (const SessionId id : ids) {
      context_.output_sink({.session_id = id, .error = Error{ErrorCause::kCancelled}});
      dispatch_input(now, id, SessionEnd{});
    }
  }

  void process(TimePoint now) {
    for (const SessionInput& input : inputs_) {
      std::visit([&](const auto& body) { this->dispatch_input(now, input.session_id, body); },
                 input.body);
    }
    inputs_.clear();
    for (const ingest::IngestReply& reply : std::exchange(replies_, {})) {
      const auto writer = context_.writers.find(reply.writer_id);
      if (writer != context_.writers.end()) writer->second.pool->handle_reply(now, reply);
    }
    for (; get_linger_deadline() <= now; lingering_sessions_.pop()) {
      dispatch_input(now, lingering_sessions_.front().session_id, SessionEnd{});
    }
    close_idle_uploads(now);
    apply_pool_limits(now);
    context_.admission.process(now);
    poll_draining_pools(now);
    // A pool that applies its admission may change another.
    for (std::size_t index = 0; index < context_.changed_pools.size(); ++index) {
      ServerPool& pool = *context_.changed_pools[index];
      pool.flush_outputs(now);
    }
    context_.changed_pools.clear();
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    if (!inputs_.empty() || !replies_.empty()) return TimePoint{};
    return std::min({idle_check_time_, get_linger_deadline(),
                     context_.admission.get_next_deadline(),
                     context_.draining_pools.empty() ? kNever : drain_poll_time_});
  }

  [[nodiscard]] UploadCounters get_counters() const {
    UploadCounters counters = context_.counters;
    counters.reassembly_bytes = context_.budget.buffered_bytes;
    counters.waiting_pool_count = context_.admission.get_waiting_count();
    if (counters.waiting_pool_count > 0) counters.open_upload_count += count_deferred_uploads();
    counters.admitted_pool_limit = context_.admission.get_pool_limit();
    counters.pipeline_limit_bytes = context_.pipeline.get_total_size();
    counters.preemption_count = context_.admission.get_preemption_count();
    return counters;
  }

 private:
  struct Truck {
    TruckActivity activity;
    absl::btree_map<PoolId, std::shared_ptr<ServerPool>> pools;
    absl::btree_map<std::uint64_t, SessionId> sessions;  // By Membership::sequence.
  };
  using Trucks = std::map<std::string, Truck>;
  struct LingeringSession {
    TimePoint deadline;
    SessionId session_id = 0;
  };
  struct Membership {
    Trucks::iterator truck;
    ServerPool* pool = nullptr;
    PoolId pool_id = 0;
    std::uint64_t sequence = 0;  // In the order of arrival.
  };

  void dispatch_input(TimePoint now, SessionId id, const SessionStart& start) {
    const auto entry = trucks_.try_emplace(start.truck, Truck{{start.truck}}).first;
    Truck& truck = entry->second;
    std::shared_ptr<ServerPool>& pool = truck.pools[start.pool_id];
    if (!pool) pool = std::make_shared<ServerPool>(context_, truck.activity);
    pool->add_session(id, start);
    memberships_[id] = {entry, pool.get(), start.pool_id, ++last_sequence_};
    truck.sessions[last_sequence_] = id;

    // The oldest is the most likely to be dead, and refusing the newest could lock the truck out.
    const std::size_t limit = context_.config.max_truck_connection_count;
    const bool is_pool_full = pool->get_session_count() > limit;
    const bool is_high_load =
        memberships_.size() + start.other_session_count >= context_.config.high_load_session_count;
    if (!is_pool_full && (!is_high_load || truck.sessions.size() <= limit)) return;
    const SessionId oldest_id =
        is_pool_full ? pool->get_oldest_session() : truck.sessions.begin()->second;
    context_.output_sink(
        {.session_id = oldest_id,
         .error = Error{
             ErrorCause::kOverloaded,
             fmt::format("this is the oldest of more than {} connections of the truck", limit)}});
    dispatch_input(now, oldest_id, SessionEnd{});
  }

  void dispatch_input(TimePoint now, SessionId id, const SessionEnd& end) {
    if (end.is_rewritten) return lingering_sessions_.push({now + kLingerTime, id});
    const auto entry = memberships_.extract(id);
    if (!entry) return;
    const Membership& membership = entry.mapped();
    Truck& truck = membership.truck->second;
    membership.pool->remove_session(id);
    if (membership.pool->get_session_count() == 0) truck.pools.erase(membership.pool_id);
    truck.sessions.erase(membership.sequence);
    if (truck.sessions.empty()) trucks_.erase(membership.truck);
  }

  void dispatch_input(TimePoint now, SessionId id, const AbandonConnection& abandonment) {
    const auto entry = memberships_.find(id);
    if (entry == memberships_.end()) return;
    const std::optional<SessionId> other_id =
        entry->second.pool->find_session(abandonment.connection_id);
    if (!other_id) return;
    context_.output_sink({.session_id = *other_id, .error = Error{ErrorCause::kCancelled}});
    dispatch_input(now, *other_id, SessionEnd{});
  }

  template <typename Message>
  void dispatch_input(TimePoint now, SessionId id, const Message& message) {
    const auto entry = memberships_.find(id);
    if (entry != memberships_.end()) {
      entry->second.pool->handle_message(now, id, message);
    } else if constexpr (std::same_as<Message, Payload>) {
      context_.output_sink({.session_id = id, .released_bytes = message.data.size()});
    }
  }

  [[nodiscard]] TimePoint get_linger_deadline() const {
    return lingering_sessions_.empty() ? kNever : lingering_sessions_.front().deadline;
  }

  // Their trucks have opened them.
  [[nodiscard]] std::size_t count_deferred_uploads() const {
    std::size_t count = 0;
    for (const auto& [name, truck] : trucks_) {
      for (const auto& [pool_id, pool] : truck.pools) count += pool->count_deferred_uploads();
    }
    return count;
  }

  void apply_pool_limits(TimePoint now) {
    context_.pipeline.update_limit(now, context_.admission.get_pool_counts());
    context_.admission.set_link_limits(context_.pipeline.get_link_limits());
    context_.admission.set_max_pool_count(context_.config.max_admitted_pool_count);
  }

  void poll_draining_pools(TimePoint now) {
    if (now < drain_poll_time_) return;
    drain_poll_time_ = now + kDrainPollInterval;
    for (const auto& pool : std::exchange(context_.draining_pools, {})) {
      pool->poll_draining_uploads(now);
    }
  }

  void close_idle_uploads(TimePoint now) {
    if (now >= idle_check_time_) {
      idle_check_time_ = kNever;
      for (const auto& [name, truck] : trucks_) {
        for (const auto& [pool_id, pool] : truck.pools) pool->close_idle_uploads(now);
      }
    }
    // One more check after the last upload frees the final replies.
    if (context_.counters.open_upload_count == 0) return;
    idle_check_time_ = std::min(idle_check_time_, now + context_.config.idle_upload_timeout / 4);
  }

  PoolContext context_;
  Trucks trucks_;
  absl::flat_hash_map<SessionId, Membership> memberships_;
  std::uint64_t last_sequence_ = 0;
  std::vector<SessionInput> inputs_;
  std::vector<ingest::IngestReply> replies_;
  std::queue<LingeringSession> lingering_sessions_;
  TimePoint idle_check_time_ = kNever;
  TimePoint drain_poll_time_;
};

PoolTable::PoolTable(ServerConfig config, RandomSource& random,
                     ingest::IngestRequestSink request_sink, SessionOutputSink output_sink)
    : implementation_(std::make_unique<Implementation>(
          std::move(config), random, std::move(request_sink), std::move(output_sink))) {}

PoolTable::~PoolTable() = default;

void PoolTable::handle_input(SessionInput input) { implementation_->queue_input(std::move(input)); }

void PoolTable::handle_reply(ingest::IngestReply reply) {
  implementation_->queue_reply(std::move(reply));
}

void PoolTable::record_input_delay(Duration delay) {
  implementation_->get_context().admission.record_input_delay(delay);
}

void PoolTable::record_input_sample(const mptcp::InputSample& sample) {
  implementation_->get_context().pipeline.get_links().record_input_sample(sample);
}

void PoolTable::set_memory_limits(std::size_t max_pool_count, std::size_t max_reassembly_bytes) {
  implementation_->get_context().config.max_admitted_pool_count = max_pool_count;
  implementation_->get_context().budget.capacity = max_reassembly_bytes;
}

void PoolTable::end_spare_sessions(TimePoint now, std::size_t count) {
  implementation_->end_spare_sessions(now, count);
}

void PoolTable::process(TimePoint now) { implementation_->process(now); }

TimePoint PoolTable::get_next_deadline() const { return implementation_->get_next_deadline(); }

bool PoolTable::is_overloaded() const {
  return implementation_->get_context().admission.is_overloaded();
}

UploadCounters PoolTable::get_counters() const { return implementation_->get_counters(); }

}  // namespace haul::upload
