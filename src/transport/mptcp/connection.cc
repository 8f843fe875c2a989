#include "transport/mptcp/connection.h"

#include <algorithm>

#include "base/prefetch.h"
#include "transport/mptcp/path_manager.h"
#include "transport/mptcp/segment_processor.h"
#include "transport/mptcp/subflow_monitor.h"
#include "transport/mptcp/subflow_status.h"
#include "transport/mptcp/transmitter.h"

namespace haul::mptcp {
namespace {

// A listener sends little, so it uses the algorithm with the smallest state.
constexpr std::string_view kListenerAlgorithm = "lia";
constexpr Duration kIdleAge = 2s;
constexpr Duration kIdleRetryInterval = 1s;
constexpr Duration kReleaseLinger = 5s;
constexpr Duration kCloseLinger = 1s;

FlowKey get_flow_key(const Subflow& subflow) {
  const tcp::Offer& offer = subflow.flow.get_parameters().offer;
  return {offer.local, offer.remote, subflow.identity.route.peer_scope};
}

}  // namespace

Connection::Connection(TimePoint now, Context& context, const StreamConfig& config,
                       const Key& local_key, bool is_opener)
    : context_(context),
      last_receive_time_(now),
      protocol_(context, config, local_key, is_opener),
      serial_(context.next_connection_serial++) {}

Connection::Connection(TimePoint now, Context& context, const StreamConfig& config,
                       const Key& local_key)
    : Connection(now, context, config, local_key, false) {}

Connection::Connection(TimePoint now, Context& context, ConnectOptions options)
    : Connection(now, context, options.stream, derive_key(context.random.draw_u64()), true) {
  congestion_group_ = std::move(options.congestion_group);
  // Spreads the keepalives of trucks that connected together.
  protocol_.config.keepalive_interval = from_seconds(
      to_seconds(protocol_.config.keepalive_interval) * (1 - context.random.draw_fraction() / 5));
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
    protocol_.remote_key = derive_key(*remote_key);
    if (!is_opener()) context_.tokens.emplace(protocol_.local_key.token, this);
  } else {
    protocol_.fallback.handle_plain_handshake();
  }
  first_local_address_ = parameters.offer.local;
  Subflow& subflow = add_subflow(now, parameters, identity);
  state_ = StreamState::kEstablished;
  return subflow;
}

Subflow& Connection::add_subflow(TimePoint now, tcp::Parameters parameters,
                                 const SubflowIdentity& identity) {
  const bool is_join = state_ == StreamState::kEstablished;
  HAUL_CHECK(is_open() && !(is_join && protocol_.fallback.has_fallen_back()));
  parameters.timer_resolution = context_.config.timer_resolution;
  Subflow& subflow = *protocol_.subflows.emplace_back(std::make_unique<Subflow>(
      now, parameters, identity, !protocol_.fallback.has_fallen_back(), *congestion_group_));
  context_.flows[get_flow_key(subflow)] = {this, &subflow};
  ++context_.subflow_count;
  const NetworkInterface* interface = context_.find_interface(identity.route.interface_id);
  subflow.has_segmentation_offload = interface != nullptr && interface->has_segmentation_offload;
  if (is_join) {
    protocol_.fallback.confirm();
    // The listener can still fall back until it has the third ACK.
    if (!is_opener()) record_join();
  }
  // On an idle connection, a join needs none of the early keepalives that follow data.
  if (is_join && now - last_write_time_ > kIdleAge) {
    subflow.liveness.record_data(now - protocol_.config.keepalive_interval);
  }
  last_receive_time_ = now;
  request_turn();
  raise_event();
  return subflow;
}

void Connection::set_congestion_group(TimePoint now,
                                      const std::shared_ptr<congestion::Group>& group) {
  for (const auto& subflow : protocol_.subflows) {
    tcp::Sender& sender = subflow->get_sender();
    sender.set_controller(
        group->create_controller(now, {.interface_id = subflow->identity.route.interface_id,
                                       .mss = sender.get_mss(),
                                       .handshake_rtt = sender.get_rtt().get_smoothed()}));
  }
  congestion_group_ = group;
  request_turn();
}

