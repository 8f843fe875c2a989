#include "server/exporter/identity/archive_monitor.h"

#include "server/exporter/core/operation.h"
#include "server/exporter/identity/archive_owner.h"
#include "server/exporter/identity/mount_token.h"
#include "server/exporter/manifest/manifest_writer.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

constexpr Duration kCheckInterval = 2s;
// The members of a new cluster claim the target at about the same time.
constexpr Duration kMemberPollInterval = 200ms;
constexpr Duration kSecondMemberTimeout = 10s;
// Set in the store's metadata once the target has been external.
constexpr const char* kWasExternalKey = "export_was_external";
// Holds encode_location() of the last target that has confirmed the cluster id.
constexpr const char* kVerifiedLocationKey = "export_verified_location";
// The same for the last target that was refused while `cluster_id` was not set. Only there does
// setting it accept the loss of the exported files; a permanent `cluster_id` confirms no location.
constexpr const char* kRefusedLocationKey = "export_refused_location";
// Holds the Unix time, in seconds, at which kVerifiedLocationKey was last replaced.
constexpr const char* kMoveTimeKey = "export_move_time";
// The assumed maximum duration of a rolling move.
constexpr Duration kMaxMoveDuration = 7 * 24h;

Buffer encode_location(const ExportConfig& config) {
  if (config.s3)
    return encode(std::vector{config.s3->endpoint, config.s3->bucket, config.s3->prefix});
  return encode(std::vector{config.directory.value_or("").string()});
}

// kLastManifestKey alone is no evidence, since a pass over an empty, wrong archive sets it too.
bool has_archive_history(const Context& context) {
  const storage::StorageStatistics statistics = context.store.get_statistics();
  return statistics.complete_upload_count > 0 &&
         !context.store.get_metadata(kLastManifestKey).empty();
}

bool has_exports(const Context& context) {
  const storage::StorageStatistics statistics = context.store.get_statistics();
  return statistics.exported_upload_count + statistics.export_lost_upload_count > 0;
}

bool has_stored_location(const Context& context) {
  return !context.store.get_metadata(kVerifiedLocationKey).empty();
}

bool is_current_location(const Context& context, const char* metadata_key) {
  return context.store.get_metadata(metadata_key) == encode_location(context.config);
}

bool has_location_changed(const Context& context) {
  return has_stored_location(context) && !is_current_location(context, kVerifiedLocationKey);
}

bool has_recent_move(const Context& context) {
  if (has_location_changed(context)) return true;
  const auto move_seconds = decode<std::uint64_t>(context.store.get_metadata(kMoveTimeKey));
  return move_seconds &&
         std::cmp_less(context.start_unix_seconds - kMaxMoveDuration / 1s, *move_seconds);
}

bool is_id_configured(const Context& context) {
  return context.config.cluster_id == context.coordinator.get_cluster_id();
}

bool is_loss_accepted(const Context& context) {
  return is_id_configured(context) && is_current_location(context, kRefusedLocationKey);
}

std::string describe_changed_target(const Context& context, std::string_view missing_objects) {
  return fmt::format(
      "the export target has changed, and lacks {}; correct it, copy the archive there, or {}set "
      "export.cluster_id = \"{}\" to continue without the exported files",
      missing_objects,
      is_id_configured(context) ? "start once without export.cluster_id and then " : "",
      to_hex(*context.coordinator.get_cluster_id()));
}

bool contains_cluster(const std::vector<catalog::ArchivedCluster>& clusters,
                      const catalog::ClusterId& id) {
  return std::ranges::count(clusters, id, &catalog::ArchivedCluster::id) > 0;
}

// Release 0.2.0 stored no location.
bool is_location_verified(const Context& context) {
  if (is_current_location(context, kRefusedLocationKey)) return false;
  return has_stored_location(context) ? is_current_location(context, kVerifiedLocationKey)
                                      : has_archive_history(context);
}

}  // namespace

std::optional<ExportConfig> find_former_config(ExportConfig config,
                                               const storage::MetadataStore& store) {
  const Buffer location = store.get_metadata(kVerifiedLocationKey);
  const auto fields = decode<std::vector<std::string>>(location);
  if (!fields || location == encode_location(config)) return std::nullopt;
  if ((config.directory || config.s3) && fields->size() == 1) {
    config.directory = fields->front();
    config.s3.reset();
  }
  if (config.s3 && fields->size() == 3) {
    config.s3->bucket = (*fields)[1];
    config.s3->prefix = (*fields)[2];
  }
  return location == encode_location(config) ? std::optional(config) : std::nullopt;
}

ArchiveMonitor::ArchiveMonitor(Context& context)
    : context_(context),
      is_identity_verified_(is_location_verified(context)),
      has_exported_(has_exports(context)),
      has_earlier_exports_(has_exported_ && has_stored_location(context)) {
  context.is_location_confirmed = is_current_location(context, kVerifiedLocationKey);
  context.has_recent_move = has_recent_move(context);
}

