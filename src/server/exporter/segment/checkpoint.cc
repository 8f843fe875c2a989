#include "server/exporter/segment/checkpoint.h"

#include <algorithm>
#include <iterator>
#include <set>

#include "base/tagged_codec.h"
#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/object/object_write.h"
#include "server/exporter/segment/segment_format.h"

namespace haul::exporter {
namespace {

using catalog::ManifestCursors;

constexpr std::size_t kMaxReadCount = 8;
// At most this many replaced checkpoints are in memory.
constexpr std::size_t kReadBatchSize = 32;

bool includes_cursors(const Checkpoint& checkpoint, const Checkpoint& other) {
  const ManifestCursors cursors = get_cursors(checkpoint);
  return std::ranges::all_of(other.cursors, [&](const catalog::ManifestCursor& cursor) {
    const auto own = cursors.find(cursor.stream);
    return own != cursors.end() && own->second >= cursor.number;
  });
}

// `successors` have later keys. They need not include replaced ones, since whatever replaces those
// also repeats their claims. `claim` is null if it is damaged.
bool is_replaced(const std::string& key, const Checkpoint* claim,
                 const std::vector<const Checkpoint*>& successors, std::uint32_t partition_count) {
  std::vector<bool> is_covered(partition_count);
  for (const Checkpoint* checkpoint : successors) {
    if (checkpoint->partition_count != partition_count ||
        checkpoint->number <= parse_key_number(key) ||
        (claim != nullptr && !includes_cursors(*checkpoint, *claim)))
      continue;
    for (const std::uint32_t partition : checkpoint->partitions) {
      if (partition < partition_count) is_covered[partition] = true;
    }
  }
  const auto has_cover = [&](std::uint32_t partition) {
    return partition < partition_count && is_covered[partition];
  };
  return claim != nullptr && claim->partition_count == partition_count
             ? std::ranges::all_of(claim->partitions, has_cover)
             : std::ranges::count(is_covered, false) == 0;
}

// The keys ascend with the numbers, and a checkpoint is deleted only after a later one is written.
// A listing therefore finds one of the two.
class CheckpointRead final : public Operation<Checkpoints> {
 public:
  CheckpointRead(Context& context, Checkpoints known, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), known_(std::move(known)) {}

  void start() {
    keys_.clear();
    unreplaced_.clear();
    list_page("");
  }

 private:
  void list_page(const std::string& after) {
    context_.target->list_objects(context_.archive.get_layout().get_checkpoint_prefix(), after,
                                  bind_success_step([this](const KeyPage& page) {
                                    std::ranges::copy_if(page.keys, std::back_inserter(keys_),
                                                         [](const std::string& key) {
                                                           return parse_key_number(key).has_value();
                                                         });
                                    if (page.is_truncated) return list_page(page.keys.back());
                                    read_batch(keys_.size());
                                  }));
  }

  // From the newest to the oldest, since Object Lock may keep thousands of replaced ones.
  void read_batch(std::size_t end_index) {
    if (end_index == 0) return handle_objects({});
    const std::size_t first_index = end_index - std::min(end_index, kReadBatchSize);
    run_steps(
        end_index - first_index, kMaxReadCount,
        [this, first_index](std::size_t index, const Callback<>& callback) {
          read_object(keys_[first_index + index], callback);
        },
        context_.defer_callback(bind_step([this, first_index, end_index](const Expected<>& result) {
          if (!result) return handle_objects(result);
          for (std::size_t index = end_index; index > first_index; --index)
            drop_replaced_claims(keys_[index - 1]);
          read_batch(first_index);
        })));
  }

  void drop_replaced_claims(const std::string& key) {
    std::shared_ptr<const Checkpoint>& checkpoint = known_[key];
    if (!checkpoint || checkpoint->partitions.empty()) return;
    if (!is_replaced(key, checkpoint.get(), unreplaced_, checkpoint->partition_count))
      return unreplaced_.push_back(checkpoint.get());
    checkpoint = std::make_shared<const Checkpoint>(
        Checkpoint{.number = checkpoint->number, .partition_count = checkpoint->partition_count});
  }

  void read_object(const std::string& key, const Callback<>& callback) {
    if (known_[key]) return callback({});
    context_.target->get_object(
        key, 0, kMaxCatalogObjectSize, [this, key, callback](const Expected<ObjectRange>& range) {
          if (!range)
            return callback(range.error().cause == ErrorCause::kDamaged
                                ? Expected<>()
                                : make_unexpected(range.error()));
          const std::optional<Bytes> content = unseal_content(range->bytes.view);
          if (auto checkpoint = content ? decode_tagged<Checkpoint>(*content) : std::nullopt) {
            known_[key] = std::make_shared<const Checkpoint>(std::move(*checkpoint));
          }
          callback({});
        });
  }

