// Sends arbitrary segments of a few flows through arbitrary chains of middleboxes.
#include "base/error.h"
#include "tools/emulator/addresses.h"
#include "tools/emulator/middlebox/chain.h"

namespace haul::emulator {
namespace {

// Every type, with parameters that make it act often.
// clang-format off
const MiddleboxBehavior kBehaviors[] = {
    NatConfig{1s, {3s}}, StripOptionsConfig{}, RewriteSequenceConfig{}, SplitConfig{16},
    MergeConfig{}, DropUnseenAckConfig{}, ProactiveAckConfig{}, RewritePayloadConfig{0.5},
    RewritePayloadConfig{0.5, RewritePayloadConfig::Mode::kSwapWords}, InjectResetConfig{2s},
    DropSynConfig{}, MirrorOptionsConfig{}, ResizePayloadConfig{0.5, 3}, ResizePayloadConfig{0.5, -3},
    RewriteDataAckConfig{0.5}, ForgeDataAckConfig{0.5}, ReplayCacheConfig{}, BlockAfterHoleConfig{},
    ClampWindowConfig{100}, ClampMssConfig{}, TerminatingProxyConfig{4096}, PolicerConfig{0.01, 1500},
    ReorderConfig{0.5}, DuplicateConfig{0.5}};
// clang-format on

// Yields zeros after the end of the input.
struct Input {
  Bytes take_bytes(std::size_t max_size) {
    const Bytes bytes = remaining.first(std::min(max_size, remaining.size()));
    remaining = remaining.subspan(bytes.size());
    return bytes;
  }
  std::uint8_t take_byte() { return remaining.empty() ? 0 : take_bytes(1)[0]; }
  int take_offset() { return take_byte() - 128; }
  bool take_flag() { return take_byte() % 2 == 1; }

  Bytes remaining;
};

void run_chain(Input input) {
  std::vector<MiddleboxConfig> configs(1 + input.take_byte() % 3);
  for (MiddleboxConfig& config : configs) {
    config = {kBehaviors[input.take_byte() % std::size(kBehaviors)], input.take_flag() ? 1s : 0s};
  }
  // Each endpoint acknowledges near the last sequence number that it received.
  std::array<std::uint32_t, 2> received_sequences{};
  MiddleboxChain chain(configs, 0, 1, [&](Duration, Direction direction, Bytes packet) {
    wire::Segment segment;
    HAUL_CHECK(wire::parse_packet(packet, wire::ChecksumMode::kVerify, segment) ==
               wire::ParseStatus::kOk);
    received_sequences[static_cast<int>(reverse_direction(direction))] = segment.sequence;
  });
  for (Duration now{}; !input.remaining.empty() && now < 20s;) {
    now += input.take_byte() * 5ms;
    while (chain.get_next_deadline() <= now) chain.handle_timeout(chain.get_next_deadline());
    const auto direction = static_cast<Direction>(input.take_flag());
    wire::Segment segment = make_segment(
        {{get_client_address(0), input.take_flag()}, {get_server_address(), 443}}, direction);
    segment.sequence = input.take_offset();
    segment.ack = received_sequences[static_cast<int>(direction)] + input.take_offset();
    segment.flags = input.take_byte();
    segment.window = input.take_byte() * 257;
    wire::parse_options(input.take_bytes(input.take_byte() % 41), segment.options);
    segment.payload = input.take_bytes(input.take_byte() % 41);
    chain.handle_packet(now, direction, wire::build_packet(segment));
  }
}

}  // namespace
}  // namespace haul::emulator

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::emulator::run_chain({{data, size}});
  return 0;
}