TimePoint ArchiveMonitor::get_next_deadline() const {
  if (needs_history_ && !is_history_expected()) return TimePoint{};
  return timer_.time != kNever && context_.coordinator.get_cluster_id() ? timer_.time : kNever;
}

void ArchiveMonitor::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  timer_.time = kNever;
  needs_history_ = false;
  // A target that has been external refuses requests while it is not, so its checks end there.
  if (context_.layout && context_.external_check) return record_membership();
  context_.target->check_external(
      context_.defer_callback([this](const Expected<>& result) { handle_external_check(result); }));
}

void ArchiveMonitor::handle_external_check(const Expected<>& result) {
  if (result && !context_.external_check) {
    context_.layout = make_error(ErrorCause::kUnavailable, "the export target was just mounted");
    context_.read_layout.reset();
  }
  context_.external_check = result;
  const std::string warning = result || !context_.config.evict
                                  ? ""
                                  : "local copies are not evicted: " + result.error().message;
  if (std::exchange(context_.statistics.eviction_warning, warning) != warning && !result) {
    spdlog::warn("{}", warning);
  }
  if (context_.layout) return record_membership();
  const bool was_external = !context_.store.get_metadata(kWasExternalKey).empty();
  if (result && !was_external) {
    context_.store.put_metadata(kWasExternalKey, {1}, [](const Expected<>&) {});
  }
  const bool may_be_unmounted = was_external && !result;
  if (may_be_unmounted && !context_.config.trust_directory) {
    return handle_claim(make_error(ErrorCause::kUnavailable,
                                   "{}; mount it, or set export.trust_directory if it has moved",
                                   result.error().message));
  }
  may_create_owner_ = !may_be_unmounted;
  check_identity();
}

// A member with uploads and a wrong target must not stop its cluster.
bool ArchiveMonitor::may_suspend() const {
  return !context_.is_single_server && !has_earlier_exports_ && !has_archive_history(context_);
}

bool ArchiveMonitor::is_history_expected() const {
  return context_.is_index_complete && context_.coordinator.may_lack_history();
}

void ArchiveMonitor::check_identity() {
  if (is_identity_verified_ && is_current_location(context_, kVerifiedLocationKey) &&
      (!may_suspend() || is_id_configured(context_))) {
    return start_claim();
  }
  list_archived_clusters(*context_.target, context_.defer_callback([this](const auto& clusters) {
    clusters ? compare_clusters(*clusters) : handle_claim(make_unexpected(clusters.error()));
  }));
}

// Replacement servers that first ran with no archive, or another, have created a different id.
void ArchiveMonitor::compare_clusters(const std::vector<catalog::ArchivedCluster>& clusters) {
  const catalog::ClusterId id = *context_.coordinator.get_cluster_id();
  const bool is_listed = contains_cluster(clusters, id);
  const auto replaced = std::ranges::find_if(clusters, [this](const auto& cluster) {
    return cluster.id == context_.config.cluster_id ||
           context_.coordinator.may_replace_cluster(cluster);
  });
  const bool has_conflict = !is_listed && replaced != clusters.end() && !is_id_configured(context_);
  const bool suspends = has_conflict && may_suspend();
  if (std::exchange(has_suspended_, suspends) != suspends) {
    context_.coordinator.set_rebuilding(suspends || context_.statistics.is_rebuilding);
  }
  if (is_listed) return check_archive_copy();
  if (!has_conflict) return find_former_exports();
  if (!suspends && !context_.read_layout) find_own_manifests();
  refuse_target(
      fmt::format("the archive has cluster_id={}, but these servers have created another "
                  "id without it; if the export target is correct, empty all data directories "
                  "to restore that cluster, or set export.cluster_id = \"{}\" to keep their "
                  "uploads as a new one",
                  to_hex(replaced->id), to_hex(id)));
}

// A copy that was made while the servers ran lacks their later exports.
void ArchiveMonitor::check_archive_copy() {
  if (is_current_location(context_, kVerifiedLocationKey)) return start_claim();
  if (is_loss_accepted(context_)) return accept_loss();
  const bool has_moved = has_stored_location(context_);
  if (!has_moved) {
    // A target that is not external may be this server's alone.
    if (!context_.external_check) return start_claim();
    needs_history_ = !has_archive_history(context_) && is_history_expected() &&
                     context_.coordinator.may_be_replica();
    if (needs_history_) return schedule_check();
  }
  if (!newest_manifests_) {
    const auto handle_manifests = [this](const Expected<NewestManifests>& manifests) {
      if (!manifests) return handle_claim(make_unexpected(manifests.error()));
      newest_manifests_ = *manifests;
      check_archive_copy();
    };
    // An empty disk, or one of release 0.2.0, usually has the right target. A missing manifest
    // alone, which the scrub replaces, must then not stop it.
    return find_newest_manifests(context_, has_moved ? RecordScope::kAll : RecordScope::kWithObject,
                                 context_.defer_callback(handle_manifests));
  }
  const auto handle_key = [this](const Expected<std::string>& key) {
    if (!key) return handle_claim(make_unexpected(key.error()));
    if (key->empty()) return start_claim();
    refuse_target(describe_changed_target(context_, "the manifest " + *key));
  };
  find_missing_manifest(context_, *newest_manifests_, context_.defer_callback(handle_key));
}

