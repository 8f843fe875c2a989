#include "admin/client/latest_versions.h"

#include <algorithm>

#include "server/storage/upgrade_ordinals.h"

namespace haul::admin {
namespace {

using catalog::CatalogEntry;
using Candidates = std::span<const CatalogEntry* const>;

// A request takes about as much processor time as this many entries of a page.
constexpr std::size_t kEntryCountPerRequest = 16;
constexpr std::size_t kMinPageLimit = 4;

// What the pages contain of one candidate's name.
class NameSummary {
 public:
  void add_version(const CatalogEntry& candidate, const CatalogEntry& version) {
    const bool is_candidate = version.key == candidate.key;
    (is_candidate ? has_candidate_ : has_other_version_) = true;
    has_later_version_ |= version.completion_sequence > candidate.completion_sequence;
    has_unordered_version_ |=
        !version.is_replicated || storage::is_upgrade_name_ordinal(version.ordinal) ||
        is_candidate != (version.completion_sequence == candidate.completion_sequence);
  }

  // Empty if only the server can tell.
  [[nodiscard]] std::optional<bool> is_candidate_latest() const {
    if (!has_candidate_) return std::nullopt;
    if (!has_other_version_) return true;
    return has_unordered_version_ ? std::nullopt : std::optional(!has_later_version_);
  }

 private:
  bool has_candidate_ = false;
  bool has_other_version_ = false;
  bool has_later_version_ = false;
  bool has_unordered_version_ = false;  // completion_sequence does not rank it.
};

// After a failed page, the summaries of the remaining candidates are empty.
std::vector<NameSummary> summarize_names(const VersionSource& source, Candidates candidates) {
  std::vector<NameSummary> summaries(candidates.size());
  upload::VersionKey cursor;
  std::size_t limit = candidates.size() + kMinPageLimit;
  std::size_t index = 0;
  const auto skip_candidates_before = [&](const std::string& name) {
    while (index < candidates.size() && candidates[index]->key.name < name) ++index;
  };
  while (index < candidates.size()) {
    const upload::VersionKey& key = candidates[index]->key;
    limit = std::min(limit, storage::kMaxPageSize);
    // No version has the upload id 0.
    const Expected<catalog::ListPage> page =
        source.list_versions({.truck = key.truck,
                              .after = std::max(cursor, {key.truck, key.name, {}}),
                              .limit = static_cast<std::uint32_t>(limit)});
    if (!page) {
      summaries[index] = {};
      break;
    }
    std::size_t match_count = 0;
    for (const CatalogEntry& version : page->entries) {
      skip_candidates_before(version.key.name);
      if (index == candidates.size() || candidates[index]->key.name != version.key.name) continue;
      summaries[index].add_version(*candidates[index], version);
      ++match_count;
    }
    if (!page->next) break;
    cursor = *page->next;
    skip_candidates_before(cursor.name);
    // Removed versions count against the limit, but are not among the entries.
    if (cursor.name == key.name) match_count = limit;
    limit = match_count > 1 ? kEntryCountPerRequest * (match_count - 1) : kMinPageLimit;
  }
  return summaries;
}

}  // namespace

Expected<std::vector<bool>> check_latest_versions(const VersionSource& source,
                                                  Candidates candidates) {
  std::vector<bool> results;
  for (const NameSummary& summary : summarize_names(source, candidates)) {
    const upload::VersionKey& key = candidates[results.size()]->key;
    std::optional<bool> is_latest = summary.is_candidate_latest();
    if (!is_latest) {
      const Expected<CatalogEntry> latest = source.find_version({{key.truck, key.name}});
      // A name whose latest version is lost or damaged must not stop the other downloads.
      if (!latest && latest.error().is_temporary()) return make_unexpected(latest.error());
      is_latest = latest && latest->key == key;
    }
    results.push_back(*is_latest);
  }
  return results;
}

}  // namespace haul::admin
