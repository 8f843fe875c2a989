#include "server/cluster/replica/audit.h"

#include "base/backoff.h"
#include "server/cluster/quorum/list_operation.h"
#include "server/cluster/quorum/sync_operation.h"

namespace haul::cluster {
namespace {

constexpr std::uint32_t kPageSize = 256;
// After a failed read, or a copy that could not be deleted yet.
constexpr ExponentialBackoff kRescanBackoff{.first_delay = 1s, .max_delay = 30s};

std::uint64_t get_matching_size(const storage::Copy& copy) {
  return copy.is_mismatched() ? 0 : copy.get_stored_size();
}

// The replicas may have dropped the record.
void read_version_with_segments(Context& context, const VersionKey& key,
                                const SyncCallback& callback) {
  read_version(context, key, SyncGoal::kBytes,
               [&context, key, callback](Expected<CommittedVersion, SyncFailure> version) {
                 if (!version || version->root_number == 0 || storage::is_reservation_key(key))
                   return callback(std::move(version));
                 list_versions(
                     context, {.truck = key.truck, .name = key.name, .upload_id = key.upload_id},
                     [](const VersionKey&, const UploadState&) { return SyncGoal::kBytes; },
                     [callback, indexed = std::move(*version)](const Expected<VersionPage>& page) {
                       if (!page) return callback(make_unexpected(SyncFailure{page.error()}));
                       const bool is_listed =
                           !page->versions.empty() && !page->versions.front().write_back_failure;
                       callback(is_listed ? page->versions.front().committed : indexed);
                     });
               });
}

}  // namespace

void Audit::handle_map_change() {
  is_scan_needed_ = true;
  has_scanned_handoff_ = has_handed_over_records_ = false;
  scan_count_ = 0;
  returning_copies_.clear();
  std::erase_if(needed_holders_, [&](const auto& entry) { return !is_replica(entry.first); });
  const std::uint64_t epoch = context_.placement->get_map().epoch;
  if (finished_epoch_ != epoch) finished_epoch_ = catch_up_state_.is_gaining() ? 0 : epoch;
}

// A write or a repair that began under an earlier map may become durable behind the scan.
void Audit::handle_record(const storage::UploadRecord& record) {
  if (!context_.placement) return;
  note_former_holders(record);
  if (rescan_time_ == kNever && record.state != UploadState() && !is_replica(record.key)) {
    schedule_rescan();
  }
}

void Audit::note_former_holders(const storage::UploadRecord& record) {
  if (record.state.former_holders.empty()) {
    needed_holders_.erase(record.key);
    return;
  }
  if (!is_replica(record.key)) return;
  std::set<ServerId>& holders = needed_holders_[record.key] = {};
  if (!copies_.needs_repair(record)) return;
  const std::uint64_t intact_size = copies_.describe_copy(record).intact_size;
  for (const auto& [server, size] : record.state.former_holders) {
    if (size > intact_size) holders.insert(server);
  }
}

std::set<ServerId> Audit::list_needed_holders() const {
  std::set<ServerId> servers;
  for (const auto& [key, holders] : needed_holders_) servers.insert(holders.begin(), holders.end());
  return servers;
}

bool Audit::is_replica(const VersionKey& key) const {
  return context_.placement->get_replicas(key.truck).contains(context_.self);
}

void Audit::advance_scan() {
  if (!context_.placement) return;
  const bool is_handoff_merged =
      finished_epoch_ == 0 && !catch_up_state_.has_stale_gained_partition();
  if (is_handoff_merged && has_scanned_handoff_ && returning_copies_.empty() &&
      !repairs_.has_pending_handoff_repair()) {
    finished_epoch_ = context_.placement->get_map().epoch;
  }
  is_scan_needed_ |= repairs_.has_overflowed() || context_.now >= rescan_time_;
  if (!scan_ && (is_scan_needed_ || (is_handoff_merged && !has_scanned_handoff_))) {
    scan_ = {.map_version = context_.get_map_version(), .covers_handoff = is_handoff_merged};
    is_scan_needed_ = has_failed_ = false;
    repairs_.clear_overflow();
    rescan_time_ = kNever;
    ++scan_count_;
  }
  if (scan_ && scan_->pending_count == 0) read_page();
}

void Audit::read_page() {
  const bool is_outdated = scan_->map_version != context_.get_map_version();
  if (scan_->is_at_end || is_outdated) {
    has_scanned_handoff_ |= scan_->covers_handoff && !is_outdated;
    has_scanned_index_ |= scan_->is_at_end;
    has_handed_over_records_ |= !is_outdated && !scan_->has_unshared_record;
    scan_.reset();
  } else if (repairs_.has_room_for_page()) {
    scan_->pending_count = 1;
    context_.store.scan_records(
        {.after = scan_->after, .limit = kPageSize},
        context_.defer_callback(
            [this](const Expected<storage::ScanPage>& page) { handle_page(page); }));
  }
}

void Audit::handle_page(const Expected<storage::ScanPage>& page) {
  if (!page) {
    scan_.reset();
    has_failed_ = true;
    schedule_rescan();
    return;
  }
  const bool has_handoff = context_.placement->get_map().find_handoff_server() != nullptr;
  for (const storage::UploadRecord& record : page->records) {
    if (is_replica(record.key)) {
      // The observer may have seen a later record than the page has.
      if (!needed_holders_.contains(record.key)) note_former_holders(record);
      staging_timeout_.handle_record(record);
      if (copies_.needs_repair(record)) {
        repairs_.request_repair(record.key, RepairQueue::Priority::kAudit);
      }
      if (scan_->covers_handoff && record.state.has_former_holder(context_.self) &&
          context_.placement->get_replicas(record.key.truck).is_gaining(context_.self) &&
          returning_copies_.try_emplace(record.key).second) {
        check_returning_copy(record.key, record.state.latest_attempt);
      }
    } else if (has_handoff) {
      scan_->has_unshared_record = true;
    } else {
      release_copy(record);
    }
  }
  scan_->after = page->next;
  scan_->is_at_end = !page->next;
  finish_page_item();
}

void Audit::check_returning_copy(const VersionKey& key, const storage::Attempt& latest_attempt) {
  record_departing_copies(context_, key, latest_attempt,
                          [this, key, latest_attempt,
                           map_version = context_.get_map_version()](const Expected<>& result) {
                            if (map_version != context_.get_map_version()) return;
                            if (result) return static_cast<void>(returning_copies_.erase(key));
                            returning_copies_[key] = result.error().message;
                            check_returning_copy(key, latest_attempt);
                          });
}

std::string Audit::describe_failure() const {
  for (const auto& [key, failure] : returning_copies_) {
    if (failure.empty()) continue;
    return fmt::format("the handoff waits: {}: {}", storage::describe_upload(key), failure);
  }
  return "";
}

// The map alone is no evidence that the replicas have the version: this disk may be a backup that
// precedes the handoff, this server may have been wrongly declared lost, or the archive may have
// lost the object that they rely on. Holds, tombstones and empty files have only a state.
void Audit::release_copy(const storage::UploadRecord& record) {
  ++scan_->pending_count;
  auto handle_version = [this, record](const Expected<CommittedVersion, SyncFailure>& version) {
    if (!version) {
      scan_->has_unshared_record = true;
      // Repairs ask a former holder that is no longer in the map only after its offer.
      const std::optional<CommittedVersion>& unreplicated = version.error().unreplicated;
      const bool is_needed = unreplicated && unreplicated->state.has_former_holder(context_.self);
      return is_needed ? offer_copy(record) : postpone_release();
    }
    const std::uint64_t intact_size = copies_.describe_copy(record).intact_size;
    UploadState state = select_written_back_fields(record.state);
    const bool is_state_shared = includes_state(version->state, state);
    if (!version->state.is_covered(record.find_copy_owner()) &&
        version->intact_size < std::max(get_matching_size(record.copy), intact_size)) {
      // The replicas may know that the object of an evicted copy is gone.
      scan_->has_unshared_record |=
          !is_state_shared ||
          version->intact_size < std::min(intact_size, record.copy.get_stored_size());
      return offer_copy(record);
    }
    if (is_state_shared) return release_bytes(record, version->state);
    commit_state(context_, record.key, std::move(state),
                 [this, record, committed = version->state](const Expected<>& result) {
                   if (result) return release_bytes(record, committed);
                   scan_->has_unshared_record = true;
                   postpone_release();
                 });
  };
  read_version_with_segments(context_, record.key, std::move(handle_version));
}

// The replicas have the state of `record`, and `committed` accounts for its bytes.
void Audit::release_bytes(const storage::UploadRecord& record, const UploadState& committed) {
  const storage::ExportRecord* object = copies_.find_archived_copy(committed);
  if (committed.is_covered(record.find_copy_owner()) || object == nullptr ||
      get_matching_size(record.copy) == 0) {
    return erase_record(record.key);
  }
  if (context_.archive == nullptr) return finish_page_item();
  context_.archive->check_object(record.key, *object, /*observer=*/nullptr,
                                 context_.defer_callback([this, record](const Expected<>& result) {
                                   result ? erase_record(record.key) : offer_copy(record);
                                 }));
}

void Audit::offer_copy(const storage::UploadRecord& record) {
  const SyncRequest offer{record.key, record.state, record.copy.get_stored_size(),
                          /*is_offer=*/true};
  for (const ServerId replica : context_.placement->get_replicas(record.key.truck).servers) {
    context_.send_message(replica, 0, offer);
  }
  postpone_release();
}

void Audit::erase_record(const VersionKey& key) {
  if (scan_->map_version != context_.get_map_version()) return finish_page_item();
  HAUL_CHECK(!is_replica(key) && context_.placement->get_map().find_handoff_server() == nullptr);
  context_.store.erase_record(key, context_.defer_callback([this, key](const Expected<>& result) {
    if (!result) return postpone_release();
    context_.counters.released_upload_count += storage::is_reservation_key(key) ? 0 : 1;
    finish_page_item();
  }));
}

void Audit::postpone_release() {
  schedule_rescan();
  finish_page_item();
}

void Audit::finish_page_item() {
  if (--scan_->pending_count == 0) read_page();
}

void Audit::schedule_rescan() {
  rescan_time_ = std::min(rescan_time_, context_.now + kRescanBackoff.get_delay(scan_count_));
}

}  // namespace haul::cluster