bool Connection::accepts_joins() const {
  const Subflows& subflows = protocol_.subflows;
  return !protocol_.fallback.has_fallen_back() &&
         (!protocol_.fallback.can_start() || subflows.empty() ||
          subflows.front()->options_missing_time == kNever);
}

void Connection::record_join() {
  protocol_.fallback.handle_join();
  for (const auto& subflow : protocol_.subflows) subflow->multipath_ack_offset = UINT64_MAX;
}

void Connection::complete_join(TimePoint now, Subflow& subflow) {
  record_join();
  subflow.state = SubflowState::kOpen;
  subflow.join.reset();
  subflow.liveness.record_answer(now);
  ++context_.counters[Counter::kJoinsCompleted];
  path_manager_->handle_join_completed(subflow);
  // Late data goes first, since the rest of the subflow's first flight may overflow its queue.
  protocol_.sender.get_reinjector().check_data(
      now, protocol_.sender.get_unacked_range(), protocol_.subflows,
      select_usable_subflows(protocol_.subflows, is_opener()), nullptr);
  raise_event();
}

bool Connection::reserve_subflow_slot(TimePoint now, std::size_t max_count) {
  return SubflowMonitor(now, *this, protocol_).reserve_subflow_slot(max_count);
}

void Connection::close_subflow(Subflow& subflow, CloseCause cause) {
  const SubflowState prior_state = std::exchange(subflow.state, SubflowState::kClosed);
  if (prior_state == SubflowState::kClosed) return;
  context_.flows.erase(get_flow_key(subflow));
  --context_.subflow_count;
  request_turn();
  if (prior_state != SubflowState::kLastAck) handle_subflow_loss(subflow, cause);
}

void Connection::finish_subflow(Subflow& subflow) {
  if (subflow.has_ended()) return;
  ++context_.counters[Counter::kSubflowFinsReceived];
  subflow.state = SubflowState::kLastAck;
  handle_subflow_loss(subflow, CloseCause::kFailed);
  subflow.get_sender().enqueue_fin();
  request_turn();
}

void Connection::handle_subflow_loss(const Subflow& subflow, CloseCause cause) {
  if (is_opener()) path_manager_->handle_subflow_closed(subflow, cause);
  if (state_ != StreamState::kEstablished) return;
  raise_event();
  if (!protocol_.fallback.can_rejoin()) {
    fail(cause == CloseCause::kRewrites ? StreamFailure::kChecksumFailure : StreamFailure::kReset);
    return;
  }
  protocol_.sender.get_reinjector().handle_subflow_closed(
      subflow, cause == CloseCause::kStripsOptions || cause == CloseCause::kRewrites);
  // The RST may not reach the peer, which would count the subflow against its limit.
  if (is_opener())
    protocol_.address_signals.enqueue_remove_address(subflow.identity.local_address_id);
}

void Connection::reset_subflow(Subflow& subflow, const SubflowReset& reset) {
  if (subflow.state == SubflowState::kClosed) return;
  ++context_.counters[reset.counter];
  wire::Segment segment = subflow.flow.make_reset();
  if (!protocol_.fallback.is_plain()) {
    segment.options.mp_tcp_reset = {.is_transient = reset.cause == CloseCause::kLocal,
                                    .reason = reset.reason};
    segment.options.mp_fail_data_sequence = reset.failed_data_sequence;
  }
  context_.enqueue_control_segment(subflow.identity.route, segment);
  close_subflow(subflow, reset.cause);
}

void Connection::fall_back(TimePoint now, Subflow& subflow, Counter cause) {
  HAUL_CHECK(&subflow == protocol_.subflows.front().get() && subflow.totals.reinjected_bytes == 0);
  ++context_.counters[cause];
  if (is_opener()) path_manager_->cancel_joins();
  for (const auto& other : protocol_.subflows) {
    if (other->join) reset_subflow(*other, {CloseCause::kLocal, Counter::kResetReplaced});
  }
  if (cause == Counter::kFallbackInfiniteMapping) {
    protocol_.fallback.handle_infinite_mapping();
  } else {
    protocol_.fallback.start(now, protocol_.sender.get_sent_offset());
    subflow.flow.get_receiver().request_ack();
  }
  subflow.options_missing_time = kNever;
  protocol_.sender.handle_plain_ack(protocol_.subflows);
  if (!protocol_.receiver.deliver_unmapped_data(subflow)) fail(StreamFailure::kProtocolError);
  request_turn();
  raise_event();
}

