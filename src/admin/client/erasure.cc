#include "admin/client/erasure.h"

#include <absl/time/clock.h>
#include <fmt/ranges.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/client/client_pool.h"
#include "admin/client/policy.h"
#include "admin/client/unrecorded_objects.h"
#include "base/plural.h"
#include "base/text.h"

namespace haul::admin {
namespace {

using catalog::CatalogEntry;
using catalog::LockStatus;

constexpr std::size_t kErasureConnectionCount = 64;
constexpr std::size_t kBatchCount = 128;
// After this many temporary failures in a row, the server or its archive is probably down.
// Versions that have bytes only on the servers count separately: a full disk still removes those.
constexpr int kMaxErasureFailureCount = 16;

constexpr absl::Duration kMaxClockLag = absl::Minutes(5);

// For a dated version that `limit` keeps: true if its age alone would select it, or proves that its
// date is late.
bool is_postdated(const catalog::SaveTime& save, const catalog::AgeLimit& limit,
                  std::int64_t now_unix_seconds) {
  return limit.check_version({save.proven_age}, now_unix_seconds) ==
             catalog::AgeVerdict::kSelected ||
         absl::FromChrono(save.proven_age) >
             absl::Seconds(now_unix_seconds - save.unix_seconds) + kMaxClockLag;
}

struct FailureRun {
  std::atomic<int> count = 0;
  std::atomic<bool> is_stopped = false;

  template <typename Value>
  void count_result(const Expected<Value>& result) {
    if (result || !result.error().is_temporary()) {
      count = 0;
    } else if (++count >= kMaxErasureFailureCount) {
      is_stopped = true;
    }
  }
};

struct Removal {
  CatalogEntry entry;
  std::optional<Expected<catalog::RemoveResult>> result;  // Empty if it was not attempted.
  // Both only in a dry run, or after a refusal.
  catalog::LockReport locks;
  std::vector<std::string> case_ids;
};

using Batch = std::vector<Removal*>;

bool has_local_bytes(const CatalogEntry& entry) {
  return !entry.is_removed && entry.export_key.empty() && entry.committed_offset > 0;
}

// Each has one truck, and one value of has_local_bytes().
std::vector<Batch> make_batches(std::vector<Removal>& removals) {
  constexpr std::size_t kElementOverhead = 140;
  constexpr std::size_t kEscapedByteSize = 3;
  std::vector<Batch> batches;
  for (const bool is_local : {true, false}) {
    std::size_t query_size = kMaxBatchQuerySize;
    for (Removal& removal : removals) {
      const upload::VersionKey& key = removal.entry.key;
      if (has_local_bytes(removal.entry) != is_local) continue;
      const std::size_t size = kElementOverhead + kEscapedByteSize * key.name.size();
      if (query_size + size > kMaxBatchQuerySize || batches.back().size() == kBatchCount ||
          batches.back().front()->entry.key.truck != key.truck) {
        batches.emplace_back();
        query_size = 0;
      }
      query_size += size;
      batches.back().push_back(&removal);
    }
  }
  return batches;
}

class Erasure {
 public:
  Erasure(Client& client, const ErasureRequest& request, const OutputWriter& write)
      : client_(client), request_(request), write_(write) {}

