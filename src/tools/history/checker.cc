#include "tools/history/checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <map>
#include <set>

namespace haul::history {
namespace {

// The state of a version: its committed offset (0 if it is absent), or kComplete. It only grows,
// except that a removal resets it.
using Progress = std::uint64_t;
constexpr Progress kComplete = std::numeric_limits<Progress>::max();

// At some moment of `interval`, the progress was between `minimum` and `maximum`.
struct Observation {
  Interval interval;
  Progress minimum = 0;
  Progress maximum = 0;
  std::string_view source;
};

// The intervals in which operations may have taken effect.
using Effects = std::vector<Interval>;

bool overlaps(const Effects& effects, TimePoint begin, TimePoint end) {
  return std::ranges::any_of(effects, [&](const Interval& effect) {
    return effect.invoked_at <= end && effect.answered_at >= begin;
  });
}

bool precedes(const Interval& first, const Interval& second) {
  return first.answered_at < second.invoked_at;
}

struct VersionHistory {
  std::uint64_t size = 0;
  Effects uploads;
  Effects removes;
  std::vector<Observation> observations;
  // At some moment of each, this was the version of its name that had completed last.
  std::vector<Observation> observations_as_latest;
};

std::string describe(const Version& version) {
  return fmt::format("truck={} name={} sha256={}", version.truck, version.name, version.sha256);
}

std::string describe(const Interval& interval) {
  return fmt::format("[{:.6f} s, {:.6f} s]", to_seconds(interval.invoked_at.time_since_epoch()),
                     to_seconds(interval.answered_at.time_since_epoch()));
}

std::string describe(const Observation& observation, Progress progress) {
  return fmt::format("{} at {} shows {}", observation.source, describe(observation.interval),
                     progress == kComplete ? "completion" : fmt::format("offset {}", progress));
}

class Checker {
 public:
  CheckResult check(const History& history) {
    for (const Upload& upload : history.uploads) add_upload(upload);
    for (const Remove& remove : history.removes) add_remove(remove);
    for (const Get& get : history.gets) add_get(get);
    for (const List& list : history.lists) add_list(list);

    for (const Upload& upload : history.uploads) check_report_order(upload);
    for (const Remove& remove : history.removes) check_removal(remove);
    for (auto& [version, record] : versions_) {
      result_.observation_count += record.observations.size();
      check_origin(version, record);
      check_durability(version, record);
      check_version_order(version, record);
    }
    return std::move(result_);
  }

 private:
  void report(Rule rule, const Version& version, const std::string& message) {
    result_.violations.push_back({rule, fmt::format("{}: {}", describe(version), message)});
  }

  // Visits the versions of `truck` (of every truck if null) that have `name` (any name if null).
  template <typename Visitor>
  void visit_versions(const std::string* truck, const std::string* name, Visitor visitor) {
    auto entry = versions_.lower_bound({truck ? *truck : "", name ? *name : "", ""});
    for (; entry != versions_.end(); ++entry) {
      if ((truck && entry->first.truck != *truck) || (name && entry->first.name != *name)) return;
      visitor(entry->first, entry->second);
    }
  }

  // An offset equal to the size does not tell whether the upload is complete.
  void observe_offset(const Version& version, Interval interval, std::uint64_t offset,
                      std::string_view source) {
    VersionHistory& record = versions_[version];
    if (offset > record.size) {
      report(Rule::kInvalidAnswer, version,
             fmt::format("{} at {} shows offset {} above size {}", source, describe(interval),
                         offset, record.size));
      return;
    }
    record.observations.push_back(
        {interval, offset, offset == record.size ? kComplete : offset, source});
  }

  void observe_latest(VersionHistory& record, Interval interval, std::string_view source) {
    record.observations.push_back({interval, kComplete, kComplete, source});
    record.observations_as_latest.push_back(record.observations.back());
  }