void Connection::announce_address(std::uint8_t address_id, const IpAddress& ip,
                                  std::optional<std::uint16_t> port) {
  wire::AddAddress option{.address_id = address_id, .address = ip, .port = port};
  option.truncated_hmac =
      compute_add_address_hmac(protocol_.local_key.value, protocol_.remote_key.value, option);
  protocol_.address_signals.enqueue_add_address(option);
}

void Connection::fail(StreamFailure failure) {
  if (is_open()) {
    state_ = StreamState::kFailed;
    failure_ = failure;
    raise_event();
  }
  stop_joins();
  for (const auto& subflow : protocol_.subflows) {
    if (subflow->state == SubflowState::kClosed) continue;
    wire::Segment reset = subflow->flow.make_reset();
    if (!protocol_.fallback.is_plain() && state_ == StreamState::kFailed)
      reset.options.mp_fastclose_key = protocol_.remote_key.value;
    context_.enqueue_control_segment(subflow->identity.route, reset);
    close_subflow(*subflow, CloseCause::kLocal);
  }
  request_turn();
}

std::size_t Connection::get_incomplete_data_size() const {
  const std::size_t threshold = protocol_.receiver.get_read_threshold();  // 0 if unknown.
  if (!is_open() || get_readable_size() >= (threshold > 0 ? threshold : kChunkSize)) return 0;
  std::size_t size = protocol_.receiver.get_buffer().get_held_size();
  for (const auto& subflow : protocol_.subflows) {
    if (subflow->assembler) size += subflow->assembler->get_charged_size();
  }
  return size;
}

void Connection::stop_joins() {
  if (is_opener()) path_manager_->cancel_attempts();
  const auto entry = context_.tokens.find(protocol_.local_key.token);
  if (entry != context_.tokens.end() && entry->second == this) context_.tokens.erase(entry);
}

void Connection::handle_segment(TimePoint now, Subflow* subflow, const Route& route,
                                const wire::Segment& segment) {
  if (subflow == nullptr) {
    request_turn();
    path_manager_->handle_handshake_reply(now, route, segment);
    return;
  }
  if (!affects_only_receiver(*subflow, segment)) request_turn();
  if (SegmentProcessor(now, *this, protocol_, *subflow, segment).process_segment()) {
    last_receive_time_ = now;
    if (!segment.payload.empty()) last_payload_time_ = now;
    // The next hop of a listener's replies can change, as when a router fails over.
    if (!is_opener()) subflow->identity.route = route;
    if (is_opener()) record_peer_load(now, segment);
  }
  if (subflow->options_missing_time != kNever) request_turn();
  if (is_turn_requested_) return;
  const TimePoint ack_deadline = subflow->flow.get_receiver().get_ack_deadline();
  ack_deadline <= now ? request_ack_turn() : context_.timers.arm(*this, now, ack_deadline);
}

void Connection::record_peer_load(TimePoint now, const wire::Segment& segment) {
  path_manager_->get_backoff().record_mark(now, segment.urgent_pointer);
}

TimePoint Connection::update_retry_interval(TimePoint now) {
  const Duration interval = is_opener() ? path_manager_->get_backoff().get_interval(now)
                                        : context_.overload.get_interval();
  // The key is random, so connections that were told together do not retry together.
  const int jitter_percent = 75 + static_cast<int>(protocol_.local_key.token % 50);
  protocol_.retry_interval =
      std::max(interval, protocol_.is_idle ? kIdleRetryInterval : 0s) * jitter_percent / 100;
  return interval > 0s && is_opener() ? path_manager_->get_backoff().get_end_time() : kNever;
}

// True for nearly every segment on a server, where a full turn would touch all subflows and miss
// the cache on each. Such a segment can only postpone the deadlines other than its ACK's.
bool Connection::affects_only_receiver(const Subflow& subflow, const wire::Segment& segment) const {
  const wire::Options& options = segment.options;
  const bool has_data_fin =
      options.dss && options.dss->mapping && options.dss->mapping->has_data_fin;
  return !is_opener() && !protocol_.sender.is_write_closed() && !is_released_ &&
         (protocol_.fallback.is_confirmed() || protocol_.fallback.has_fallen_back()) &&
         (segment.flags & ~wire::kPsh) == wire::kAck && !options.has_signal() && !has_data_fin &&
         subflow.is_working() && !has_unsent_data_ && !subflow.flow.affects_sender(segment);
}

