#include "server/catalog/catalog.h"

#include <algorithm>
#include <tuple>

#include "upload/protocol/recording.h"

namespace haul::catalog {
namespace {

using upload::follows_save;

// Holds rely on these bounds. No later attempt narrows those of a complete version.
void set_proven_bounds(CatalogEntry& entry, const storage::UploadState& state) {
  const std::int64_t start_ns = entry.recording_start_ns;
  const std::int64_t end_ns = entry.modification_time_ns;
  if (end_ns != 0 && state.get_highest_end_ns() > end_ns)
    entry.highest_end_ns = state.get_highest_end_ns();
  const auto is_from_unset_clock = [](std::int64_t time_ns) {
    return time_ns != 0 && time_ns < upload::kMinSetClockTimeNs;
  };
  if (end_ns != 0 && (is_from_unset_clock(start_ns) || is_from_unset_clock(end_ns)))
    entry.highest_end_ns = INT64_MAX;
  const std::int64_t first_save_unix_seconds = state.completions.empty()
                                                   ? entry.append_unix_seconds
                                                   : state.completions.front().unix_seconds;
  // A stream has no modification time, and its start is only that of its upload.
  entry.is_start_estimated =
      state.is_start_estimated || start_ns > end_ns || end_ns == 0 ||
      entry.highest_end_ns == INT64_MAX || upload::may_be_copy(start_ns, end_ns) ||
      follows_save(std::max(end_ns, entry.highest_end_ns), first_save_unix_seconds);
}

}  // namespace

std::int64_t CatalogEntry::get_recording_end_ns() const {
  constexpr std::int64_t kMaxUnixSeconds = Duration::max() / 1s;
  if (modification_time_ns != 0) return modification_time_ns;
  return Duration(1s * std::clamp<std::int64_t>(get_save_time().unix_seconds, 0, kMaxUnixSeconds))
      .count();
}

std::int64_t CatalogEntry::estimate_recording_start_ns() const {
  const bool may_be_copy =
      modification_time_ns != 0 && upload::may_be_copy(recording_start_ns, modification_time_ns);
  return upload::estimate_recording_start(may_be_copy ? 0 : recording_start_ns,
                                          get_recording_end_ns());
}

bool CatalogEntry::has_implausible_date() const {
  return modification_time_ns != 0 &&
         (modification_time_ns < upload::kMinSetClockTimeNs ||
          follows_save(recording_start_ns, get_save_time().unix_seconds));
}

bool VersionFilter::matches(const CatalogEntry& entry) const {
  return (!sha256 || entry.sha256 == sha256) && (!upload_id || entry.key.upload_id == upload_id);
}

CatalogEntry make_catalog_entry(const upload::VersionKey& key, const storage::UploadState& state,
                                std::uint64_t committed_offset) {
  const storage::ExportRecord* object = state.find_object();
  CatalogEntry entry{
      .key = key,
      .size = state.seal ? state.seal->size : std::max(state.expected_size, committed_offset),
      .sha256 = state.seal ? state.seal->sha256 : state.expected_sha256,
      .committed_offset = committed_offset,
      .generation = state.get_generation(),
      .modification_time_ns = state.modification_time_ns,
      .ordinal = state.latest_attempt.ordinal,
      .recording_start_ns = state.recording_start_ns,
      .labels = state.get_labels()};
  entry.attempt_ordinal = state.latest_attempt.ordinal;
  entry.is_being_removed = state.is_being_removed();
  if (state.is_complete()) {
    entry.committed_offset = entry.size;
    entry.modification_time_ns = state.get_saved_modification_time_ns();
    entry.ordinal = state.completions.back().attempt.ordinal;
    entry.completion_sequence = entry.ordinal.value;
    entry.completion_unix_seconds = state.completions.back().unix_seconds;
  }
  if (const storage::LastAppend& append = state.last_append; !entry.is_complete()) {
    entry.append_unix_seconds = append.unix_seconds;
    // The file has grown since the truck declared its size and time.
    if (!state.seal && append.size > state.expected_size && entry.modification_time_ns != 0) {
      entry.modification_time_ns =
          std::max(entry.modification_time_ns, append.unix_seconds * 1'000'000'000);
    }
  }
  set_proven_bounds(entry, state);
  if (object != nullptr && !(object->is_partial && entry.is_complete())) {
    entry.export_key = object->key;
  }
  return entry;
}

Expected<CatalogEntry> select_version(const VersionQuery& query,
                                      const std::vector<CatalogEntry>& versions) {
  // Format 1 could give two versions the same number, and then ordered them by size and hash.
  const bool prefers_complete = !query.allow_partial || query.filter.sha256;
  const auto get_rank = [&](const CatalogEntry& entry) {
    return std::tuple(prefers_complete && entry.is_complete(), entry.ordinal,
                      entry.committed_offset, entry.size, entry.sha256, entry.key.upload_id);
  };
  const CatalogEntry* best = nullptr;
  for (const CatalogEntry& entry : versions) {
    if (!query.filter.matches(entry)) continue;
    if (best == nullptr || get_rank(entry) > get_rank(*best)) best = &entry;
  }
  if (best == nullptr) {
    return make_error(ErrorCause::kNotFound, "{} does not exist", describe_filter(query.filter));
  }
  if (best->is_being_removed) {
    return make_error(ErrorCause::kUnavailable, "{} is being removed, unless its object is locked",
                      describe_filter(query.filter));
  }
  if (!best->is_complete() && !query.allow_partial) {
    return make_error(ErrorCause::kNotFound, "{} is incomplete: {} of {} bytes are committed",
                      describe_filter(query.filter), best->committed_offset, best->size);
  }
  // Format 1 numbered only completions, so its prefixes may be older or newer than any of them.
  const auto unordered = std::ranges::find_if(versions, [&](const CatalogEntry& entry) {
    return &entry != best && query.filter.matches(entry) && !entry.ordinal.is_assigned();
  });
  if (!prefers_complete && unordered != versions.end() && best->completion_unix_seconds == 0 &&
      (best->is_complete() || !best->ordinal.is_assigned())) {
    return make_error(ErrorCause::kInvalidArgument,
                      "release 0.1 did not record which version of {} is the newest; select one by "
                      "its SHA-256, such as {} for the unfinished one",
                      describe_filter(query.filter),
                      to_hex(unordered->sha256.value_or(Sha256Digest{})));
  }
  return *best;
}

std::string describe_filter(const VersionFilter& filter) {
  return storage::describe_upload(filter.truck, filter.name) +
         (filter.sha256 ? " with SHA-256 " + to_hex(*filter.sha256) : "") +
         (filter.upload_id ? " with upload id " + to_hex(*filter.upload_id) : "");
}

}  // namespace haul::catalog
