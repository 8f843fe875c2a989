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

// The keys ascend with the numbers, and a checkpoint is deleted only after a later one is written.
// A listing therefore finds one of the two.
class CheckpointRead final : public Operation<Checkpoints> {
 public:
  CheckpointRead(Context& context, Checkpoints known, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), known_(std::move(known)) {}

  void start() {
    keys_.clear();
    list_page("");
  }

 private:
  void list_page(const std::string& after) {
    context_.target->list_objects(
        context_.archive.get_layout().get_checkpoint_prefix(), after,
        bind_success_step([this](const KeyPage& page) {
          std::ranges::copy_if(page.keys, std::back_inserter(keys_), [](const std::string& key) {
            return parse_key_number(key).has_value();
          });
          if (page.is_truncated) return list_page(page.keys.back());
          run_steps(keys_.size(), kMaxReadCount,
                    std::bind_front(&CheckpointRead::read_object, this),
                    bind_step([this](const Expected<>& result) { handle_objects(result); }));
        }));
  }

  void read_object(std::size_t index, const Callback<>& callback) {
    const std::string& key = keys_[index];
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
};

bool includes_cursors(const Checkpoint& checkpoint, const Checkpoint& other) {
  const ManifestCursors cursors = get_cursors(checkpoint);
  return std::ranges::all_of(other.cursors, [&](const catalog::ManifestCursor& cursor) {
    const auto own = cursors.find(cursor.stream);
    return own != cursors.end() && own->second >= cursor.number;
  });
}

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
  for (auto older = checkpoints.begin(); older != checkpoints.end(); ++older) {
    const Checkpoint* claim = older->second.get();
    std::vector<bool> is_covered(partition_count);
    for (auto newer = std::next(older); newer != checkpoints.end(); ++newer) {
      const Checkpoint* checkpoint = newer->second.get();
      if (checkpoint == nullptr || checkpoint->partition_count != partition_count ||
          checkpoint->number <= parse_key_number(older->first) ||
          (claim != nullptr && !includes_cursors(*checkpoint, *claim)))
        continue;
      for (const std::uint32_t partition : checkpoint->partitions) {
        if (partition < partition_count) is_covered[partition] = true;
      }
    }
    const auto has_cover = [&](std::uint32_t partition) {
      return partition < partition_count && is_covered[partition];
    };
    if (claim != nullptr && claim->partition_count == partition_count
            ? std::ranges::all_of(claim->partitions, has_cover)
            : std::ranges::count(is_covered, false) == 0) {
      keys.push_back(older->first);
    }
  }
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
