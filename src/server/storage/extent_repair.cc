#include "server/storage/extent_repair.h"

#include "base/backoff.h"
#include "server/storage/extent_io.h"

namespace haul::storage {
namespace {

// Further copies are left to the next pass of the scrub.
constexpr std::size_t kMaxPendingCount = 32768;
constexpr ExponentialBackoff kRetryBackoff{.first_delay = 1s, .max_delay = 5min};
// Between a failed step and the next one of any copy, since the whole disk may have failed.
constexpr Duration kFailurePause = 1s;

}  // namespace

void ExtentRepair::set_replica_reader(Store::ReplicaReader reader, std::uint64_t bytes_per_second) {
  replica_reader_ = std::move(reader);
  bytes_per_second_ = std::max<std::uint64_t>(bytes_per_second, 1);
  reader_.set_read_error_handler(std::bind_front(&ExtentRepair::handle_read_error, this));
}

void ExtentRepair::handle_read_error(const UploadIdentity& identity, std::uint64_t offset) {
  if (const auto copy = pending_.find(identity); copy != pending_.end()) {
    copy->second.offset = std::min(copy->second.offset, offset);
  } else if (pending_.size() < kMaxPendingCount) {
    pending_.emplace(identity, PendingCopy{offset});
    due_times_.emplace(parts_.jobs.get_time() + kRetryBackoff.first_delay, identity);
  }
}

TimePoint ExtentRepair::get_next_deadline() const {
  return due_times_.empty() ? kNever : std::max(step_time_, due_times_.begin()->first);
}

void ExtentRepair::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  step_time_ = kNever;
  const UploadIdentity identity = due_times_.extract(due_times_.begin()).value().second;
  step_ = {.stored = {.record = {identity}}, .offset = pending_.at(identity).offset};
  parts_.records.find_record(identity, [this](Expected<StoredRecord> stored) {
    if (!stored) return retry_copy();
    step_.stored = std::move(*stored);
    // A damaged copy is fetched again as a whole.
    if (step_.stored.record.is_damaged || step_.offset >= step_.stored.record.stored_size) {
      return finish_copy();
    }
    read_local_range();
  });
}

void ExtentRepair::read_local_range() {
  reader_.read_stored_data(step_.stored, step_.offset, [this](const Expected<SharedBytes>& bytes) {
    if (bytes) return advance_copy(step_.offset + bytes->size());
    if (!bytes.error().is_temporary()) return retry_copy();
    parts_.data_log.find_extents(step_.stored.copy_id, step_.offset,
                                 [this](Expected<ExtentRange> range) {
                                   if (!range) return retry_copy();
                                   step_.unreadable = std::move(*range);
                                   fetch_next_bytes();
                                 });
  });
}

void ExtentRepair::fetch_next_bytes() {
  const std::uint64_t offset = step_.unreadable.offset + step_.fetched_bytes.size();
  if (offset >= step_.unreadable.get_end_offset()) return write_replacement();
  const UploadRecord& record = step_.stored.record;
  const Callback<SharedBytes> add_bytes = [this](const Expected<SharedBytes>& bytes) {
    if (!bytes) return write_replacement();
    Encoder(step_.fetched_bytes).write_raw(bytes->view);
    fetch_next_bytes();
  };
  replica_reader_(record.identity, record.state.generation, offset,
                  [this, add_bytes](Expected<SharedBytes> bytes) {
                    parts_.jobs.post_result(add_bytes, std::move(bytes));
                  });
}

// Replaces the extents that were fetched whole: the other replicas may hold a shorter prefix.
void ExtentRepair::write_replacement() {
  ExtentRange& range = step_.unreadable;
  while (range.get_end_offset() > range.offset + step_.fetched_bytes.size()) {
    range.extents.pop_back();
  }
  if (range.extents.empty()) return retry_copy();
  parts_.jobs.submit(
      [&file_system = file_system_, number = parts_.data_log.allocate_segment_number(),
       extents = range.extents, content = std::move(step_.fetched_bytes),
       buffer = allocate_read_buffer(range.extents)] {
        return copy_extents(file_system, number, extents, content, buffer);
      },
      [this](Expected<std::vector<Extent>> extents) {
        if (extents) return commit_replacement({step_.unreadable.offset, std::move(*extents)});
        ++parts_.counters.disk_error_count;
        retry_copy();
      });
}

void ExtentRepair::commit_replacement(const ExtentRange& replacement) {
  uploads_.enqueue_operation(
      step_.stored.record.identity, false,
      [this, replacement](const Expected<ActiveUpload*>& found) {
        if (!found || (*found)->stored.copy_id != step_.stored.copy_id) {
          parts_.data_log.discard_segment(replacement.extents.front().segment_number);
          if (found) uploads_.finish_operation(**found);
          return retry_copy();
        }
        ActiveUpload& upload = **found;
        parts_.data_log.replace_extents(upload.stored.copy_id, step_.unreadable, replacement,
                                        parts_.records.allocate_copy_id());
        uploads_.commit_record(upload, upload.stored,
                               [this, &upload, end_offset = replacement.get_end_offset()] {
                                 uploads_.finish_operation(upload);
                                 advance_copy(end_offset);
                               });
      });
}

// The rest of the copy is read too, since a read stops at its first error.
void ExtentRepair::advance_copy(std::uint64_t end_offset) {
  const UploadIdentity& identity = step_.stored.record.identity;
  PendingCopy& copy = pending_.at(identity);
  if (copy.offset == step_.offset) copy = {end_offset};
  step_time_ =
      parts_.jobs.get_time() + from_seconds(static_cast<double>(end_offset - step_.offset) /
                                            static_cast<double>(bytes_per_second_));
  due_times_.emplace(TimePoint{}, identity);
}

void ExtentRepair::retry_copy() {
  const UploadIdentity& identity = step_.stored.record.identity;
  const TimePoint now = parts_.jobs.get_time();
  step_time_ = now + kFailurePause;
  due_times_.emplace(now + kRetryBackoff.get_delay(pending_.at(identity).failure_count++),
                     identity);
}

void ExtentRepair::finish_copy() {
  const UploadIdentity& identity = step_.stored.record.identity;
  step_time_ = {};
  // A read of an earlier offset may have failed during this step.
  if (pending_.at(identity).offset == step_.offset) {
    pending_.erase(identity);
  } else {
    due_times_.emplace(TimePoint{}, identity);
  }
}

}  // namespace haul::storage
