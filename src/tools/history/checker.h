// Checks a history against the promises of docs/guarantees.md.
//
// Each rule reports only an answer that no ordering of the concurrent operations explains, so a
// violation is never a false alarm. "Unavailable" is allowed, except as List::is_final says.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "tools/history/history.h"

namespace haul::history {

enum class Rule : std::uint8_t {
  kWrongBytes,     // A get returned anything but the requested version or an allowed prefix of it.
  kInvalidAnswer,  // An offset beyond the size, a duplicate entry, or another truck's entry.
  kPhantomData,    // An answer shows data that no client had begun to upload.
  kLostData,       // An answer shows less than an earlier one, with no removal between them.
  kResurrection,   // An answer shows data that was removed and not uploaded again.
  kStaleVersion,   // A get returned a version that an earlier answer showed to be superseded.
};

std::string_view to_string(Rule rule);

struct Violation {
  Rule rule = Rule::kWrongBytes;
  std::string message;
};

struct CheckResult {
  std::vector<Violation> violations;
  // The statements about one version that the answers made. Near 0, the history proves nothing.
  std::size_t observation_count = 0;
};

CheckResult check_history(const History& history);

}  // namespace haul::history
