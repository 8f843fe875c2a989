#include "server/catalog/age_limit.h"

#include <algorithm>

namespace haul::catalog {

using std::chrono::milliseconds;
using std::chrono::seconds;

AgeVerdict AgeLimit::check_version(const SaveTime& save, std::int64_t now_unix_seconds) const {
  const seconds now(now_unix_seconds);
  const milliseconds cutoff = before_unix_seconds ? seconds(*before_unix_seconds) : now - min_age;
  const milliseconds limit = std::max(min_age, now - cutoff);
  const bool is_dated = save.unix_seconds != 0;
  const bool has_old_date = is_dated && seconds(save.unix_seconds + 1) <= cutoff;
  if (has_old_date && trusts_dates) return AgeVerdict::kSelected;
  // A recent date protects against a fast oscillator, but delays a postdated version only by
  // `margin`. The limit of a fixed cutoff grows as fast as the age, so its margin is only 1%, and
  // what the truncation of `now` may have omitted.
  milliseconds margin{};
  if (is_dated && !has_old_date) {
    margin = before_unix_seconds ? std::max(limit, now + seconds(1) - cutoff) - limit + limit / 100
                                 : limit;
  }
  // A cutoff that has not passed by any clock gives no limit that an age could prove.
  if (limit > milliseconds() && save.proven_age - margin >= limit) return AgeVerdict::kSelected;
  return has_old_date ? AgeVerdict::kKeptDespiteDate : AgeVerdict::kKept;
}

}  // namespace haul::catalog
