#include "server/cluster/quorum/page_builder.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <memory>

#include "server/cluster/quorum/segment_reads.h"

namespace haul::cluster {
namespace {

using catalog::CatalogedVersion;

constexpr std::size_t kMaxListedTruckCount = 64;  // At once.

// A cataloged state is committed, with all of its bytes.
CommittedVersion merge_cataloged(CommittedVersion version, const CatalogedVersion& cataloged) {
  UploadState merged = merge_states(cataloged.state, version.state);
  version.age = catalog::merge_ages(cataloged, version.state, version.age, merged);
  const bool is_saved = cataloged.state.is_complete() &&
                        !merged.is_covered(cataloged.state.completions.back().attempt);
  version.size =
      is_saved ? merged.get_known_size() : std::min(version.size, merged.get_known_size());
  if (const storage::ExportRecord* object = merged.find_object(); is_saved && object != nullptr) {
    version.intact_size = std::max(version.intact_size, object->size);
  }
  version.state = std::move(merged);
  return version;
}

class PageBuilder : public std::enable_shared_from_this<PageBuilder> {
 public:
  PageBuilder(Context& context, ListRequest request, IndexedPage indexed, GoalSelector select_goal,
              ListScope scope, Callback<std::optional<VersionPage>> callback)
      : context_(context),
        request_(std::move(request)),
        page_(std::move(indexed.page)),
        select_goal_(std::move(select_goal)),
        scope_(scope),
        callback_(std::move(callback)) {
    versions_.reserve(indexed.versions.size());
    for (IndexedVersion& version : indexed.versions) {
      UploadState state = version.quorum.get_merged_state();
      versions_.push_back({std::move(version.key), std::move(version.quorum), std::move(state)});
    }
    for (const auto& [truck, root] : page_.roots) {
      if (!request_.changed_since && request_.filter.may_match(root.root.times) &&
          root.root.number > request_.filter.after_root_number)
        listed_roots_.push_back(&root);
    }
  }

  // The first trucks may fill the page, so it reads more of them at once only while they do not.
  void list_segments(std::size_t first_index) {
    if (first_index == listed_roots_.size() || is_listing_truncated_ || page_.segment_error)
      return merge_listings();
    const std::size_t count =
        std::min(listed_roots_.size() - first_index,
                 std::clamp<std::size_t>(3 * first_index, 1, kMaxListedTruckCount));
    listings_.assign(count, {});
    const auto end_step = make_join(count, [this, end_index = first_index + count] {
      for (catalog::SegmentPage& listing : listings_) {
        if (is_listing_truncated_) break;
        std::ranges::move(listing.versions, std::back_inserter(cataloged_));
        is_listing_truncated_ = listing.is_truncated || cataloged_.size() > request_.limit;
      }
      list_segments(end_index);
    });
    const std::size_t limit = std::max<std::size_t>(request_.limit - cataloged_.size(), 1);
    for (std::size_t index = 0; index < count; ++index) {
      const bool has_name = request_.truck && request_.name;
      list_cataloged(context_,
                     {*listed_roots_[first_index + index], has_name ? request_.name : std::nullopt,
                      request_.name_prefix, request_.after, page_.next, request_.filter, limit},
                     SegmentReader::kQuery,
                     [this, index, end_step](Expected<catalog::SegmentPage> listing) {
                       if (listing) listings_[index] = std::move(*listing);
                       if (!listing) page_.segment_error = listing.error();
                       end_step();
                     });
    }
  }

 private:
  struct Version {
    VersionKey key;
    std::optional<ReadQuorum> quorum;  // Empty if no replica has listed it.
    UploadState indexed_state;
    std::optional<CatalogedVersion> cataloged;
  };

  // `next_step` runs at the last of `count` calls of the result.
  std::function<void()> make_join(std::size_t count, std::function<void()> next_step) {
    return [self = shared_from_this(), remaining_count = std::make_shared<std::size_t>(count),
            next_step = std::move(next_step)] {
      if (--*remaining_count == 0) next_step();
    };
  }

  void merge_listings() {
    if (is_listing_truncated_) {
      page_.next = cataloged_.back().key;
      std::erase_if(versions_,
                    [this](const Version& version) { return version.key > *page_.next; });
    }
    const auto indexed_count = std::ssize(versions_);
    for (CatalogedVersion& cataloged : cataloged_) {
      const auto end = versions_.begin() + indexed_count;
      const auto indexed =
          std::ranges::lower_bound(versions_.begin(), end, cataloged.key, {}, &Version::key);
      Version& version = indexed != end && indexed->key == cataloged.key
                             ? *indexed
                             : versions_.emplace_back(Version{cataloged.key});
      version.cataloged = std::move(cataloged);
    }
    std::ranges::inplace_merge(versions_, versions_.begin() + indexed_count, {}, &Version::key);
    if (versions_.size() > request_.limit) {
      versions_.resize(request_.limit);
      page_.next = versions_.back().key;
    }
    if (request_.filter.has_times()) {
      std::erase_if(versions_, [this](const Version& version) {
        const UploadState& state = version.indexed_state;
        return !version.cataloged && !request_.filter.matches_times(catalog::make_catalog_entry(
                                         version.key, state, state.get_known_size()));
      });
    }
    look_up_versions();
  }

