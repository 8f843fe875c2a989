#include "server/storage/data_log.h"

#include <algorithm>

#include "server/storage/extent_io.h"
#include "server/storage/file_names.h"

namespace haul::storage {
namespace {

constexpr std::size_t kMaxExtentsPerRead = 64;
constexpr std::size_t kMaxExtentsPerReclaim = 4096;
// Lets neighbouring garbage accumulate, so that one call frees it.
constexpr Duration kReclaimInterval = 20ms;
// While batches have this many pieces, a copy's extents lie between those of other copies, and each
// costs a call unless its neighbours are freed with it. A disk with space to spare waits longer.
constexpr std::size_t kMinInterleavedPieceCount = 8;
constexpr Duration kInterleavedReclaimInterval = 4s;
constexpr std::size_t kMaxInterleavedExtentsPerReclaim = 16'384;
constexpr std::uint64_t kSpareSpaceDivisor = 8;
constexpr Duration kReclaimRetryInterval = 5s;
// Limits the zeros to 40 MiB per second.
constexpr Duration kMinPreallocationInterval = 25ms;
// A writer that is idle for this long frees its zeros, which no reclaim of a copy would free.
constexpr Duration kPreallocationIdleTimeout = 10s;
// Admission does not count the zeros, so they must be small beside its margin.
constexpr std::uint64_t kMinFreeBytesToPreallocate = 512 * kMebibyte;

KeyRange make_extent_range(std::uint64_t copy_id, std::uint64_t offset) {
  return {make_key(KeyKind::kExtent, {copy_id, offset + 1}),
          make_key(KeyKind::kExtent, {copy_id + 1})};
}

void put_extents(Index& index, std::uint64_t copy_id, std::uint64_t offset,
                 const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) {
    offset += extent.size;
    index.put(make_key(KeyKind::kExtent, {copy_id, offset}), encode_index_value(extent));
  }
}

// Selects consecutive extents, the first of which contains `offset`.
Expected<ExtentRange> plan_read(const IndexPage& page, std::uint64_t offset) {
  ExtentRange plan;
  std::uint64_t next_offset = offset;
  for (const IndexEntry& entry : page.entries) {
    const auto extent = decode_index_value<Extent>(entry.get_bytes());
    HAUL_TRY(extent);
    const std::uint64_t end = parse_last_number(entry.key);
    if (extent->size > kMaxExtentSize || extent->size > end) break;
    const std::uint64_t start = end - extent->size;
    if (start > next_offset || end <= next_offset || end - offset > kMaxReadSize) break;
    if (plan.extents.empty()) plan.offset = start;
    plan.extents.push_back(*extent);
    next_offset = end;
  }
  if (plan.extents.empty()) {
    return make_error(ErrorCause::kDamaged, "the index has no extent for offset {}", offset);
  }
  return plan;
}

}  // namespace

std::uint64_t ExtentRange::get_end_offset() const {
  std::uint64_t end_offset = offset;
  for (const Extent& extent : extents) end_offset += extent.size;
  return end_offset;
}

DataLog::DataLog(JobQueue& jobs, FileSystem& file_system, Index& index, const StoreConfig& config)
    : jobs_(jobs),
      file_system_(file_system),
      index_(index),
      max_segment_bytes_(config.segment_bytes),
      writers_(config.segment_writer_count > 1 ? config.segment_writer_count + 1 : 1) {}

