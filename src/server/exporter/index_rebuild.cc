#include "server/exporter/index_rebuild.h"

#include "server/exporter/manifest_restore.h"
#include "server/exporter/manifest_writer.h"

namespace haul::exporter {
namespace {

constexpr Duration kStartupGracePeriod = 5s;

}  // namespace

IndexRebuild::IndexRebuild(Context& context, const RetryTimer& monitor_timer, TimePoint now)
    : context_(context), monitor_timer_(monitor_timer) {
  if (!context.target) return;
  if (context.config.rebuild_index) {
    start_full_pass();
  } else if (context.is_single_server) {
    const Buffer last_key = context.store.get_metadata(kLastManifestKey);
    pass_ = Pass{.last_key = {last_key.begin(), last_key.end()}};
    context.is_index_complete = false;
    grace_end_ = now + kStartupGracePeriod;
    set_rebuilding(true);
  }
}

void IndexRebuild::restore_index(Callback<> callback) {
  callbacks_.push_back(std::move(callback));
  if (!pass_ || !pass_->is_full) start_full_pass();
}

// A page of a partial pass may be in progress, so list_page() replaces that pass.
void IndexRebuild::start_full_pass() {
  is_full_pass_requested_ = true;
  context_.is_index_complete = false;
  grace_end_ = kNever;
  set_rebuilding(true);
}

void IndexRebuild::set_rebuilding(bool is_rebuilding) {
  if (std::exchange(context_.statistics.is_rebuilding, is_rebuilding) == is_rebuilding) return;
  context_.coordinator.set_rebuilding(is_rebuilding);
}

TimePoint IndexRebuild::get_grace_end() const {
  const bool has_failed = !timer_.failure.empty() || !monitor_timer_.failure.empty();
  return grace_end_ != kNever && has_failed ? TimePoint{} : grace_end_;
}

TimePoint IndexRebuild::get_next_deadline() const {
  if (context_.is_index_complete) return kNever;
  return std::min(get_grace_end(), context_.layout ? timer_.time : kNever);
}

void IndexRebuild::process(TimePoint now) {
  if (now >= get_grace_end()) {
    grace_end_ = kNever;
    set_rebuilding(false);
  }
  if (now >= get_next_deadline()) list_page();
}

void IndexRebuild::list_page() {
  timer_.time = kNever;
  if (std::exchange(is_full_pass_requested_, false)) {
    pass_ = Pass{.is_full = true, .is_in_format1 = context_.layout->is_owner};
  }
  context_.target->list_objects(
      pass_->is_in_format1 ? kFormat1ManifestDirectory : context_.layout->get_manifest_prefix(),
      pass_->last_key,
      context_.defer_callback([this](const Expected<KeyPage>& page) { restore_page(page); }));
}

void IndexRebuild::restore_page(const Expected<KeyPage>& page) {
  if (!page) return handle_failure(page.error());
  std::vector<std::string> keys = page->keys;
  // Some S3 tools create an empty object for each directory.
  std::erase_if(keys, [](const std::string& key) { return key.ends_with('/'); });
  if (keys.empty()) return finish_page(*page);
  grace_end_ = kNever;
  set_rebuilding(true);
  const auto handle_result = [this, page,
                              count = keys.size()](const Expected<std::size_t>& result) {
    if (!result) return handle_failure(result.error());
    pass_->manifest_count += count - *result;
    pass_->damaged_count += *result;
    finish_page(*page);
  };
  restore_manifests(context_, std::move(keys), context_.defer_callback(handle_result));
}

void IndexRebuild::finish_page(const KeyPage& page) {
  timer_.time = TimePoint{};
  if (!page.keys.empty()) pass_->last_key = page.keys.back();
  if (page.is_truncated) return timer_.record_success();
  if (std::exchange(pass_->is_in_format1, false)) return pass_->last_key.clear();
  if (!is_full_pass_requested_) finish_pass();
}

void IndexRebuild::finish_pass() {
  // An operator expects manifests. An empty mount point must not read as an archive without any.
  if (context_.config.rebuild_index && pass_->manifest_count == 0) {
    is_full_pass_requested_ =
        !context_.external_check || !context_.layout || !context_.layout->is_owner;
    if (!context_.external_check) return handle_failure(context_.external_check.error());
    if (is_full_pass_requested_) {
      return handle_failure(
          {ErrorCause::kWrongCluster,
           fmt::format("the archive has no manifest of cluster {}; see its {}",
                       to_hex(*context_.coordinator.get_cluster_id()), kOwnerKey)});
    }
  }
  const Pass pass = *std::exchange(pass_, std::nullopt);
  timer_.record_success();
  if (pass.damaged_count > 0) {
    timer_.failure = fmt::format("the index may lack uploads, since {} manifests are damaged",
                                 pass.damaged_count);
  }
  if (pass.manifest_count + pass.damaged_count > 0 || context_.config.rebuild_index) {
    spdlog::info("the index is rebuilt from {} manifests; {} others were damaged",
                 pass.manifest_count, pass.damaged_count);
    context_.store.put_metadata(kLastManifestKey, {pass.last_key.begin(), pass.last_key.end()},
                                [](const Expected<>&) {});
  }
  grace_end_ = kNever;
  context_.is_index_complete = true;
  set_rebuilding(false);
  for (const Callback<>& callback : std::exchange(callbacks_, {})) callback({});
}

void IndexRebuild::handle_failure(const Error& error) {
  timer_.record_failure("reading the manifests", error, context_.jobs.get_time());
}

}  // namespace haul::exporter
