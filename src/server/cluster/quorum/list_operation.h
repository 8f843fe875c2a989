// Lists versions, tombstones included, from two current replicas of each partition and from the
// catalog's segments.
#pragma once

#include <map>

#include "server/catalog/catalog.h"
#include "server/cluster/quorum/sync_operation.h"

namespace haul::cluster {

struct ListedVersion {
  VersionKey key;
  CommittedVersion committed;
  // If set, `committed` is on one replica only, and this is why no other has taken it.
  std::optional<Error> write_back_failure;
  std::uint64_t root_number = 0;  // As in catalog::CatalogEntry.
};

// As a list with hidden versions shows it, and as the conditions of a removal test it.
catalog::CatalogEntry make_hidden_entry(const ListedVersion& version);

struct VersionPage {
  std::vector<ListedVersion> versions;
  std::optional<VersionKey> next;
  std::vector<std::string> missing_servers;  // Only with ListScope::kEveryServer.
  std::optional<Error> history_error;        // Set if a version may exist that no replica knows.
  // Set, with `history_error`, while an archive check is pending: the attempts that trucks have
  // opened since a replica's start. Other hosts may have replaced or removed any other.
  std::optional<std::set<std::pair<VersionKey, upload::Ordinal>>> current_attempts;
  std::map<std::string, storage::AgedRoot> roots;  // By truck.
  // Only with ListRequest::tolerates_segment_error. `versions` may then lack what those roots have.
  std::optional<Error> segment_error;
  std::vector<catalog::ChangePosition> positions;  // See catalog::ListPage.
};

// What the caller needs of a version, given the merged states of its replicas. Empty to omit it, so
// that its write-back cannot delay or fail the others.
using GoalSelector = std::function<std::optional<SyncGoal>(const VersionKey&, const UploadState&)>;

enum class ListScope : std::uint8_t {
  kQuorum,
  // Also commits the states that only one replica has, and names the servers that may have more.
  kEveryServer,
};

// Returns one page. Where the replicas differ, it first writes back.
void list_page(Context& context, ListRequest request, GoalSelector select_goal,
               Callback<VersionPage> callback, ListScope scope = ListScope::kQuorum);

// The `after` of a page that can begin with `key`. Empty if no upload id is lower.
std::optional<VersionKey> find_preceding_key(VersionKey key);

// Returns the selected versions of the filter's name as one page, whatever their hashes. With
// filter.upload_id, it reads no other version.
void list_versions(Context& context, const catalog::VersionFilter& filter,
                   const GoalSelector& select_goal, Callback<VersionPage> callback,
                   ListScope scope = ListScope::kQuorum, bool tolerates_segment_error = false);

}  // namespace haul::cluster