Expected<> DataLog::load() {
  if (index_.has_lost_records()) return {};  // The directory stays as it is.
  HAUL_TRY(load_values<SegmentUsage>(index_, KeyKind::kSegment, [&](const auto& key, auto usage) {
    usages_[parse_last_number(key)] = usage;
  }));
  HAUL_TRY(load_values<Buffer>(index_, KeyKind::kGarbage, [&](const auto& key, const Buffer&) {
    reclaim_copy(parse_last_number(key));
  }));
  const auto names = file_system_.list_files();
  HAUL_TRY(names);
  if (!usages_.empty()) next_segment_number_ = usages_.rbegin()->first + 1;
  for (const std::uint64_t number : find_file_numbers(*names, kSegmentPrefix)) {
    next_segment_number_ = std::max(next_segment_number_, number + 1);
    if (!index_.is_recovery_final()) continue;
    const auto usage = usages_.find(number);
    if (usage == usages_.end()) {
      file_system_.remove_file(make_file_name(kSegmentPrefix, number));
    } else if (usage->second.tail_position != 0 &&
               punch_tail(file_system_, number, usage->second.tail_position)) {
      set_usage(number, {usage->second.extent_count});
    }
  }
  return {};
}

bool DataLog::is_available(const SegmentWriter& writer, Lane lane) const {
  const bool is_reserved = writers_.size() > 1 && &writer == &writers_.back();
  return !writer.is_busy && (lane == Lane::kExpress || !is_reserved);
}

bool DataLog::has_free_writer(Lane lane) const {
  return std::ranges::any_of(
      writers_, [&](const SegmentWriter& writer) { return is_available(writer, lane); });
}

void DataLog::write(std::vector<BatchPiece> pieces, Lane lane,
                    std::function<void(BatchResult)> callback) {
  const bool prefers_preallocated =
      lane == Lane::kExpress && compute_batch_size(pieces) <= kMaxSmallAppendSize;
  SegmentWriter& writer = acquire_writer(lane, prefers_preallocated);
  jobs_.submit(
      [&file_system = file_system_, segment = writer.segment, buffer = writer.buffer,
       pieces = std::move(pieces)]() mutable {
        Expected<> status = write_batch(pieces, *buffer, *segment);
        BatchResult result{std::move(pieces), std::move(status)};
        if (const auto space = file_system.get_space()) result.space = *space;
        return result;
      },
      [this, &writer, prefers_preallocated, callback = std::move(callback)](BatchResult result) {
        const bool has_failed = !result.status;
        const bool has_space =
            result.space && result.space->free_bytes >= kMinFreeBytesToPreallocate;
        if (result.pieces.size() >= kMinInterleavedPieceCount && has_space &&
            result.space->free_bytes >= result.space->capacity_bytes / kSpareSpaceDivisor) {
          slow_reclaim_end_time_ = jobs_.get_time() + kInterleavedReclaimInterval;
        }
        callback(std::move(result));
        release_writer(writer, has_failed);
        if (prefers_preallocated && has_space) preallocate_segment(writer);
      });
}

DataLog::SegmentWriter& DataLog::acquire_writer(Lane lane, bool prefers_preallocated) {
  SegmentWriter* best = nullptr;
  for (SegmentWriter& writer : writers_) {
    if (!is_available(writer, lane)) continue;
    if (best == nullptr ||
        (prefers_preallocated ? writer.get_preallocated_size() > best->get_preallocated_size()
                              : writer.get_preallocated_size() < best->get_preallocated_size())) {
      best = &writer;
    }
  }
  HAUL_CHECK(best != nullptr);
  mark_writer_busy(*best);
  if (!best->segment) {
    best->segment =
        std::make_shared<AppendFile>(file_system_, kSegmentPrefix, next_segment_number_++);
  }
  return *best;
}

void DataLog::mark_writer_busy(SegmentWriter& writer) {
  writer.is_busy = true;
  writer.preallocation_expiry_time = kNever;
  ++busy_writer_count_;
}

void DataLog::release_writer(SegmentWriter& writer, bool has_failed) {
  writer.is_busy = false;
  --busy_writer_count_;
  if (has_failed || writer.segment->get_size() >= max_segment_bytes_)
    seal_segment(writer, has_failed);
  if (writer.get_preallocated_size() > 0) {
    writer.preallocation_expiry_time = jobs_.get_time() + kPreallocationIdleTimeout;
  }
}