// An error must not stop the claim: without the marker, only a later check needs `cluster_id` too.
void ArchiveMonitor::accept_loss() {
  const auto handle_manifests = [this](const Expected<NewestManifests>& manifests) {
    if (!manifests) return start_claim();
    write_loss_marker(context_, *manifests,
                      context_.defer_callback([this](const Expected<>&) { start_claim(); }));
  };
  find_newest_manifests(context_, RecordScope::kAll, context_.defer_callback(handle_manifests));
}

// Uploads continue during the conflict, but after a reboot only once the manifests were read.
void ArchiveMonitor::find_own_manifests() {
  const KeyLayout layout{*context_.coordinator.get_cluster_id(), /*is_owner=*/false};
  if (!has_stored_location(context_) && !has_exports(context_)) context_.read_layout = layout;
  if (!context_.former_target) return;
  const auto handle_list = [this, layout](const auto& clusters) {
    if (!clusters || context_.read_layout || !contains_cluster(*clusters, layout.cluster_id))
      return;
    context_.reads_former_target = true;
    context_.read_layout = {layout.cluster_id, clusters->front().id == layout.cluster_id};
  };
  list_archived_clusters(*context_.former_target, context_.defer_callback(handle_list));
}

// This member may be a replica of no exported file. An error must not stop a move from a lost
// target.
void ArchiveMonitor::find_former_exports() {
  if (has_exported_ || !context_.former_target) return check_unused_target();
  context_.former_target->list_objects(
      KeyLayout{*context_.coordinator.get_cluster_id()}.get_manifest_prefix(), "",
      context_.defer_callback([this](const Expected<KeyPage>& page) {
        has_exported_ = page && !page->keys.empty();
        check_unused_target();
      }));
}

// If the cluster has exported elsewhere, a removal would succeed here without deleting anything.
void ArchiveMonitor::check_unused_target() {
  has_exported_ |= has_exports(context_);
  // The members share this sequence, which is 0 until one of them has written or read a manifest.
  has_exported_ |= !context_.is_single_server && context_.coordinator.merge_restore_sequence(0) > 0;
  needs_history_ = !has_exported_ && is_history_expected();
  if (needs_history_) return schedule_check();  // A peer may claim the target meanwhile.
  if (!has_exported_ || is_current_location(context_, kVerifiedLocationKey)) return start_claim();
  if (is_loss_accepted(context_)) return accept_loss();
  const std::string message = describe_changed_target(context_, "this cluster's manifests");
  if (has_stored_location(context_)) return refuse_target(message);
  // Release 0.1 stored no location on the disk, and no cluster id in the archive.
  context_.target->list_objects(
      kFormat1ManifestDirectory, "",
      context_.defer_callback([this, message](const Expected<KeyPage>& page) {
        if (!page) return handle_claim(make_unexpected(page.error()));
        page->keys.empty() ? refuse_target(message) : start_claim();
      }));
}

// The operator sees the refusal only once it is durable.
void ArchiveMonitor::refuse_target(const std::string& message) {
  is_identity_verified_ = false;
  const auto report_refusal = [this, message](const Expected<>&) {
    handle_claim(make_error(ErrorCause::kWrongCluster, "{}", message));
  };
  if (is_id_configured(context_) || is_current_location(context_, kRefusedLocationKey)) {
    return report_refusal({});
  }
  context_.store.put_metadata(kRefusedLocationKey, encode_location(context_.config),
                              context_.defer_callback(report_refusal));
}

void ArchiveMonitor::start_claim() {
  is_identity_verified_ = true;
  context_.is_location_confirmed |= !needs_second_member();
  const auto handle_missing_owner = [this] {
    has_written_owner_ = true;
    context_.read_layout = KeyLayout{*context_.coordinator.get_cluster_id()};
  };
  claim_archive(*context_.target, *context_.coordinator.get_cluster_id(), may_create_owner_,
                handle_missing_owner,
                context_.defer_callback([this](const Expected<KeyLayout>& layout) {
                  if (!layout) return handle_claim(layout);
                  context_.is_location_confirmed ? check_location(layout) : check_members(*layout);
                }));
}

