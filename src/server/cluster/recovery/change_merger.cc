#include "server/cluster/recovery/change_merger.h"

namespace haul::cluster {
namespace {

constexpr std::size_t kMaxDigestCount = 450'000;  // Per table, which then takes 8.5 MiB.
// One scan costs less than this many reads of single records.
constexpr std::ptrdiff_t kMinScannedRunLength = 16;

}  // namespace

std::uint64_t ChangeMerger::compute_digest(const VersionKey& key, const UploadState& state) {
  encoded_state_.clear();
  tagged::write_value(encoded_state_, 1, key);
  tagged::write_value(encoded_state_, 2, state);
  return storage::to_prefix_digest(compute_sha256(encoded_state_));
}

std::uint64_t ChangeMerger::handle_record(const storage::UploadRecord& record) {
  if (context_.config.is_single) return 0;
  if (digests_[0].size() == kMaxDigestCount) digests_[1] = std::exchange(digests_[0], {});
  const std::uint64_t digest = compute_digest(record.key, record.state);
  digests_[0][digest] = Duration(record.age_anchor_ns);
  return digest;
}

bool ChangeMerger::is_known(const ChangeDigest& change) const {
  return std::ranges::any_of(digests_, [&](const auto& anchors) {
    const auto anchor = anchors.find(change.digest);
    return anchor != anchors.end() &&
           !storage::should_adopt_age(context_.store.get_uptime() - anchor->second,
                                      Duration(change.age_ns));
  });
}

std::vector<std::uint64_t> ChangeMerger::select_unknown_digests(
    const std::vector<ChangeDigest>& digests) {
  std::vector<std::uint64_t> unknown;
  for (const ChangeDigest& change : digests) {
    if (!is_known(change)) unknown.push_back(change.digest);
  }
  context_.counters.received_change_count += digests.size() - unknown.size();
  return unknown;
}

void ChangeMerger::omit_known_changes(Page& page) {
  std::erase_if(page.changes, [&](const Change& change) {
    return is_known({compute_digest(change.key, change.state), change.age_ns});
  });
}

void ChangeMerger::merge_changes(std::vector<Change> changes, Callback<> callback) {
  context_.counters.received_change_count += changes.size();
  const auto page = std::make_shared<Page>(Page{std::move(changes), std::move(callback)});
  omit_known_changes(*page);
  for (auto run = page->changes.begin(); run != page->changes.end();) {
    const auto end = std::find_if(run, page->changes.end(), [&](const Change& change) {
      return change.key.truck != run->key.truck;
    });
    if (end - run >= kMinScannedRunLength) {
      ++page->pending_count;
      const auto limit = static_cast<std::uint32_t>(
          std::min(2 * static_cast<std::size_t>(end - run), storage::kMaxPageSize));
      context_.store.scan_records(
          {.truck = run->key.truck, .after = run->key, .limit = limit},
          context_.defer_callback([this, page](const Expected<storage::ScanPage>& scanned) {
            if (scanned) {
              for (const storage::UploadRecord& record : scanned->records) handle_record(record);
            }
            finish_scan(page);
          }));
    }
    run = end;
  }
  finish_scan(page);
}

void ChangeMerger::finish_scan(const std::shared_ptr<Page>& page) {
  if (--page->pending_count > 0) return;
  omit_known_changes(*page);
  page->pending_count = page->changes.size() + 1;
  for (Change& change : page->changes) {
    copies_.merge_state(
        change.key, std::move(change.state),
        [this, page](const Expected<LocalCopies::MergeResult>& result) {
          context_.counters.merged_change_count += result && result->has_changed ? 1 : 0;
          if (!result) page->result = make_unexpected(result.error());
          finish_merge(*page);
        },
        Duration(change.age_ns));
  }
  finish_merge(*page);
}

void ChangeMerger::finish_merge(Page& page) {
  if (--page.pending_count == 0) context_.defer_callback(std::move(page.callback))(page.result);
}

}  // namespace haul::cluster
