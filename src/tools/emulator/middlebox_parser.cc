#include <algorithm>

#include "tools/emulator/workload_fields.h"

namespace haul::emulator {
namespace {

constexpr NumberRange kCountRange{0, 1e9};

template <typename Config>
  requires std::is_empty_v<Config>
void read_fields(ObjectReader& /*reader*/, Config& /*config*/) {}

void read_fields(ObjectReader& reader, NatConfig& config) {
  if (reader.has_field("idle_timeout_s")) {
    read_duration(reader, "idle_timeout_s", config.idle_timeout.emplace());
  }
  std::vector<double> times;
  reader.read_numbers("rebind_at_s", kSecondsRange, times);
  std::ranges::sort(times);
  for (const double time : times) config.rebind_times.push_back(round_to_duration(time));
}

void read_fields(ObjectReader& reader, StripOptionsConfig& config) {
  reader.read_choice("scope", {"syn", "synack", "data", "all"}, config.scope);
  read_directions(reader, config.directions);
  reader.read_choice("option", kOptionFilterNames, config.option);
  reader.read_number("probability", kProbabilityRange, config.probability);
}

void read_fields(ObjectReader& reader, AlterOptionConfig& config) {
  reader.read_number("probability", kProbabilityRange, config.probability);
  read_directions(reader, config.directions);
  reader.read_choice("option", kOptionFilterNames, config.option);
}

void read_fields(ObjectReader& reader, RewriteSequenceConfig& config) {
  reader.read_bool("fix_sack", config.fixes_sack);
}

void read_fields(ObjectReader& reader, SplitConfig& config) {
  reader.read_integer("size", {1, 65'535}, config.size);
  reader.read_choice("options", {"copy", "first"}, config.options);
}

void read_fields(ObjectReader& reader, MergeConfig& config) {
  read_duration(reader, "hold_ms", config.hold);
  reader.read_choice("options", {"first", "last"}, config.options);
  reader.read_integer("mtu", {128, UINT16_MAX}, config.mtu);
}

void read_fields(ObjectReader& reader, RewritePayloadConfig& config) {
  reader.read_number("probability", kProbabilityRange, config.probability);
  reader.read_choice("mode", {"flip", "swap_words"}, config.mode);
  read_directions(reader, config.directions);
}

void read_fields(ObjectReader& reader, InjectResetConfig& config) {
  reader.require_field("at_s");
  read_duration(reader, "at_s", config.at);
}

void read_fields(ObjectReader& reader, DropSynConfig& config) {
  reader.read_choice("scope", {"mptcp", "all"}, config.scope);
  if (reader.has_field("count")) reader.read_integer("count", kCountRange, config.count.emplace());
}

void read_fields(ObjectReader& reader, ResizePayloadConfig& config) {
  reader.read_number("probability", kProbabilityRange, config.probability);
  reader.read_integer("change_bytes", {-1000, 1000}, config.size_change);
}

void read_fields(ObjectReader& reader, RewriteDataAckConfig& config) {
  reader.read_number("probability", kProbabilityRange, config.probability);
  reader.read_integer("offset_bytes", {-1e9, 1e9}, config.offset);
}

void read_fields(ObjectReader& reader, ForgeDataAckConfig& config) {
  reader.read_number("probability", kProbabilityRange, config.probability);
}

void read_fields(ObjectReader& reader, ClampWindowConfig& config) {
  reader.read_integer("size", {1, 1e9}, config.size);
}

void read_fields(ObjectReader& reader, ClampMssConfig& config) {
  reader.read_integer("size", {48, 65'535}, config.size);
}

void read_fields(ObjectReader& reader, TerminatingProxyConfig& config) {
  reader.read_integer("buffer_bytes", {4096, 8e6}, config.buffer_size);
  reader.read_bool("sack", config.offers_sack);
  if (reader.has_field("rate_mbit")) {
    reader.read_number("rate_mbit", kRateRange, config.rate_mbit.emplace());
  }
}

void read_fields(ObjectReader& reader, CaptivePortalConfig& config) {
  reader.read_choice("mode", {"silent", "close", "http", "tls"}, config.mode);
}

void read_fields(ObjectReader& reader, ReorderConfig& config) {
  reader.read_number("probability", kProbabilityRange, config.probability);
  read_duration(reader, "delay_ms", config.delay);
  read_directions(reader, config.directions);
}

void read_fields(ObjectReader& reader, DuplicateConfig& config) {
  reader.read_number("probability", kProbabilityRange, config.probability);
  read_directions(reader, config.directions);
}

template <typename... Configs>
void read_behavior(ObjectReader& reader, std::variant<Configs...>& behavior) {
  reader.require_field("type");
  const std::optional<std::size_t> type_index = reader.find_choice("type", {Configs::kType...});
  std::size_t index = 0;
  ((index++ == type_index ? read_fields(reader, behavior.template emplace<Configs>()) : void()),
   ...);
}

}  // namespace

void read_fields(ObjectReader& reader, PolicerConfig& config) {
  reader.read_number("rate_mbit", kRateRange, config.rate_mbit);
  reader.read_integer("burst_bytes", {1500, 1e9}, config.burst_size);
}

MiddleboxConfig read_middlebox(ObjectReader& reader) {
  MiddleboxConfig config;
  read_behavior(reader, config.behavior);
  read_duration(reader, "from_s", config.from);
  read_duration(reader, "until_s", config.until);
  if (config.until < config.from) reader.report_error("until_s", "is earlier than from_s");
  reader.read_integer("skip_packets", kCountRange, config.skipped_packet_count);
  return config;
}

}  // namespace haul::emulator
