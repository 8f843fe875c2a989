#include "server/cluster/context.h"

namespace haul::cluster {

void Operation::start_timer(Duration delay) {
  stop_timer();
  deadline_ = context_.now + delay;
  context_.timers_.emplace(deadline_, id_);
}

void Operation::stop_timer() {
  if (is_timer_running()) context_.timers_.erase({std::exchange(deadline_, kNever), id_});
}

void Operation::finish() {
  stop_timer();
  auto entry = context_.operations_.extract(id_);
  if (entry) context_.finished_operations_.push_back(std::move(entry.mapped()));
}

Context::Context(NodeConfig node_config, storage::Store& local_store, RandomSource& random_source,
                 TimePoint start_time, MessageRouter router)
    : config(std::move(node_config)),
      self(compute_server_id(config.name)),
      incarnation(random_source.draw_u64() | 1),
      store(local_store),
      random(random_source),
      now(start_time),
      router_(std::move(router)),
      last_operation_id_(random_source.draw_u64() >> 1) {}

void Context::send_message(ServerId recipient, OperationId operation_id, MessageBody body) {
  router_(recipient, {.incarnation = incarnation,
                      .map_version = get_map_version(),
                      .map_fingerprint = placement ? placement->get_fingerprint() : 0,
                      .operation_id = operation_id,
                      .is_rebuilding = store.get_unavailability().has_value(),
                      .body = std::move(body)});
}

std::uint64_t Context::get_map_version() const {
  return placement ? placement->get_map().version : 0;
}

void Context::run_events() {
  while (!events_.empty()) {
    for (Event& event : std::exchange(events_, {})) event();
  }
  while (!timers_.empty() && timers_.begin()->first <= now) {
    Operation& operation = *operations_.at(timers_.begin()->second);
    operation.stop_timer();
    operation.handle_timeout();
  }
  finished_operations_.clear();
}

TimePoint Context::get_next_deadline() const {
  if (!events_.empty()) return now;
  return timers_.empty() ? kNever : timers_.begin()->first;
}

OperationId Context::start_operation(std::unique_ptr<Operation> operation) {
  Operation& started = *operation;
  const OperationId id = started.id_ = ++last_operation_id_;
  operations_.emplace(id, std::move(operation));
  if (placement) {
    started.send_requests();
  } else {
    started.start_timer(config.operation_timeout);
  }
  return id;
}

void Context::restart_operations() {
  std::vector<OperationId> ids;
  ids.reserve(operations_.size());
  for (const auto& entry : operations_) ids.push_back(entry.first);
  for (const OperationId id : ids) {
    if (Operation* operation = find_operation(id)) operation->send_requests();
  }
}

Error Context::make_unavailable_error(std::string_view cause) {
  ++counters.unavailable_count;
  return {ErrorCause::kUnavailable,
          fmt::format("unavailable on server {}: {}", config.name,
                      placement ? cause : "it has not received the cluster map")};
}

}  // namespace haul::cluster
