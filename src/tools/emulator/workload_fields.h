// The units and limits that the parts of the workload parser share.
#pragma once

#include <cmath>

#include "tools/emulator/json_reader.h"
#include "tools/emulator/middlebox_config.h"

namespace haul::emulator {

inline constexpr NumberRange kSecondsRange{0, 1e7};
inline constexpr NumberRange kMillisecondsRange{0, 600'000};
inline constexpr NumberRange kRateRange{0.001, 100'000};
inline constexpr NumberRange kProbabilityRange{0, 1};

inline Duration round_to_duration(double seconds) { return Duration(std::llround(seconds * 1e9)); }

// The unit is that of the field's suffix: "_ms" or "_s".
inline void read_duration(ObjectReader& reader, std::string_view field, Duration& target) {
  const bool is_in_milliseconds = field.ends_with("_ms");
  double value = -1;
  reader.read_number(field, is_in_milliseconds ? kMillisecondsRange : kSecondsRange, value);
  if (value >= 0) target = round_to_duration(is_in_milliseconds ? value / 1000 : value);
}

inline void read_directions(ObjectReader& reader, Directions& target) {
  reader.read_choice("direction", {"uplink", "downlink", "both"}, target);
}

void read_fields(ObjectReader& reader, PolicerConfig& config);
MiddleboxConfig read_middlebox(ObjectReader& reader);

}  // namespace haul::emulator
