#include "transport/mptcp/testing/script.h"

#include "tools/emulator/addresses.h"
#include "transport/wire/checksum.h"

namespace haul::mptcp::testing {
namespace {

constexpr std::uint32_t kPeerInitialSequence = 0xffff'ff00;
constexpr std::uint32_t kPeerNonce = 7;

SocketAddress get_script_server_address() { return {emulator::get_server_address(), 7400}; }

}  // namespace

void ScriptTest::establish_opener(std::size_t path_count, bool offers_sack) {
  std::vector<NetworkInterface> interfaces;
  for (InterfaceId index = 0; index < path_count; ++index) {
    interfaces.push_back({index, "link", emulator::get_client_address(index)});
  }
  endpoint_.set_interfaces(interfaces);
  stream_ = endpoint_.connect(now_, {get_script_server_address()});
  advance_time(30ms);
  wire::MpCapable option = make_mp_capable();
  option.sender_key = peer_key_.value;
  inject_segment(
      0, {.flags = wire::kSyn | wire::kAck,
          .options = {.mss = 1460, .is_sack_permitted = offers_sack, .mp_capable = option}});
  endpoint_key_ = derive_key(take_last_output(0).options.mp_capable.value().sender_key.value());
  for (auto& [index, path] : paths_) path.output.clear();
}

void ScriptTest::confirm_opener() {
  write_text("first");
  advance_time(30ms);
  inject_segment(0, {.options = make_data_ack(5)});
  take_output(0);
}

void ScriptTest::answer_join(std::size_t path_index) {
  const std::uint32_t nonce = take_last_output(path_index).options.mp_join_syn.value().nonce;
  advance_time(30ms);
  const wire::MpJoinSynAck option{.truncated_hmac = compute_syn_ack_hmac(
                                      {peer_key_.value, kPeerNonce}, {endpoint_key_.value, nonce}),
                                  .nonce = kPeerNonce};
  inject_segment(path_index,
                 {.flags = wire::kSyn | wire::kAck, .options = {.mp_join_syn_ack = option}});
}

ScriptTest::Output ScriptTest::send_syn(std::size_t path_index, const wire::Options& options) {
  if (!std::exchange(is_listening_, true)) {
    endpoint_.listen({{get_script_server_address()}},
                     [this](TimePoint, StreamPtr stream) { stream_ = std::move(stream); });
  }
  paths_[path_index] = {get_script_server_address(),
                        {emulator::get_client_address(path_index), 5000}};
  inject_segment(path_index, {.flags = wire::kSyn, .options = options});
  advance_time(30ms);
  return take_last_output(path_index);
}

void ScriptTest::establish_listener() {
  wire::MpCapable option = make_mp_capable();
  option.receiver_key = send_syn(0, {.mp_capable = option}).options.mp_capable.value().sender_key;
  option.sender_key = peer_key_.value;
  endpoint_key_ = derive_key(option.receiver_key.value());
  inject_segment(0, {.options = {.mp_capable = option}});
}

void ScriptTest::join_listener(std::size_t path_index, bool is_backup) {
  const wire::MpJoinSyn option{is_backup, static_cast<std::uint8_t>(path_index),
                               endpoint_key_.token, kPeerNonce};
  const std::uint32_t nonce =
      send_syn(path_index, {.mp_join_syn = option}).options.mp_join_syn_ack.value().nonce;
  inject_segment(path_index,
                 {.options = {.mp_join_ack = compute_join_ack({peer_key_.value, kPeerNonce},
                                                              {endpoint_key_.value, nonce})}});
  take_output(path_index);
}

void ScriptTest::inject_segment(std::size_t path_index, const Input& input) {
  Path& path = paths_.at(path_index);
  const std::uint32_t sequence = input.sequence.value_or(path.peer_sequence);
  wire::Segment segment{
      .source = path.peer_address,
      .destination = path.endpoint_address,
      .sequence = kPeerInitialSequence + sequence,
      .ack = path.endpoint_initial_sequence + input.ack.value_or(path.endpoint_sequence),
      .flags = input.flags,
      .window = UINT16_MAX,
      .options = input.options,
      .payload = to_bytes(input.payload)};
  for (wire::SackBlock& block : segment.options.sack_blocks) {
    block.begin += path.endpoint_initial_sequence;
    block.end += path.endpoint_initial_sequence;
  }
  segment.options.timestamps.emplace().value =
      now_.time_since_epoch() / 1ms + input.timestamp_shift;
  if (input.echoes_syn) segment.options.timestamps->echo = path.syn_timestamp;
  if (sequence == path.peer_sequence) {
    path.peer_sequence +=
        input.payload.size() + (segment.has_flag(wire::kSyn | wire::kFin) ? 1 : 0);
  }
  endpoint_.handle_packet(now_, {.interface_id = static_cast<InterfaceId>(path_index)},
                          wire::build_packet(segment));
  advance_time(0s);
}

void ScriptTest::advance_time(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (endpoint_.get_next_deadline() <= end_time) {
    now_ = std::max(now_, endpoint_.get_next_deadline());
    endpoint_.dispatch_events(now_);
    endpoint_.transmit(now_, *this);
  }
  now_ = end_time;
}

void ScriptTest::write_text(std::string_view text) {
  stream_->write(to_bytes(text));
  advance_time(0s);
}

std::string ScriptTest::read_text() {
  std::string text;
  while (stream_->get_readable_size() > 0) {
    text += to_string_view(stream_->peek(0));
    stream_->consume(stream_->peek(0).size());
  }
  return text;
}

std::vector<ScriptTest::Output> ScriptTest::take_output(std::size_t path_index) {
  return std::exchange(paths_[path_index].output, {});
}

ScriptTest::Output ScriptTest::take_last_output(std::size_t path_index) {
  const std::vector<Output> output = take_output(path_index);
  return output.at(output.size() - 1);
}

wire::Options ScriptTest::make_data_ack(std::uint64_t data_offset) const {
  return {.dss = wire::Dss{endpoint_key_.encode_offset(DataOffset(data_offset), false)}};
}

ScriptTest::Input ScriptTest::make_data(std::uint64_t data_offset, std::uint32_t sequence,
                                        std::string_view payload, bool has_data_fin) const {
  Input input{.sequence = sequence, .payload = payload, .options = make_data_ack(0)};
  const wire::WireDataSequence data_sequence =
      peer_key_.encode_offset(DataOffset(data_offset), true);
  const std::uint16_t length = payload.size() + (has_data_fin ? 1 : 0);
  const std::uint16_t checksum = wire::compute_dss_checksum(data_sequence.value, sequence, length,
                                                            wire::compute_sum(to_bytes(payload)));
  input.options.dss->mapping = {data_sequence, sequence, length, checksum, has_data_fin};
  return input;
}

MutableBytes ScriptTest::reserve_packet(const Route& route, std::size_t size) {
  HAUL_CHECK(size <= 1500);
  sending_path_index_ = route.interface_id;
  packet_.resize(size);
  return packet_;
}

void ScriptTest::commit_packet() {
  Path& path = paths_[sending_path_index_];
  Output output;
  HAUL_CHECK(wire::parse_packet(packet_, wire::ChecksumMode::kVerify, output) ==
             wire::ParseStatus::kOk);
  output.text = to_string_view(std::exchange(output.payload, {}));
  if (output.flags == wire::kSyn) path = {output.source, output.destination, 0, 0, 0, path.output};
  if (output.has_flag(wire::kSyn)) {
    path.endpoint_initial_sequence = output.sequence;
    path.syn_timestamp = output.options.timestamps.value().value;
  }
  output.sequence -= path.endpoint_initial_sequence;
  output.ack -= kPeerInitialSequence;
  if (output.sequence == path.endpoint_sequence) {
    path.endpoint_sequence +=
        output.text.size() + (output.has_flag(wire::kSyn | wire::kFin) ? 1 : 0);
  }
  path.output.push_back(output);
}

}  // namespace haul::mptcp::testing
