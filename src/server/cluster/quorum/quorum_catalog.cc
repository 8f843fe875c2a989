#include "server/cluster/quorum/quorum_catalog.h"

#include "server/catalog/manifest_cursor.h"
#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/quorum/compared_read.h"
#include "server/cluster/quorum/list_operation.h"
#include "server/cluster/quorum/read_operation.h"
#include "server/cluster/quorum/removal.h"
#include "server/storage/upgrade_ordinals.h"
#include "upload/protocol/recording.h"

namespace haul::cluster {
namespace {

using catalog::CatalogEntry;
using Versions = std::vector<ListedVersion>;

std::optional<SyncGoal> require_bytes_if(bool is_selected) {
  return is_selected ? std::optional(SyncGoal::kBytes) : std::nullopt;
}

std::vector<CatalogEntry> make_entries(const Versions& versions) {
  std::vector<CatalogEntry> entries;
  entries.reserve(versions.size());
  for (const auto& [key, committed, write_back_failure, root_number] : versions) {
    if (committed.size == 0 && !committed.state.is_complete()) continue;
    entries.push_back(catalog::make_catalog_entry(key, committed.state, committed.size));
    entries.back().is_replicated = !write_back_failure;
    entries.back().root_number = root_number;
  }
  return entries;
}

std::vector<CatalogEntry> make_entries_with_hidden(const Versions& versions, bool has_archive) {
  std::vector<CatalogEntry> entries;
  for (const ListedVersion& version : versions) {
    const UploadState& state = version.committed.state;
    const bool may_have_objects =
        (has_archive &&
         (state.kept_attempt.is_set() || state.purged_attempt < state.removed_attempt)) ||
        std::ranges::any_of(state.exports, [](const storage::ExportRecord& object) {
          return object.status != storage::ObjectStatus::kDeleted;
        });
    if (!state.is_live() && !may_have_objects) continue;
    entries.push_back(make_hidden_entry(version));
  }
  return entries;
}

// An agent's version from before the upgrade may have been unknown when a `send` got its ordinal.
std::vector<CatalogEntry> make_candidates(const catalog::VersionQuery& query,
                                          const Versions& versions) {
  std::vector<CatalogEntry> entries = make_entries(versions);
  const auto is_later_send = [&](const CatalogEntry& entry) {
    return storage::is_upgrade_name_ordinal(entry.ordinal) && query.filter.matches(entry) &&
           (entry.is_complete() || (query.allow_partial && !query.filter.sha256));
  };
  if (std::ranges::none_of(entries, is_later_send)) return entries;
  std::erase_if(entries, [&](const CatalogEntry& entry) {
    const UploadState& state =
        std::ranges::lower_bound(versions, entry.key, {}, &ListedVersion::key)->committed.state;
    return state.manifest && state.manifest->stream == catalog::kTimeKeyedStream &&
           state.archived_attempt.ordinal == entry.ordinal && entry.ordinal.get_epoch() > 0;
  });
  return entries;
}

// A `send` or a stream has reserved it. An agent counts its ordinals without asking.
bool is_reserved_ordinal(upload::Ordinal ordinal) {
  return ordinal.get_epoch() == 0 || ordinal.value % (1U << upload::Ordinal::kStepBits) != 0;
}

// A reservation cannot outrank an agent's attempt whose first bytes are still in flight. Only a
// Seal, which follows a commit, or a file that was modified after the reserved version's save shows
// that the agent had not abandoned the attempt before.
Expected<> check_prefix_order(const catalog::VersionFilter& filter, const CatalogEntry& selected,
                              const std::vector<CatalogEntry>& candidates,
                              const Versions& versions) {
  const auto get_state = [&](const CatalogEntry& entry) -> const UploadState& {
    return std::ranges::lower_bound(versions, entry.key, {}, &ListedVersion::key)->committed.state;
  };
  const auto may_be_abandoned = [&](const CatalogEntry& entry) {
    return !is_reserved_ordinal(entry.ordinal) && !get_state(entry).seal;
  };
  if (!may_be_abandoned(selected)) return {};
  const CatalogEntry* previous = nullptr;
  for (const CatalogEntry& entry : candidates) {
    if (filter.matches(entry) && !may_be_abandoned(entry) &&
        (previous == nullptr || entry.ordinal > previous->ordinal)) {
      previous = &entry;
    }
  }
  if (previous == nullptr || !is_reserved_ordinal(previous->ordinal)) return {};
  // Release 0.1 dated no save, and its versions precede every epoch.
  const std::int64_t save_unix_seconds = previous->get_save_time().unix_seconds;
  // That date has whole seconds. Within its second, the dates of the two files decide.
  const std::int64_t time_ns = get_state(selected).modification_time_ns;
  const bool is_later = std::pair(Duration(time_ns) / 1s, time_ns) >
                        std::pair(save_unix_seconds, previous->modification_time_ns);
  // The date of a clock that is ahead shows nothing.
  if (save_unix_seconds == 0 ||
      (is_later && !upload::follows_save(time_ns, selected.get_save_time().unix_seconds))) {
    return {};
  }
  return make_error(
      ErrorCause::kUnavailable,
      "the newest version of {} is unknown, since its agent may have abandoned upload "
      "{} before upload {} was sent; select one by its upload id",
      catalog::describe_filter(filter), to_hex(selected.key.upload_id),
      to_hex(previous->key.upload_id));
}

Expected<CatalogEntry> select_replicated_version(const catalog::VersionQuery& query,
                                                 const Versions& versions) {
  const std::vector<CatalogEntry> candidates = make_candidates(query, versions);
  Expected<CatalogEntry> entry = select_version(query, candidates);
  HAUL_TRY(entry);
  HAUL_TRY(check_prefix_order(query.filter, *entry, candidates, versions));
  const auto version = std::ranges::find(versions, entry->key, &ListedVersion::key);
  if (version->write_back_failure) return make_unexpected(*version->write_back_failure);
  if (entry->is_complete() && !version->committed.state.exports.empty())
    entry->found_state = std::make_shared<const UploadState>(version->committed.state);
  return entry;
}

// No version in the segments can rank above it.
bool supersedes_segments(const catalog::VersionQuery& query, const CatalogEntry& entry,
                         const VersionPage& page) {
  const auto root = page.roots.find(entry.key.truck);
  return root != page.roots.end() && entry.ordinal > root->second.root.highest_ordinal &&
         (entry.is_complete() || !query.filter.sha256);
}

Expected<CatalogEntry> select_from_page(const catalog::VersionQuery& query,
                                        const VersionPage& page) {
  Expected<CatalogEntry> entry = select_replicated_version(query, page.versions);
  if (page.segment_error && !(entry && supersedes_segments(query, *entry, page)))
    return make_unexpected(*page.segment_error);
  if (!entry && entry.error().cause == ErrorCause::kNotFound) {
    entry.error() = page.history_error.value_or(entry.error());
  }
  if (entry && page.history_error && page.current_attempts &&
      !page.current_attempts->contains({entry->key, entry->ordinal})) {
    return make_unexpected(*page.history_error);
  }
  return entry;
}

void find_latest_version(Context& context, const catalog::VersionQuery& query,
                         std::vector<Callback<CatalogEntry>> callbacks,
                         std::function<void()> finish_read) {
  const auto select_goal = [query](const VersionKey& key, const UploadState& state) {
    // A version without a Seal or a tombstone cannot affect a query for complete ones.
    const bool has_tombstone = state.removed_attempt.is_set();
    return require_bytes_if((query.allow_partial || state.seal || has_tombstone) &&
                            query.filter.matches(catalog::make_catalog_entry(key, state, 0)));
  };
  auto answer_requests = [query, callbacks = std::move(callbacks),
                          finish_read = std::move(finish_read)](const Expected<VersionPage>& page) {
    finish_read();
    Expected<CatalogEntry> entry = page.and_then(std::bind_front(select_from_page, query));
    for (const Callback<CatalogEntry>& callback : callbacks) {
      if (entry && !entry->is_complete()) entry->read_state = std::make_shared<Sha256State>();
      callback(entry);
    }
  };
  list_versions(context, query.filter, select_goal, std::move(answer_requests), ListScope::kQuorum,
                /*tolerates_segment_error=*/true);
}

// Advances `state` over the bytes. Returns false if their source has another prefix.
bool extends_prefix(Sha256State& state, const ReadResult& read) {
  state.update(read.range.data.view);
  const Sha256Digest sha256 = state.compute_digest();
  if (read.object && read.object->size == state.byte_count) {
    return read.object->sha256.value_or(sha256) == sha256;
  }
  return read.range.end_digest == 0 || read.range.end_digest == storage::to_prefix_digest(sha256);
}

}  // namespace

QuorumCatalog::QuorumCatalog(Context& context)
    : context_(context),
      version_searches_(context, std::bind_front(find_latest_version, std::ref(context))) {}

void QuorumCatalog::find_version(catalog::VersionQuery query, Callback<CatalogEntry> callback) {
  version_searches_.add_request(std::move(query), std::move(callback));
}

void QuorumCatalog::read_data(CatalogEntry entry, std::uint64_t offset,
                              Callback<SharedBytes> callback) {
  ReadRequest request{entry.key, offset};
  if (entry.is_complete() && entry.sha256) request.seal = {entry.size, *entry.sha256};
  auto trim_data = [remaining_size = entry.committed_offset - offset, offset, key = entry.key,
                    read_state = entry.read_state, is_sealed = request.seal.has_value(),
                    callback = std::move(callback)](Expected<ReadResult> result) {
    // Chunks are read whole.
    if (result && result->range.data.size() > storage::kMaxReadSize)
      result->range = {result->range.data.slice(0, storage::kMaxReadSize)};
    Expected<SharedBytes> data = result.map([](const ReadResult& read) { return read.range.data; });
    if (data && ((read_state && read_state->byte_count == offset &&
                  !extends_prefix(*read_state, *result)) ||
                 (!is_sealed && result->range.provenance == storage::Provenance::kDisputed))) {
      return callback(make_error(ErrorCause::kDamaged, "{} has different bytes on two replicas",
                                 storage::describe_upload(key)));
    }
    if (data)
      return callback(data->slice(0, std::min<std::uint64_t>(data->size(), remaining_size)));
    // Only a new find_version() can tell whether the upload was removed.
    if (data.error().cause != ErrorCause::kDamaged) data.error().cause = ErrorCause::kUnavailable;
    callback(std::move(data));
  };
  const ReadPurpose purpose =
      entry.is_seal_compared ? ReadPurpose::kSealComparedQuery : ReadPurpose::kQuery;
  context_.post_event([this, purpose, state = entry.found_state, request = std::move(request),
                       trim_data = std::move(trim_data)] {
    if (!request.seal && !context_.config.is_single) {
      return read_compared_range(context_, request, trim_data);
    }
    read_from_replicas(context_, request, purpose, state ? *state : UploadState(), trim_data);
  });
}

void QuorumCatalog::list_after_root(catalog::ListQuery query,
                                    const Callback<catalog::ListPage>& callback) {
  const std::optional<std::uint64_t> expected_id = std::exchange(query.after_root_id, std::nullopt);
  const auto list_entries = [=, this](const Expected<std::uint64_t>& id) {
    if (!id) return callback(make_unexpected(id.error()));
    const bool is_replaced = *id != expected_id;
    catalog::ListQuery checked_query = query;
    if (is_replaced) checked_query.filter.after_root_number = 0;
    list_uploads(std::move(checked_query), [=](Expected<catalog::ListPage> page) {
      if (page) page->is_root_replaced = is_replaced;
      callback(std::move(page));
    });
  };
  if (context_.archive == nullptr)
    return list_entries(context_.check_export_target().map([] { return std::uint64_t{0}; }));
  context_.archive->read_root_id(*query.truck, *query.filter.after_root_number,
                                 context_.defer_callback(list_entries));
}

void QuorumCatalog::list_uploads(catalog::ListQuery query, Callback<catalog::ListPage> callback) {
  context_.post_event([this, query = std::move(query), callback = std::move(callback)] {
    if (query.after_root_id && query.truck && query.filter.after_root_number)
      return list_after_root(query, callback);
    const bool includes_hidden = query.includes_hidden;
    list_page(
        context_,
        {.truck = query.truck,
         .name_prefix = query.name_prefix,
         .after = query.after,
         .limit = query.limit,
         .filter = query.filter,
         .changed_since = query.changed_since},
        [includes_hidden](const VersionKey&, const UploadState&) {
          return includes_hidden ? SyncGoal::kState : SyncGoal::kBytes;
        },
        [this, includes_hidden, query, callback](const Expected<VersionPage>& page) {
          // A list with hidden versions names those servers instead.
          if (page && !includes_hidden && page->history_error) {
            return callback(make_unexpected(*page->history_error));
          }
          callback(page.map([&](const VersionPage& listed) {
            catalog::ListPage result{
                includes_hidden
                    ? make_entries_with_hidden(listed.versions, context_.archive != nullptr)
                    : make_entries(listed.versions),
                listed.next, listed.missing_servers,
                includes_hidden ? estimate_save_unix_seconds(context_) : 0};
            std::erase_if(result.entries, [&](const CatalogEntry& entry) {
              return !query.filter.matches_times(entry) ||
                     !upload::matches_selector(entry.labels, query.selector);
            });
            result.positions = listed.positions;
            for (const auto& [truck, root] : listed.roots) {
              if (!query.changed_since) break;
              result.root_numbers[truck] = root.root.number;
              result.root_ids[truck] = root.root.id;
            }
            return result;
          }));
        },
        includes_hidden ? ListScope::kEveryServer : ListScope::kQuorum);
  });
}

void QuorumCatalog::remove_versions(catalog::RemoveQuery query,
                                    Callback<catalog::RemoveResult> callback) {
  context_.post_event([this, query = std::move(query), callback = std::move(callback)] {
    run_removal(context_, query, callback);
  });
}

void QuorumCatalog::remove_batch(std::vector<catalog::RemoveQuery> queries,
                                 Callback<std::vector<Expected<catalog::RemoveResult>>> callback) {
  context_.post_event(
      [this, queries = std::move(queries), callback = std::move(callback)]() mutable {
        run_removal_batch(context_, std::move(queries), std::move(callback));
      });
}

void QuorumCatalog::check_locks(VersionKey key, Callback<catalog::LockReport> callback) {
  context_.post_event([this, key = std::move(key), callback = std::move(callback)] {
    if (context_.archive == nullptr)
      return callback(context_.check_export_target().map([] { return catalog::LockReport{}; }));
    list_versions(
        context_, {.truck = key.truck, .name = key.name, .upload_id = key.upload_id},
        [](const VersionKey&, const UploadState&) { return SyncGoal::kState; },
        [this, key, callback](const Expected<VersionPage>& page) {
          if (!page) return callback(make_unexpected(page.error()));
          const UploadState state =
              page->versions.empty() ? UploadState{} : page->versions.front().committed.state;
          context_.archive->check_locks({key, state}, context_.defer_callback(callback));
        });
  });
}

}  // namespace haul::cluster
