// Runs a truck pass for each of many records.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "server/exporter/work/truck_pass.h"

namespace haul::exporter {

struct IndexPassResult {
  std::set<std::string> failed_trucks;
  std::optional<Error> failure;  // The last one of theirs.
};

// Over the records that `query` selects. A truck is passed with TruckBatch::is_checkpoint if
// `is_checkpoint` says so, and otherwise only if it has a root. Fails only if the index does.
void run_index_pass(const CatalogParts& parts, storage::ScanQuery query,
                    std::function<bool(const std::string& truck)> is_checkpoint,
                    Callback<IndexPassResult> callback);

}  // namespace haul::exporter
