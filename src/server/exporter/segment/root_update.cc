#include "server/exporter/segment/root_update.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <span>

#include <spdlog/spdlog.h>

#include "base/tagged_codec.h"
#include "server/catalog/markers.h"
#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/object/object_write.h"
#include "server/exporter/segment/segment_search.h"

namespace haul::exporter {
namespace {

using catalog::CatalogedVersion;
using RootPointer = SegmentCache::Pointer<RootObject>;

constexpr std::size_t kMaxDeletionCount = 8;

// The former archive may have an uncommitted successor of the previous root, which a later copy
// brings here. After a move the number therefore skips to the next multiple of 2^32.
std::uint64_t select_root_number(const Context& context, std::uint64_t previous_number,
                                 catalog::LocationHash previous_location) {
  constexpr int kMoveShift = 32;
  if (previous_location == context.archive.get_location()) return previous_number + 1;
  const std::uint64_t move_count = previous_number == 0
                                       ? context.coordinator.get_archive_register().generation
                                       : (previous_number >> kMoveShift) + 1;
  return (move_count << kMoveShift) + 1;
}

// It is read back, since the condition also fails after an earlier try of the same request.
void create_root(Context& context, SegmentCache& cache, RootObject root,
                 const Callback<UpdatedRoot>& callback) {
  if (const Expected<> writable = context.archive.check_writable(); !writable)
    return callback(make_unexpected(writable.error()));
  root.update_summary();
  root.location = context.archive.get_location();
  // 48 bits are exact in any JSON parser.
  root.summary.id =
      load_big_endian<std::uint64_t>(compute_sha256(encode_tagged(root)).data()) >> 16;
  const auto read_root = [&cache, truck = root.truck, number = root.summary.number,
                          callback](const Expected<WriteResult>& result) {
    if (!result) return callback(make_unexpected(result.error()));
    cache.load_root(
        truck, number,
        [callback, was_written = result->has_value()](const Expected<RootPointer>& stored) {
          callback(stored.map([&](const RootPointer& object) {
            return UpdatedRoot{object->summary, was_written};
          }));
        });
  };
  context.target->put_object(
      {make_root_object_key(cache.get_layout(), root.truck, root.summary.number)},
      seal_content(encode_tagged(root)), read_root);
}

// Rewrites one segment at a time, so that a change of many needs the memory of one.
class RootUpdate final : public Operation<UpdatedRoot> {
 public:
  RootUpdate(Context& context, SegmentCache& cache, RootChange change, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        cache_(cache),
        change_(std::move(change)) {}

  void start() {
    cache_.find_latest_root(
        change_.base.truck, bind_success_step([this](std::uint64_t latest_number) {
          const std::uint64_t number = std::max(latest_number, change_.base.root.number);
          if (number == 0)
            return locate_versions(
                std::make_shared<const RootObject>(RootObject{change_.base.truck}));
          cache_.load_root(change_.base.truck, number, bind_success_step([this](RootPointer root) {
                             root->summary.number > change_.base.root.number
                                 ? finish(UpdatedRoot{root->summary})
                                 : locate_versions(std::move(root));
                           }));
        }));
  }

 private:
  using Versions = std::vector<const CatalogedVersion*>;

  void locate_versions(RootPointer base) {
    base_ = std::move(base);
    root_ = {base_->truck, base_->summary, base_->time_ms + Duration(change_.base.age_ns) / 1ms};
    root_.summary.number = select_root_number(context_, base_->summary.number, base_->location);
    std::vector<upload::VersionKey> keys;
    std::vector<upload::Ordinal> completions;
    upload::Ordinal highest_ordinal;
    for (const CatalogedVersion& version : change_.versions) {
      keys.push_back(version.key);
      const upload::Ordinal highest = version.state.get_highest_ordinal();
      storage::CatalogRoot& summary = root_.summary;
      highest_ordinal = std::max(highest_ordinal, highest);
      for (const storage::Completion& completion : version.state.completions)
        completions.push_back(completion.attempt.ordinal);
      summary.highest_removed_ordinal =
          std::max(summary.highest_removed_ordinal,
                   std::min(highest, version.state.removed_attempt.ordinal));
    }
    root_.summary.add_ordinals(highest_ordinal, completions);
    locate_segment_entries(
        cache_, base_, std::move(keys),
        bind_success_step([this](const std::vector<std::optional<std::size_t>>& indexes) {
          changed_versions_.resize(base_->segments.size());
          for (std::size_t index = 0; index < indexes.size(); ++index) {
            const CatalogedVersion& version = change_.versions[index];
            if (const std::optional<std::size_t>& segment_index = indexes[index]) {
              changed_versions_[*segment_index].push_back(&version);
            } else {
              new_entries_.push_back(make_entry(version));
            }
          }
          select_absorbed_segments(/*is_anonymous=*/false, new_entries_.size());
          rewrite_segment(0, /*is_anonymous=*/false);
        }));
  }

  [[nodiscard]] SegmentEntry make_entry(const CatalogedVersion& version) const {
    return {version.key, version.state, root_.time_ms - version.age / 1ms, root_.time_ms,
            root_.summary.number};
  }

  // New entries join the segments of about their own size, so each is rewritten only a few times.
  void select_absorbed_segments(bool is_anonymous, std::size_t entry_count) {
    std::multimap<std::uint64_t, std::size_t> indexes;
    for (std::size_t index = 0; index < base_->segments.size(); ++index) {
      if (base_->segments[index].is_anonymous == is_anonymous)
        indexes.emplace(base_->segments[index].entry_count, index);
    }
    for (const auto& [count, index] : indexes) {
      if (count > 2 * entry_count || entry_count + count > kMaxSegmentEntryCount) return;
      entry_count += count;
      absorbed_indexes_.insert(index);
    }
  }

  [[nodiscard]] bool is_older(const std::optional<std::int64_t>& time_ms, Duration age) const {
    return time_ms && root_.time_ms - *time_ms >= age / 1ms;
  }

  void rewrite_segment(std::size_t index, bool is_anonymous) {
    for (; index < base_->segments.size(); ++index) {
      const SegmentReference& segment = base_->segments[index];
      if (segment.is_anonymous != is_anonymous) continue;
      if (absorbed_indexes_.contains(index) || !changed_versions_[index].empty() ||
          is_older(segment.first_removal_time_ms, change_.forget_delay / 2))
        break;
      root_.segments.push_back(segment);
    }
    if (index == base_->segments.size()) return write_new_entries(is_anonymous);
    cache_.read_entries(
        root_.truck, base_->segments[index],
        bind_success_step([this, index, is_anonymous](SegmentEntries entries) {
          if (!is_anonymous) change_entries(entries, changed_versions_[index]);
          if (absorbed_indexes_.contains(index)) {
            std::ranges::move(entries,
                              std::back_inserter(is_anonymous ? anonymous_entries_ : new_entries_));
            entries.clear();
          }
          write_segments(std::move(entries), is_anonymous,
                         bind_success_step([this, index, is_anonymous] {
                           rewrite_segment(index + 1, is_anonymous);
                         }));
        }));
  }

  void change_entries(SegmentEntries& entries, const Versions& versions) {
    for (const CatalogedVersion* version : versions) {
      const auto entry = std::ranges::lower_bound(entries, version->key, {}, &SegmentEntry::key);
      HAUL_CHECK(entry != entries.end() && entry->key == version->key);
      SegmentEntry changed = make_entry(*version);
      changed.state = storage::merge_states(changed.state, entry->state);
      if (!storage::is_new_save(entry->state, changed.state))
        changed.root_number = entry->root_number;
      *entry = std::move(changed);
    }
    std::erase_if(entries, [this](const SegmentEntry& entry) {
      if (!is_forgettable(entry) || !is_older(entry.write_time_ms, change_.forget_delay / 2))
        return false;
      anonymous_entries_.push_back(
          {make_anonymous_key(catalog::make_name_marker(root_.truck, entry.key.name)),
           {.reserved_ordinal = entry.state.get_highest_ordinal()}});
      if (!storage::is_reservation_key(entry.key)) add_anonymous_entries(entry);
      return true;
    });
  }

  void add_anonymous_entries(const SegmentEntry& entry) {
    const storage::UploadState& state = entry.state;
    anonymous_entries_.push_back({make_anonymous_key(entry.key),
                                  {.latest_attempt = state.latest_attempt,
                                   .removed_attempt = state.removed_attempt,
                                   .removal_count = state.removal_count,
                                   .purged_attempt = state.purged_attempt,
                                   .removal_intent = state.removal_intent,
                                   .notified_removal = state.notified_removal}});
    for (const storage::ExportRecord& object : state.exports)
      anonymous_entries_.push_back(
          {make_anonymous_key(catalog::make_object_marker(root_.truck, object.key))});
    if (state.seal)
      anonymous_entries_.push_back(
          {make_anonymous_key(catalog::make_content_marker(entry.key, state.seal->sha256))});
  }

  void write_new_entries(bool is_anonymous) {
    SegmentEntries added = std::exchange(is_anonymous ? anonymous_entries_ : new_entries_, {});
    std::ranges::sort(added, {}, &SegmentEntry::key);
    SegmentEntries entries;
    for (SegmentEntry& entry : added) {
      if (entries.empty() || entries.back().key != entry.key) {
        entries.push_back(std::move(entry));
      } else {
        HAUL_CHECK(is_anonymous);
        entries.back().state = storage::merge_states(entries.back().state, entry.state);
      }
    }
    write_segments(std::move(entries), is_anonymous, bind_success_step([this, is_anonymous] {
                     if (is_anonymous)
                       return create_root(context_, cache_, root_,
                                          bind_step([this](Expected<UpdatedRoot> root) {
                                            finish(std::move(root));
                                          }));
                     select_absorbed_segments(/*is_anonymous=*/true, anonymous_entries_.size());
                     rewrite_segment(0, /*is_anonymous=*/true);
                   }));
  }

  void write_segments(SegmentEntries entries, bool is_anonymous, Callback<> callback) {
    const std::size_t segment_count =
        (entries.size() + kMaxSegmentEntryCount - 1) / kMaxSegmentEntryCount;
    const auto write_segment = [this, is_anonymous,
                                entries = std::make_shared<SegmentEntries>(std::move(entries))](
                                   std::size_t index, const Callback<>& end_step) {
      const auto encode_part = [=, number = root_.summary.number] {
        const auto part = std::span(*entries).subspan(index * kMaxSegmentEntryCount);
        return encode_segment(part.first(std::min(part.size(), kMaxSegmentEntryCount)), number,
                              is_anonymous);
      };
      context_.jobs.submit(encode_part, [this, end_step](EncodedSegment segment) {
        root_.segments.push_back(segment.reference);
        store_metadata(
            context_, make_segment_key(cache_.get_layout(), root_.truck, segment.reference),
            std::move(segment.payload),
            [end_step](const Expected<StoredObject>& result) { end_step(get_outcome(result)); });
      });
    };
    run_steps(segment_count, 1, write_segment, std::move(callback));
  }

  Context& context_;
  SegmentCache& cache_;
  const RootChange change_;
  RootPointer base_;
  RootObject root_;
  std::vector<Versions> changed_versions_;  // For each segment of `base_`.
  std::set<std::size_t> absorbed_indexes_;
  SegmentEntries new_entries_;
  SegmentEntries anonymous_entries_;
};

class RootRepair final : public Operation<storage::CatalogRoot> {
 public:
  RootRepair(Context& context, SegmentCache& cache, storage::AgedRoot base, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        cache_(cache),
        root_{std::move(base.truck), std::move(base.root)} {}

  void start() {
    cache_.find_latest_root(
        root_.truck, bind_success_step([this](std::uint64_t number) {
          root_.summary.number = select_root_number(
              context_, std::max(root_.summary.number, number), /*previous_location=*/0);
          cache_.load_root(root_.truck, number,
                           bind_step([this](const Expected<RootPointer>& latest) {
                             if (!latest && !is_object_lost(latest.error()))
                               return finish(make_unexpected(latest.error()));
                             if (latest) adopt_root(**latest);
                             check_segment();
                           }));
        }));
  }

 private:
  void adopt_root(const RootObject& latest) {
    storage::CatalogRoot& summary = root_.summary;
    summary.highest_ordinal = std::max(summary.highest_ordinal, latest.summary.highest_ordinal);
    summary.highest_removed_ordinal =
        std::max(summary.highest_removed_ordinal, latest.summary.highest_removed_ordinal);
    summary.counter_gaps.clear();
    root_.time_ms = latest.time_ms;
    unchecked_segments_ = latest.segments;
  }

  void check_segment() {
    if (unchecked_segments_.empty()) {
      return create_root(
          context_, cache_, root_, bind_step([this](const Expected<UpdatedRoot>& root) {
            finish(root.map([](const UpdatedRoot& updated) { return updated.summary; }));
          }));
    }
    cache_.read_entries(root_.truck, unchecked_segments_.back(),
                        bind_step([this](const Expected<SegmentEntries>& entries) {
                          if (!entries && !is_object_lost(entries.error()))
                            return finish(make_unexpected(entries.error()));
                          if (entries) root_.segments.push_back(unchecked_segments_.back());
                          if (!entries) {
                            spdlog::error("{} records of truck {:?} are given up: {}",
                                          unchecked_segments_.back().entry_count, root_.truck,
                                          entries.error().message);
                          }
                          unchecked_segments_.pop_back();
                          check_segment();
                        }));
  }

  Context& context_;
  SegmentCache& cache_;
  RootObject root_;
  std::vector<SegmentReference> unchecked_segments_;
};

// A segment that was written for a later root may still get it, however old that request is.
void collect_page(Context& context, const KeyLayout& layout, const RootPointer& root,
                  const std::string& after, const Callback<>& callback) {
  context.target->list_objects(
      make_segment_prefix(layout, root->truck), after,
      [=, &context](const Expected<KeyPage>& page) {
        if (!page) return callback(make_unexpected(page.error()));
        if (const Expected<> writable = context.archive.check_writable(); !writable)
          return callback(writable);
        std::set<std::string> needed_keys;
        for (const SegmentReference& segment : root->segments)
          needed_keys.insert(make_segment_key(layout, root->truck, segment));
        const auto delete_segment = [&context, needed_keys, keys = page->keys,
                                     number = root->summary.number](std::size_t index,
                                                                    const Callback<>& end_step) {
          if (needed_keys.contains(keys[index]) ||
              parse_key_number(keys[index]).value_or(UINT64_MAX) > number)
            return end_step({});
          context.target->delete_object(keys[index],
                                        classify_refusal(*context.target, keys[index], end_step));
        };
        run_steps(page->keys.size(), kMaxDeletionCount, delete_segment,
                  [=, &context](const Expected<>& result) {
                    if (!result || !page->is_truncated) return callback(result);
                    collect_page(context, layout, root, page->keys.back(), callback);
                  });
      });
}

}  // namespace

void update_root(Context& context, SegmentCache& cache, RootChange change,
                 Callback<UpdatedRoot> callback) {
  start_operation<RootUpdate>(context, cache, std::move(change), std::move(callback));
}

void discard_lost_segments(Context& context, SegmentCache& cache, storage::AgedRoot base,
                           Callback<storage::CatalogRoot> callback) {
  start_operation<RootRepair>(context, cache, std::move(base), std::move(callback));
}

void collect_segments(Context& context, SegmentCache& cache, const storage::AgedRoot& root,
                      const Callback<>& callback) {
  cache.load_root(root.truck, root.root.number,
                  [&context, &cache, callback](const Expected<RootPointer>& object) {
                    if (!object) return callback(make_unexpected(object.error()));
                    collect_page(context, cache.get_layout(), *object, "", callback);
                  });
}

}  // namespace haul::exporter
