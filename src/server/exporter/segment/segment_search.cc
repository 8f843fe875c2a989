#include "server/exporter/segment/segment_search.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "server/catalog/catalog.h"
#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"

namespace haul::exporter {
namespace {

using catalog::CatalogedVersion;
using upload::VersionKey;
using RootPointer = SegmentCache::Pointer<RootObject>;

constexpr std::size_t kMaxReadCount = 16;

struct LocatedBlock {
  std::size_t segment_index = 0;
  std::shared_ptr<const BlockReference> reference;
};

// The blocks of the segments that `is_selected`, by their first keys.
void load_block_references(SegmentCache& cache, const RootPointer& root,
                           const std::function<bool(const SegmentReference&)>& is_selected,
                           const Callback<std::vector<LocatedBlock>>& callback) {
  const auto blocks = std::make_shared<std::vector<LocatedBlock>>();
  const auto load_index = [=, &cache](std::size_t index, const Callback<>& end_step) {
    if (!is_selected(root->segments[index])) return end_step({});
    cache.load_index(root->truck, root->segments[index],
                     [=](const Expected<SegmentCache::Pointer<SegmentIndex>>& loaded) {
                       if (loaded) {
                         for (const BlockReference& block : (*loaded)->blocks)
                           blocks->push_back({index, {*loaded, &block}});
                       }
                       end_step(get_outcome(loaded));
                     });
  };
  run_steps(root->segments.size(), kMaxReadCount, load_index,
            [blocks, callback](const Expected<>& result) {
              std::ranges::sort(*blocks, {}, [](const LocatedBlock& block) {
                return std::tie(block.reference->first_key, block.segment_index);
              });
              callback(result.map([&] { return std::move(*blocks); }));
            });
}

using EntryVisitor =
    std::function<void(std::size_t key_index, std::size_t segment_index, const SegmentEntry&)>;

// Passes each entry that has one of the ascending `keys` to `visitor`.
void visit_entries(SegmentCache& cache, const RootPointer& root, bool is_anonymous,
                   const std::shared_ptr<const std::vector<VersionKey>>& keys,
                   const EntryVisitor& visitor, const Callback<>& callback) {
  const auto search_blocks = [=, &cache](Expected<std::vector<LocatedBlock>> blocks) {
    if (!blocks) return callback(make_unexpected(blocks.error()));
    std::vector<std::uint64_t> hashes(keys->size());  // 0 until one is needed.
    std::erase_if(*blocks, [&](const LocatedBlock& block) {
      for (auto key = std::ranges::lower_bound(*keys, block.reference->first_key);
           key != keys->end() && *key <= block.reference->last_key; ++key) {
        std::uint64_t& hash = hashes[key - keys->begin()];
        if (hash == 0) hash = hash_name(key->name);
        if (block.reference->may_have_name(hash)) return false;
      }
      return true;
    });
    const std::size_t block_count = blocks->size();
    const auto search_block = [=, &cache, blocks = std::move(*blocks)](std::size_t index,
                                                                       const Callback<>& end_step) {
      const std::size_t segment_index = blocks[index].segment_index;
      cache.load_block(root->truck, root->segments[segment_index], blocks[index].reference->range,
                       [=](const Expected<SegmentCache::Pointer<SegmentBlock>>& block) {
                         if (!block) return end_step(make_unexpected(block.error()));
                         for (const SegmentEntry& entry : (*block)->entries) {
                           const auto key = std::ranges::lower_bound(*keys, entry.key);
                           if (key != keys->end() && *key == entry.key)
                             visitor(key - keys->begin(), segment_index, entry);
                         }
                         end_step({});
                       });
    };
    run_steps(block_count, kMaxReadCount, search_block, callback);
  };
  load_block_references(
      cache, root,
      [=](const SegmentReference& segment) {
        return segment.is_anonymous == is_anonymous && !keys->empty();
      },
      search_blocks);
}

template <typename Result>
class RootSearch : public Operation<Result> {
 public:
  RootSearch(SegmentCache& cache, storage::AgedRoot root, Callback<Result> callback)
      : Operation<Result>(std::move(callback)),
        cache_(cache),
        truck_(std::move(root.truck)),
        number_(root.root.number),
        age_(root.age_ns) {}
  virtual ~RootSearch() = default;

  void start() {
    cache_.load_root(truck_, number_, bind_read_step([this](RootPointer root) {
                       root_ = std::move(root);
                       search_root();
                     }));
  }