void Connection::prefetch_subflows() const {
  for (const auto& subflow : protocol_.subflows) prefetch_object(*subflow);
}

void Connection::run_turn(TimePoint now, PacketSink& sink) {
  Transmitter transmitter(now, protocol_, sink);
  if (full_turn_deadline_ <= now) {
    run_full_turn(now, transmitter);
  } else {
    is_turn_requested_ = false;
  }
  // The timer of an ACK that has been sent would cost a listener another turn.
  if (!is_opener()) context_.timers.cancel(*this);
  context_.timers.arm(*this, now, std::min(full_turn_deadline_, transmitter.transmit_acks()));
}

void Connection::run_full_turn(TimePoint now, Transmitter& transmitter) {
  const TimePoint backoff_end_time = update_retry_interval(now);
  expire_timers(now);
  TimePoint deadline = is_opener() && is_open() ? path_manager_->manage_paths(now) : kNever;
  advance_close(now);
  close_finished_subflows(transmitter);
  std::erase_if(protocol_.subflows,
                [](const auto& subflow) { return subflow->state == SubflowState::kClosed; });
  HAUL_CHECK(!protocol_.fallback.has_fallen_back() || protocol_.subflows.size() <= 1);
  is_turn_requested_ = false;

  const bool is_established = state_ == StreamState::kEstablished;
  const SubflowSelection usable = select_usable_subflows(protocol_.subflows, is_opener());
  const TimePoint transmit_deadline = transmitter.transmit_all(usable, is_established);
  if (transmit_deadline == TimePoint::min()) request_turn();
  deadline = std::min({deadline, transmit_deadline, linger_deadline_, backoff_end_time,
                       is_established ? get_idle_deadline() : kNever});
  full_turn_deadline_ = is_turn_requested_ ? now : deadline;

  DataSender& sender = protocol_.sender;
  if (sender.poll_writable(usable)) raise_event();
  if (sender.get_acked_offset() < sender.get_written_offset()) last_write_time_ = now;
  has_unsent_data_ = sender.get_sent_offset() < sender.get_written_offset();
}

// The peer is not expected to send before the next keepalive, whose interval grows after data.
TimePoint Connection::get_idle_deadline() const {
  const Duration idle_time = last_receive_time_ - std::max(last_payload_time_, last_write_time_);
  return last_receive_time_ + protocol_.config.idle_timeout +
         std::min(std::max(idle_time, kMinKeepaliveInterval), protocol_.config.keepalive_interval);
}

void Connection::expire_timers(TimePoint now) {
  if (state_ == StreamState::kEstablished && get_idle_deadline() <= now) {
    ++context_.counters[Counter::kIdleTimeouts];
    fail(StreamFailure::kIdleTimeout);
  }
  if (linger_deadline_ <= now) {
    linger_deadline_ = kNever;
    fail(StreamFailure::kReset);
  }
  for (const auto& subflow : protocol_.subflows) {
    if (subflow->state != SubflowState::kClosed)
      SubflowMonitor(now, *this, protocol_).expire_timers(*subflow);
  }
}

void Connection::advance_close(TimePoint now) {
  if (is_released_ && is_open()) {
    consume(get_readable_size());
    linger_deadline_ = std::min(linger_deadline_, now + kReleaseLinger);
  }
  DataSender& sender = protocol_.sender;
  if (state_ != StreamState::kEstablished || !sender.is_write_closed()) return;
  if (protocol_.fallback.is_confirmed()) {
    sender.schedule_fin(now);
  } else if (protocol_.fallback.has_fallen_back() &&
             sender.get_sent_offset() == sender.get_written_offset()) {
    protocol_.subflows.front()->get_sender().enqueue_fin();
  }
  if (!sender.is_fin_acked() || !has_peer_finished()) return;
  state_ = StreamState::kClosed;
  linger_deadline_ = now + kCloseLinger;
  stop_joins();
  raise_event();
  for (const auto& subflow : protocol_.subflows) {
    if (subflow->join) {
      reset_subflow(*subflow, {CloseCause::kLocal, Counter::kResetReplaced});
    } else {
      subflow->get_sender().enqueue_fin();
    }
  }
}

