#include "server/cluster/quorum/durable_state.h"

#include <algorithm>

namespace haul::cluster {
namespace {

ListRequest make_range_request(const VersionKey& first_key, const VersionKey& last_key) {
  ListRequest request{.truck = first_key.truck};
  if (first_key.name == last_key.name) {
    request.name = first_key.name;
  } else {
    request.after = storage::make_reservation_key(first_key.truck, first_key.name);
  }
  return request;
}

enum class PageCheck : std::uint8_t { kNone, kComplete };

void visit_pages(Context& context, PageCheck check, ListRequest request,
                 std::optional<VersionKey> last_key, GoalSelector select_goal,
                 std::function<void(VersionPage&)> visitor, Callback<> callback) {
  request.limit = storage::kMaxPageSize;
  auto handle_page = [&context, check, next_request = request, last_key = std::move(last_key),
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
    if (!next_request.after || (last_key && *next_request.after >= *last_key)) return callback({});
    visit_pages(context, check, std::move(next_request), std::move(last_key),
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
  visit_pages(context, check, make_range_request(keys.front(), keys.back()), keys.back(),
              select_goal, store_versions,
              [versions, callback = std::move(callback)](const Expected<>& result) {
                callback(result.map([&] { return std::move(*versions); }));
              });
}

}  // namespace

void write_durable_state(Context& context, const VersionKey& key, const UploadState& state,
                         Callback<UploadState> callback) {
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
  visit_pages(context, PageCheck::kComplete, std::move(request), std::move(last_key),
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

void read_checked_names(Context& context, const VersionKey& first_key, VersionKey last_key,
                        Callback<std::vector<ListedVersion>> callback) {
  last_key.upload_id.fill(UINT8_MAX);
  const auto versions = std::make_shared<std::vector<ListedVersion>>();
  visit_checked_pages(
      context, make_range_request(first_key, last_key), last_key,
      [](const VersionKey&, const UploadState&) { return SyncGoal::kState; },
      [versions](VersionPage& page) {
        std::ranges::move(page.versions, std::back_inserter(*versions));
      },
      [versions, callback = std::move(callback)](const Expected<>& result) {
        callback(result.map([&] { return std::move(*versions); }));
      });
}

}  // namespace haul::cluster