// Only while the disk has time to spare, since these bytes are then written twice.
void DataLog::preallocate_segment(SegmentWriter& writer) {
  if (!writer.segment || 2 * busy_writer_count_ >= writers_.size() ||
      jobs_.get_time() < next_preallocation_time_) {
    return;
  }
  const std::uint64_t size = writer.segment->compute_preallocation_size(max_segment_bytes_);
  if (size == 0) return;
  next_preallocation_time_ = jobs_.get_time() + kMinPreallocationInterval;
  mark_writer_busy(writer);
  jobs_.submit([segment = writer.segment, size] { return segment->preallocate(size); },
               [this, &writer](const Expected<>& result) { release_writer(writer, !result); });
}

void DataLog::free_preallocated_space(SegmentWriter& writer) {
  mark_writer_busy(writer);
  jobs_.submit([segment = writer.segment] { return segment->free_preallocated_space(); },
               [this, &writer](const Expected<>& result) { release_writer(writer, !result); });
}

void DataLog::seal_segment(SegmentWriter& writer, bool has_failed) {
  const std::uint64_t number = std::exchange(writer.segment, nullptr)->get_number();
  const SegmentUsage usage = usages_[number];
  set_usage(number, {usage.extent_count, has_failed ? usage.tail_position : 0});
  if (const auto deferred = deferred_copy_ids_.extract(number)) {
    garbage_copy_ids_.insert(deferred.mapped().begin(), deferred.mapped().end());
  }
}

void DataLog::add_extents(std::uint64_t copy_id, std::uint64_t offset,
                          const std::vector<Extent>& extents) {
  if (extents.empty()) return;
  put_extents(index_, copy_id, offset, extents);
  const std::uint64_t number = extents.front().segment_number;
  // A start frees everything after tail_position, so it must never move backwards.
  HAUL_CHECK(extents.front().position >= usages_[number].tail_position);
  const std::uint64_t end_position = extents.back().position + round_up(extents.back().size);
  set_usage(number, {usages_[number].extent_count + extents.size(),
                     is_segment_open(number) ? end_position : 0});
}

void DataLog::replace_extents(std::uint64_t copy_id, const ExtentRange& old_range,
                              const ExtentRange& new_range, std::uint64_t unused_copy_id) {
  add_extents(copy_id, new_range.offset, new_range.extents);
  put_extents(index_, unused_copy_id, old_range.offset, old_range.extents);
  index_.put(make_key(KeyKind::kGarbage, {unused_copy_id}), {});
  index_.call_when_durable([this, unused_copy_id] {
    ++replacement_count_;
    reclaim_copy(unused_copy_id);
  });
}

void DataLog::set_usage(std::uint64_t segment_number, SegmentUsage usage) {
  const std::string key = make_key(KeyKind::kSegment, {segment_number});
  if (usage.extent_count > 0) {
    usages_[segment_number] = usage;
    return index_.put(key, encode_index_value(usage));
  }
  usages_.erase(segment_number);
  index_.erase(key);
  if (is_segment_open(segment_number)) return;
  // Only garbage refers to the file, so removing it before the index is durable loses nothing.
  jobs_.submit(
      [&file_system = file_system_, name = make_file_name(kSegmentPrefix, segment_number)] {
        return file_system.remove_file(name);
      },
      [](const Expected<>&) {});
}

bool DataLog::is_segment_open(std::uint64_t segment_number) const {
  return std::ranges::any_of(writers_, [&](const SegmentWriter& writer) {
    return writer.segment && writer.segment->get_number() == segment_number;
  });
}

void DataLog::check_segments(SegmentSizes sizes, std::function<void(bool)> callback) {
  jobs_.submit(
      [&file_system = file_system_, sizes = std::move(sizes)] {
        return std::ranges::all_of(sizes, [&](const auto& segment) {
          const auto file = file_system.open_file(make_file_name(kSegmentPrefix, segment.first));
          return file && (*file)->get_size().value_or(0) >= segment.second;
        });
      },
      std::move(callback));
}

