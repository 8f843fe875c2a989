#include "server/exporter/manifest/manifest_log.h"

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/manifest/manifest.h"
#include "server/exporter/manifest/manifest_listing.h"
#include "server/exporter/manifest/manifest_restore.h"
#include "server/exporter/segment/checkpoint.h"

namespace haul::exporter {
namespace {

using catalog::ManifestCursors;

constexpr std::size_t kMaxDeletionCount = 64;

class ManifestCommit final : public Operation<ManifestCursors> {
 public:
  ManifestCommit(Context& context, ManifestCursors cursors, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), start_cursors_(std::move(cursors)) {}

  void start() {
    // The archive check has read the time-keyed stream, which is first and has no writer.
    listings_.erase(listings_.begin());
    list_page();
  }

 private:
  void list_page() {
    std::erase_if(listings_, std::mem_fn(&ManifestListing::is_finished));
    if (listings_.empty()) return report_cursors();
    listings_.back().list_page(*context_.target, bind_success_step([this](const KeyPage& page) {
      std::vector<std::string> keys = listings_.back().select_keys(page, start_cursors_);
      if (keys.empty()) return list_page();
      for (const std::string& key : keys) {
        const auto [stream, number] = get_manifest_position(key);
        end_cursors_[stream] = std::max(end_cursors_[stream], number);
      }
      restore_manifests(context_, std::move(keys), RestoreMode::kCommit, progress_,
                        context_.defer_callback(bind_success_step([this] { list_page(); })));
    }));
  }

  void report_cursors() {
    for (const std::string& key : progress_.damaged_keys)
      end_cursors_.erase(get_manifest_position(key).stream);
    for (const std::uint64_t stream : progress_.uncommitted_streams) end_cursors_.erase(stream);
    end_cursors_.erase(catalog::kTimeKeyedStream);
    raise_cursors(start_cursors_, end_cursors_);
    finish(std::move(start_cursors_));
  }

  Context& context_;
  ManifestCursors start_cursors_;
  ManifestCursors end_cursors_;
  std::vector<ManifestListing> listings_ =
      ManifestListing::plan_listings(context_.archive.get_layout(), start_cursors_);
  RestoreProgress progress_;
};

class ManifestDeletion final : public Operation<> {
 public:
  ManifestDeletion(Context& context, ManifestCursors horizon, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), horizon_(std::move(horizon)) {}

  void start() {
    context_.target->list_objects(
        layout_.get_manifest_prefix(), last_key_,
        bind_success_step([this](const KeyPage& page) { handle_page(page); }));
  }

 private:
  [[nodiscard]] bool is_covered(const catalog::ManifestCursor& position) const {
    const auto cursor = horizon_.find(position.stream);
    return cursor != horizon_.end() && position.number <= cursor->second;
  }

  void handle_page(const KeyPage& page) {
    if (const Expected<> writable = context_.archive.check_writable(); !writable)
      return finish(writable);
    const std::string end_key = layout_.get_checkpoint_prefix();
    const bool is_last = !page.is_truncated || page.keys.back() >= end_key;
    keys_ = page.keys;
    std::erase_if(keys_, [&](const std::string& key) {
      return key >= end_key || get_manifest_position(key).number == 0;
    });
    if (!page.keys.empty()) last_key_ = page.keys.back();
    run_steps(keys_.size(), kMaxDeletionCount,
              std::bind_front(&ManifestDeletion::delete_manifest, this),
              bind_success_step([this, is_last] {
                if (is_last) return finish({});
                if (!keys_.empty()) skip_uncovered_keys(get_manifest_position(keys_.back()));
                start();
              }));
  }

  void delete_manifest(std::size_t index, const Callback<>& callback) {
    const catalog::ManifestCursor position = get_manifest_position(keys_[index]);
    if (!is_covered(position)) return callback({});
    context_.target->delete_object(
        keys_[index],
        classify_refusal(
            *context_.target, keys_[index], [this, position, callback](const Expected<>& result) {
              if (result || result.error().cause != ErrorCause::kPermissionDenied)
                return callback(result);
              if (horizon_.erase(position.stream) > 0)
                spdlog::warn("old manifests stay in the archive: {}", result.error().message);
              callback({});
            }));
  }

  void skip_uncovered_keys(const catalog::ManifestCursor& position) {
    if (is_covered(position)) return;
    const std::string stream = position.stream == catalog::kTimeKeyedStream
                                   ? ""
                                   : fmt::format("{:016x}~", position.stream);
    last_key_ = std::max(last_key_, layout_.get_stream_prefix() + stream);
  }

  Context& context_;
  ManifestCursors horizon_;
  const KeyLayout layout_ = context_.archive.get_layout();
  std::string last_key_;
  std::vector<std::string> keys_;
};

}  // namespace

void commit_unread_manifests(Context& context, ManifestCursors cursors,
                             Callback<ManifestCursors> callback) {
  start_operation<ManifestCommit>(context, std::move(cursors), std::move(callback));
}

void delete_manifests(Context& context, ManifestCursors horizon, Callback<> callback) {
  start_operation<ManifestDeletion>(context, std::move(horizon), std::move(callback));
}

}  // namespace haul::exporter
