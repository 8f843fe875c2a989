// Compares everything that one record of the index needs from the archive with the target.
#pragma once

#include "server/catalog/archive_report.h"
#include "server/exporter/core/retry_timer.h"
#include "server/exporter/manifest/manifest_check.h"
#include "server/exporter/manifest/manifest_writer.h"

namespace haul::exporter {

struct VerificationResult {
  std::vector<catalog::ArchiveDefect> defects;
  std::uint64_t upload_count = 0;  // Exported, and not removed.
  std::uint64_t read_size = 0;
};

// The version has an object or a tombstone.
bool is_in_archive(const storage::UploadState& state);

// Without those that are deleted or that a tombstone covers, and the prefixes of a complete
// version.
std::vector<storage::ExportRecord> list_needed_objects(const storage::UploadState& state);

// Checks the objects of this disk's record, or purges them if it is removed, and writes its
// manifest again if the target lacks it. Fails only if a later attempt may succeed.
// With `cataloged_state`, it checks that entry of a segment instead. Once `timer` has counted many
// failures, an object that a working target cannot read is a defect.
void verify_record(Context& context, ManifestWriter& manifests, ManifestChecker& manifest_checker,
                   const RetryTimer& timer, upload::VersionKey key,
                   std::optional<storage::UploadState> cataloged_state,
                   Callback<VerificationResult> callback);

}  // namespace haul::exporter