void DataLog::find_extents(std::uint64_t copy_id, std::uint64_t offset,
                           Callback<ExtentRange> callback) {
  index_.scan(
      make_extent_range(copy_id, offset), kMaxExtentsPerRead,
      [offset, callback = std::move(callback)](const Expected<IndexPage>& page) {
        callback(page.and_then([&](const auto& found) { return plan_read(found, offset); }));
      });
}

void DataLog::read(std::uint64_t copy_id, std::uint64_t offset, Callback<CopyRange> callback,
                   std::size_t needed_size) {
  // An extent that was replaced during the read may already be freed, which is not damage.
  Callback<CopyRange> finish = [this, copy_id, offset, needed_size,
                                replacement_count = replacement_count_,
                                callback = std::move(callback)](Expected<CopyRange> bytes) {
    if (!bytes && replacement_count != replacement_count_) {
      return read(copy_id, offset, callback, needed_size);
    }
    callback(std::move(bytes));
  };
  find_extents(
      copy_id, offset,
      [this, offset, needed_size, finish = std::move(finish)](Expected<ExtentRange> range) {
        if (!range) return finish(make_unexpected(range.error()));
        std::size_t count = 0;
        for (std::uint64_t end = range->offset;
             end < offset + needed_size && count < range->extents.size(); ++count) {
          end += range->extents[count].size;
        }
        range->extents.resize(count);
        const auto buffer = allocate_read_buffer(range->extents);
        waiting_reads_.push_back(
            {[&file_system = file_system_, buffer, offset, range = std::move(*range)]() mutable {
               Expected<SharedBytes> bytes = read_extents(file_system, range.extents, buffer);
               if (!bytes && range.extents.size() > 1) {
                 range.extents.resize(1);
                 bytes = read_extents(file_system, range.extents, buffer);
               }
               return bytes.map([&](const auto& all) {
                 return CopyRange{all.slice(offset - range.offset),
                                  range.extents.back().end_digest};
               });
             },
             finish});
        submit_waiting_read();
      });
}

void DataLog::submit_waiting_read() {
  // Below the disk's thread count, so that blocked reads leave threads for batches and the journal.
  constexpr std::size_t kMaxSubmittedReadCount = 12;
  if (waiting_reads_.empty() || submitted_read_count_ == kMaxSubmittedReadCount) return;
  WaitingRead next = std::move(waiting_reads_.front());
  waiting_reads_.pop_front();
  ++submitted_read_count_;
  jobs_.submit(std::move(next.job),
               [this, callback = std::move(next.callback)](Expected<CopyRange> bytes) {
                 --submitted_read_count_;
                 submit_waiting_read();
                 callback(std::move(bytes));
               });
}

void DataLog::process(TimePoint now) {
  for (SegmentWriter& writer : writers_) {
    if (now >= writer.preallocation_expiry_time) free_preallocated_space(writer);
  }
  if (now >= failed_retry_time_) {
    garbage_copy_ids_.merge(failed_copy_ids_);
    failed_retry_time_ = kNever;
  }
  if (now < get_next_deadline()) return;
  is_reclaiming_ = true;
  collect_garbage(std::make_shared<Garbage>());
}

TimePoint DataLog::get_next_deadline() const {
  TimePoint deadline = is_reclaiming_ || garbage_copy_ids_.empty() ? kNever : reclaim_time_;
  for (const SegmentWriter& writer : writers_)
    deadline = std::min(deadline, writer.preallocation_expiry_time);
  return std::min(deadline, failed_retry_time_);
}

