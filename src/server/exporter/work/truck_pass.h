// Compares some of this disk's records of one truck with its catalog segments. See
// models/segment.m.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "server/exporter/manifest/manifest_writer.h"
#include "server/exporter/segment/segment_cache.h"

namespace haul::exporter {

struct CatalogParts {
  Context& context;
  ManifestWriter& manifests;
  SegmentCache& segments;
  // If set, it receives Checkpoint::later_manifests.
  std::set<storage::ManifestReference>* later_manifests = nullptr;
};

struct TruckBatch {
  std::string truck;
  std::vector<storage::UploadRecord> records;  // Ascending.
  // Each state that a manifest may have goes to the segments, or else to a new manifest.
  bool is_checkpoint = false;
};

// This server may write roots, and forget records.
bool may_change_catalog(const Context& context);

// Merges what a record lacks, as on an old disk, and drops the records that the segments include
// and that are old enough.
void run_truck_pass(const CatalogParts& parts, TruckBatch batch, Callback<> callback);

// On two replicas, and on this disk.
void commit_root(Context& context, const std::string& truck, const storage::CatalogRoot& root,
                 const Callback<>& callback);

}  // namespace haul::exporter