  void add_upload(const Upload& upload) {
    VersionHistory& record = versions_[upload.version];
    const bool is_complete = upload.outcome == Outcome::kSucceeded;
    record.size = upload.size;
    record.uploads.push_back(
        {upload.interval.invoked_at, is_complete ? upload.interval.answered_at : kNever});
    for (const OffsetReport& offset_report : upload.reports) {
      observe_offset(upload.version, {upload.interval.invoked_at, offset_report.received_at},
                     offset_report.offset, "upload");
    }
    if (is_complete) observe_latest(record, upload.interval, "upload");
  }

  void add_remove(const Remove& remove) {
    VersionHistory& record = versions_[remove.version];
    if (remove.outcome == Outcome::kNotFound) {
      record.observations.push_back({remove.interval, 0, 0, "remove (not found)"});
    } else {
      const bool has_ended = remove.outcome == Outcome::kSucceeded;
      record.removes.push_back(
          {remove.interval.invoked_at, has_ended ? remove.interval.answered_at : kNever});
    }
  }

  void add_get(const Get& get) {
    if (get.outcome == Outcome::kSucceeded) add_returned_content(get);
    if (get.outcome != Outcome::kNotFound) return;
    visit_versions(&get.truck, &get.name, [&](const Version& version, VersionHistory& record) {
      if (get.sha256 && *get.sha256 != version.sha256) return;
      record.observations.push_back(
          {get.interval, 0, get.allows_partial ? 0 : record.size, "get (not found)"});
    });
  }

  void add_returned_content(const Get& get) {
    std::vector<Version> candidates;
    visit_versions(&get.truck, &get.name, [&](const Version& version, VersionHistory& record) {
      if (std::ranges::count(get.matching_sha256s, version.sha256) > 0 &&
          get.sha256.value_or(version.sha256) == version.sha256 &&
          (get.allows_partial || get.returned_size == record.size)) {
        candidates.push_back(version);
      }
    });
    if (candidates.empty()) {
      report(Rule::kWrongBytes, {get.truck, get.name, get.sha256.value_or("any")},
             fmt::format("get at {} returned {} bytes that are not {} requested version",
                         describe(get.interval), get.returned_size,
                         get.allows_partial ? "a prefix of a" : "a"));
    }
    if (candidates.size() != 1) return;  // A prefix that versions share identifies none of them.
    VersionHistory& record = versions_[candidates[0]];
    if (get.allows_partial) {
      observe_offset(candidates[0], get.interval, get.returned_size, "get");
    } else if (get.sha256) {
      record.observations.push_back({get.interval, kComplete, kComplete, "get"});
    } else {
      observe_latest(record, get.interval, "get");
    }
  }

  void add_list(const List& list) {
    std::set<Version> listed;
    for (const ListEntry& entry : list.entries) {
      const bool is_unique = listed.insert(entry.version).second;
      add_list_entry(list, entry, is_unique);
    }
    visit_versions(list.truck ? &*list.truck : nullptr, nullptr,
                   [&](const Version& version, VersionHistory& record) {
                     if (listed.contains(version)) return;
                     if (!overlaps(record.uploads, TimePoint::min(), list.interval.answered_at)) {
                       return;
                     }
                     record.observations.push_back({list.interval, 0, 0, "list (no entry)"});
                   });
  }

  void add_list_entry(const List& list, const ListEntry& entry, bool is_unique) {
    const auto found = versions_.find(entry.version);
    if (found == versions_.end()) {
      report(
          Rule::kPhantomData, entry.version,
          fmt::format("list at {} shows a version that no client sent", describe(list.interval)));
      return;
    }
    const bool is_offset_valid = entry.is_complete ? entry.committed_offset == entry.size
                                                   : entry.committed_offset <= entry.size;
    if (!is_unique || !is_offset_valid || entry.size != found->second.size ||
        list.truck.value_or(entry.version.truck) != entry.version.truck) {
      report(Rule::kInvalidAnswer, entry.version,
             fmt::format("list at {} for truck={} has an entry with is_unique={} size={} (expected "
                         "{}) committed_offset={} is_complete={}",
                         describe(list.interval), list.truck.value_or("any"), is_unique, entry.size,
                         found->second.size, entry.committed_offset, entry.is_complete));
      return;
    }
    const Progress progress = entry.is_complete ? kComplete : entry.committed_offset;
    found->second.observations.push_back({list.interval, progress, progress, "list"});
  }

