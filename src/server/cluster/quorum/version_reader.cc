#include "server/cluster/quorum/version_reader.h"

#include "server/cluster/quorum/segment_reads.h"

namespace haul::cluster {
namespace {

using catalog::ContentGroup;
using catalog::SizedVersion;
using GroupRequests = std::vector<VersionReader::GroupRequest>;
using StateFilter = std::function<bool(const UploadState&)>;

// The size of the page that each request may read for itself.
constexpr std::uint32_t kMaxUnsharedRecordCount = 8;

// Unreadable bytes must not delay their own removal.
SyncGoal select_own_goal(const UploadState& state) {
  return state.has_pending_intent() ? SyncGoal::kState : SyncGoal::kBytes;
}

GoalSelector select_states(StateFilter is_selected) {
  return [is_selected = std::move(is_selected)](const VersionKey&, const UploadState& state) {
    return is_selected(state) ? std::optional(SyncGoal::kState) : std::nullopt;
  };
}

bool has_pending_export(const UploadState& state) {
  return state.archived_attempt < state.completions.back().attempt;
}

bool has_pending_event(const UploadState& state) {
  return !std::ranges::all_of(state.completions, &storage::Completion::is_notified);
}

StateFilter make_completion_filter(std::size_t min_count) {
  return [min_count](const UploadState& state) { return state.completions.size() >= min_count; };
}

// Takes the version out of `page`.
Expected<SizedVersion> extract_version(const VersionKey& key, VersionPage& page) {
  const auto listed = std::ranges::find(page.versions, key, &ListedVersion::key);
  if (listed == page.versions.end()) return SizedVersion{{key}};
  if (listed->write_back_failure) return make_unexpected(*listed->write_back_failure);
  SizedVersion version{{key, std::move(listed->committed.state)}, listed->committed.size};
  page.versions.erase(listed);
  return version;
}

void read_own_page(Context& context, const VersionKey& key, Callback<VersionPage> callback) {
  list_versions(
      context, {.truck = key.truck, .name = key.name, .upload_id = key.upload_id},
      [](const VersionKey&, const UploadState& state) { return select_own_goal(state); },
      std::move(callback));
}

void read_own_version(Context& context, const VersionKey& key, Callback<SizedVersion> callback) {
  read_own_page(context, key, [key, callback = std::move(callback)](Expected<VersionPage> page) {
    callback(page ? extract_version(key, *page) : make_unexpected(page.error()));
  });
}

// `read_related` runs after the version is read. It receives the other versions that pass
// `is_related` if the first page has had the whole name.
template <typename Related, typename RelatedReader>
void read_related_versions(Context& context, const VersionKey& key, StateFilter is_related,
                           RelatedReader read_related,
                           Callback<catalog::RelatedVersions<Related>> callback) {
  auto handle_version = [read_related = std::move(read_related), callback = std::move(callback)](
                            std::optional<VersionPage> page, Expected<SizedVersion> version) {
    if (!version) return callback(make_unexpected(version.error()));
    read_related(std::move(page), [callback, own = std::move(*version)](
                                      Expected<std::shared_ptr<const Related>> related) mutable {
      if (!related) return callback(make_unexpected(related.error()));
      callback(catalog::RelatedVersions<Related>{std::move(own), std::move(*related)});
    });
  };
  list_page(
      context, {.truck = key.truck, .name = key.name, .limit = kMaxUnsharedRecordCount},
      [key, select_other = select_states(std::move(is_related))](const VersionKey& listed,
                                                                 const UploadState& state) {
        return listed == key ? select_own_goal(state) : select_other(listed, state);
      },
      [&context, key, handle_version = std::move(handle_version)](Expected<VersionPage> page) {
        if (!page) return handle_version(std::nullopt, make_unexpected(page.error()));
        if (page->next)
          return read_own_version(context, key, std::bind_front(handle_version, std::nullopt));
        Expected<SizedVersion> version = extract_version(key, *page);
        handle_version(std::move(*page), std::move(version));
      });
}

// A version whose write-back has failed fails only the requests for its hash.
void answer_group_requests(Context& context, const VersionReader::Name& name,
                           GroupRequests requests, const Expected<VersionPage>& page) {
  using Groups = std::map<Sha256Digest, Expected<std::shared_ptr<ContentGroup>>>;
  if (!page) {
    for (const auto& request : requests) request.callback(make_unexpected(page.error()));
    return;
  }
  Groups groups;
  for (const auto& request : requests) groups[request.sha256] = std::make_shared<ContentGroup>();
  for (const ListedVersion& version : page->versions) {
    const std::optional<Sha256Digest> sha256 = find_content_hash(version.committed.state);
    const auto group = sha256 ? groups.find(*sha256) : groups.end();
    if (group == groups.end() || !group->second) continue;
    (*group->second)->add_version(version.key.upload_id, version.committed.state);
    if (version.write_back_failure) group->second = make_unexpected(*version.write_back_failure);
  }
  std::vector<VersionKey> markers;
  for (const auto& [sha256, group] : groups)
    markers.push_back(catalog::make_content_marker({name.first, name.second}, sha256));
  // A forgotten version with the same name and content still keeps others from its object's key.
  auto add_forgotten_versions = [requests = std::move(requests), groups = std::move(groups)](
                                    const Expected<catalog::CatalogedVersions>& found) mutable {
    std::size_t index = 0;
    for (auto& [sha256, group] : groups) {
      if (!found) group = make_unexpected(found.error());
      if (group && (*found)[index]) (*group)->add_version({}, {});
      ++index;
    }
    for (const auto& request : requests) request.callback(groups.at(request.sha256));
  };
  const auto root = page->roots.find(name.first);
  if (root == page->roots.end() || !root->second.root.highest_removed_ordinal.is_assigned())
    return add_forgotten_versions(catalog::CatalogedVersions(markers.size()));
  find_cataloged(context, root->second, std::move(markers), SegmentReader::kQuery,
                 std::move(add_forgotten_versions));
}

void list_content_groups(Context& context, const VersionReader::Name& name, GroupRequests requests,
                         std::function<void()> finish_read) {
  const auto hashes = std::make_shared<std::set<std::optional<Sha256Digest>>>();
  for (const auto& request : requests) hashes->insert(request.sha256);
  list_versions(context, {.truck = name.first, .name = name.second},
                select_states([hashes](const UploadState& state) {
                  return hashes->contains(find_content_hash(state));
                }),
                [&context, name, requests = std::move(requests),
                 finish_read = std::move(finish_read)](const Expected<VersionPage>& page) mutable {
                  finish_read();
                  answer_group_requests(context, name, std::move(requests), page);
                });
}

Expected<std::shared_ptr<const std::vector<catalog::Version>>> share_states(VersionPage page) {
  const auto versions = std::make_shared<std::vector<catalog::Version>>();
  for (ListedVersion& version : page.versions) {
    if (version.write_back_failure) return make_unexpected(*version.write_back_failure);
    versions->push_back({std::move(version.key), std::move(version.committed.state)});
  }
  return versions;
}

void list_completed_versions(Context& context, const VersionReader::CompletionQuery& query,
                             std::vector<VersionReader::CompletionRequest> callbacks,
                             std::function<void()> finish_read) {
  const auto& [name, min_completion_count] = query;
  list_versions(context, {.truck = name.first, .name = name.second},
                select_states(make_completion_filter(min_completion_count)),
                [callbacks = std::move(callbacks),
                 finish_read = std::move(finish_read)](Expected<VersionPage> page) {
                  finish_read();
                  const auto versions = std::move(page).and_then(share_states);
                  for (const auto& callback : callbacks) callback(versions);
                });
}

}  // namespace

VersionReader::VersionReader(Context& context)
    : context_(context),
      group_reads_(context, std::bind_front(list_content_groups, std::ref(context))),
      completion_reads_(context, std::bind_front(list_completed_versions, std::ref(context))),
      export_surveys_(context, has_pending_export),
      event_surveys_(context, has_pending_event) {}

void VersionReader::read_version(VersionKey key, Callback<SizedVersion> callback) {
  context_.post_event([this, key = std::move(key), callback = std::move(callback)]() mutable {
    read_own_version(context_, key, std::move(callback));
  });
}

void VersionReader::read_with_siblings(VersionKey key, Sha256Digest sha256,
                                       Callback<catalog::VersionWithSiblings> callback) {
  context_.post_event([=, this, key = std::move(key), callback = std::move(callback)]() mutable {
    list_siblings(key, sha256, /*surveys=*/nullptr, std::move(callback));
  });
}

void VersionReader::read_completed_versions(VersionKey key, std::size_t min_completion_count,
                                            Callback<catalog::CompletedVersions> callback) {
  context_.post_event([=, this, key = std::move(key), callback = std::move(callback)]() mutable {
    list_completions(key, min_completion_count, /*surveys=*/nullptr, std::move(callback));
  });
}

// A sibling that the survey has missed because it was forgotten is in the later roots of `page`.
void VersionReader::read_for_export(VersionKey key, Sha256Digest sha256,
                                    Callback<catalog::VersionWithSiblings> callback) {
  context_.post_event([=, this, key = std::move(key), callback = std::move(callback)]() mutable {
    const std::optional<NameSurveys::Finding> finding = export_surveys_.find_result(key);
    if (!finding) return list_siblings(key, sha256, &export_surveys_, std::move(callback));
    read_own_page(context_, key, [=, this](Expected<VersionPage> page) {
      Expected<SizedVersion> own =
          page ? extract_version(key, *page) : make_unexpected(page.error());
      if (!own) return callback(make_unexpected(own.error()));
      if (!finding->applies_to(own->state) || own->state.seal->sha256 != sha256)
        return list_siblings(key, sha256, &export_surveys_, callback);
      const auto add_own_version =
          [callback, own = std::move(*own)](Expected<std::shared_ptr<const ContentGroup>> group) {
            if (!group) return callback(make_unexpected(group.error()));
            callback(catalog::VersionWithSiblings{own, std::move(*group)});
          };
      if (!finding->has_sibling)
        return answer_group_requests(context_, {key.truck, key.name}, {{sha256, add_own_version}},
                                     page);
      const auto group = std::make_shared<ContentGroup>();
      group->add_version({}, {});
      add_own_version(group);
    });
  });
}

// An old state of a repeated save could announce it after its removal, so a survey keeps none.
void VersionReader::read_for_event(VersionKey key, Callback<catalog::CompletedVersions> callback) {
  context_.post_event([this, key = std::move(key), callback = std::move(callback)]() mutable {
    const std::optional<NameSurveys::Finding> finding = event_surveys_.find_result(key);
    if (!finding || finding->has_repeated_save)
      return list_completions(key, 2, finding ? nullptr : &event_surveys_, std::move(callback));
    read_own_version(context_, key, [=, this](Expected<SizedVersion> own) {
      if (!own) return callback(make_unexpected(own.error()));
      if (!finding->applies_to(own->state))
        return list_completions(key, 2, &event_surveys_, callback);
      callback(catalog::CompletedVersions{std::move(*own),
                                          std::make_shared<std::vector<catalog::Version>>()});
    });
  });
}

void VersionReader::list_siblings(const VersionKey& key, const Sha256Digest& sha256,
                                  NameSurveys* surveys,
                                  Callback<catalog::VersionWithSiblings> callback) {
  read_related_versions<ContentGroup>(
      context_, key,
      [sha256](const UploadState& state) { return find_content_hash(state) == sha256; },
      [this, key, sha256, surveys](std::optional<VersionPage> page, auto handle_group) {
        const Name name(key.truck, key.name);
        GroupRequest request{sha256, std::move(handle_group)};
        if (page)
          return answer_group_requests(context_, name, {std::move(request)}, std::move(*page));
        if (surveys != nullptr) surveys->record_miss(key);
        group_reads_.add_request(name, std::move(request));
      },
      std::move(callback));
}

void VersionReader::list_completions(const VersionKey& key, std::size_t min_completion_count,
                                     NameSurveys* surveys,
                                     Callback<catalog::CompletedVersions> callback) {
  read_related_versions<std::vector<catalog::Version>>(
      context_, key, make_completion_filter(min_completion_count),
      [=, this](std::optional<VersionPage> page, CompletionRequest handle_versions) {
        if (page) return handle_versions(share_states(std::move(*page)));
        if (surveys != nullptr) surveys->record_miss(key);
        completion_reads_.add_request({{key.truck, key.name}, min_completion_count},
                                      std::move(handle_versions));
      },
      std::move(callback));
}

}  // namespace haul::cluster