 protected:
  // It runs again for each later root.
  virtual void search_root() = 0;

  template <typename Step>
  auto bind_read_step(Step step) {
    return this->bind_step([this, step = std::move(step)](auto result) mutable {
      if (!result) return handle_failure(result.error());
      if constexpr (std::is_invocable_v<Step&>) {
        step();
      } else {
        step(std::move(*result));
      }
    });
  }

  [[nodiscard]] std::int64_t get_catalog_time_ms() const { return root_->time_ms + age_ / 1ms; }

  [[nodiscard]] CatalogedVersion make_version(const SegmentEntry& entry) const {
    return {entry.key, entry.state, (get_catalog_time_ms() - entry.save_time_ms) * 1ms,
            entry.root_number};
  }

  SegmentCache& cache_;
  const std::string truck_;
  RootPointer root_;

 private:
  void handle_failure(const Error& error) {
    if (!is_object_lost(error)) return this->finish(make_unexpected(error));
    cache_.find_latest_root(truck_, this->bind_success_step([this, error](std::uint64_t number) {
      if (number <= number_) return this->finish(make_unexpected(error));
      number_ = number;
      age_ = {};
      start();
    }));
  }

  std::uint64_t number_;
  Duration age_;
};

// Reads the blocks in the order of their first keys, until no further one can change the page.
class SegmentListing final : public RootSearch<catalog::SegmentPage> {
 public:
  SegmentListing(SegmentCache& cache, catalog::SegmentQuery query,
                 Callback<catalog::SegmentPage> callback)
      : RootSearch(cache, query.root, std::move(callback)), query_(std::move(query)) {}

 private:
  void search_root() override {
    entries_.clear();
    const auto is_selected = [this](const SegmentReference& segment) {
      return !segment.is_anonymous &&
             segment.bounds.may_match(query_.filter, get_catalog_time_ms());
    };
    load_block_references(
        cache_, root_, is_selected, bind_read_step([this](std::vector<LocatedBlock> blocks) {
          const std::uint64_t name_hash = query_.name ? hash_name(*query_.name) : 0;
          std::erase_if(blocks, [&](const LocatedBlock& block) {
            return !overlaps_query(block.reference->first_key, block.reference->last_key) ||
                   !block.reference->bounds.may_match(query_.filter, get_catalog_time_ms()) ||
                   (query_.name && !block.reference->may_have_name(name_hash));
          });
          blocks_ = std::move(blocks);
          read_blocks(0);
        }));
  }

  [[nodiscard]] bool overlaps_query(const VersionKey& first, const VersionKey& last) const {
    const std::string& prefix = query_.name_prefix;
    return (!query_.after || last > *query_.after) && (!query_.last || first <= *query_.last) &&
           (!query_.name || (first.name <= *query_.name && last.name >= *query_.name)) &&
           last.name >= prefix && (first.name < prefix || first.name.starts_with(prefix));
  }

  [[nodiscard]] bool is_match(const SegmentEntry& entry) const {
    const catalog::ListFilter& filter = query_.filter;
    return overlaps_query(entry.key, entry.key) && entry.root_number > filter.after_root_number &&
           (query_.includes_reservations || !storage::is_reservation_key(entry.key)) &&
           (filter.min_age == 0ms ||
            (entry.state.is_live() &&
             get_catalog_time_ms() - entry.save_time_ms >= filter.min_age.count())) &&
           (!filter.has_times() ||
            filter.matches_times(catalog::make_catalog_entry(entry.key, entry.state, 0)));
  }

  void read_blocks(std::size_t first_index) {
    std::ranges::sort(entries_, {},
                      [](const auto& entry) -> const VersionKey& { return entry->key; });
    // One further entry shows that the page is truncated.
    if (entries_.size() > query_.limit) entries_.resize(query_.limit + 1);
    if (first_index == blocks_.size() ||
        (entries_.size() > query_.limit &&
         entries_.back()->key < blocks_[first_index].reference->first_key)) {
      return report_page();
    }
    const std::size_t count = std::min(blocks_.size() - first_index,
                                       std::clamp(first_index, kMaxReadCount / 2, kMaxReadCount));
    const auto read_block = [this, first_index](std::size_t index, const Callback<>& end_step) {
      const LocatedBlock& located = blocks_[first_index + index];
      cache_.load_block(
          truck_, root_->segments[located.segment_index], located.reference->range,
          [this, end_step](const Expected<SegmentCache::Pointer<SegmentBlock>>& block) {
            if (!block) return end_step(make_unexpected(block.error()));
            for (const SegmentEntry& entry : (*block)->entries) {
              if (is_match(entry)) entries_.emplace_back(*block, &entry);
            }
            end_step({});
          });
    };
    run_steps(count, count, read_block,
              bind_read_step([this, end_index = first_index + count] { read_blocks(end_index); }));
  }