  Expected<> erase_pages() {
    if (request_.is_dry_run) HAUL_TRY(update_holds());
    catalog::ListQuery query{
        .truck = request_.truck, .name_prefix = request_.name_prefix, .includes_hidden = true};
    do {
      Expected<catalog::ListPage> page = client_.list_versions(query);
      HAUL_TRY(page);
      HAUL_TRY(update_server_time(page->unix_seconds));
      has_match_ |= !page->entries.empty();
      missing_servers_.insert(page->missing_servers.begin(), page->missing_servers.end());
      std::vector<Removal> removals = select_versions(*page);
      if (!request_.is_dry_run) run_removals(removals);
      find_obstacles(removals);
      std::string text;
      for (const Removal& removal : removals) {
        if (removal.result) text += record_result(removal);
      }
      HAUL_TRY(write_(text));
      query.after = std::move(page->next);
    } while (query.after);
    HAUL_TRY(write_(format_summary()));
    if (!missing_servers_.empty()) {
      return make_error(ErrorCause::kUnavailable,
                        "the erasure is incomplete: {} may hold further uploads; run it again once "
                        "each is ready or has left the cluster map, and no handoff is running",
                        fmt::join(missing_servers_, ", "));
    }
    if (failure_) {
      return make_error(failure_->cause, "the erasure is incomplete; {}: {}",
                        failure_->is_temporary() ? "run it again to continue"
                                                 : "a repetition fails too until this is resolved",
                        failure_->message);
    }
    if (request_.is_dry_run) return {};
    if (held_count_ + locked_count_ == 0) {
      // Only a truck's directory shows which objects the request covers.
      if (!request_.truck || !request_.name_prefix.empty() || is_by_age()) return {};
      return require_no_unrecorded_objects(client_, *request_.truck, kept_keys_);
    }
    std::vector<std::string> causes;
    if (held_count_ > 0)
      causes.push_back(fmt::format("{} held versions stay until `haul hold release`", held_count_));
    if (locked_count_ > 0)
      causes.push_back(
          fmt::format("{} versions stay until the archive unlocks them", locked_count_));
    return make_error(ErrorCause::kPermissionDenied, "{}; all others are erased",
                      fmt::join(causes, ", and "));
  }

 private:
  Expected<> update_holds() {
    return fetch_holds(client_, request_.truck).map([this](std::vector<catalog::Hold> holds) {
      holds_ = std::move(holds);
    });
  }

  [[nodiscard]] bool is_by_age() const { return request_.older_than || request_.saved_before; }

  Expected<> update_server_time(std::int64_t unix_seconds) {
    server_time_ = absl::FromUnixSeconds(unix_seconds);
    if (is_by_age() && unix_seconds == 0) {
      return make_error(ErrorCause::kUnsupportedVersion,
                        "the server measures no ages; upgrade it before erasing by age");
    }
    const absl::Duration lag = absl::Now() - server_time_;
    if (!request_.saved_before || lag <= kMaxClockLag) return {};
    return make_error(ErrorCause::kUnavailable,
                      "the servers' clock is {} s behind this host's, so --before could select "
                      "later files; correct the clocks, or use --older-than",
                      absl::ToInt64Seconds(lag));
  }

  // As of now, since an erasure can run for hours.
  [[nodiscard]] std::optional<catalog::AgeLimit> make_age_limit() const {
    if (!is_by_age()) return std::nullopt;
    catalog::AgeLimit limit{.trusts_dates = request_.trusts_dates};
    if (request_.saved_before) {
      limit.before_unix_seconds =
          std::max<std::int64_t>(absl::ToUnixSeconds(*request_.saved_before), 0);
      limit.min_age =
          std::max(0ms, absl::ToChronoMilliseconds(
                            absl::Now() - absl::FromUnixSeconds(*limit.before_unix_seconds)));
    } else if (request_.older_than) {
      limit.min_age = std::chrono::ceil<std::chrono::milliseconds>(*request_.older_than);
      // By the earlier of the two clocks, so that one fast clock makes no date old.
      if (limit.trusts_dates) {
        limit.before_unix_seconds =
            std::max<std::int64_t>(absl::ToUnixSeconds(std::min(absl::Now(), server_time_) -
                                                       absl::FromChrono(*request_.older_than)),
                                   0);
      }
    }
    return limit;
  }

  std::vector<Removal> select_versions(const catalog::ListPage& page) {
    const std::optional<catalog::AgeLimit> limit = make_age_limit();
    std::vector<Removal> removals;
    for (const CatalogEntry& entry : page.entries) {
      if (limit) {
        const catalog::SaveTime save = entry.get_save_time();
        const catalog::AgeVerdict verdict = limit->check_version(save, page.unix_seconds);
        if (verdict != catalog::AgeVerdict::kSelected) {
          if (entry.is_removed) continue;
          if (save.unix_seconds == 0) {
            ++undated_count_;
          } else if (verdict == catalog::AgeVerdict::kKeptDespiteDate) {
            ++backdated_count_;
          } else if (is_postdated(save, *limit, page.unix_seconds)) {
            ++postdated_count_;
          }
          continue;
        }
        // Its removal would wait for the missing server, and stop the erasure of the others.
        if (!entry.is_complete() && !entry.is_removed && !page.missing_servers.empty()) continue;
      }
      removals.push_back({entry});
    }
    return removals;
  }