bool ArchiveMonitor::needs_second_member() const {
  return !context_.is_single_server && context_.coordinator.has_peers() &&
         context_.external_check && !is_loss_accepted(context_);
}

// Before the first export, a mistyped target on one member would split the archive.
void ArchiveMonitor::check_members(const KeyLayout& layout) {
  context_.read_layout = layout;
  const auto handle_use = [this, layout](const Expected<ArchiveUse>& use) {
    if (!use) return handle_claim(make_unexpected(use.error()));
    // Release 0.2.0 writes the owner, and records no member.
    const bool is_claimed_by_peer =
        *use == ArchiveUse::kNoMember && layout.is_owner && !has_written_owner_;
    if (*use == ArchiveUse::kShared || is_claimed_by_peer) {
      context_.is_location_confirmed = true;
      return check_location(layout);
    }
    if (*use == ArchiveUse::kOwnMember || context_.coordinator.get_member_tag().empty()) {
      return wait_for_second_member();
    }
    write_member_tag(layout, [this](const Expected<>& result) {
      result ? wait_for_second_member() : handle_claim(make_unexpected(result.error()));
    });
  };
  find_archive_use(*context_.target, layout, context_.coordinator.get_member_tag(),
                   context_.defer_callback(handle_use));
}

void ArchiveMonitor::wait_for_second_member() {
  const TimePoint now = context_.jobs.get_time();
  member_wait_start_ = std::min(member_wait_start_, now);
  if (now - member_wait_start_ < kSecondMemberTimeout) {
    timer_.time = now + kMemberPollInterval;
    return;
  }
  handle_claim(make_error(ErrorCause::kUnavailable,
                          "no other member of the cluster has reached this export target; give "
                          "all servers the same [export] table"));
}

void ArchiveMonitor::check_location(const Expected<KeyLayout>& layout) {
  if (has_location_changed(context_)) {
    const auto move_seconds = static_cast<std::uint64_t>(context_.store.get_unix_seconds());
    context_.store.put_metadata(kMoveTimeKey, encode(move_seconds), [](const Expected<>&) {});
  }
  if (!is_current_location(context_, kVerifiedLocationKey)) {
    context_.store.put_metadata(kVerifiedLocationKey, encode_location(context_.config),
                                [](const Expected<>&) {});
  }
  if (!context_.store.get_metadata(kRefusedLocationKey).empty()) {
    context_.store.put_metadata(kRefusedLocationKey, {}, [](const Expected<>&) {});
  }
  if (!context_.config.directory) return handle_claim(layout);
  exchange_mount_token(context_, *layout, context_.defer_callback([this, layout](bool has_token) {
    context_.has_mount_token = has_token;
    handle_claim(layout);
  }));
}

void ArchiveMonitor::handle_claim(const Expected<KeyLayout>& layout) {
  if (!layout) {
    context_.layout = make_error(ErrorCause::kUnavailable, "{}", layout.error().message);
    return timer_.record_failure("the export target", layout.error(), context_.jobs.get_time());
  }
  context_.layout = layout;
  context_.read_layout = *layout;
  recorded_member_tag_.clear();
  timer_.record_success();
  spdlog::info("the export target answers");
  std::string& warning = context_.statistics.ownership_warning;
  warning.clear();
  if (context_.config.cluster_id.value_or(layout->cluster_id) != layout->cluster_id) {
    spdlog::warn("export.cluster_id is ignored, since the data directory has cluster_id={}",
                 to_hex(layout->cluster_id));
  }
  if (!layout->is_owner) {
    warning = fmt::format("{} names another cluster, so this one's objects are below {}", kOwnerKey,
                          layout->get_root());
    spdlog::warn("{}", warning);
  }
  record_membership();
}

// By these objects, the servers recognize their archive after the loss of every disk.
void ArchiveMonitor::record_membership() {
  const std::string tag = context_.coordinator.get_member_tag();
  if (tag.empty() || tag == recorded_member_tag_) return schedule_check();
  write_member_tag(*context_.layout, [this, tag](const Expected<>& result) {
    if (!result) {
      return timer_.record_failure("the export target", result.error(), context_.jobs.get_time());
    }
    recorded_member_tag_ = tag;
    timer_.record_success();
    schedule_check();
  });
}

void ArchiveMonitor::write_member_tag(const KeyLayout& layout, const Callback<>& callback) {
  store_metadata(context_, layout.get_member_prefix() + context_.coordinator.get_member_tag(),
                 Payload::create({'\n'}),
                 context_.defer_callback([callback](const Expected<StoredObject>& result) {
                   callback(get_outcome(result));
                 }));
}

void ArchiveMonitor::schedule_check() { timer_.time = context_.jobs.get_time() + kCheckInterval; }

}  // namespace haul::exporter
