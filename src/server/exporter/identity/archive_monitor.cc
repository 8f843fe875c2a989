#include "server/exporter/identity/archive_monitor.h"

#include "server/exporter/identity/archive_owner.h"
#include "server/exporter/identity/mount_token.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

constexpr Duration kCheckInterval = 2s;
// The members of a new cluster reach the target at about the same time.
constexpr Duration kMajorityTimeout = 10s;
// Set in the store's metadata once the target has been external.
constexpr const char* kWasExternalKey = "export_was_external";

bool is_id_configured(const Context& context) {
  return context.config.cluster_id == context.coordinator.get_cluster_id();
}

}  // namespace

ArchiveMonitor::ArchiveMonitor(Context& context) : context_(context) {
  if (context.target) import_stored_location(context.store, context.coordinator);
}

TimePoint ArchiveMonitor::get_next_deadline() const {
  if (timer_.time == kNever || !context_.coordinator.get_cluster_id()) return kNever;
  return location_wait_start_ && archive_.is_location_current() ? TimePoint{} : timer_.time;
}

void ArchiveMonitor::record_owner_keys() {
  if (!context_.coordinator.get_archive_register().has_owner_keys && archive_.is_writable() &&
      archive_.get_layout().is_owner &&
      (has_exports(context_.store) || context_.store.find_next_catalog_root(""))) {
    context_.coordinator.merge_archive_register({.has_owner_keys = true});
  }
}

void ArchiveMonitor::process(TimePoint now) {
  record_owner_keys();
  if (now < get_next_deadline()) return;
  timer_.time = kNever;
  if (archive_.is_location_current()) {
    location_wait_start_.reset();
  } else if (archive_.get_phase() == ArchivePhase::kClaimed) {
    archive_.set_identified();
  }
  // A target that has been external refuses requests while it is not, so its checks end there.
  if (archive_.is_writable() && archive_.get_external_check()) return record_membership();
  context_.target->check_external(
      context_.defer_callback([this](const Expected<>& result) { handle_external_check(result); }));
}

void ArchiveMonitor::handle_external_check(const Expected<>& result) {
  archive_.set_external_check(result);
  const std::string warning = result || !context_.config.evict
                                  ? ""
                                  : "local copies are not evicted: " + result.error().message;
  if (std::exchange(context_.statistics.eviction_warning, warning) != warning && !result) {
    spdlog::warn("{}", warning);
  }
  if (archive_.get_phase() == ArchivePhase::kClaimed) return record_membership();
  if (result && context_.store.get_metadata(kWasExternalKey).empty()) {
    context_.store.put_metadata(kWasExternalKey, {1}, [](const Expected<>&) {});
  }
  if (may_be_unmounted() && !context_.config.trust_directory) {
    return handle_failure(result.error().message +
                          "; mount it, or set export.trust_directory if it has moved");
  }
  check_identity();
}

bool ArchiveMonitor::may_be_unmounted() const {
  return !archive_.get_external_check() && !context_.store.get_metadata(kWasExternalKey).empty();
}

void ArchiveMonitor::check_identity() {
  if (archive_.is_location_current() && archive_.get_phase() != ArchivePhase::kConflicting &&
      (context_.is_single_server || has_exports(context_.store) || is_id_configured(context_))) {
    return check_location();
  }
  list_archived_clusters(*context_.target, context_.defer_callback([this](const auto& clusters) {
    clusters ? compare_clusters(*clusters) : handle_failure(clusters.error().message);
  }));
}

// Replacement servers that first ran with no archive, or another, have created a different id.
void ArchiveMonitor::compare_clusters(const std::vector<catalog::ArchivedCluster>& clusters) {
  const catalog::ClusterId id = *context_.coordinator.get_cluster_id();
  const auto replaced = std::ranges::find_if(clusters, [this](const auto& cluster) {
    return cluster.id == context_.config.cluster_id ||
           context_.coordinator.may_replace_cluster(cluster);
  });
  if (replaced == clusters.end() || is_id_configured(context_) ||
      std::ranges::count(clusters, id, &catalog::ArchivedCluster::id) > 0) {
    return check_location();
  }
  // A member with a wrong target must not stop a cluster that has an archive.
  const bool has_other_archive =
      has_exports(context_.store) || (context_.coordinator.get_archive_register().location != 0 &&
                                      !archive_.is_location_current());
  // A single server continues its uploads, but after a reboot only once it has read the manifests.
  const bool reads_manifests = context_.is_single_server && !has_other_archive;
  archive_.set_conflicting(
      reads_manifests ? std::optional(KeyLayout{id, /*is_owner=*/false}) : std::nullopt,
      /*suspends=*/!context_.is_single_server && !has_other_archive);
  handle_failure(
      fmt::format("the archive has cluster_id={}, but these servers have created another "
                  "id without it; if the export target is correct, empty all data directories "
                  "and remove any other id from the map to restore that cluster, or set "
                  "export.cluster_id = \"{}\" to keep their "
                  "uploads as a new one",
                  to_hex(replaced->id), to_hex(id)));
}