  void run_removals(std::vector<Removal>& removals) {
    const std::vector<Batch> batches = make_batches(removals);
    pool_.run_jobs(batches.size(), [&](Client& client, std::size_t index) {
      remove_batch(client, batches[index]);
    });
  }

  // Finds the holds and locks that would keep the versions, or for which they were refused.
  void find_obstacles(std::vector<Removal>& removals) {
    std::vector<Removal*> candidates;
    for (Removal& removal : removals) {
      if (request_.is_dry_run) removal.result = catalog::RemoveResult{};
      if (request_.is_dry_run || (removal.result && !*removal.result &&
                                  removal.result->error().cause == ErrorCause::kPermissionDenied))
        candidates.push_back(&removal);
    }
    // Without the holds, a refusal counts as a failure, and its message names the case.
    if (!request_.is_dry_run && !candidates.empty() && !update_holds()) holds_.clear();
    pool_.run_jobs(candidates.size(), [&](Client& client, std::size_t index) {
      Removal& removal = *candidates[index];
      if (!removal.entry.is_removed) removal.case_ids = list_holding_cases(holds_, removal.entry);
      if (request_.is_dry_run || removal.case_ids.empty())
        removal.locks = check_locks(client, removal.entry);
    });
  }

  catalog::LockReport check_locks(Client& client, const CatalogEntry& entry) {
    if (is_lock_unsupported_) return {};
    if (other_failures_.is_stopped) return {LockStatus::kUnknown};
    const Expected<catalog::LockReport> report = client.check_locks(entry.key);
    other_failures_.count_result(report);
    if (report && report->status == LockStatus::kUnsupported) is_lock_unsupported_ = true;
    return report.value_or(catalog::LockReport{LockStatus::kUnknown});
  }

  void remove_batch(Client& client, const Batch& batch) {
    FailureRun& failures =
        has_local_bytes(batch.front()->entry) ? local_failures_ : other_failures_;
    if (failures.is_stopped) return;
    const std::optional<catalog::AgeLimit> age_limit = make_age_limit();
    std::vector<catalog::RemoveQuery> queries;
    for (const Removal* removal : batch) {
      queries.push_back({.filter = make_exact_query(removal->entry.key).filter,
                         .includes_hidden = true,
                         .age_limit = age_limit,
                         .max_attempt_sequence = removal->entry.attempt_ordinal.value});
      // A version that was saved again since the list is no longer old, however late this arrives.
      if (age_limit) queries.back().completion_sequence = removal->entry.completion_sequence;
    }
    std::vector<Expected<catalog::RemoveResult>> results = client.remove_batch(queries);
    for (std::size_t index = 0; index < batch.size(); ++index) {
      Expected<catalog::RemoveResult>& result = results[index];
      failures.count_result(result);
      if (result || result.error().cause != ErrorCause::kNotFound)
        batch[index]->result = std::move(result);
    }
  }

  // Returns its output.
  std::string record_result(const Removal& removal) {
    const auto& [entry, attempt, locks, case_ids] = removal;
    const Expected<catalog::RemoveResult>& result = attempt.value();
    std::string_view event = request_.is_dry_run ? "selected" : "erased";
    const bool is_lock_unknown = locks.status == LockStatus::kUnknown;
    if (is_lock_unknown) ++unknown_lock_count_;
    if (!case_ids.empty()) {
      event = "held";
      ++held_count_;
    } else if (locks.status == LockStatus::kLocked) {
      event = "locked";
      ++locked_count_;
    } else if (result) {
      ++version_count_;
      byte_count_ += entry.committed_offset;
      kept_object_count_ += result->kept_keys.size();
      kept_keys_.insert(result->kept_keys.begin(), result->kept_keys.end());
    } else {
      event = "failed";
      ++failure_count_;
      if (!failure_ || result.error().is_temporary()) failure_ = result.error();
    }
    const upload::VersionKey& key = entry.key;
    const std::vector<std::string> kept_keys = result.value_or(catalog::RemoveResult{}).kept_keys;
    if (request_.is_json) {
      Json line{{"event", event},
                {"truck", key.truck},
                {"name", key.name},
                {"upload_id", to_hex(key.upload_id)},
                {"committed_offset", entry.committed_offset},
                {"kept_export_keys", kept_keys}};
      if (!result) line["error"] = result.error().message;
      if (!case_ids.empty()) line["cases"] = case_ids;
      if (!locks.locked_keys.empty()) line["locked_export_keys"] = locks.locked_keys;
      if (is_lock_unknown) line["lock_unknown"] = true;
      return dump_json(line) + '\n';
    }
    std::string text = fmt::format(
        "{:8}  {}  {}  {:>9}  {}\n", event, escape_unprintable(key.truck), to_hex(key.upload_id),
        entry.is_removed ? "removed"
                         : format_byte_count(static_cast<double>(entry.committed_offset)),
        escape_unprintable(key.name));
    if (event == "failed")
      text += fmt::format("  {}\n", escape_unprintable(result.error().message));
    for (const std::string& case_id : case_ids) {
      text += fmt::format("  held for case {}\n", escape_unprintable(case_id));
    }
    for (const std::string& locked_key : locks.locked_keys) {
      text += fmt::format("  the archive has locked {}\n", escape_unprintable(locked_key));
    }
    if (is_lock_unknown) text += "  unknown whether its object is locked\n";
    for (const std::string& kept_key : kept_keys) {
      text += fmt::format("  kept the exported object {}\n", escape_unprintable(kept_key));
    }
    return text;
  }