void DataLog::collect_garbage(const std::shared_ptr<Garbage>& garbage) {
  const auto next =
      garbage_copy_ids_.upper_bound(garbage->copies.empty() ? 0 : garbage->copies.back().copy_id);
  const std::size_t max_key_count = jobs_.get_time() < slow_reclaim_end_time_
                                        ? kMaxInterleavedExtentsPerReclaim
                                        : kMaxExtentsPerReclaim;
  if (next == garbage_copy_ids_.end() || garbage->key_count >= max_key_count) {
    return free_garbage(garbage);
  }
  const std::uint64_t copy_id = *next;
  index_.scan(make_extent_range(copy_id, 0), SIZE_MAX,
              [this, garbage, copy_id](const Expected<IndexPage>& page) {
                if (!page) return finish_reclaim(kReclaimRetryInterval);
                GarbageCopy& copy = garbage->copies.emplace_back(GarbageCopy{copy_id});
                for (const IndexEntry& entry : page->entries) {
                  const auto extent = decode_index_value<Extent>(entry.get_bytes());
                  if (extent) copy.extents.push_back(*extent);
                  copy.keys.push_back(entry.key);
                }
                copy.keys.push_back(make_key(KeyKind::kGarbage, {copy_id}));
                garbage->key_count += copy.keys.size();
                collect_garbage(garbage);
              });
}

// The space is freed before the index forgets it, so a crash repeats the work and leaks nothing.
void DataLog::free_garbage(const std::shared_ptr<Garbage>& garbage) {
  struct SegmentGarbage {
    std::vector<Extent> extents;
    bool is_open = false;
  };
  absl::btree_map<std::uint64_t, SegmentGarbage> segments;
  for (GarbageCopy& copy : garbage->copies) {
    for (const Extent& extent : copy.extents) {
      SegmentGarbage& segment = segments[extent.segment_number];
      segment.extents.push_back(extent);
      segment.is_open = is_segment_open(extent.segment_number);
      if (segment.is_open) copy.open_segment = extent.segment_number;
    }
  }
  jobs_.submit(
      [&file_system = file_system_, segments = std::move(segments)] {
        absl::btree_set<std::uint64_t> failed_segments;
        for (const auto& [number, segment] : segments) {
          if (!punch_extents(file_system, segment.extents) ||
              (!segment.is_open && !sync_segment(file_system, number))) {
            failed_segments.insert(number);
          }
        }
        return failed_segments;
      },
      [this, garbage](const absl::btree_set<std::uint64_t>& failed_segments) {
        erase_garbage(*garbage, failed_segments);
        const bool has_backlog = garbage->key_count >= kMaxInterleavedExtentsPerReclaim;
        finish_reclaim(has_backlog
                           ? kReclaimInterval
                           : std::max(kReclaimInterval, slow_reclaim_end_time_ - jobs_.get_time()));
      });
}

void DataLog::erase_garbage(const Garbage& garbage,
                            const absl::btree_set<std::uint64_t>& failed_segments) {
  const auto has_failed = [&](const Extent& extent) {
    return failed_segments.contains(extent.segment_number);
  };
  absl::btree_map<std::uint64_t, std::uint64_t> freed_counts;
  for (const GarbageCopy& copy : garbage.copies) {
    if (std::ranges::any_of(copy.extents, has_failed)) {
      failed_copy_ids_.insert(copy.copy_id);
      failed_retry_time_ = std::min(failed_retry_time_, jobs_.get_time() + kReclaimRetryInterval);
    } else if (!copy.open_segment) {
      for (const std::string& key : copy.keys) index_.erase(key);
      for (const Extent& extent : copy.extents) ++freed_counts[extent.segment_number];
    } else if (is_segment_open(*copy.open_segment)) {
      deferred_copy_ids_[*copy.open_segment].push_back(copy.copy_id);
    } else {
      continue;  // Sealed meanwhile, so the next round can sync it.
    }
    garbage_copy_ids_.erase(copy.copy_id);
  }
  for (const auto& [number, count] : freed_counts) {
    const SegmentUsage usage = usages_[number];
    set_usage(number, {usage.extent_count - count, usage.tail_position});
  }
}

void DataLog::finish_reclaim(Duration delay) {
  is_reclaiming_ = false;
  reclaim_time_ = jobs_.get_time() + delay;
}

}  // namespace haul::storage
