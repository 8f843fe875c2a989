// Tells which manifests the catalog's roots replace. See models/checkpoint.m.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "server/exporter/core/context.h"

namespace haul::exporter {

struct TruckRoot {
  std::string truck;
  storage::CatalogRoot root;

  HAUL_FIELDS(truck, root)
  bool operator==(const TruckRoot&) const = default;
};

// Each state of `partitions` in a manifest up to `cursors` is also in the segments of `roots`, or
// in a later manifest.
struct Checkpoint {
  std::uint64_t number = 0;               // Above those that its writer has read.
  std::uint32_t partition_count = 0;      // 0 if it only names roots.
  std::vector<std::uint32_t> partitions;  // Ascending, as are the next two.
  std::vector<catalog::ManifestCursor> cursors;
  std::vector<TruckRoot> roots;
  // Those later manifests, without revisions or times. A copy of a running archive may lack them.
  std::vector<storage::ManifestReference> later_manifests;

  HAUL_FIELDS(number, partition_count, partitions, cursors, roots, later_manifests)
  bool operator==(const Checkpoint&) const = default;
};

// By key. One that is damaged is null.
using Checkpoints = std::map<std::string, std::shared_ptr<const Checkpoint>>;

// Returns all that the archive has. It does not read those in `known` again. One that later ones
// replace keeps only its number and partition count, and so has the effect of a deleted one.
void read_checkpoints(Context& context, Checkpoints known, Callback<Checkpoints> callback);
// It sets the number.
void write_checkpoint(Context& context, const Checkpoints& existing, Checkpoint checkpoint,
                      Callback<> callback);

// The manifests that are replaced for every partition.
catalog::ManifestCursors compute_horizon(const Checkpoints& checkpoints);
// Those whose claims later ones repeat. `partition_count` is the present one.
std::vector<std::string> list_replaced_checkpoints(const Checkpoints& checkpoints,
                                                   std::uint32_t partition_count);
// The highest of each truck.
std::map<std::string, storage::CatalogRoot> merge_roots(const Checkpoints& checkpoints);

void raise_cursors(catalog::ManifestCursors& cursors, const catalog::ManifestCursors& other);
catalog::ManifestCursors get_cursors(const Checkpoint& checkpoint);

}  // namespace haul::exporter
