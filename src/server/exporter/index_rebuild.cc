#include "server/exporter/index_rebuild.h"

#include <spdlog/spdlog.h>

#include "server/exporter/keys.h"

namespace haul::exporter {
namespace {

constexpr std::uint64_t kMaxManifestSize = 64 * kKibibyte;
// Above the thread count, so that many records share each commit.
constexpr std::size_t kMaxRunningCount = 128;

}  // namespace

IndexRebuild::IndexRebuild(Context& context) : context_(context) {
  if (!context.config.rebuild_index || !context.destinations.target) return;
  context.statistics.is_rebuilding = true;
  context.store.set_unavailable(
      Error{ErrorCause::kUnavailable, "the server is rebuilding its index from the export target"});
}

TimePoint IndexRebuild::get_next_deadline() const {
  const bool is_waiting = keys_.empty()
                              ? is_listing_ || (is_listing_finished_ && running_count_ > 0)
                              : running_count_ >= kMaxRunningCount;
  if (!context_.statistics.is_rebuilding || is_waiting) return kNever;
  return context_.export_backoff.get_retry_time();
}

void IndexRebuild::process(TimePoint now) {
  while (get_next_deadline() <= now) {
    if (!keys_.empty()) {
      restore_manifest(keys_.back());
      keys_.pop_back();
    } else if (!is_listing_finished_) {
      list_manifests();
    } else {
      context_.statistics.is_rebuilding = false;
      context_.store.set_unavailable(std::nullopt);
      spdlog::info("the index is rebuilt from {} manifests; {} others were damaged",
                   context_.statistics.restored_manifest_count, damaged_count_);
    }
  }
}

void IndexRebuild::list_manifests() {
  is_listing_ = true;
  context_.jobs.submit(
      [target = context_.destinations.target, continuation = continuation_] {
        return target->list_keys(kManifestDirectory, continuation);
      },
      [this](const Expected<KeyPage>& page) {
        is_listing_ = false;
        if (!page) return context_.record_export_failure(page.error());
        keys_.insert(keys_.end(), page->keys.begin(), page->keys.end());
        continuation_ = page->continuation;
        is_listing_finished_ = continuation_.empty();
      });
}

void IndexRebuild::restore_manifest(const std::string& key) {
  ++running_count_;
  context_.jobs.submit(
      [target = context_.destinations.target, key] {
        return target->read_range(key, 0, kMaxManifestSize).and_then([&](const Buffer& content) {
          return parse_manifest(key, content);
        });
      },
      [this, key](const Expected<Manifest>& manifest) {
        if (!manifest) return finish_manifest(key, make_unexpected(manifest.error()));
        // Consumers have seen the old completions, or can find them in the target.
        storage::UploadState state = manifest->state;
        state.notified_sequence = state.completion_sequence;
        auto finish = [this, key](const auto& result) {
          finish_manifest(key, result ? Expected<>() : make_unexpected(result.error()));
        };
        // In a cluster this server need not be one of the upload's replicas.
        if (context_.hooks.replicate_state) {
          return context_.hooks.replicate_state(manifest->identity, state, finish);
        }
        context_.store.merge_state(manifest->identity, state, finish);
      });
}

void IndexRebuild::finish_manifest(const std::string& key, const Expected<>& result) {
  --running_count_;
  if (result) {
    ++context_.statistics.restored_manifest_count;
    context_.export_backoff.record_success();
  } else if (result.error().is_temporary()) {
    keys_.push_back(key);
    context_.record_export_failure(result.error());
  } else {
    ++damaged_count_;
    spdlog::error("cannot restore an upload: {}", result.error().message);
  }
}

}  // namespace haul::exporter
