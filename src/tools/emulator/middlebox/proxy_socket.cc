#include "tools/emulator/middlebox/proxy_socket.h"

#include <algorithm>

#include "tools/emulator/rate.h"

namespace haul::emulator {
namespace {

constexpr Duration kRetransmissionTimeout = 1s;
constexpr std::size_t kMtu = 1500;
constexpr std::size_t kMaxEarlyPacketCount = 8192;

}  // namespace

ProxySocket::ProxySocket(const FlowKey& flow, Direction direction, std::uint32_t initial_sequence,
                         const Config& config)
    : flow_(flow),
      direction_(direction),
      config_(config),
      unacknowledged_sequence_(initial_sequence) {}

ProxySocket::StreamData ProxySocket::receive_packet(const TcpPacket& packet,
                                                    std::size_t free_size) {
  if (packet.has_any_flag(wire::kSyn)) receive_syn(packet);
  if (!peer_initial_sequence_) return {};
  if (packet.has_any_flag(wire::kAck)) receive_ack(packet);
  return packet.has_any_flag(wire::kSyn) ? StreamData{} : receive_data(packet, free_size);
}

void ProxySocket::write_stream(const StreamData& data) {
  send_buffer_.insert(send_buffer_.end(), data.bytes.begin(), data.bytes.end());
  is_fin_queued_ |= data.is_end;
}

void ProxySocket::receive_syn(const TcpPacket& packet) {
  is_ack_due_ = true;
  if (!is_syn_acknowledged_) sent_size_ = 0;
  if (peer_initial_sequence_) return;
  peer_initial_sequence_ = packet.get_sequence();
  received_size_ = 1;
  const wire::Options options = packet.parse_options();
  peer_mss_ = std::clamp<std::size_t>(options.mss.value_or(peer_mss_), 1,
                                      kMtu - wire::get_base_header_size(flow_.client.ip.is_v4()));
  config_.offers_sack &= options.is_sack_permitted;
  if (options.window_scale) peer_window_shift_ = std::min<std::uint8_t>(*options.window_scale, 14);
}

void ProxySocket::receive_ack(const TcpPacket& packet) {
  const std::size_t size = packet.get_ack() - unacknowledged_sequence_;
  if (size > get_unacknowledged_size()) return;
  const int shift = packet.has_any_flag(wire::kSyn) ? 0 : peer_window_shift_.value_or(0);
  peer_window_ = std::size_t{packet.get_window()} << shift;
  timeout_count_ = 0;
  if (size == 0) {
    if (sent_size_ > 0 && packet.get_payload().empty()) ++duplicate_ack_count_;
    return;
  }
  const std::size_t stream_size = std::exchange(is_syn_acknowledged_, true) ? size : size - 1;
  if (stream_size > send_buffer_.size()) is_fin_queued_ = false;
  send_buffer_.erase(send_buffer_.begin(),
                     send_buffer_.begin() + std::min(stream_size, send_buffer_.size()));
  unacknowledged_sequence_ += size;
  sent_size_ -= std::min(sent_size_, size);
  duplicate_ack_count_ = 0;
  deadline_ = Duration::max();
}

ProxySocket::StreamData ProxySocket::receive_data(const TcpPacket& packet, std::size_t free_size) {
  const std::uint32_t next_sequence = *peer_initial_sequence_ + received_size_;
  const auto distance = static_cast<std::int32_t>(packet.get_sequence() - next_sequence);
  const bool is_empty = packet.get_end_sequence() == packet.get_sequence();
  is_ack_due_ |= !is_empty;
  has_received_probe_ |= distance < 0;
  const std::int64_t end_distance = distance + std::ssize(packet.get_payload());
  if (is_empty || end_distance < 0 || distance <= -static_cast<std::int64_t>(received_size_) ||
      static_cast<std::size_t>(end_distance) > free_size ||
      (distance > 0 && early_packets_.size() >= kMaxEarlyPacketCount)) {
    return {};
  }
  latest_packet_offset_ = received_size_ + distance;
  TcpPacket& held_packet = early_packets_.try_emplace(latest_packet_offset_, packet).first->second;
  if (is_before(held_packet.get_end_sequence(), packet.get_end_sequence())) held_packet = packet;
  StreamData data;
  while (!early_packets_.empty() && early_packets_.begin()->first <= received_size_) {
    const auto node = early_packets_.extract(early_packets_.begin());
    const Bytes payload = node.mapped().get_payload();
    const std::size_t known_size = received_size_ - node.key();
    if (is_fin_received_ || known_size > payload.size()) continue;
    data.bytes.insert(data.bytes.end(), payload.begin() + known_size, payload.end());
    is_fin_received_ = data.is_end = node.mapped().has_any_flag(wire::kFin);
    received_size_ += payload.size() - known_size + (is_fin_received_ ? 1 : 0);
  }
  return data;
}

// RFC 2018 section 4: the block of the latest segment comes first. Those just below it follow.
void ProxySocket::add_sack_blocks(wire::Options& options) const {
  std::vector<wire::SackBlock> blocks;
  for (const auto& [offset, packet] : early_packets_) {
    if (!blocks.empty() && !is_before(blocks.back().end, packet.get_sequence())) {
      blocks.back().end = get_later_sequence(blocks.back().end, packet.get_end_sequence());
    } else if (offset <= latest_packet_offset_ || blocks.empty()) {
      blocks.push_back({packet.get_sequence(), packet.get_end_sequence()});
    } else {
      break;
    }
  }
  options.sack_block_count = std::min(blocks.size(), options.sack_blocks.size());
  std::copy_n(blocks.rbegin(), options.sack_block_count, options.sack_blocks.begin());
}

void ProxySocket::send_packets(MiddleboxContext& context, std::size_t free_size) {
  receive_window_ = free_size;
  if (deadline_ <= context.now) {
    ++timeout_count_;
    deadline_ = Duration::max();
    sent_size_ = send_segment(context, 0, peer_mss_);  // Also probes a zero window.
  } else if (duplicate_ack_count_ == 3) {
    ++duplicate_ack_count_;
    send_segment(context, 0, peer_mss_);
  }
  const std::size_t sendable_size =
      is_syn_acknowledged_ ? std::min(get_unacknowledged_size(), peer_window_) : 1;
  if (pacing_deadline_ <= context.now) pacing_deadline_ = Duration::max();
  while (sent_size_ < sendable_size && pacing_deadline_ == Duration::max()) {
    sent_size_ +=
        send_segment(context, sent_size_, std::min(peer_mss_, sendable_size - sent_size_));
    if (!config_.rate_mbit) continue;
    pacing_deadline_ = context.now + from_seconds(context.output.back().get_size() /
                                                  to_bytes_per_second(*config_.rate_mbit));
  }
  // Adjacent proxies would otherwise answer each other's old ACKs for ever, in zero time.
  if (std::exchange(has_received_probe_, false))
    is_ack_due_ |= std::exchange(probe_answer_time_, context.now) != context.now;
  const bool has_window_opened = receive_window_ >= advertised_window_ + config_.buffer_size / 4;
  if (is_syn_acknowledged_ && (is_ack_due_ || has_window_opened)) {
    send_segment(context, sent_size_, 0);
  }
  if (get_unacknowledged_size() > 0) {
    deadline_ = std::min(deadline_, context.now + kRetransmissionTimeout);
  }
}

void ProxySocket::send_reset(MiddleboxContext& context) const {
  wire::Segment reset = make_segment(flow_, direction_);
  reset.sequence = unacknowledged_sequence_ + sent_size_;
  reset.flags = wire::kRst;
  context.send_packet(TcpPacket::build(direction_, reset));
}

std::size_t ProxySocket::get_unacknowledged_size() const {
  return is_syn_acknowledged_ ? send_buffer_.size() + (is_fin_queued_ ? 1 : 0) : 1;
}

std::size_t ProxySocket::send_segment(MiddleboxContext& context, std::size_t offset,
                                      std::size_t max_size) {
  wire::Segment segment = make_segment(flow_, direction_);
  segment.sequence = unacknowledged_sequence_ + offset;
  if (peer_initial_sequence_) {
    segment.flags = wire::kAck;
    segment.ack = *peer_initial_sequence_ + received_size_;
  }
  const std::size_t length = std::min(max_size, get_unacknowledged_size() - offset);
  Buffer payload;
  if (!is_syn_acknowledged_) {
    segment.flags |= wire::kSyn;
    segment.options.is_sack_permitted = config_.offers_sack;
    segment.options.mss = kMtu - wire::get_base_header_size(flow_.client.ip.is_v4());
    if (!peer_initial_sequence_ || peer_window_shift_) segment.options.window_scale = kWindowShift;
  } else if (length > 0) {
    const std::size_t end = std::min(offset + length, send_buffer_.size());
    payload.assign(send_buffer_.begin() + offset, send_buffer_.begin() + end);
    if (payload.size() < length) segment.flags |= wire::kFin;
  } else if (config_.offers_sack) {
    add_sack_blocks(segment.options);
  }
  segment.payload = payload;
  const int shift = is_syn_acknowledged_ && peer_window_shift_ ? kWindowShift : 0;
  segment.window = std::min<std::size_t>(receive_window_ >> shift, UINT16_MAX);
  advertised_window_ = receive_window_;
  is_ack_due_ = false;
  context.send_packet(TcpPacket::build(direction_, segment));
  context.count_action();
  return length;
}

}  // namespace haul::emulator
