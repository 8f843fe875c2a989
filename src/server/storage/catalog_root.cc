#include "server/storage/catalog_root.h"

#include <algorithm>
#include <set>
#include <utility>

namespace haul::storage {
namespace {

std::uint64_t remove_step(upload::Ordinal ordinal) {
  return ordinal.value >> upload::Ordinal::kStepBits;
}

}  // namespace

void CatalogRoot::add_ordinals(upload::Ordinal highest,
                               std::span<const upload::Ordinal> completions) {
  if (remove_step(highest) > remove_step(highest_ordinal))
    counter_gaps.push_back({remove_step(highest_ordinal) + 1, remove_step(highest)});
  highest_ordinal = std::max(highest_ordinal, highest);
  std::set<std::uint64_t> used_counters;
  for (const upload::Ordinal ordinal : completions) used_counters.insert(remove_step(ordinal));
  for (CounterRange gap : std::exchange(counter_gaps, {})) {
    for (auto used = used_counters.lower_bound(gap.first);
         used != used_counters.end() && *used <= gap.last; ++used) {
      if (*used > gap.first) counter_gaps.push_back({gap.first, *used - 1});
      gap.first = *used + 1;
    }
    if (gap.first <= gap.last) counter_gaps.push_back(gap);
  }
  if (counter_gaps.size() > kMaxCounterGapCount)
    counter_gaps.erase(counter_gaps.begin(), counter_gaps.end() - kMaxCounterGapCount);
}

bool CatalogRoot::may_have_completion(upload::Ordinal ordinal) const {
  return ordinal <= highest_ordinal &&
         std::ranges::none_of(counter_gaps, [counter = remove_step(ordinal)](CounterRange gap) {
           return gap.first <= counter && counter <= gap.last;
         });
}

}  // namespace haul::storage