void Connection::close_finished_subflows(Transmitter& transmitter) {
  for (const auto& subflow : protocol_.subflows) {
    if (!subflow->get_sender().is_fin_acked() || !subflow->flow.get_receiver().has_fin()) continue;
    transmitter.transmit_acks();
    close_subflow(*subflow, CloseCause::kLocal);
  }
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
  return is_released_ && !is_open() && protocol_.subflows.empty() && !is_event_raised_ &&
         !is_turn_requested_;
}

void Connection::set_observer(StreamObserver* observer) {
  observer_ = observer;
  raise_event();
}

StreamStatus Connection::get_offsets() const {
  return {.is_multipath = protocol_.remote_key.value != 0 && !protocol_.fallback.has_fallen_back(),
          .remote_token = protocol_.remote_key.token,
          .written_offset = protocol_.sender.get_written_offset().value,
          .sent_offset = protocol_.sender.get_sent_offset().value,
          .acked_offset = protocol_.sender.get_acked_offset().value,
          .received_offset = protocol_.receiver.get_buffer().get_received_offset(),
          .read_offset = protocol_.receiver.get_buffer().get_read_offset()};
}

StreamStatus Connection::get_status() const {
  StreamStatus status = get_offsets();
  if (is_opener()) {
    status.overload_end_time = path_manager_->get_backoff().get_end_time();
    status.paths = path_manager_->get_path_statuses();
  }
  for (const auto& subflow : protocol_.subflows) {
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
  return is_open() && !protocol_.sender.is_write_closed() ? protocol_.sender.get_write_capacity()
                                                          : 0;
}

void Connection::write(Bytes data) {
  if (!is_open() || protocol_.sender.is_write_closed()) return;
  protocol_.sender.write(data);
  request_turn();
}

void Connection::close_write() {
  protocol_.sender.close_write();
  request_turn();
}

void Connection::consume(std::size_t size) {
  protocol_.receiver.consume(size);
  request_window_update();
}

void Connection::set_receive_limit(std::optional<std::uint32_t> size) {
  protocol_.receiver.set_receive_limit(size.value_or(UINT32_MAX));
  request_window_update();
}

void Connection::request_window_update() {
  if (!protocol_.receiver.get_buffer().is_window_update_due()) return;
  for (const auto& subflow : protocol_.subflows) {
    if (subflow->is_working()) subflow->flow.get_receiver().request_ack();
  }
  request_ack_turn();
}

void Connection::abort() { fail(StreamFailure::kReset); }

void Connection::set_interface_policy(InterfacePolicy policy) {
  if (is_opener()) path_manager_->set_policy(std::move(policy));
  request_turn();
}

void Connection::set_idle(bool is_idle) {
  if (std::exchange(protocol_.is_idle, is_idle) != is_idle) request_turn();
}

void Connection::request_ack() {
  for (const auto& subflow : protocol_.subflows) subflow->flow.get_receiver().request_ack();
  request_turn();
}

void Connection::replace_subflow(InterfaceId interface_id) {
  if (!is_opener() || !protocol_.fallback.is_confirmed()) return;
  for (const auto& subflow : protocol_.subflows) {
    if (subflow->identity.route.interface_id != interface_id) continue;
    reset_subflow(*subflow, {CloseCause::kLocal, Counter::kResetReplaced});
  }
}

void Connection::set_interface_yielded(InterfaceId interface_id, bool is_yielded) {
  for (const auto& subflow : protocol_.subflows) {
    if (subflow->identity.route.interface_id != interface_id) continue;
    if (std::exchange(subflow->is_yielded, is_yielded) != is_yielded) request_turn();
  }
}

void Connection::set_probe_interval(Duration interval) {
  if (is_opener()) path_manager_->get_path_set().set_probe_interval(interval);
  request_turn();
}

void Connection::resume_handshake() {
  if (is_opener()) path_manager_->resume_handshake();
  request_turn();
}

void Connection::release() {
  observer_ = nullptr;
  is_released_ = true;
  if (is_open() && !protocol_.sender.is_write_closed()) abort();
  request_turn();
}

}  // namespace haul::mptcp
