#include "tools/simulation/join_forger.h"

#include <fmt/core.h>

namespace haul::simulation {
namespace {

constexpr Duration kForgeryInterval = 50ms;

std::optional<wire::Segment> parse_segment(Bytes packet) {
  wire::Segment segment;
  if (wire::parse_packet(packet, wire::ChecksumMode::kSkip, segment) != wire::ParseStatus::kOk) {
    return std::nullopt;
  }
  return segment;
}

}  // namespace

JoinForger::JoinForger(World& world, std::size_t path_index, SocketAddress server)
    : world_(world), path_index_(path_index), server_(server), random_(world.draw_seed()) {
  world.attach_client(path_index, [this](std::size_t, Bytes packet) { handle_packet(packet); });
  world.add_client_tap([this](std::size_t index, Bytes packet) {
    if (index != path_index_) observe_packet(packet);
  });
}

void JoinForger::forge_joins_until(TimePoint end) {
  if (world_.get_time() >= end) return;
  wire::MpJoinAck random_hmac;
  random_.fill_bytes(random_hmac.hmac);
  send_syn({.address_id = 9, .token = random_.draw_u32(), .nonce = 1}, random_hmac);
  if (observed_syn_) {
    wire::MpJoinSyn fresh_syn = *observed_syn_;
    fresh_syn.nonce = random_.draw_u32();
    send_syn(fresh_syn, random_hmac);
    send_syn(fresh_syn, std::nullopt);
    send_syn(*observed_syn_, observed_third_ack_);
  }
  world_.get_scheduler().call_after(kForgeryInterval, [this, end] { forge_joins_until(end); });
}

void JoinForger::observe_packet(Bytes packet) {
  const auto segment = parse_segment(packet);
  if (!segment) return;
  if (segment->options.mp_join_syn) observed_syn_ = segment->options.mp_join_syn;
  if (segment->options.mp_join_ack) observed_third_ack_ = segment->options.mp_join_ack;
}

void JoinForger::send_syn(const wire::MpJoinSyn& join, std::optional<wire::MpJoinAck> third_ack) {
  next_port_ = next_port_ == 65535 ? 1024 : next_port_ + 1;
  third_acks_.erase(next_port_);
  if (third_ack) third_acks_[next_port_] = *third_ack;
  const wire::Segment syn{.source = {emulator::get_client_address(path_index_), next_port_},
                          .destination = server_,
                          .sequence = random_.draw_u32(),
                          .flags = wire::kSyn,
                          .window = 65535,
                          .options = {.mss = 1460, .mp_join_syn = join}};
  world_.send_from_client(path_index_, wire::build_packet(syn));
}

void JoinForger::handle_packet(Bytes packet) {
  const auto reply = parse_segment(packet);
  if (!reply || reply->has_flag(wire::kRst)) return;
  if (!reply->has_flag(wire::kSyn)) {
    world_.report_violation(fmt::format("P3: the server acknowledged the forged join from {}",
                                        reply->destination.to_string()));
    return;
  }
  const auto third_ack = third_acks_.extract(reply->destination.port);
  if (!third_ack) return;
  ++third_ack_count_;
  world_.send_from_client(path_index_,
                          wire::build_packet({.source = reply->destination,
                                              .destination = server_,
                                              .sequence = reply->ack,
                                              .ack = reply->sequence + 1,
                                              .flags = wire::kAck,
                                              .window = 65535,
                                              .options = {.mp_join_ack = third_ack.mapped()}}));
}

}  // namespace haul::simulation