  // A listing omits the forgotten versions, and the entries that its filter skips.
  void look_up_versions() {
    std::map<std::string, std::vector<Version*>> unlisted_versions;
    const bool is_filtered = request_.filter != catalog::ListFilter() || request_.changed_since;
    for (Version& version : versions_) {
      const auto root = page_.roots.find(version.key.truck);
      if (version.cataloged || root == page_.roots.end() || page_.segment_error) continue;
      const storage::CatalogRoot& summary = root->second.root;
      if (version.indexed_state.get_lowest_ordinal() <=
          (is_filtered ? summary.highest_ordinal : summary.highest_removed_ordinal)) {
        unlisted_versions[root->first].push_back(&version);
      }
    }
    const auto end_step = make_join(unlisted_versions.size() + 1, [this] { resolve_versions(); });
    for (const auto& [truck, versions] : unlisted_versions) {
      std::vector<VersionKey> keys;
      for (const Version* version : versions) keys.push_back(version->key);
      find_cataloged(
          context_, page_.roots.at(truck), std::move(keys), SegmentReader::kQuery,
          [this, targets = versions, end_step](Expected<catalog::CatalogedVersions> found) {
            if (!found) page_.segment_error = found.error();
            for (std::size_t index = 0; found && index < targets.size(); ++index)
              targets[index]->cataloged = std::move((*found)[index]);
            end_step();
          });
    }
    end_step();
  }

  void resolve_versions() {
    if (page_.segment_error && !request_.tolerates_segment_error)
      return callback_(make_unexpected(*page_.segment_error));
    page_.versions.reserve(versions_.size());
    for (const Version& version : versions_) {
      const std::optional<CatalogedVersion>& cataloged = version.cataloged;
      const UploadState merged =
          cataloged ? merge_states(cataloged->state, version.indexed_state) : UploadState();
      const std::optional<SyncGoal> goal =
          select_goal_(version.key, cataloged ? merged : version.indexed_state);
      if (!goal) continue;
      ++pending_count_;
      page_.versions.push_back({.key = version.key});
      auto set_result = std::bind_front(&PageBuilder::set_result, shared_from_this(),
                                        std::cref(version), page_.versions.size() - 1);
      if (cataloged && merged == cataloged->state) {
        set_result(CommittedVersion());
      } else {
        // An old disk's bytes do not matter once a tombstone in the segments covers them.
        read_indexed_version(version, merged.is_removed() ? SyncGoal::kState : *goal,
                             std::move(set_result));
      }
    }
    finish_version();
  }

  void read_indexed_version(const Version& version, SyncGoal goal, SyncCallback callback) {
    const ReadQuorum& quorum = version.quorum.value();
    if (scope_ == ListScope::kEveryServer && !quorum.is_committed(version.indexed_state)) {
      commit_state(context_, version.key, version.indexed_state,
                   [&context = context_, key = version.key, goal,
                    callback = std::move(callback)](const Expected<>& result) {
                     if (!result) return callback(make_unexpected(SyncFailure{result.error()}));
                     read_version(context, key, goal, callback);
                   });
    } else if (auto committed = quorum.find_committed_version(goal != SyncGoal::kState)) {
      committed->root_number = 0;  // The page has the roots of these replies.
      callback(std::move(*committed));
    } else {
      read_version(context_, version.key, goal, std::move(callback));
    }
  }

  void set_result(const Version& version, std::size_t index,
                  Expected<CommittedVersion, SyncFailure> result) {
    ListedVersion& listed = page_.versions[index];
    if (result) {
      listed.committed = std::move(*result);
    } else if (const std::optional<CommittedVersion>& unreplicated = result.error().unreplicated) {
      listed.committed = *unreplicated;
      listed.write_back_failure = result.error().error;
    } else {
      error_ = result.error().error;
    }
    if (listed.committed.root_number > 0) {
      const auto root = page_.roots.find(version.key.truck);
      is_outdated_ |=
          root == page_.roots.end() || listed.committed.root_number > root->second.root.number;
    }
    if (const std::optional<CatalogedVersion>& cataloged = version.cataloged) {
      listed.committed = merge_cataloged(std::move(listed.committed), *cataloged);
      const bool is_requested = request_.changed_since || request_.filter.after_root_number;
      if (is_requested && !storage::is_new_save(cataloged->state, listed.committed.state))
        listed.root_number = cataloged->root_number;
    }
    finish_version();
  }

  void finish_version() {
    if (--pending_count_ > 0) return;
    if (error_) return callback_(make_unexpected(*error_));
    callback_(is_outdated_ ? std::nullopt : std::optional(std::move(page_)));
  }

  Context& context_;
  const ListRequest request_;
  VersionPage page_;
  const GoalSelector select_goal_;
  const ListScope scope_;
  Callback<std::optional<VersionPage>> callback_;
  std::vector<Version> versions_;
  std::vector<const storage::AgedRoot*> listed_roots_;
  std::vector<catalog::SegmentPage> listings_;  // Of the trucks that are being read.
  std::vector<CatalogedVersion> cataloged_;
  bool is_listing_truncated_ = false;
  std::size_t pending_count_ = 1;
  bool is_outdated_ = false;
  std::optional<Error> error_;
};

}  // namespace

void complete_page(Context& context, ListRequest request, IndexedPage indexed,
                   GoalSelector select_goal, ListScope scope,
                   Callback<std::optional<VersionPage>> callback) {
  std::make_shared<PageBuilder>(context, std::move(request), std::move(indexed),
                                std::move(select_goal), scope, std::move(callback))
      ->list_segments(0);
}

}  // namespace haul::cluster
