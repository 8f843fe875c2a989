// Reads of the catalog's segments through the archive, each with a timeout.
#pragma once

#include <optional>
#include <vector>

#include "server/cluster/core/context.h"

namespace haul::cluster {

enum class SegmentReader : std::uint8_t {
  kQuery,
  kUpload,  // It waits only briefly, and not at all shortly after a failure.
};

void list_cataloged(Context& context, catalog::SegmentQuery query, SegmentReader reader,
                    Callback<catalog::SegmentPage> callback);
void find_cataloged(Context& context, storage::AgedRoot root, std::vector<VersionKey> keys,
                    SegmentReader reader, Callback<catalog::CatalogedVersions> callback);

// What the segments of this disk's root, as it is when `callback` runs, have of `key`.
void find_cataloged_version(Context& context, const VersionKey& key, SegmentReader reader,
                            const Callback<std::optional<catalog::CatalogedVersion>>& callback);

}  // namespace haul::cluster
