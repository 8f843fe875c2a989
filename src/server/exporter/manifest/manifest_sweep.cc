#include "server/exporter/manifest/manifest_sweep.h"

#include <spdlog/spdlog.h>

#include "server/exporter/manifest/manifest.h"
#include "server/exporter/manifest/manifest_writer.h"

namespace haul::exporter {
namespace {

constexpr std::uint64_t kFirstRangeMilliseconds = 120'000;
constexpr std::uint64_t kRangeGrowthFactor = 8;
constexpr std::size_t kBatchKeyCount = 16;
constexpr Duration kFailureDelay = 10s;

std::uint64_t estimate_last_sequence(const storage::Store& store) {
  const auto unix_seconds =
      static_cast<std::uint64_t>(std::max<std::int64_t>(store.get_unix_seconds(), 0));
  return std::max(unix_seconds * 1000,
                  get_manifest_sequence(to_string_view(store.get_metadata(kLastManifestKey))));
}

}  // namespace

// A single server reads the later manifests before it writes one, so its sequences always ascend.
ManifestSweep::ManifestSweep(Context& context)
    : context_(context),
      end_sequence_(context.is_single_server ? 0 : estimate_last_sequence(context.store) + 1),
      range_width_(kFirstRangeMilliseconds) {}

TimePoint ManifestSweep::get_next_deadline() const {
  if (!has_unread_keys() && failed_keys_.empty()) return kNever;
  if (context_.is_export_paused() || context_.coordinator.may_lack_history()) return kNever;
  return has_unread_keys() ? next_step_time_ : std::max(next_step_time_, next_retry_time_);
}

void ManifestSweep::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  next_step_time_ = kNever;
  if (!failed_keys_.empty() && now >= next_retry_time_) {
    restore_keys({failed_keys_.front()}, /*is_retry=*/true);
    return failed_keys_.pop_front();
  }
  if (listed_keys_.empty()) return list_page();
  const auto batch = std::span(listed_keys_).last(std::min(listed_keys_.size(), kBatchKeyCount));
  restore_keys({batch.begin(), batch.end()}, /*is_retry=*/false);
  listed_keys_.resize(listed_keys_.size() - batch.size());
}

std::uint64_t ManifestSweep::get_start_sequence() const {
  return end_sequence_ - std::min(end_sequence_, range_width_);
}

void ManifestSweep::list_page() {
  const KeyLayout& layout = context_.archive.get_layout();
  context_.target->list_objects(
      layout.get_manifest_prefix(),
      std::max(last_listed_key_, make_manifest_key(layout, get_start_sequence(), {})),
      context_.defer_callback([this](const Expected<KeyPage>& page) { handle_page(page); }));
}

void ManifestSweep::handle_page(const Expected<KeyPage>& page) {
  next_step_time_ = context_.jobs.get_time() + (page ? Duration() : kFailureDelay);
  if (!page) return spdlog::warn("cannot list the earlier manifests: {}", page.error().message);
  listed_keys_ = select_manifest_keys(*page);
  const std::size_t later_key_count = std::erase_if(listed_keys_, [this](const std::string& key) {
    return get_manifest_sequence(key) >= end_sequence_;
  });
  if (page->is_truncated && later_key_count == 0) {
    last_listed_key_ = page->keys.back();
    return;
  }
  last_listed_key_.clear();
  end_sequence_ = get_start_sequence();
  range_width_ = std::min(range_width_, UINT64_MAX / kRangeGrowthFactor) * kRangeGrowthFactor;
}

void ManifestSweep::restore_keys(const std::vector<std::string>& keys, bool is_retry) {
  const auto handle_result = [this, keys, is_retry](const auto& result) {
    const TimePoint now = context_.jobs.get_time();
    const auto rate = static_cast<double>(context_.config.scrub_objects_per_second);
    next_step_time_ = now + from_seconds(static_cast<double>(keys.size()) / rate);
    pending_events_.clear();  // Only the manifests of format 1 need them.
    if (result) return;
    std::ranges::copy(keys, std::back_inserter(failed_keys_));
    (is_retry ? next_retry_time_ : next_step_time_) = now + kFailureDelay;
    if (is_retry)
      spdlog::warn("cannot check manifest {}: {}", keys.front(), result.error().message);
  };
  restore_manifests(context_, keys,
                    {.mode = RestoreMode::kCommitMissing, .last_optional_key = keys.back()},
                    pending_events_, context_.defer_callback(handle_result));
}

}  // namespace haul::exporter
