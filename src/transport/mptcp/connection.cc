#include "transport/mptcp/connection.h"

#include <algorithm>

#include "transport/mptcp/path_manager.h"

namespace haul::mptcp {
namespace {

// A listener sends little, so it uses the algorithm with the smallest state.
constexpr std::string_view kListenerAlgorithm = "lia";
// An opener that is alive sends at least two keepalives in this time.
constexpr Duration kStaleSubflowAge = 35s;
constexpr Duration kIdleAge = 2s;

FlowKey get_flow_key(const Subflow& subflow) {
  const tcp::Offer& offer = subflow.flow.get_parameters().offer;
  return {offer.local, offer.remote, subflow.identity.route.peer_scope};
}

}  // namespace

Connection::Connection(TimePoint now, Context& context, const StreamConfig& config,
                       const Key& local_key)
    : context_(context),
      mode_(SendMode::kContiguous),
      last_receive_time_(now),
      local_key_(local_key),
      config_(config),
      receive_buffer_(config.receive_buffer_size, context.memory),
      sender_(config_, local_key.first_data_sequence),
      serial_(context.next_connection_serial++) {}

Connection::Connection(TimePoint now, Context& context, ConnectOptions options)
    : Connection(now, context, options.stream, derive_key(context.random.draw_u64())) {
  mode_ = SendMode::kFirstMapping;
  congestion_group_ = std::move(options.congestion_group);
  // Spreads the keepalives of trucks that connected together.
  config_.keepalive_interval = from_seconds(to_seconds(config_.keepalive_interval) *
                                            (1 - context.random.draw_fraction() / 5));
  path_manager_ = std::make_unique<PathManager>(now, context, *this, std::move(options));
}

Connection::~Connection() { context_.timers.cancel(*this); }

Subflow& Connection::establish(TimePoint now, const tcp::Parameters& parameters,
                               const SubflowIdentity& identity,
                               std::optional<std::uint64_t> remote_key) {
  if (!congestion_group_) {
    congestion_group_ = *congestion::create_group(
        is_opener() ? congestion::kDefaultAlgorithm : kListenerAlgorithm, context_.random);
  }
  if (remote_key) {
    remote_key_ = derive_key(*remote_key);
    if (!is_opener()) context_.tokens.emplace(local_key_.token, this);
  } else {
    mode_ = SendMode::kFallback;
  }
  first_local_address_ = parameters.offer.local;
  Subflow& subflow = add_subflow(now, parameters, identity);
  state_ = StreamState::kEstablished;
  return subflow;
}

Subflow& Connection::add_subflow(TimePoint now, const tcp::Parameters& parameters,
                                 const SubflowIdentity& identity) {
  if (state_ == StreamState::kEstablished) {
    has_joined_ = true;
    mode_ = SendMode::kMultipath;
  }
  Subflow& subflow = *subflows_.emplace_back(
      std::make_unique<Subflow>(now, parameters, identity, !has_fallen_back(), *congestion_group_));
  context_.flows[get_flow_key(subflow)] = {this, &subflow};
  ++context_.subflow_count;
  // On an idle connection, a join needs none of the early keepalives that follow data.
  if (has_joined_ && now - last_write_time_ > kIdleAge) {
    subflow.liveness.record_data(now - config_.keepalive_interval);
  }
  last_receive_time_ = now;
  request_turn();
  raise_event();
  return subflow;
}

bool Connection::reserve_subflow_slot(TimePoint now, std::size_t max_count) {
  std::size_t open_count = 0;
  Subflow* dead_subflow = nullptr;
  for (const auto& subflow : subflows_) {
    if (subflow->state == SubflowState::kClosed) continue;
    ++open_count;
    if (subflow->liveness.is_silent() ||
        now - subflow->liveness.get_last_receive_time() > kStaleSubflowAge) {
      dead_subflow = subflow.get();
    }
  }
  if (open_count < max_count) return true;
  if (dead_subflow != nullptr) {
    reset_subflow(*dead_subflow, CloseCause::kLocal, Counter::kResetReplaced,
                  wire::ResetReason::kNoResources);
    return open_count == max_count;
  }
  // A subflow that fails this probe makes room for the opener's next attempt.
  for (const auto& subflow : subflows_) subflow->liveness.request_probe();
  request_turn();
  return false;
}

void Connection::detach_subflow(Subflow& subflow) {
  context_.flows.erase(get_flow_key(subflow));
  --context_.subflow_count;
  subflow.state = SubflowState::kClosed;
  request_turn();
}

void Connection::close_subflow(Subflow& subflow, CloseCause cause) {
  if (subflow.state == SubflowState::kClosed) return;
  detach_subflow(subflow);
  if (is_opener()) path_manager_->handle_subflow_closed(subflow, cause);
  if (state_ != StreamState::kEstablished) return;
  raise_event();
  // Only a multipath connection outlives its last subflow, and an opener needs a DATA_ACK to join.
  if (has_fallen_back() || mode_ == SendMode::kFirstMapping) {
    fail(cause == CloseCause::kRewrites ? StreamFailure::kChecksumFailure : StreamFailure::kReset);
    return;
  }
  sender_.get_reinjector().handle_subflow_closed(
      subflow, cause == CloseCause::kStripsOptions || cause == CloseCause::kRewrites);
  // The RST may not reach the peer, which would count the subflow against its limit.
  if (is_opener()) address_signals_.enqueue_remove_address(subflow.identity.local_address_id);
}

void Connection::reset_subflow(Subflow& subflow, CloseCause cause, Counter counter,
                               wire::ResetReason reason,
                               std::optional<std::uint64_t> failed_data_sequence) {
  if (subflow.state == SubflowState::kClosed) return;
  ++context_.counters[counter];
  wire::Segment reset = subflow.flow.make_reset();
  if (!has_fallen_back()) {
    reset.options.mp_tcp_reset = {.is_transient = cause == CloseCause::kLocal, .reason = reason};
    reset.options.mp_fail_data_sequence = failed_data_sequence;
  }
  context_.enqueue_control_segment(subflow.identity.route, reset);
  close_subflow(subflow, cause);
}

void Connection::announce_address(std::uint8_t address_id, const IpAddress& ip,
                                  std::optional<std::uint16_t> port) {
  wire::AddAddress option{.address_id = address_id, .address = ip, .port = port};
  option.truncated_hmac = compute_add_address_hmac(local_key_.value, remote_key_.value, option);
  address_signals_.enqueue_add_address(option);
}

void Connection::terminate(StreamFailure failure, bool sends_reset) {
  if (is_open()) {
    state_ = StreamState::kFailed;
    failure_ = failure;
    raise_event();
  }
  unregister_token();
  if (is_opener()) path_manager_->cancel_attempts();
  for (const auto& subflow : subflows_) {
    if (subflow->state == SubflowState::kClosed) continue;
    wire::Segment reset = subflow->flow.make_reset();
    if (!has_fallen_back() && state_ == StreamState::kFailed)
      reset.options.mp_fastclose_key = remote_key_.value;
    if (sends_reset) context_.enqueue_control_segment(subflow->identity.route, reset);
    close_subflow(*subflow, CloseCause::kLocal);
  }
  request_turn();
}

void Connection::fail(StreamFailure failure) { terminate(failure, true); }

void Connection::unregister_token() {
  const auto entry = context_.tokens.find(local_key_.token);
  if (entry != context_.tokens.end() && entry->second == this) context_.tokens.erase(entry);
}

bool Connection::has_working_subflow() const {
  return std::ranges::any_of(subflows_, [](const auto& subflow) { return subflow->is_working(); });
}

void Connection::handle_interface_change() {
  if (!is_opener()) return;
  path_manager_->invalidate_paths();
  request_turn();
}

void Connection::request_turn() {
  full_turn_deadline_ = TimePoint::min();
  request_ack_turn();
}

void Connection::request_ack_turn() {
  if (!std::exchange(is_turn_requested_, true)) context_.turn_queue.push_back(this);
}

void Connection::raise_event() {
  if (!is_released_ && !std::exchange(is_event_raised_, true)) context_.event_queue.push_back(this);
}

void Connection::dispatch_event(TimePoint now) {
  is_event_raised_ = false;
  if (observer_ != nullptr) observer_->handle_stream_event(now, *this);
  if (is_released_) request_turn();
}

bool Connection::can_be_destroyed() const {
  return is_released_ && !is_open() && subflows_.empty() && !is_event_raised_ &&
         !is_turn_requested_;
}

void Connection::set_observer(StreamObserver* observer) {
  observer_ = observer;
  raise_event();
}

void add_subflow_status(const Subflow& subflow, PathStatus& status) {
  const tcp::Sender& sender = subflow.get_sender();
  status.interface_id = subflow.identity.route.interface_id;
  status.local_address = subflow.flow.get_parameters().offer.local;
  status.remote_address = subflow.flow.get_parameters().offer.remote;
  status.smoothed_rtt = sender.get_rtt().get_smoothed();
  status.min_rtt = sender.get_rtt().get_minimum();
  status.congestion_window = sender.get_controller().get_window();
  status.bytes_in_flight = sender.get_bytes_in_flight();
  // A subflow that closes at once must not replace its predecessor's measurement with a guess.
  if (status.bandwidth_estimate == 0 || sender.get_delivered_bytes() > status.congestion_window) {
    status.bandwidth_estimate = sender.get_controller().get_bandwidth_estimate();
  }
  status.sent_bytes += subflow.totals.sent_bytes;
  status.delivered_bytes += sender.get_delivered_bytes();
  status.retransmitted_bytes += subflow.totals.retransmitted_bytes;
  status.reinjected_bytes += subflow.totals.reinjected_bytes;
  status.received_bytes += subflow.totals.received_bytes;
  status.last_receive_time =
      std::max(status.last_receive_time, std::optional(subflow.liveness.get_last_receive_time()));
}

StreamStatus Connection::get_status() const {
  StreamStatus status{.is_multipath = remote_key_.value != 0 && !has_fallen_back(),
                      .remote_token = remote_key_.token,
                      .written_offset = sender_.get_written_offset(),
                      .sent_offset = sender_.get_sent_offset(),
                      .acked_offset = sender_.get_acked_offset(),
                      .received_offset = receive_buffer_.get_received_offset(),
                      .read_offset = receive_buffer_.get_read_offset()};
  if (is_opener()) status.paths = path_manager_->get_path_statuses();
  for (const auto& subflow : subflows_) {
    if (subflow->state != SubflowState::kOpen) continue;
    ++status.subflow_count;
    if (is_opener()) continue;
    PathStatus& path = status.paths.emplace_back();
    path.state = subflow->is_working() ? PathState::kActive : PathState::kSilent;
    add_subflow_status(*subflow, path);
  }
  return status;
}

std::size_t Connection::get_write_capacity() const {
  return is_open() && !is_write_closed_ ? sender_.get_write_capacity() : 0;
}

void Connection::write(Bytes data) {
  if (!is_open() || is_write_closed_) return;
  sender_.write(data);
  request_turn();
}

void Connection::close_write() {
  is_write_closed_ = true;
  request_turn();
}

void Connection::consume(std::size_t size) {
  receive_buffer_.consume(size);
  if (config_.history_size > 0) {
    const std::uint64_t offset = receive_buffer_.get_read_offset();
    receive_history_.discard_below(offset - std::min<std::uint64_t>(offset, config_.history_size));
  }
  if (!receive_buffer_.is_window_update_due()) return;
  for (const auto& subflow : subflows_) {
    if (subflow->is_working()) subflow->flow.get_receiver().request_ack();
  }
  request_ack_turn();
}

void Connection::abort() { fail(StreamFailure::kReset); }

void Connection::set_interface_policy(InterfacePolicy policy) {
  if (is_opener()) path_manager_->set_policy(std::move(policy));
  request_turn();
}

void Connection::replace_subflow(InterfaceId interface_id) {
  if (!is_opener() || !is_confirmed()) return;
  for (const auto& subflow : subflows_) {
    if (subflow->identity.route.interface_id != interface_id) continue;
    reset_subflow(*subflow, CloseCause::kLocal, Counter::kResetReplaced,
                  wire::ResetReason::kUnspecified);
  }
}

void Connection::set_probe_interval(Duration interval) {
  if (is_opener()) path_manager_->set_probe_interval(interval);
  request_turn();
}

bool Connection::copy_sent_bytes(std::uint64_t offset, MutableBytes output) const {
  return sender_.copy_bytes(offset, output);
}

std::vector<InterfaceId> Connection::find_sending_interfaces(std::uint64_t offset,
                                                             std::size_t size) const {
  return sender_.get_history().find_interfaces({offset, offset + size});
}

std::vector<InterfaceId> Connection::find_receiving_interfaces(std::uint64_t offset,
                                                               std::size_t size) const {
  return receive_history_.find_interfaces({offset, offset + size});
}

void Connection::release() {
  observer_ = nullptr;
  is_released_ = true;
  if (is_open() && !is_write_closed_) abort();
  request_turn();
}

}  // namespace haul::mptcp