  [[nodiscard]] std::string format_summary() const {
    if (request_.is_json) {
      return dump_json(Json{{"event", "summary"},
                            {"version_count", version_count_},
                            {"byte_count", byte_count_},
                            {"failure_count", failure_count_},
                            {"kept_object_count", kept_object_count_},
                            {"held_count", held_count_},
                            {"locked_count", locked_count_},
                            {"unknown_lock_count", unknown_lock_count_},
                            {"undated_count", undated_count_},
                            {"postdated_count", postdated_count_},
                            {"backdated_count", backdated_count_}}) +
             '\n';
    }
    std::string text = fmt::format("{} {}, {}", request_.is_dry_run ? "would erase" : "erased",
                                   format_noun_count(version_count_, "version"),
                                   format_byte_count(static_cast<double>(byte_count_)));
    for (const auto& [count, description] :
         {std::pair(failure_count_, "failed"),
          {kept_object_count_, "exported objects are kept by an earlier removal"},
          {held_count_,
           request_.is_dry_run ? "versions would stay, since they are held" : "are held"},
          {locked_count_, request_.is_dry_run
                              ? "versions would stay, since their objects are locked"
                              : "are locked"},
          {unknown_lock_count_,
           "versions may be locked: the archive denies reading locks, or does not answer"},
          {undated_count_, "versions have no date, and too little proven age"},
          {postdated_count_, "versions are older than their date, but not proven old enough"},
          {backdated_count_, "versions are old only by their date; --trust-dates selects them"}}) {
      if (count > 0) text += fmt::format("; {} {}", count, description);
    }
    if (!has_match_ && (request_.truck || !request_.name_prefix.empty())) {
      text += "; nothing matches: --truck and --prefix are exact text, not patterns";
    }
    return text + '\n';
  }

  Client& client_;
  const ErasureRequest& request_;
  const OutputWriter& write_;
  absl::Time server_time_;  // Of the latest page.
  std::vector<catalog::Hold> holds_;
  ClientPool pool_{client_, kErasureConnectionCount};
  FailureRun local_failures_;
  FailureRun other_failures_;
  std::atomic<bool> is_lock_unsupported_ = false;
  bool has_match_ = false;  // Of the truck and the prefix.
  std::uint64_t version_count_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t failure_count_ = 0;
  std::uint64_t kept_object_count_ = 0;
  std::uint64_t held_count_ = 0;
  std::uint64_t locked_count_ = 0;
  std::uint64_t unknown_lock_count_ = 0;
  std::uint64_t undated_count_ = 0;
  std::uint64_t backdated_count_ = 0;
  std::uint64_t postdated_count_ = 0;
  std::set<std::string> missing_servers_;
  std::set<std::string> kept_keys_;
  std::optional<Error> failure_;  // A temporary one if there is any.
};

}  // namespace

Expected<> erase_versions(Client& client, const ErasureRequest& request,
                          const OutputWriter& write) {
  return Erasure(client, request, write).erase_pages();
}

}  // namespace haul::admin
