#include "server/service/ingest_shard.h"

#include "server/service/memory_plan.h"

namespace haul::server {
namespace {

// A pool can outlive its last session, and the truck's next one must find it.
constexpr Duration kAssignmentLingerTime = 2 * upload::PoolTable::kLingerTime;
constexpr Duration kMemoryPlanInterval = 250ms;

upload::ServerConfig make_pool_config(std::uint32_t index, const StartupSettings& startup) {
  const upload::ServerConfig total;
  return {.shard_index = index,
          .max_open_upload_count = startup.divide_among_shards(total.max_open_upload_count),
          .max_reassembly_bytes = startup.divide_among_shards(startup.get_reassembly_memory()),
          .open_credit_budget =
              startup.divide_among_shards(compute_open_credit_budget(startup.memory_limit)),
          .high_load_session_count = startup.max_connection_count * 7 / 8};
}

}  // namespace

IngestShard::IngestShard(std::uint32_t index, const Environment& environment,
                         runtime::EventLoop& loop, mptcp::Endpoint& endpoint,
                         upload::SessionTable& sessions)
    : index_(index),
      startup_(environment.startup),
      directory_(environment.directory),
      loop_(loop),
      endpoint_(endpoint),
      sessions_(sessions),
      requests_(loop, environment.ingest_loop, environment.request_sink),
      replies_(environment.ingest_loop, loop, std::bind_front(&IngestShard::handle_reply, this)),
      // With half of the unsynced memory, waiting batches alone cannot stop the sessions.
      batcher_(
          environment.startup.divide_among_shards(environment.startup.get_unsynced_memory() / 2),
          environment.startup.thread_count,
          [this](ingest::IngestRequest request) { requests_.send(std::move(request)); }),
      pools_(
          make_pool_config(index, environment.startup), random_,
          [this](ingest::IngestRequest request) {
            batcher_.handle_request(loop_.get_time(), std::move(request));
          },
          std::bind_front(&IngestShard::route_output, this)),
      task_(loop.add_task(*this)) {}

void IngestShard::connect_shard(IngestShard& other) {
  channels_.emplace_back(loop_, other.loop_, std::bind_front(&IngestShard::handle_message, &other));
}

void IngestShard::route_input(upload::SessionInput input) {
  if (channels_.size() == 1) return pools_.handle_input(std::move(input));
  if (auto* start = std::get_if<upload::SessionStart>(&input.body)) {
    const ShardDirectory::Assignment assignment = directory_.add_session(start->truck, index_);
    trucks_[input.session_id] = assignment.entry;
    start->other_session_count = assignment.other_session_count;
  }
  const auto truck = trucks_.find(input.session_id);
  if (truck == trucks_.end()) return;
  const std::uint32_t shard_index = truck->second->second.shard_index;
  if (std::holds_alternative<upload::SessionEnd>(input.body)) {
    ended_sessions_.emplace_back(loop_.get_time() + kAssignmentLingerTime,
                                 trucks_.extract(truck).mapped());
  }
  if (shard_index == index_) return pools_.handle_input(std::move(input));
  channels_[shard_index].send(std::move(input));
}

void IngestShard::route_output(upload::SessionOutput output) {
  const std::size_t shard_index = output.session_id >> upload::kSessionShardShift;
  if (shard_index == index_) return sessions_.handle_output(output);
  channels_[shard_index].send(std::move(output));
}

void IngestShard::handle_message(Message message) {
  if (auto* input = std::get_if<upload::SessionInput>(&message)) {
    return pools_.handle_input(std::move(*input));
  }
  sessions_.handle_output(std::get<upload::SessionOutput>(message));
}

void IngestShard::handle_reply(ingest::IngestReply reply) {
  batcher_.observe_reply(reply);
  pools_.handle_reply(std::move(reply));
}

void IngestShard::flush_messages() {
  pools_.process(loop_.get_time());
  batcher_.process(kNever);
  requests_.flush();
  for (runtime::Channel<Message>& channel : channels_) channel.flush();
}

void IngestShard::apply_memory_plan(TimePoint now) {
  memory_plan_time_ = now + kMemoryPlanInterval;
  const MemoryPlan plan =
      plan_memory(startup_, endpoint_.get_connection_count(), endpoint_.get_subflow_count());
  endpoint_.set_memory_limit(plan.receive_bytes);
  pools_.set_memory_limits(plan.admitted_pool_count, plan.reassembly_bytes);
  pools_.end_spare_sessions(now, plan.excess_session_count);
  sessions_.end_waiting_handshakes(plan.excess_handshake_count);
}

// The sessions run twice, so that a range and its receipt take one turn.
void IngestShard::process(TimePoint now) {
  if (now >= memory_plan_time_) apply_memory_plan(now);
  if (const auto delay = endpoint_.take_input_delay()) pools_.record_input_delay(*delay);
  if (const auto sample = endpoint_.take_input_sample()) pools_.record_input_sample(*sample);
  sessions_.process(now);
  pools_.process(now);
  batcher_.set_overloaded(pools_.is_overloaded());
  batcher_.process(now);
  sessions_.process(now);
  for (; !ended_sessions_.empty() && ended_sessions_.front().first <= now;
       ended_sessions_.pop_front()) {
    directory_.remove_session(*ended_sessions_.front().second);
  }
}

TimePoint IngestShard::get_next_deadline() const {
  return std::min({sessions_.get_next_deadline(), pools_.get_next_deadline(),
                   batcher_.get_next_deadline(),
                   ended_sessions_.empty() ? kNever : ended_sessions_.front().first});
}

}  // namespace haul::server
