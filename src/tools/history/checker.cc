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
  const Upload* upload = nullptr;  // If the answer went to that upload.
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

// Whether `first` must have the lower ordinal. An agent's attempt outlives its process, so it is
// concurrent with `send` until its Seal is sent.
bool is_ordered_before(const Upload& first, const Upload& second) {
  if (first.instance_number && second.instance_number) {
    return *first.instance_number != 0 && *first.instance_number < *second.instance_number;
  }
  if (first.sealed_at < second.interval.invoked_at) return true;
  return precedes(first.interval, second.interval) &&
         (!first.instance_number || first.outcome == Outcome::kSucceeded);
}

struct VersionHistory {
  std::uint64_t size = 0;  // The largest of any attempt.
  // An agent whose state was restored can send a second Seal, although only one is stored.
  std::set<std::uint64_t> sealed_sizes;
  std::string sha256;
  bool is_hash_declared = false;  // By `send`, so that the hash also selects a prefix.
  std::vector<const Upload*> attempts;
  Effects uploads;
  Effects copy_losses;
  std::vector<const Remove*> removes;
  std::vector<Observation> observations;
  // At some moment of each, this was the complete version with the highest ordinal.
  std::vector<Observation> observations_as_latest;
  // The same among all versions, complete or not.
  std::vector<Interval> selections_with_partial;

  // Whether what `observation` shows may have been removed by `end`.
  [[nodiscard]] bool may_be_removed(const Observation& observation, TimePoint end) const {
    return std::ranges::any_of(removes, [&](const Remove* remove) {
      const bool has_ended =
          remove->outcome == Outcome::kSucceeded || (remove->is_refused && observation.upload);
      return remove->interval.invoked_at <= end &&
             !(has_ended && precedes(remove->interval, observation.interval));
    });
  }
};

