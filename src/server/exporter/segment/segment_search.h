// Finds entries in the segments of one truck's root.
//
// A writer deletes the segments that it has replaced, so a search that misses one starts again from
// the latest root (models/root.m). Errors are those of SegmentCache.
#pragma once

#include <memory>
#include <vector>

#include "server/exporter/segment/segment_cache.h"

namespace haul::exporter {

// As catalog::Archive::list_cataloged().
void list_segment_entries(SegmentCache& cache, catalog::SegmentQuery query,
                          Callback<catalog::SegmentPage> callback);

// As catalog::Archive::find_cataloged().
void find_segment_entries(SegmentCache& cache, storage::AgedRoot root,
                          std::vector<upload::VersionKey> keys,
                          Callback<catalog::CatalogedVersions> callback);

// For each of the ascending `keys`, the index of the segment of `root` that has it by name.
void locate_segment_entries(SegmentCache& cache, const std::shared_ptr<const RootObject>& root,
                            std::vector<upload::VersionKey> keys,
                            Callback<std::vector<std::optional<std::size_t>>> callback);

}  // namespace haul::exporter
