// Sends arbitrary segments of a few flows through arbitrary chains of middleboxes.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/error.h"
#include "emulator/addresses.h"
#include "emulator/middlebox/chain.h"

namespace haul::emulator {
namespace {

// Every type, with parameters that make it act often.
const MiddleboxBehavior kBehaviors[] = {
    NatConfig{1s, {3s}}, StripOptionsConfig{}, RewriteSequenceConfig{}, SplitConfig{16},
    MergeConfig{}, DropUnseenAckConfig{}, ProactiveAckConfig{}, RewritePayloadConfig{0.5},
    RewritePayloadConfig{0.5, RewritePayloadConfig::Mode::kSwapWords}, InjectResetConfig{2s},
    DropSynConfig{}, MirrorOptionsConfig{}, ResizePayloadConfig{0.5, 3}, ResizePayloadConfig{0.5, -3},
    RewriteDataAckConfig{0.5}, ForgeDataAckConfig{0.5}, ReplayCacheConfig{}, BlockAfterHoleConfig{},
    ClampWindowConfig{100}, ClampMssConfig{}, TerminatingProxyConfig{4096}, PolicerConfig{0.01, 1500},
    ReorderConfig{0.5}, DuplicateConfig{0.5}};

void run_chain(FuzzedDataProvider& input) {
  std::vector<MiddleboxConfig> configs(input.ConsumeIntegralInRange(1, 3));
  for (MiddleboxConfig& config : configs) {
    config = {input.PickValueInArray(kBehaviors), input.ConsumeBool() ? 1s : 0s};
  }
  // Each endpoint acknowledges near the last sequence number that it received.
  std::array<std::uint32_t, 2> received_sequences{};
  MiddleboxChain chain(configs, 0, 1, [&](Duration, Direction direction, Bytes packet) {
    wire::Segment segment;
    HAUL_CHECK(wire::parse_packet(packet, wire::ChecksumMode::kVerify, segment) ==
               wire::ParseStatus::kOk);
    received_sequences[static_cast<int>(reverse_direction(direction))] = segment.sequence;
  });
  for (Duration now{}; input.remaining_bytes() > 0 && now < 20s;) {
    now += input.ConsumeIntegral<std::uint8_t>() * 5ms;
    while (chain.get_next_deadline() <= now) chain.handle_timeout(chain.get_next_deadline());
    const auto direction = static_cast<Direction>(input.ConsumeBool());
    wire::Segment segment = make_segment(
        {{get_client_address(0), input.ConsumeBool()}, {get_server_address(), 443}}, direction);
    segment.sequence = input.ConsumeIntegral<std::int8_t>();
    segment.ack =
        received_sequences[static_cast<int>(direction)] + input.ConsumeIntegral<std::int8_t>();
    segment.flags = input.ConsumeIntegral<std::uint8_t>();
    segment.window = input.ConsumeIntegral<std::uint16_t>();
    wire::parse_options(input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 40)),
                        segment.options);
    const Buffer payload = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 40));
    segment.payload = payload;
    chain.handle_packet(now, direction, wire::build_packet(segment));
  }
}

}  // namespace
}  // namespace haul::emulator

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  haul::emulator::run_chain(input);
  return 0;
}
