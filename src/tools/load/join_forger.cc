#include "tools/load/join_forger.h"

namespace haul::load {
namespace {

constexpr std::uint32_t kObservedIndexMask = 0xffff;
constexpr std::uint16_t kForgedPortCount = 65'536 - kFirstForgedPort;
constexpr std::uint16_t kWindow = 65'535;

JoinForger::Kind get_kind(std::uint16_t port) {
  return static_cast<JoinForger::Kind>(port % JoinForger::kKindCount);
}

}  // namespace

void JoinForger::send_join(const IpAddress& source, const SocketAddress& server) {
  const auto& observed_joins = monitor_.get_observed_joins();
  const auto port = static_cast<std::uint16_t>(
      kFirstForgedPort + random_.draw_below(kForgedPortCount / kKindCount) * kKindCount +
      counts_.forged_join_count++ % kKindCount);
  wire::Segment segment{.source = {source, port},
                        .destination = server,
                        .sequence = random_.draw_u32() & ~kObservedIndexMask,
                        .flags = wire::kSyn,
                        .window = kWindow,
                        .options = {.mss = 1400, .window_scale = 7}};
  wire::MpJoinSyn join{.address_id = 9, .token = random_.draw_u32(), .nonce = random_.draw_u32()};
  if (!observed_joins.empty()) {
    const std::size_t index = random_.draw_below(observed_joins.size());
    const ObservedJoin& observed = observed_joins[index];
    segment.destination = observed.server;
    segment.sequence |= index;
    if (get_kind(port) != Kind::kUnknownToken) join.token = observed.syn.token;
    if (get_kind(port) == Kind::kReplay) join = observed.syn;
  }
  segment.options.mp_join_syn = join;
  send_segment(segment);
}

void JoinForger::handle_packet(Bytes packet) {
  wire::Segment segment;
  if (wire::parse_packet(packet, wire::ChecksumMode::kSkip, segment) != wire::ParseStatus::kOk ||
      segment.has_flag(wire::kRst)) {
    return;
  }
  if (!segment.has_flag(wire::kSyn)) {
    // Only an established subflow sends anything but a SYN/ACK or a RST.
    counts_.attached_forged_join_count += attached_addresses_.insert(segment.destination).second;
    return;
  }
  const Kind kind = get_kind(segment.destination.port);
  if (kind == Kind::kNoThirdAck) return;
  const auto& observed_joins = monitor_.get_observed_joins();
  const std::size_t index = (segment.ack - 1) & kObservedIndexMask;
  wire::MpJoinAck join;
  if (kind == Kind::kReplay && index < observed_joins.size()) {
    join = observed_joins[index].ack;
  } else {
    random_.fill_bytes(join.hmac);
  }
  send_segment({.source = segment.destination,
                .destination = segment.source,
                .sequence = segment.ack,
                .ack = segment.sequence + 1,
                .flags = wire::kAck,
                .window = kWindow,
                .options = {.mp_join_ack = join}});
}

void JoinForger::send_segment(const wire::Segment& segment) {
  wire::write_headers(segment, sink_.reserve_packet({}, wire::get_header_size(segment)));
  sink_.commit_packet();
}

}  // namespace haul::load