  // The reports of one upload are sequential, although their intervals begin together.
  void check_report_order(const Upload& upload) {
    const auto& reports = upload.reports;
    for (std::size_t index = 1; index < reports.size(); ++index) {
      if (reports[index].offset >= reports[index - 1].offset ||
          overlaps(versions_[upload.version].removes, upload.interval.invoked_at,
                   reports[index].received_at)) {
        continue;
      }
      report(Rule::kLostData, upload.version,
             fmt::format("the reported offset fell from {} to {} in {}", reports[index - 1].offset,
                         reports[index].offset,
                         describe({reports[index - 1].received_at, reports[index].received_at})));
    }
  }

  void check_removal(const Remove& remove) {
    if (remove.outcome != Outcome::kSucceeded) return;
    const VersionHistory& record = versions_[remove.version];
    for (const Observation& later : record.observations) {
      if (later.minimum == 0 || !precedes(remove.interval, later.interval) ||
          overlaps(record.uploads, remove.interval.invoked_at, later.interval.answered_at)) {
        continue;
      }
      report(Rule::kResurrection, remove.version,
             fmt::format("{} after the removal at {}", describe(later, later.minimum),
                         describe(remove.interval)));
      return;
    }
  }

  void check_origin(const Version& version, const VersionHistory& record) {
    for (const Observation& observation : record.observations) {
      if (observation.minimum > 0 &&
          !overlaps(record.uploads, TimePoint::min(), observation.interval.answered_at)) {
        report(Rule::kPhantomData, version,
               describe(observation, observation.minimum) + " before any upload began");
        return;
      }
    }
  }

  void check_durability(const Version& version, VersionHistory& record) {
    std::ranges::stable_sort(record.observations, std::greater{}, &Observation::minimum);
    for (const Observation& later : record.observations) {
      for (const Observation& earlier : record.observations) {
        if (earlier.minimum <= later.maximum) break;
        if (!precedes(earlier.interval, later.interval) ||
            overlaps(record.removes, earlier.interval.invoked_at, later.interval.answered_at)) {
          continue;
        }
        report(Rule::kLostData, version,
               fmt::format("{}, but {} at most", describe(earlier, earlier.minimum),
                           describe(later, later.maximum)));
        return;
      }
    }
  }

  // A version becomes the latest only by its own completion or by the removal of a later one.
  void check_version_order(const Version& version, const VersionHistory& record) {
    visit_versions(&version.truck, &version.name, [&](const Version& other, VersionHistory& rival) {
      if (other == version) return;
      for (const Observation& later : record.observations_as_latest) {
        for (const Observation& earlier : rival.observations_as_latest) {
          const TimePoint begin = earlier.interval.invoked_at;
          const TimePoint end = later.interval.answered_at;
          if (!precedes(earlier.interval, later.interval) || overlaps(record.uploads, begin, end) ||
              overlaps(rival.removes, begin, end)) {
            continue;
          }
          report(Rule::kStaleVersion, version,
                 fmt::format("get at {} returned it, but {} at {} shows that sha256={} is later",
                             describe(later.interval), earlier.source, describe(earlier.interval),
                             other.sha256));
          return;
        }
      }
    });
  }

  std::map<Version, VersionHistory> versions_;
  CheckResult result_;
};

}  // namespace

std::string_view to_string(Rule rule) {
  switch (rule) {
    case Rule::kWrongBytes:
      return "wrong bytes";
    case Rule::kInvalidAnswer:
      return "invalid answer";
    case Rule::kPhantomData:
      return "phantom data";
    case Rule::kLostData:
      return "lost data";
    case Rule::kResurrection:
      return "resurrection";
    case Rule::kStaleVersion:
      return "stale version";
  }
  return "unknown rule";
}

CheckResult check_history(const History& history) { return Checker().check(history); }

}  // namespace haul::history
