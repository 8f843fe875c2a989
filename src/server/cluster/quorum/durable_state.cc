#include "server/cluster/quorum/durable_state.h"

#include <algorithm>

namespace haul::cluster {
namespace {

// A page for several keys may have this many records for each. Beyond that, skipping to the next
// key is cheaper than reading the records before it.
constexpr std::size_t kMaxRecordCountPerKey = 16;

// Receives the `after` of the page that would follow, and may raise it and lower `limit`. Returns
// false if no further page is needed.
using PagePlanner = std::function<bool(ListRequest&)>;

std::uint32_t compute_page_limit(std::size_t key_count) {
  return std::min(key_count * kMaxRecordCountPerKey, storage::kMaxPageSize);
}

enum class PageCheck : std::uint8_t { kNone, kComplete };

void visit_pages(Context& context, PageCheck check, ListRequest request, PagePlanner plan_page,
                 GoalSelector select_goal, std::function<void(VersionPage&)> visitor,
                 Callback<> callback) {
  auto handle_page = [&context, check, next_request = request, plan_page = std::move(plan_page),
                      select_goal, visitor = std::move(visitor),
                      callback = std::move(callback)](Expected<VersionPage> page) mutable {
    if (!page) return callback(make_unexpected(page.error()));
    if (check == PageCheck::kComplete) {
      if (page->history_error) return callback(make_unexpected(*page->history_error));
      for (const ListedVersion& version : page->versions) {
        if (version.write_back_failure)
          return callback(make_unexpected(*version.write_back_failure));
      }
    }
    next_request.after = page->next;
    visitor(*page);
    if (!next_request.after || !plan_page(next_request)) return callback({});
    visit_pages(context, check, std::move(next_request), std::move(plan_page),
                std::move(select_goal), std::move(visitor), std::move(callback));
  };
  list_page(context, std::move(request), std::move(select_goal), std::move(handle_page));
}

void read_versions_by_key(Context& context, PageCheck check, const std::vector<VersionKey>& keys,
                          Callback<std::vector<ListedVersion>> callback) {
  const auto versions = std::make_shared<std::vector<ListedVersion>>();
  for (const VersionKey& key : keys) versions->push_back({key});
  const auto select_goal = [versions](const VersionKey& key, const UploadState&) {
    return std::ranges::binary_search(*versions, key, {}, &ListedVersion::key)
               ? std::optional(SyncGoal::kState)
               : std::nullopt;
  };
  const auto store_versions = [versions](VersionPage& page) {
    for (ListedVersion& version : page.versions) {
      std::ranges::lower_bound(*versions, version.key, {}, &ListedVersion::key)->committed =
          std::move(version.committed);
    }
  };
  const auto plan_page = [versions](ListRequest& request) {
    const auto next =
        request.after ? std::ranges::upper_bound(*versions, *request.after, {}, &ListedVersion::key)
                      : versions->begin();
    if (next == versions->end()) return false;
    if (next->key.name == versions->back().key.name) request.name = next->key.name;
    request.after = std::max(request.after, find_preceding_key(next->key));
    request.limit = next + 1 == versions->end() ? 1 : compute_page_limit(versions->end() - next);
    return true;
  };
  ListRequest request{.truck = keys.front().truck};
  plan_page(request);
  visit_pages(context, check, std::move(request), plan_page, select_goal, store_versions,
              [versions, callback = std::move(callback)](const Expected<>& result) {
                callback(result.map([&] { return std::move(*versions); }));
              });
}

}  // namespace

void write_durable_state(Context& context, const VersionKey& key, const UploadState& state,
                         Callback<UploadState> callback) {
  if (const Expected<> result = context.check_export_target(); !result) {
    return context.post_event(
        [result, callback = std::move(callback)] { callback(make_unexpected(result.error())); });
  }
  if (context.archive == nullptr) {
    return commit_state(context, key, state,
                        [state, callback = std::move(callback)](const Expected<>& result) {
                          callback(result.map([&] { return state; }));
                        });
  }
  context.archive->write_state(
      {key, state},
      context.defer_callback(
          [written = state, callback = std::move(callback)](
              const Expected<std::optional<storage::ManifestReference>>& reference) mutable {
            if (!reference) return callback(make_unexpected(reference.error()));
            written.manifest = std::max(written.manifest, *reference);
            callback(std::move(written));
          }));
}

void visit_checked_pages(Context& context, ListRequest request, std::optional<VersionKey> last_key,
                         GoalSelector select_goal, std::function<void(VersionPage&)> visitor,
                         Callback<> callback) {
  request.limit = storage::kMaxPageSize;
  auto precedes_last_key = [last_key = std::move(last_key)](const ListRequest& next_request) {
    return !last_key || next_request.after < last_key;
  };
  visit_pages(context, PageCheck::kComplete, std::move(request), std::move(precedes_last_key),
              std::move(select_goal), std::move(visitor), std::move(callback));
}

void read_checked_versions(Context& context, const std::vector<VersionKey>& keys,
                           Callback<std::vector<ListedVersion>> callback) {
  read_versions_by_key(context, PageCheck::kComplete, keys, std::move(callback));
}

void read_unchecked_versions(Context& context, const std::vector<VersionKey>& keys,
                             Callback<std::vector<ListedVersion>> callback) {
  read_versions_by_key(context, PageCheck::kNone, keys, std::move(callback));
}

void read_sole_versions(Context& context, const std::vector<VersionKey>& keys,
                        Callback<std::vector<ListedVersion>> callback) {
  struct Candidate {
    std::string name;
    std::size_t version_count = 0;
    ListedVersion version;
  };
  const auto candidates = std::make_shared<std::vector<Candidate>>();
  for (const VersionKey& key : keys) {
    if (std::ranges::equal_range(keys, key.name, {}, &VersionKey::name).size() == 1)
      candidates->push_back({key.name});
  }
  if (candidates->empty()) return callback(std::vector<ListedVersion>());
  const auto select_goal = [candidates](const VersionKey& key, const UploadState&) {
    return std::ranges::binary_search(*candidates, key.name, {}, &Candidate::name)
               ? std::optional(SyncGoal::kState)
               : std::nullopt;
  };
  const auto count_versions = [candidates](VersionPage& page) {
    for (ListedVersion& version : page.versions) {
      Candidate& candidate =
          *std::ranges::lower_bound(*candidates, version.key.name, {}, &Candidate::name);
      if (++candidate.version_count == 1) candidate.version = std::move(version);
    }
  };
  const auto plan_page = [candidates](ListRequest& request) {
    auto next = std::ranges::lower_bound(*candidates, request.after->name, {}, &Candidate::name);
    if (next != candidates->end() && next->version_count > 1) ++next;
    if (next == candidates->end()) return false;
    request.after =
        std::max(*request.after, storage::make_reservation_key(*request.truck, next->name));
    request.limit = compute_page_limit(candidates->end() - next);
    return true;
  };
  ListRequest request{.truck = keys.front().truck,
                      .after = storage::make_root_key(keys.front().truck)};
  plan_page(request);
  visit_pages(context, PageCheck::kComplete, std::move(request), plan_page, select_goal,
              count_versions,
              [candidates, callback = std::move(callback)](const Expected<>& result) {
                std::vector<ListedVersion> versions;
                for (Candidate& candidate : *candidates) {
                  if (candidate.version_count == 1)
                    versions.push_back(std::move(candidate.version));
                }
                callback(result.map([&] { return std::move(versions); }));
              });
}

}  // namespace haul::cluster
