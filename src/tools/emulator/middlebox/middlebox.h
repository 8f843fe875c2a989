// The interface of one stage between a path's access link and its core link.
#pragma once

#include <memory>

#include "base/random.h"
#include "tools/emulator/middlebox/tcp_packet.h"

namespace haul::emulator {

// What a middlebox can do during one call.
class MiddleboxContext {
 public:
  MiddleboxContext(std::size_t index_of_path, std::uint64_t seed)
      : path_index(index_of_path), random(seed) {}

  // The packet continues in its own direction, after the call returns.
  void send_packet(TcpPacket packet) { output.push_back(std::move(packet)); }
  // Counts a packet that was altered, dropped, delayed or created.
  void count_action() { ++action_count; }

  std::size_t path_index;
  SeededRandom random;
  Duration now{};
  std::vector<TcpPacket> output;
  std::uint64_t action_count = 0;
};

class Middlebox {
 public:
  virtual ~Middlebox() = default;
  // The packet is dropped unless the middlebox sends it.
  virtual void handle_packet(MiddleboxContext& context, TcpPacket packet) = 0;
  // Called in place of handle_packet() while the middlebox is inactive; the packet passes.
  virtual void observe_packet(const TcpPacket& /*packet*/) {}
  [[nodiscard]] virtual Duration get_next_deadline() const { return Duration::max(); }
  // Called when get_next_deadline() has passed, and must advance it.
  virtual void handle_timeout(MiddleboxContext& /*context*/) {}
};

inline void flip_bit(MutableBytes bytes, RandomSource& random) {
  const std::uint64_t bit_index = random.draw_below(bytes.size() * 8);
  bytes[bit_index / 8] ^= 1 << bit_index % 8;
}

// One overload for each alternative of MiddleboxBehavior, grouped by the file that defines it.

// nat.cc
std::unique_ptr<Middlebox> make_middlebox(const NatConfig& config);
// option_rewriters.cc
std::unique_ptr<Middlebox> make_middlebox(const StripOptionsConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const AlterOptionConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const MirrorOptionsConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const ClampMssConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const ClampWindowConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const RewriteDataAckConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const ForgeDataAckConfig& config);
// sequence_rewriters.cc
std::unique_ptr<Middlebox> make_middlebox(const RewriteSequenceConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const ResizePayloadConfig& config);
// payload_rewriters.cc
std::unique_ptr<Middlebox> make_middlebox(const RewritePayloadConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const ReplayCacheConfig& config);
// resegmenters.cc
std::unique_ptr<Middlebox> make_middlebox(const SplitConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const MergeConfig& config);
// firewalls.cc
std::unique_ptr<Middlebox> make_middlebox(const DropSynConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const DropUnseenAckConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const BlockAfterHoleConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const InjectResetConfig& config);
// impairments.cc
std::unique_ptr<Middlebox> make_middlebox(const PolicerConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const ReorderConfig& config);
std::unique_ptr<Middlebox> make_middlebox(const DuplicateConfig& config);
// proactive_ack.cc
std::unique_ptr<Middlebox> make_middlebox(const ProactiveAckConfig& config);
// captive_portal.cc
std::unique_ptr<Middlebox> make_middlebox(const CaptivePortalConfig& config);
// terminating_proxy.cc
std::unique_ptr<Middlebox> make_middlebox(const TerminatingProxyConfig& config);

}  // namespace haul::emulator
