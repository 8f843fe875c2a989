#include "server/exporter/manifest/index_rebuild.h"

#include "server/exporter/manifest/manifest.h"
#include "server/exporter/manifest/manifest_writer.h"

namespace haul::exporter {
namespace {

using catalog::RestoreScope;

constexpr Duration kStartupGracePeriod = 5s;
// Each server finds its own later manifests whatever its clock says. This is for those of a server
// that has joined, or lost its disk, since the backup.
constexpr std::uint64_t kMaxClockSkewMilliseconds = 60'000;

}  // namespace

IndexRebuild::IndexRebuild(Context& context, const RetryTimer& monitor_timer, TimePoint now)
    : context_(context), monitor_timer_(monitor_timer) {
  if (!context.target) return;
  if (context.config.rebuild_index) {
    request_pass(RestoreScope::kAll);
  } else if (context.is_single_server) {
    request_pass(RestoreScope::kRecent);
    // An empty disk that has never read the archive may be a replacement, whatever ran on it
    // before.
    const storage::StorageStatistics statistics = context.store.get_statistics();
    if (statistics.complete_upload_count + statistics.partial_upload_count > 0 ||
        !context.store.get_metadata(kLastManifestKey).empty()) {
      grace_end_ = now + kStartupGracePeriod;
    }
    context_.archive.set_rebuilding(true);
  }
}

void IndexRebuild::restore_index(RestoreScope scope, Callback<> callback) {
  callbacks_.push_back(std::move(callback));
  // That pass reads every manifest.
  if (context_.config.rebuild_index && !context_.archive.is_index_complete()) return;
  request_pass(scope);
}

// A page of another pass may be in progress, so list_page() replaces that pass.
void IndexRebuild::request_pass(RestoreScope scope) {
  if (context_.archive.is_index_complete()) timer_.time = TimePoint{};
  if (requested_scope_ != RestoreScope::kAll) requested_scope_ = scope;
  context_.archive.set_index_phase(IndexPhase::kIncomplete);
  // The coordinator suspends itself for recent manifests, and only until it has its history.
  if (scope != RestoreScope::kAll) return;
  is_full_pass_required_ = true;
  grace_end_ = kNever;
  context_.archive.set_rebuilding(true);
}

std::string IndexRebuild::get_last_manifest_key() const {
  const std::string key(to_string_view(context_.store.get_metadata(kLastManifestKey)));
  return key.starts_with(context_.archive.get_layout().get_manifest_prefix()) ? key : "";
}

bool IndexRebuild::is_pass_required() const {
  return is_full_pass_required_ || context_.coordinator.may_lack_history();
}

IndexRebuild::Pass IndexRebuild::plan_pass(RestoreScope scope) const {
  const bool is_owner = context_.archive.get_layout().is_owner;
  if (scope == RestoreScope::kAll) return {.ends_with_format1 = is_owner};
  const std::string last_key = get_last_manifest_key();
  // The manifests of format 1 may be another installation's, and would mark events as delivered.
  if (last_key.empty()) {
    return {.is_in_format1 = is_owner && context_.is_single_server && !context_.config.cluster_id,
            .only_compares_format1 = true};
  }
  if (context_.is_single_server) return {.last_key = last_key};
  const std::uint64_t sequence =
      std::max(get_restore_sequence(context_.store), kMaxClockSkewMilliseconds);
  return {.last_key = make_manifest_key(context_.archive.get_layout(),
                                        sequence - kMaxClockSkewMilliseconds, {})};
}

TimePoint IndexRebuild::get_grace_end() const {
  const bool has_failed = !timer_.failure.empty() || !monitor_timer_.failure.empty();
  return grace_end_ != kNever && has_failed ? TimePoint{} : grace_end_;
}

TimePoint IndexRebuild::get_next_deadline() const {
  if (context_.archive.is_index_complete()) return kNever;
  return std::min(get_grace_end(), context_.archive.is_readable() ? timer_.time : kNever);
}

void IndexRebuild::process(TimePoint now) {
  if (now >= get_grace_end()) {
    grace_end_ = kNever;
    context_.archive.set_rebuilding(false);
  }
  if (now >= get_next_deadline()) list_page();
}

void IndexRebuild::list_page() {
  timer_.time = kNever;
  if (const auto scope = std::exchange(requested_scope_, std::nullopt)) pass_ = plan_pass(*scope);
  if (pass_->is_listed) return restore_keys(pass_->damaged_keys, {});
  context_.target->list_objects(
      pass_->is_in_format1 ? kFormat1ManifestDirectory
                           : context_.archive.get_layout().get_manifest_prefix(),
      pass_->last_key,
      context_.defer_callback([this](const Expected<KeyPage>& page) { restore_page(page); }));
}

void IndexRebuild::restore_page(const Expected<KeyPage>& page) {
  if (!page) return handle_failure(page.error());
  restore_keys(select_manifest_keys(*page), *page);
}

void IndexRebuild::restore_keys(std::vector<std::string> keys, KeyPage page) {
  if (keys.empty()) return finish_page(page);
  if (context_.is_single_server) {
    grace_end_ = kNever;
    context_.archive.set_rebuilding(true);
  }
  const auto handle_result = [this, page = std::move(page), count = keys.size()](
                                 const Expected<std::vector<std::string>>& damaged_keys) {
    if (!damaged_keys) return handle_failure(damaged_keys.error());
    if (pass_->is_in_format1 && pass_->only_compares_format1) return finish_page(page);
    pass_->manifest_count += count - damaged_keys->size();
    if (pass_->is_listed) pass_->damaged_keys.clear();
    std::ranges::copy(*damaged_keys, std::back_inserter(pass_->damaged_keys));
    finish_page(page);
  };
  const bool only_compares = pass_->is_in_format1 && pass_->only_compares_format1;
  // A member with its own disk finds its peers' manifests, whose states it has.
  const bool is_optional = only_compares || (!context_.is_single_server && !is_pass_required());
  RestoreOptions options{only_compares ? RestoreMode::kCompare : RestoreMode::kCommit};
  if (!is_full_pass_required_) options.last_optional_key = get_last_manifest_key();
  if (is_optional) options.last_optional_key = std::ranges::max(keys);
  // Only a wrong clock puts an unknown manifest there, and ManifestSweep retries it.
  if (is_optional && !only_compares) options.last_known_key = get_last_manifest_key();
  restore_manifests(context_, std::move(keys), std::move(options), pass_->pending_events,
                    context_.defer_callback(handle_result));
}

void IndexRebuild::finish_page(const KeyPage& page) {
  timer_.time = TimePoint{};
  if (!page.keys.empty()) pass_->last_key = page.keys.back();
  if (page.is_truncated) return timer_.record_success();
  if (!pass_->is_in_format1 && !pass_->is_listed) pass_->last_format2_key = pass_->last_key;
  if (std::exchange(pass_->is_in_format1, false) && pass_->only_compares_format1) {
    return pass_->last_key.clear();
  }
  if (std::exchange(pass_->ends_with_format1, false)) {
    pass_->is_in_format1 = true;
    return pass_->last_key.clear();
  }
  pass_->is_listed = true;
  if (!requested_scope_) finish_pass();
}

void IndexRebuild::finish_pass() {
  if (!context_.archive.is_readable()) return;  // The target was just mounted.
  // Any upload, or any removal, may be in a damaged manifest alone.
  if (is_pass_required() && !pass_->damaged_keys.empty()) {
    return handle_failure(
        {ErrorCause::kDamaged,
         fmt::format("{} manifests are damaged, such as {}; restore each, or delete it to accept "
                     "that the index may lack its uploads and removals",
                     pass_->damaged_keys.size(), pass_->damaged_keys.front())});
  }
  // An operator expects manifests.
  if (context_.config.rebuild_index && pass_->manifest_count == 0 &&
      (!context_.archive.get_external_check() || !context_.archive.get_layout().is_owner)) {
    requested_scope_ = RestoreScope::kAll;
    if (!context_.archive.get_external_check())
      return handle_failure(context_.archive.get_external_check().error());
    return handle_failure(
        {ErrorCause::kWrongCluster,
         fmt::format("the archive has no manifest of cluster {}; see its {}",
                     to_hex(context_.archive.get_layout().cluster_id), kOwnerKey)});
  }
  const Pass pass = *std::exchange(pass_, std::nullopt);
  timer_.record_success();
  if (pass.manifest_count > 0 || context_.config.rebuild_index) {
    spdlog::info("the index is rebuilt from {} manifests", pass.manifest_count);
  }
  // The prefix alone records that a pass has ended.
  const std::string last_key =
      std::max(pass.last_format2_key, context_.archive.get_layout().get_manifest_prefix());
  if (pass.damaged_keys.empty() && last_key > get_last_manifest_key()) {
    store_last_manifest_key(context_, context_.archive.get_layout(), last_key);
  }
  grace_end_ = kNever;
  is_full_pass_required_ = false;
  context_.archive.set_index_phase(IndexPhase::kComplete);
  context_.archive.set_rebuilding(false);
  for (const Callback<>& callback : std::exchange(callbacks_, {})) callback({});
}

void IndexRebuild::handle_failure(const Error& error) {
  timer_.record_failure("reading the manifests", error, context_.jobs.get_time());
  if (!is_pass_required() && timer_.consecutive_failure_count > 1) {
    context_.archive.set_index_phase(IndexPhase::kStalled);
  }
}

}  // namespace haul::exporter
