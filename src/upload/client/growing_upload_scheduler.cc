#include "upload/client/growing_upload_scheduler.h"

#include <algorithm>

namespace haul::upload {
namespace {

// Growing uploads leave this many handles to waiting files, but at most half of the open credit.
constexpr std::size_t kMaxReservedHandleCount = 8;

// In the order of admission. An urgent upload without a handle waits for the end of a time slice.
enum class Precedence : std::uint8_t { kUrgentOpen, kWithinTimeSlice, kUrgentWaiting, kWaiting };

struct Candidate {
  Precedence precedence;
  Upload* upload;
};

}  // namespace

void GrowingUploadScheduler::defer_uploads(TimePoint now, UploadQueue& queue,
                                           const std::map<Handle, Opening>& openings,
                                           std::size_t open_credit) {
  const std::map<StreamRank, Upload*>& uploads = queue.get_growing_uploads();
  const std::size_t file_count = queue.get_pending_uploads().size() - uploads.size();
  const std::size_t handle_count =
      open_credit - std::min({file_count, open_credit / 2, kMaxReservedHandleCount});
  const bool has_enough_handles = uploads.size() <= handle_count;
  for (const auto& [rank, upload] : uploads) {
    upload->is_deferred = false;
    if (has_enough_handles && upload->handle == 0) upload->admission_sequence = ++admission_count_;
  }
  if (has_enough_handles) return;

  const Priority lowest_priority = queue.get_pending_uploads().rbegin()->first.priority;
  std::vector<Candidate> candidates;
  for (const auto& [rank, upload] : uploads) {
    if (upload->handle == 0 && now < upload->reopen_time) continue;
    Precedence precedence = Precedence::kWaiting;
    if (rank.priority > lowest_priority && candidates.size() < handle_count / 2) {
      precedence = upload->handle != 0 ? Precedence::kUrgentOpen : Precedence::kUrgentWaiting;
    } else if (upload->handle != 0 && !openings.at(upload->handle).has_used_time_slice(now)) {
      precedence = Precedence::kWithinTimeSlice;
    }
    candidates.push_back({precedence, upload});
  }
  std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
    return std::pair(candidate.precedence, candidate.upload->admission_sequence);
  });
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    const auto [precedence, upload] = candidates[index];
    if (index < handle_count) {
      if (precedence >= Precedence::kUrgentWaiting) upload->admission_sequence = ++admission_count_;
      continue;
    }
    upload->is_deferred = true;
    // An interrupted time slice is repeated first.
    if (precedence == Precedence::kWithinTimeSlice) upload->admission_sequence = 0;
    queue.clear_overtaking(*upload);
  }
}

}  // namespace haul::upload
