// Stateless handshakes for new connections (RFC 4987 section 3.6, RFC 8684 section 3.1).
#pragma once

#include <cstdint>
#include <optional>

#include "base/random.h"
#include "transport/mptcp/context.h"
#include "transport/mptcp/keys.h"
#include "transport/tcp/handshake.h"

namespace haul::mptcp {

// The low bits of an accepted subflow's initial sequence number; the top ones name its shard.
inline constexpr std::uint32_t kInitialSequenceMask = (1U << 25) - 1;

class SynCookies {
 public:
  explicit SynCookies(RandomSource& random) : secret_(random.draw_u64()) {}

  // Fits in kInitialSequenceMask: the MSS class, window scale and SACK flag, and a 17-bit MAC.
  [[nodiscard]] std::uint32_t create_cookie(TimePoint now, const FlowKey& flow,
                                            const tcp::PeerOffer& peer) const;
  // `ack` must be the first segment after the SYN.
  [[nodiscard]] std::optional<tcp::PeerOffer> verify_cookie(TimePoint now, const FlowKey& flow,
                                                            const wire::Segment& ack) const;

  // A MAC. The listener may change its low 16 bits, to choose the token.
  [[nodiscard]] std::uint64_t create_key(const FlowKey& flow, std::uint32_t initial_sequence) const;
  [[nodiscard]] bool verify_key(const FlowKey& flow, std::uint32_t initial_sequence,
                                std::uint64_t key) const;

 private:
  [[nodiscard]] std::uint32_t sign_fields(std::uint32_t period, const FlowKey& flow,
                                          std::uint32_t peer_sequence, std::uint32_t fields) const;
  [[nodiscard]] std::uint64_t compute_mac(std::uint64_t tag, const FlowKey& flow) const;

  std::uint64_t secret_;
};

}  // namespace haul::mptcp
