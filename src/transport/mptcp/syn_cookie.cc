#include "transport/mptcp/syn_cookie.h"

#include <algorithm>

namespace haul::mptcp {
namespace {

constexpr std::array<std::uint16_t, 8> kMssClasses{128, 536, 1220, 1300, 1360, 1412, 1440, 1460};
constexpr std::uint32_t kNoWindowScale = 15;
constexpr std::uint32_t kFieldMask = 0xff;
constexpr std::uint64_t kKeyIndexMask = 0xffff;
// A cookie is valid in its own period and the next.
constexpr Duration kCookiePeriod = 8s;

std::uint32_t get_period(TimePoint now) { return now.time_since_epoch() / kCookiePeriod; }

}  // namespace

std::uint64_t SynCookies::compute_mac(std::uint64_t tag, const FlowKey& flow) const {
  return load_big_endian<std::uint64_t>(compute_hmac(secret_, tag, flow.get_bytes()).data());
}

std::uint32_t SynCookies::sign_fields(std::uint32_t period, const FlowKey& flow,
                                      std::uint32_t peer_sequence, std::uint32_t fields) const {
  const std::uint64_t tag = std::uint64_t{peer_sequence} << 32 | period << 9 | fields << 1 | 1;
  return (compute_mac(tag, flow) & kInitialSequenceMask & ~kFieldMask) | fields;
}

std::uint32_t SynCookies::create_cookie(TimePoint now, const FlowKey& flow,
                                        const tcp::PeerOffer& peer) const {
  const auto larger_class = std::ranges::upper_bound(kMssClasses, peer.mss) - kMssClasses.begin();
  const auto mss_index = static_cast<std::uint32_t>(std::max<std::ptrdiff_t>(larger_class, 1) - 1);
  const std::uint32_t fields =
      mss_index << 5 | peer.window_scale.value_or(kNoWindowScale) << 1 | (peer.has_sack ? 1 : 0);
  return sign_fields(get_period(now), flow, peer.initial_sequence, fields);
}

std::optional<tcp::PeerOffer> SynCookies::verify_cookie(TimePoint now, const FlowKey& flow,
                                                        const wire::Segment& ack) const {
  const std::uint32_t cookie = (ack.ack - 1) & kInitialSequenceMask;
  const std::uint32_t fields = cookie & kFieldMask;
  if (cookie != sign_fields(get_period(now), flow, ack.sequence - 1, fields) &&
      cookie != sign_fields(get_period(now) - 1, flow, ack.sequence - 1, fields)) {
    return std::nullopt;
  }
  tcp::PeerOffer peer = tcp::read_peer_offer(ack);
  peer.initial_sequence = ack.sequence - 1;
  peer.mss = kMssClasses[fields >> 5];
  peer.has_sack = (fields & 1) != 0;
  const std::uint32_t window_scale = fields >> 1 & 0xf;
  peer.window_scale =
      window_scale == kNoWindowScale ? std::nullopt : std::optional<std::uint8_t>(window_scale);
  return peer;
}

std::uint64_t SynCookies::create_key(const FlowKey& flow, std::uint32_t initial_sequence) const {
  return compute_mac(std::uint64_t{initial_sequence} << 32, flow);
}

bool SynCookies::verify_key(const FlowKey& flow, std::uint32_t initial_sequence,
                            std::uint64_t key) const {
  return (key ^ create_key(flow, initial_sequence)) <= kKeyIndexMask;
}

}  // namespace haul::mptcp
