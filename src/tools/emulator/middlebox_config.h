// The parameters of every middlebox type. docs/emulator.md describes their behaviour.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "base/time.h"

namespace haul::emulator {

// The uplink runs from the client to the server.
enum class Direction : std::uint8_t { kUplink, kDownlink };
enum class Directions : std::uint8_t { kUplink, kDownlink, kBoth };

constexpr Direction reverse_direction(Direction direction) {
  return direction == Direction::kUplink ? Direction::kDownlink : Direction::kUplink;
}

constexpr bool includes_direction(Directions directions, Direction direction) {
  return directions == Directions::kBoth || static_cast<Direction>(directions) == direction;
}

struct NatConfig {
  static constexpr std::string_view kType = "nat";
  std::optional<Duration> idle_timeout;
  std::vector<Duration> rebind_times;  // Ascending.
};

// After kAny, in the order of the subtypes of RFC 8684 section 3.
enum class OptionFilter : std::uint8_t {
  kAny,
  kCapable,
  kJoin,
  kDss,
  kAddAddress,
  kRemoveAddress,
  kPriority,
  kFail,
  kFastClose,
  kReset
};
inline const std::initializer_list<std::string_view> kOptionFilterNames{
    "any",         "mp_capable", "mp_join", "dss",          "add_addr",
    "remove_addr", "mp_prio",    "mp_fail", "mp_fastclose", "mp_tcprst"};

struct StripOptionsConfig {
  static constexpr std::string_view kType = "strip_options";
  enum class Scope : std::uint8_t { kSyn, kSynAck, kData, kAll };
  Scope scope = Scope::kAll;
  Directions directions = Directions::kBoth;
  OptionFilter option = OptionFilter::kAny;
  double probability = 1;
};

// Flips one bit after the kind and the length of a Multipath TCP option.
struct AlterOptionConfig {
  static constexpr std::string_view kType = "alter_option";
  double probability = 0.001;
  Directions directions = Directions::kBoth;
  OptionFilter option = OptionFilter::kAny;
};

struct RewriteSequenceConfig {
  static constexpr std::string_view kType = "rewrite_sequence";
  bool fixes_sack = true;
};

struct SplitConfig {
  static constexpr std::string_view kType = "split";
  enum class Options : std::uint8_t { kCopy, kFirst };
  std::uint32_t size = 536;
  Options options = Options::kCopy;
};

struct MergeConfig {
  static constexpr std::string_view kType = "merge";
  enum class Options : std::uint8_t { kFirst, kLast };
  Duration hold = 5ms;
  Options options = Options::kFirst;
  std::uint32_t mtu = UINT16_MAX;  // Of the next link, which drops a larger merged packet.
};

struct DropUnseenAckConfig {
  static constexpr std::string_view kType = "drop_unseen_ack";
};

struct ProactiveAckConfig {
  static constexpr std::string_view kType = "proactive_ack";
};

struct RewritePayloadConfig {
  static constexpr std::string_view kType = "rewrite_payload";
  enum class Mode : std::uint8_t { kFlip, kSwapWords };
  double probability = 0.001;
  Mode mode = Mode::kFlip;
  Directions directions = Directions::kUplink;
};

struct InjectResetConfig {
  static constexpr std::string_view kType = "inject_reset";
  Duration at{};
};

struct DropSynConfig {
  static constexpr std::string_view kType = "drop_syn";
  enum class Scope : std::uint8_t { kMptcp, kAll };
  Scope scope = Scope::kMptcp;
  std::optional<std::uint32_t> count;  // Later SYNs pass.
};

struct MirrorOptionsConfig {
  static constexpr std::string_view kType = "mirror_options";
};

struct ResizePayloadConfig {
  static constexpr std::string_view kType = "resize_payload";
  double probability = 0.001;
  std::int32_t size_change = 3;  // Bytes inserted into an uplink segment, or removed if negative.
};

struct RewriteDataAckConfig {
  static constexpr std::string_view kType = "rewrite_data_ack";
  double probability = 0.001;
  std::int32_t offset = 10'000;  // Added to a downlink DATA_ACK.
};

// Drops an uplink segment, and acknowledges it on the subflow and with a DATA_ACK.
struct ForgeDataAckConfig {
  static constexpr std::string_view kType = "forge_data_ack";
  double probability = 0.001;
};

struct ReplayCacheConfig {
  static constexpr std::string_view kType = "replay_cache";
};

struct BlockAfterHoleConfig {
  static constexpr std::string_view kType = "block_after_hole";
};

struct ClampWindowConfig {
  static constexpr std::string_view kType = "clamp_window";
  std::uint32_t size = 65'535;
};

struct ClampMssConfig {
  static constexpr std::string_view kType = "clamp_mss";
  std::uint32_t size = 1200;
};

struct TerminatingProxyConfig {
  static constexpr std::string_view kType = "terminating_proxy";
  std::uint32_t buffer_size = 1'000'000;  // Per flow and direction.
  bool offers_sack = false;               // To the client.
  std::optional<double> rate_mbit;        // Of the link from the proxy to the server.
};

struct CaptivePortalConfig {
  static constexpr std::string_view kType = "captive_portal";
  enum class Mode : std::uint8_t { kSilent, kClose, kHttp, kTls };
  Mode mode = Mode::kSilent;
};

// A token bucket on the uplink.
struct PolicerConfig {
  static constexpr std::string_view kType = "policer";
  double rate_mbit = 10;
  std::uint32_t burst_size = 100'000;
};

struct ReorderConfig {
  static constexpr std::string_view kType = "reorder";
  double probability = 0.01;
  Duration delay = 10ms;
  Directions directions = Directions::kBoth;
};

struct DuplicateConfig {
  static constexpr std::string_view kType = "duplicate";
  double probability = 0.01;
  Directions directions = Directions::kBoth;
};

using MiddleboxBehavior =
    std::variant<NatConfig, StripOptionsConfig, AlterOptionConfig, RewriteSequenceConfig,
                 SplitConfig, MergeConfig, DropUnseenAckConfig, ProactiveAckConfig,
                 RewritePayloadConfig, InjectResetConfig, DropSynConfig, MirrorOptionsConfig,
                 ResizePayloadConfig, RewriteDataAckConfig, ForgeDataAckConfig, ReplayCacheConfig,
                 BlockAfterHoleConfig, ClampWindowConfig, ClampMssConfig, TerminatingProxyConfig,
                 CaptivePortalConfig, PolicerConfig, ReorderConfig, DuplicateConfig>;

struct MiddleboxConfig {
  MiddleboxBehavior behavior;
  // Packets pass unchanged before `from`, from `until` on, and until `skipped_packet_count` packets
  // of either direction have passed.
  Duration from{};
  Duration until = Duration::max();
  std::uint32_t skipped_packet_count = 0;

  template <typename... Configs>
  [[nodiscard]] bool has_any_type() const {
    return (std::holds_alternative<Configs>(behavior) || ...);
  }
  [[nodiscard]] std::string_view get_type() const {
    return std::visit([](const auto& config) { return config.kType; }, behavior);
  }
};

}  // namespace haul::emulator