  void handle_objects(const Expected<>& result) {
    // A store whose listing keeps a missing key must not repeat this for ever.
    if (!result && result.error().cause == ErrorCause::kNotFound &&
        std::exchange(previous_keys_, keys_) != keys_)
      return start();
    if (!result) return finish(make_unexpected(result.error()));
    std::erase_if(known_, [this](const auto& entry) {
      return !std::ranges::binary_search(keys_, entry.first);
    });
    finish(std::move(known_));
  }

  Context& context_;
  Checkpoints known_;
  std::vector<std::string> keys_;
  std::vector<std::string> previous_keys_;
  std::vector<const Checkpoint*> unreplaced_;  // In `known_`.
};

ManifestCursors intersect_cursors(ManifestCursors cursors, const ManifestCursors& other) {
  std::erase_if(cursors, [&](const auto& cursor) { return !other.contains(cursor.first); });
  for (auto& [stream, number] : cursors) number = std::min(number, other.at(stream));
  return cursors;
}

ManifestCursors compute_group_horizon(const std::vector<const Checkpoint*>& group,
                                      std::uint32_t partition_count) {
  std::map<std::uint32_t, std::vector<std::size_t>> covering_indexes;
  for (std::size_t index = 0; index < group.size(); ++index) {
    for (const std::uint32_t partition : group[index]->partitions)
      covering_indexes[partition].push_back(index);
  }
  if (covering_indexes.size() < partition_count) return {};
  std::set<std::vector<std::size_t>> combinations;
  for (auto& [partition, indexes] : covering_indexes) combinations.insert(std::move(indexes));
  std::optional<ManifestCursors> horizon;
  for (const std::vector<std::size_t>& indexes : combinations) {
    ManifestCursors cursors;
    for (const std::size_t index : indexes) raise_cursors(cursors, get_cursors(*group[index]));
    horizon = horizon ? intersect_cursors(std::move(*horizon), cursors) : cursors;
  }
  return horizon.value_or(ManifestCursors());
}

}  // namespace

void read_checkpoints(Context& context, Checkpoints known, Callback<Checkpoints> callback) {
  start_operation<CheckpointRead>(context, std::move(known), std::move(callback));
}

void write_checkpoint(Context& context, const Checkpoints& existing, Checkpoint checkpoint,
                      Callback<> callback) {
  checkpoint.number =
      existing.empty() ? 1 : parse_key_number(existing.rbegin()->first).value_or(0) + 1;
  Payload payload = seal_content(encode_tagged(checkpoint));
  if (payload.size > kMaxCatalogObjectSize) {
    return callback(make_error(ErrorCause::kLimitExceeded,
                               "a checkpoint of {} trucks exceeds {} bytes",
                               checkpoint.roots.size(), kMaxCatalogObjectSize));
  }
  std::string key =
      fmt::format("{}{:016x}-{:.32}", context.archive.get_layout().get_checkpoint_prefix(),
                  checkpoint.number, to_hex(payload.sha256));
  store_metadata(context, std::move(key), std::move(payload),
                 [callback = std::move(callback)](const Expected<StoredObject>& result) {
                   callback(get_outcome(result));
                 });
}

ManifestCursors compute_horizon(const Checkpoints& checkpoints) {
  std::map<std::uint32_t, std::vector<const Checkpoint*>> groups;
  for (const auto& [key, checkpoint] : checkpoints) {
    if (checkpoint) groups[checkpoint->partition_count].push_back(checkpoint.get());
  }
  ManifestCursors horizon;
  for (const auto& [partition_count, group] : groups)
    raise_cursors(horizon, compute_group_horizon(group, partition_count));
  return horizon;
}

std::vector<std::string> list_replaced_checkpoints(const Checkpoints& checkpoints,
                                                   std::uint32_t partition_count) {
  std::vector<std::string> keys;
  std::vector<const Checkpoint*> unreplaced;
  for (auto entry = checkpoints.rbegin(); entry != checkpoints.rend(); ++entry) {
    const auto& [key, checkpoint] = *entry;
    if (is_replaced(key, checkpoint.get(), unreplaced, partition_count)) {
      keys.push_back(key);
    } else if (checkpoint && checkpoint->partition_count == partition_count) {
      unreplaced.push_back(checkpoint.get());
    }
  }
  std::ranges::reverse(keys);
  return keys;
}

std::map<std::string, storage::CatalogRoot> merge_roots(const Checkpoints& checkpoints) {
  std::map<std::string, storage::CatalogRoot> roots;
  for (const auto& [key, checkpoint] : checkpoints) {
    if (!checkpoint) continue;
    for (const auto& [truck, root] : checkpoint->roots) roots[truck] = std::max(roots[truck], root);
  }
  return roots;
}

void raise_cursors(ManifestCursors& cursors, const ManifestCursors& other) {
  for (const auto& [stream, number] : other) cursors[stream] = std::max(cursors[stream], number);
}

ManifestCursors get_cursors(const Checkpoint& checkpoint) {
  ManifestCursors cursors;
  for (const auto& [stream, number] : checkpoint.cursors) cursors[stream] = number;
  return cursors;
}

}  // namespace haul::exporter
