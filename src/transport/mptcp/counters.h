// Event counts of one endpoint, with one counter for each cause of fallback, reset and refusal.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace haul::mptcp {

// clang-format off
#define HAUL_MPTCP_COUNTERS(X)                                                      \
  X(kPacketsReceived, "packets_received")                                           \
  X(kPacketsSent, "packets_sent")                                                   \
  X(kPacketsMalformed, "packets_malformed")                                         \
  X(kPacketsWithoutFlow, "packets_without_flow")                                    \
  X(kConnectionsOpened, "connections_opened")                                       \
  X(kConnectionsAccepted, "connections_accepted")                                   \
  X(kConnectionsRefused, "connections_refused")                                     \
  X(kSynsDroppedForLoad, "syns_dropped_for_load")                                   \
  X(kSynCookiesSent, "syn_cookies_sent")                                            \
  X(kSynCookiesAccepted, "syn_cookies_accepted")                                    \
  X(kJoinsAttempted, "joins_attempted")                                             \
  X(kJoinsCompleted, "joins_completed")                                             \
  X(kJoinsAccepted, "joins_accepted")                                               \
  X(kJoinsResetByPeer, "joins_reset_by_peer")                                       \
  X(kJoinsExpired, "joins_expired")                                                 \
  X(kJoinRefusedUnknownToken, "join_refused_unknown_token")                         \
  X(kJoinRefusedBadHmac, "join_refused_bad_hmac")                                   \
  X(kJoinRefusedMissingOption, "join_refused_missing_option")                       \
  X(kJoinRefusedSourcePrefix, "join_refused_source_prefix")                         \
  X(kJoinRefusedSubflowLimit, "join_refused_subflow_limit")                         \
  X(kJoinRefusedAfterFallback, "join_refused_after_fallback")                       \
  X(kFallbackSynWithoutOption, "fallback_syn_without_option")                       \
  X(kFallbackSynAckWithoutOption, "fallback_syn_ack_without_option")                \
  X(kFallbackThirdAckWithoutOption, "fallback_third_ack_without_option")            \
  X(kFallbackUnusableOption, "fallback_unusable_option")                            \
  X(kFallbackSynTimeout, "fallback_syn_timeout")                                    \
  X(kFallbackTokenCollision, "fallback_token_collision")                            \
  X(kFallbackAckWithoutDataAck, "fallback_ack_without_data_ack")                    \
  X(kFallbackUnmappedData, "fallback_unmapped_data")                                \
  X(kFallbackInfiniteMapping, "fallback_infinite_mapping")                          \
  X(kResetChecksumFailure, "reset_checksum_failure")                                \
  X(kResetChecksumNegotiation, "reset_checksum_negotiation")                        \
  X(kResetConflictingMapping, "reset_conflicting_mapping")                          \
  X(kResetUnmappedData, "reset_unmapped_data")                                      \
  X(kResetMissingDataAck, "reset_missing_data_ack")                                 \
  X(kResetInfiniteMapping, "reset_infinite_mapping")                                \
  X(kResetMpFailReceived, "reset_mp_fail_received")                                 \
  X(kResetForgedDataAck, "reset_forged_data_ack")                                   \
  X(kResetReplaced, "reset_replaced")                                               \
  X(kResetSilent, "reset_silent")                                                   \
  X(kResetAddressRemoved, "reset_address_removed")                                  \
  X(kResetSequenceLimit, "reset_sequence_limit")                                    \
  X(kResetsReceived, "resets_received")                                             \
  X(kSubflowFinsReceived, "subflow_fins_received")                                  \
  X(kFastClosesReceived, "fast_closes_received")                                    \
  X(kIdleTimeouts, "idle_timeouts")                                                 \
  X(kChallengeAcksSent, "challenge_acks_sent")                                      \
  X(kAddAddressBadHmac, "add_address_bad_hmac")                                     \
  X(kInvalidDataAcks, "invalid_data_acks")                                          \
  X(kConnectionsResetForMemory, "connections_reset_for_memory") \
  X(kSegmentsDroppedForMemory, "segments_dropped_for_memory")                       \
  X(kPacketsTooBig, "packets_too_big")                                              \
  X(kMtuReductions, "mtu_reductions")                                               \
  X(kRetransmittedBytes, "retransmitted_bytes")                                     \
  X(kReinjectedBytes, "reinjected_bytes")
// clang-format on

enum class Counter : std::uint8_t {
#define HAUL_COUNTER_ENUMERATOR(enumerator, name) enumerator,
  HAUL_MPTCP_COUNTERS(HAUL_COUNTER_ENUMERATOR)
#undef HAUL_COUNTER_ENUMERATOR
};

// Indexed by Counter.
inline constexpr std::array kCounterNames{
#define HAUL_COUNTER_NAME(enumerator, name) std::string_view(name),
    HAUL_MPTCP_COUNTERS(HAUL_COUNTER_NAME)
#undef HAUL_COUNTER_NAME
};

struct Counters {
  std::array<std::uint64_t, kCounterNames.size()> values{};

  std::uint64_t& operator[](Counter counter) { return values[static_cast<std::size_t>(counter)]; }
  std::uint64_t operator[](Counter counter) const {
    return values[static_cast<std::size_t>(counter)];
  }
};

}  // namespace haul::mptcp