void ArchiveMonitor::check_location() {
  archive_.set_identified();
  if (archive_.is_location_current()) return start_claim();
  const TimePoint now = context_.jobs.get_time();
  if (!location_wait_start_) location_wait_start_ = now;
  const catalog::ArchiveRegister& archive_register = context_.coordinator.get_archive_register();
  if (archive_register.location == 0 && now - *location_wait_start_ < kMajorityTimeout) {
    timer_.time = now + kCheckInterval;
    return;
  }
  handle_failure(describe_location_mismatch(archive_register));
}

void ArchiveMonitor::start_claim() {
  const catalog::ClusterId id = *context_.coordinator.get_cluster_id();
  const auto handle_layout = [this](const Expected<KeyLayout>& layout) {
    if (!layout) return handle_failure(layout.error().message);
    if (!layout->is_owner && context_.coordinator.get_archive_register().has_owner_keys)
      return check_lost_ownership(*layout);
    accept_layout(*layout);
  };
  claim_archive(
      *context_.target, id, /*may_create_owner=*/!may_be_unmounted(),
      [this, id] { archive_.set_readable({id}); }, context_.defer_callback(handle_layout));
}

// No purge would delete the recorded objects, which the other cluster may rely on. With the id, an
// operator has chosen to continue beside a cluster that these servers had replaced, or has done so
// before the location was confirmed; see compare_clusters().
void ArchiveMonitor::check_lost_ownership(const KeyLayout& layout) {
  const std::string refusal = fmt::format(
      "{} names another cluster, but this one has exported as the archive's owner; if the other no "
      "longer uses this location, write {} into that object, and otherwise move the archive to a "
      "location of its own",
      kOwnerKey, to_hex(layout.cluster_id));
  if (!is_id_configured(context_)) return handle_failure(refusal);
  if (archive_.is_location_confirmed()) return accept_layout(layout);
  const auto handle_clusters = [=, this](const auto& clusters) {
    if (!clusters) return handle_failure(clusters.error().message);
    const auto is_replaced = [&](const catalog::ArchivedCluster& cluster) {
      return cluster.id != layout.cluster_id && context_.coordinator.may_replace_cluster(cluster);
    };
    std::ranges::any_of(*clusters, is_replaced) ? accept_layout(layout) : handle_failure(refusal);
  };
  list_archived_clusters(*context_.target, context_.defer_callback(handle_clusters));
}

void ArchiveMonitor::accept_layout(const KeyLayout& layout) {
  if (!context_.config.directory) return handle_claim(layout, /*has_mount_token=*/false);
  exchange_mount_token(context_, layout, context_.defer_callback([this, layout](bool has_token) {
    handle_claim(layout, has_token);
  }));
}

void ArchiveMonitor::handle_failure(const std::string& message) {
  archive_.set_failure(message);
  timer_.record_failure("the export target", {ErrorCause::kUnavailable, message},
                        context_.jobs.get_time());
}

void ArchiveMonitor::handle_claim(const KeyLayout& layout, bool has_mount_token) {
  archive_.set_claimed(layout, has_mount_token);
  recorded_member_tag_.clear();
  timer_.record_success();
  spdlog::info("the export target answers");
  std::string& warning = context_.statistics.ownership_warning;
  warning.clear();
  if (context_.config.cluster_id.value_or(layout.cluster_id) != layout.cluster_id) {
    spdlog::warn("export.cluster_id is ignored, since the data directory has cluster_id={}",
                 to_hex(layout.cluster_id));
  }
  if (!layout.is_owner) {
    warning = fmt::format("{} names another cluster, so this one's objects are below {}", kOwnerKey,
                          layout.get_root());
    spdlog::warn("{}", warning);
  }
  record_membership();
}

// By these objects, the servers recognize their archive after the loss of every disk.
void ArchiveMonitor::record_membership() {
  const std::string tag = context_.coordinator.get_member_tag();
  if (tag.empty() || tag == recorded_member_tag_) {
    timer_.time = context_.jobs.get_time() + kCheckInterval;
    return;
  }
  const auto handle_result = [this, tag](const Expected<StoredObject>& result) {
    if (!result) return handle_failure(result.error().message);
    recorded_member_tag_ = tag;
    timer_.record_success();
    record_membership();
  };
  store_metadata(context_, archive_.get_layout().get_member_prefix() + tag, Payload::create({'\n'}),
                 context_.defer_callback(handle_result));
}

}  // namespace haul::exporter