std::string describe(const Version& version) {
  return fmt::format("truck={} name={} upload_id={}", version.truck, version.name,
                     version.upload_id);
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
    for (const Upload& upload : history.uploads) add_attempt(upload);
    for (const CopyLoss& loss : history.copy_losses) add_copy_loss(loss);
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
      check_read_order(version, record);
      for (const Observation& get : record.observations_as_latest) {
        check_upload_order(version, record, get.interval, /*allows_partial=*/false);
      }
      for (const Interval& get : record.selections_with_partial) {
        check_upload_order(version, record, get, /*allows_partial=*/true);
      }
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

  template <typename Visitor>
  void visit_versions(const Selector& selector, Visitor visitor) {
    visit_versions(&selector.truck, &selector.name,
                   [&](const Version& version, VersionHistory& record) {
                     if (selector.sha256.value_or(record.sha256) == record.sha256 &&
                         selector.upload_id.value_or(version.upload_id) == version.upload_id) {
                       visitor(version, record);
                     }
                   });
  }

  // An offset equal to the size does not tell whether the upload is complete. During a CopyLoss an
  // upload's offset is only a lower bound, since a write needs no current replica.
  void observe_offset(const Version& version, Interval interval, std::uint64_t offset,
                      const Upload* upload) {
    VersionHistory& record = versions_[version];
    const std::string_view source = upload ? "upload" : "get";
    if (offset > record.size) {
      report(Rule::kInvalidAnswer, version,
             fmt::format("{} at {} shows offset {} above size {}", source, describe(interval),
                         offset, record.size));
      return;
    }
    const bool is_lower_bound =
        upload != nullptr &&
        overlaps(record.copy_losses, interval.invoked_at, interval.answered_at);
    record.observations.push_back(
        {interval, offset,
         is_lower_bound || record.sealed_sizes.contains(offset) ? kComplete : offset, source,
         upload});
  }

  void add_attempt(const Upload& upload) {
    VersionHistory& record = versions_[upload.version];
    record.attempts.push_back(&upload);
    record.size = std::max(record.size, upload.size);
    if (upload.sha256.empty()) return;
    record.sealed_sizes.insert(upload.size);
    record.is_hash_declared = !upload.instance_number;
    if (record.sha256.empty() || upload.outcome == Outcome::kSucceeded) {
      record.sha256 = upload.sha256;
    }
  }

  void add_copy_loss(const CopyLoss& loss) {
    if (loss.version) return versions_[*loss.version].copy_losses.push_back(loss.interval);
    for (auto& [version, record] : versions_) record.copy_losses.push_back(loss.interval);
  }

  void add_upload(const Upload& upload) {
    VersionHistory& record = versions_[upload.version];
    // An attempt with an unknown outcome has no further effect once a higher one is complete.
    TimePoint end = kNever;
    for (const Upload* other : record.attempts) {
      if (other->outcome == Outcome::kSucceeded &&
          (other == &upload || is_ordered_before(upload, *other))) {
        end = std::min(end, other->interval.answered_at);
      }
    }
    record.uploads.push_back({upload.interval.invoked_at, end});
    for (const OffsetReport& offset_report : upload.reports) {
      observe_offset(upload.version, {upload.interval.invoked_at, offset_report.received_at},
                     offset_report.offset, &upload);
    }
    if (upload.outcome == Outcome::kSucceeded) {
      record.observations.push_back({upload.interval, kComplete, kComplete, "upload", &upload});
    }
  }

  void add_remove(const Remove& remove) {
    visit_versions(remove.selector, [&](const Version&, VersionHistory& record) {
      if (remove.outcome != Outcome::kNotFound) return record.removes.push_back(&remove);
      record.observations.push_back({remove.interval, 0,
                                     selects_prefix(remove.selector, record) ? 0 : record.size,
                                     "remove (not found)"});
    });
  }

  static bool selects_prefix(const Selector& selector, const VersionHistory& record) {
    return !selector.sha256 || record.is_hash_declared;
  }

  void add_get(const Get& get) {
    if (get.outcome == Outcome::kSucceeded) add_returned_content(get);
    if (get.outcome != Outcome::kNotFound) return;
    visit_versions(get.selector, [&](const Version&, VersionHistory& record) {
      const bool denies_prefix = get.allows_partial && selects_prefix(get.selector, record);
      record.observations.push_back(
          {get.interval, 0, denies_prefix ? 0 : record.size, "get (not found)"});
    });
  }

  void add_returned_content(const Get& get) {
    const Selector& selector = get.selector;
    std::vector<Version> candidates;
    visit_versions(selector, [&](const Version& version, VersionHistory& record) {
      if (std::ranges::count(get.matching_upload_ids, version.upload_id) > 0 &&
          (get.allows_partial || record.sealed_sizes.contains(get.returned_size))) {
        candidates.push_back(version);
      }
    });
    if (candidates.empty()) {
      report(Rule::kWrongBytes, {selector.truck, selector.name, selector.upload_id.value_or("any")},
             fmt::format("get at {} with sha256={} returned {} bytes that are not {} requested "
                         "version",
                         describe(get.interval), selector.sha256.value_or("any"), get.returned_size,
                         get.allows_partial ? "a prefix of a" : "a"));
    }
    if (candidates.size() != 1) return;  // A prefix that versions share identifies none of them.
    VersionHistory& record = versions_[candidates[0]];
    const bool selects_latest = !selector.sha256 && !selector.upload_id;
    if (get.allows_partial) {
      if (selects_latest) record.selections_with_partial.push_back(get.interval);
      return observe_offset(candidates[0], get.interval, get.returned_size, nullptr);
    }
    record.observations.push_back({get.interval, kComplete, kComplete, "get"});
    if (selects_latest) record.observations_as_latest.push_back(record.observations.back());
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
    const std::uint64_t size = found->second.size;
    const std::uint64_t offset = entry.committed_offset.value_or(entry.max_offset.value_or(0));
    const bool is_size_valid = !entry.size || found->second.sealed_sizes.contains(*entry.size);
    const bool is_offset_valid =
        entry.is_complete ? offset == entry.size : offset <= entry.size.value_or(size);
    if (!is_unique || !is_offset_valid || !is_size_valid ||
        list.truck.value_or(entry.version.truck) != entry.version.truck) {
      report(Rule::kInvalidAnswer, entry.version,
             fmt::format("list at {} for truck={} has an entry with is_unique={} size={} (expected "
                         "{}) committed_offset={} is_complete={}",
                         describe(list.interval), list.truck.value_or("any"), is_unique,
                         entry.size.value_or(size), size, offset, entry.is_complete));
      return;
    }
    std::vector<Observation>& observations = found->second.observations;
    if (entry.committed_offset) {
      const Progress progress = entry.is_complete ? kComplete : offset;
      observations.push_back({list.interval, progress, progress, "list"});
    } else if (entry.max_offset) {
      observations.push_back({list.interval, 0, offset, "list (one copy)"});
    } else if (list.is_final) {
      observations.push_back({list.interval, 0, size, "final list (null committed_offset)"});
    }
  }

  // The reports of one upload are sequential, although their intervals begin together.
  void check_report_order(const Upload& upload) {
    const VersionHistory& record = versions_[upload.version];
    Observation highest{.interval = upload.interval, .upload = &upload};
    for (const OffsetReport& offset_report : upload.reports) {
      const bool may_fall =
          offset_report.is_resume_offset &&
          overlaps(record.copy_losses, upload.interval.invoked_at, offset_report.received_at);
      if (offset_report.offset < highest.minimum && !may_fall &&
          !record.may_be_removed(highest, offset_report.received_at)) {
        report(Rule::kLostData, upload.version,
               fmt::format("the committed offset fell from {} to {} in {}", highest.minimum,
                           offset_report.offset,
                           describe({upload.interval.invoked_at, offset_report.received_at})));
      }
      // The commits after a permitted fall continue from there.
      highest.minimum =
          may_fall ? offset_report.offset : std::max(highest.minimum, offset_report.offset);
    }
  }

  void check_removal(const Remove& remove) {
    if (remove.outcome != Outcome::kSucceeded) return;
    visit_versions(remove.selector, [&](const Version& version, const VersionHistory& record) {
      for (const Observation& later : record.observations) {
        if (later.minimum == 0 || !precedes(remove.interval, later.interval) ||
            overlaps(record.uploads, remove.interval.invoked_at, later.interval.answered_at)) {
          continue;
        }
        return report(Rule::kResurrection, version,
                      fmt::format("{} after the removal at {}", describe(later, later.minimum),
                                  describe(remove.interval)));
      }
    });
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
            record.may_be_removed(earlier, later.interval.answered_at)) {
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
  void check_read_order(const Version& version, const VersionHistory& record) {
    visit_versions(
        &version.truck, &version.name, [&](const Version& other, VersionHistory& other_record) {
          if (other == version) return;
          for (const Observation& later : record.observations_as_latest) {
            for (const Observation& earlier : other_record.observations_as_latest) {
              const TimePoint begin = earlier.interval.invoked_at;
              const TimePoint end = later.interval.answered_at;
              if (!precedes(earlier.interval, later.interval) ||
                  overlaps(record.uploads, begin, end) ||
                  other_record.may_be_removed(earlier, end)) {
                continue;
              }
              report(Rule::kStaleVersion, version,
                     fmt::format(
                         "get at {} returned it, but {} at {} shows that upload_id={} is later",
                         describe(later.interval), earlier.source, describe(earlier.interval),
                         other.upload_id));
              return;
            }
          }
        });
  }

  // Whether `attempt` is below each attempt of `other_record` that can explain `completion`.
  static bool is_superseded(const Upload& attempt, const VersionHistory& other_record,
                            const Observation& completion) {
    if (completion.upload) return is_ordered_before(attempt, *completion.upload);
    return std::ranges::all_of(other_record.attempts, [&](const Upload* other_attempt) {
      return !other_attempt->may_complete ||
             other_attempt->interval.invoked_at > completion.interval.answered_at ||
             is_ordered_before(attempt, *other_attempt);
    });
  }

  // An upload that ended, with any outcome, never overtakes one that began afterwards.
  void check_upload_order(const Version& version, const VersionHistory& record, const Interval& get,
                          bool allows_partial) {
    const TimePoint end = get.answered_at;
    if (!overlaps(record.uploads, TimePoint::min(), end)) return;  // See check_origin().
    visit_versions(&version.truck, &version.name,
                   [&](const Version& other, VersionHistory& other_record) {
                     if (other == version) return;
                     for (const Observation& earlier : other_record.observations) {
                       const auto may_be_later = [&](const Upload* attempt) {
                         return attempt->interval.invoked_at <= end &&
                                (attempt->may_complete || allows_partial) &&
                                !is_superseded(*attempt, other_record, earlier);
                       };
                       if (earlier.minimum != kComplete || !precedes(earlier.interval, get) ||
                           other_record.may_be_removed(earlier, end) ||
                           std::ranges::any_of(record.attempts, may_be_later)) {
                         continue;
                       }
                       return report(Rule::kStaleVersion, version,
                                     fmt::format("get at {} with allows_partial={} returned it, "
                                                 "but {} of the later upload_id={}",
                                                 describe(get), allows_partial,
                                                 describe(earlier, kComplete), other.upload_id));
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
