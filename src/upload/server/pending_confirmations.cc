#include "upload/server/pending_confirmations.h"

#include <algorithm>

namespace haul::upload {
namespace {

// The second Open may wait behind the truck's queued payload.
constexpr Duration kConfirmationTimeout = 30s;

}  // namespace

void PendingConfirmations::add_confirmation(Handle handle, storage::Confirmation confirmation) {
  if (entries_.size() == kMaxOpenUploadCount) entries_.erase(entries_.begin());
  entries_.push_back({handle, std::move(confirmation)});
}

void PendingConfirmations::remove_handle(Handle handle) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.handle == handle; });
}

std::optional<storage::Confirmation> PendingConfirmations::take_confirmation(
    const storage::UploadIdentity& identity) {
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.confirmation.identity == identity;
  });
  if (entry == entries_.end()) return std::nullopt;
  storage::Confirmation confirmation = std::move(entry->confirmation);
  entries_.erase(entry);
  return confirmation;
}

void PendingConfirmations::expire_entries(TimePoint now) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.expiry_time <= now; });
  for (Entry& entry : entries_) {
    entry.expiry_time = std::min(entry.expiry_time, now + kConfirmationTimeout);
  }
  if (entries_.empty()) entries_.shrink_to_fit();
}

}  // namespace haul::upload
