#include "server/cluster/audit.h"

#include "server/cluster/upload_operation.h"

namespace haul::cluster {
namespace {

constexpr std::uint32_t kPageSize = 256;
// After a failed read, or a copy that could not be deleted yet.
constexpr Duration kRescanDelay = 30s;

}  // namespace

void Audit::handle_map_change() {
  is_scan_needed_ = true;
  has_scanned_handoff_ = false;
  const std::uint64_t epoch = context_.placement->get_map().epoch;
  if (finished_epoch_ != epoch) finished_epoch_ = currency_.is_gaining() ? 0 : epoch;
}

void Audit::advance_scan() {
  if (!context_.placement) return;
  const bool is_handoff_merged = finished_epoch_ == 0 && !currency_.has_stale_gained_partition();
  if (is_handoff_merged && has_scanned_handoff_ && !repairs_.has_pending_handoff_repair()) {
    finished_epoch_ = context_.placement->get_map().epoch;
  }
  is_scan_needed_ |= repairs_.take_overflow() || context_.now >= rescan_time_;
  if (!scan_ && (is_scan_needed_ || (is_handoff_merged && !has_scanned_handoff_))) {
    scan_ = {.map_version = context_.get_map_version(), .covers_handoff = is_handoff_merged};
    is_scan_needed_ = false;
    rescan_time_ = kNever;
  }
  if (scan_ && scan_->pending_count == 0) read_page();
}

void Audit::read_page() {
  const bool is_outdated = scan_->map_version != context_.get_map_version();
  if (scan_->is_at_end || is_outdated) {
    has_scanned_handoff_ |= scan_->covers_handoff && !is_outdated;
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
    schedule_rescan();
    return;
  }
  const bool has_handoff = context_.placement->get_map().find_handoff_server() != nullptr;
  for (const storage::UploadRecord& record : page->records) {
    if (context_.placement->get_replicas(record.identity.truck).contains(context_.self)) {
      if (needs_repair(record)) {
        repairs_.request_repair(record.identity, RepairQueue::Priority::kAudit);
      }
    } else if (!has_handoff) {
      release_copy(record);
    }
  }
  scan_->after = page->next;
  scan_->is_at_end = !page->next;
  finish_page_item();
}

// The map alone would justify the deletion. Asking the replicas as well keeps a copy that has
// become the only one, such as on a server that was wrongly declared lost.
void Audit::release_copy(const storage::UploadRecord& record) {
  ++scan_->pending_count;
  const Progress own{get_open_generation(record.state),
                     copies_.describe_copy(record, false).held_size};
  settle_upload(context_, record.identity, {},
                [this, own, identity = record.identity](const Expected<Quorum>& quorum) {
                  if (!quorum) schedule_rescan();
                  if (!quorum || !quorum->get_committed().covers(own) ||
                      scan_->map_version != context_.get_map_version()) {
                    finish_page_item();
                    return;
                  }
                  ++context_.counters.released_upload_count;
                  copies_.erase_copy(identity, [this](const Expected<>&) { finish_page_item(); });
                });
}

void Audit::finish_page_item() {
  if (--scan_->pending_count == 0) read_page();
}

void Audit::schedule_rescan() {
  rescan_time_ = std::min(rescan_time_, context_.now + kRescanDelay);
}

}  // namespace haul::cluster