  void report_page() {
    catalog::SegmentPage page{.is_truncated = entries_.size() > query_.limit};
    if (page.is_truncated) entries_.pop_back();
    page.versions.reserve(entries_.size());
    for (const auto& entry : entries_) page.versions.push_back(make_version(*entry));
    finish(std::move(page));
  }

  const catalog::SegmentQuery query_;
  std::vector<LocatedBlock> blocks_;
  std::vector<std::shared_ptr<const SegmentEntry>> entries_;
};

class SegmentLookup final : public RootSearch<catalog::CatalogedVersions> {
 public:
  SegmentLookup(SegmentCache& cache, storage::AgedRoot root, std::vector<VersionKey> keys,
                Callback<catalog::CatalogedVersions> callback)
      : RootSearch(cache, std::move(root), std::move(callback)),
        keys_(std::make_shared<const std::vector<VersionKey>>(std::move(keys))) {}

 private:
  void search_root() override {
    versions_.assign(keys_->size(), std::nullopt);
    visit_entries(
        cache_, root_, /*is_anonymous=*/false, keys_,
        [this](std::size_t index, std::size_t, const SegmentEntry& entry) {
          versions_[index] = make_version(entry);
        },
        bind_read_step([this] { search_anonymous_segments(); }));
  }

  // An entry with a name includes the anonymous ones of its version.
  void search_anonymous_segments() {
    if (std::ranges::none_of(root_->segments, &SegmentReference::is_anonymous))
      return finish(std::move(versions_));
    std::map<VersionKey, std::size_t> missing_keys;
    for (std::size_t index = 0; index < keys_->size(); ++index) {
      if (!versions_[index]) missing_keys.emplace(make_anonymous_key((*keys_)[index]), index);
    }
    const auto anonymous_keys = std::make_shared<std::vector<VersionKey>>();
    std::vector<std::size_t> indexes;
    for (const auto& [key, index] : missing_keys) {
      anonymous_keys->push_back(key);
      indexes.push_back(index);
    }
    const auto merge_entry =
        [this, indexes = std::make_shared<std::vector<std::size_t>>(std::move(indexes))](
            std::size_t anonymous_index, std::size_t, const SegmentEntry& entry) {
          const std::size_t index = (*indexes)[anonymous_index];
          const storage::UploadState earlier = versions_[index].value_or(CatalogedVersion()).state;
          versions_[index] = CatalogedVersion{.key = (*keys_)[index],
                                              .state = storage::merge_states(earlier, entry.state),
                                              .is_forgotten = true};
        };
    visit_entries(cache_, root_, /*is_anonymous=*/true, anonymous_keys, merge_entry,
                  bind_read_step([this] { finish(std::move(versions_)); }));
  }

  const std::shared_ptr<const std::vector<VersionKey>> keys_;
  catalog::CatalogedVersions versions_;
};

}  // namespace

void list_segment_entries(SegmentCache& cache, catalog::SegmentQuery query,
                          Callback<catalog::SegmentPage> callback) {
  start_operation<SegmentListing>(cache, std::move(query), std::move(callback));
}

void find_segment_entries(SegmentCache& cache, storage::AgedRoot root, std::vector<VersionKey> keys,
                          Callback<catalog::CatalogedVersions> callback) {
  start_operation<SegmentLookup>(cache, std::move(root), std::move(keys), std::move(callback));
}

void locate_segment_entries(SegmentCache& cache, const std::shared_ptr<const RootObject>& root,
                            std::vector<VersionKey> keys,
                            Callback<std::vector<std::optional<std::size_t>>> callback) {
  const auto indexes = std::make_shared<std::vector<std::optional<std::size_t>>>(keys.size());
  visit_entries(
      cache, root, /*is_anonymous=*/false,
      std::make_shared<const std::vector<VersionKey>>(std::move(keys)),
      [indexes](std::size_t key_index, std::size_t segment_index, const SegmentEntry&) {
        (*indexes)[key_index] = segment_index;
      },
      [indexes, callback = std::move(callback)](const Expected<>& result) {
        callback(result.map([&] { return std::move(*indexes); }));
      });
}

}  // namespace haul::exporter
