// Reads the catalog segments of the trucks whose first replica this server is, for the scrub and
// the verification.
#pragma once

#include <optional>

#include "server/exporter/work/record_verification.h"
#include "server/exporter/work/truck_pass.h"

namespace haul::exporter {

struct CatalogPage {
  storage::ScanPage page;  // The records have only their keys and states.
  // Set on a truck's first page, and with a defect.
  std::optional<storage::AgedRoot> root;
  std::optional<Error> defect;  // The rest of the truck cannot be read, and is skipped.
};

// Fails only temporarily.
void read_catalog_page(const CatalogParts& parts, const std::optional<upload::VersionKey>& after,
                       std::size_t limit, const Callback<CatalogPage>& callback);

// Returns those of `records` that need a check of their own: a listing, which costs one request
// for 1,000 objects, shows the others' objects with their recorded sizes and tags.
void omit_listed_records(Context& context, std::vector<storage::UploadRecord> records,
                         Callback<std::vector<storage::UploadRecord>> callback);

// Reads the segments that no page includes, and reports `defect`. If the round of verification
// accepts losses, it gives the lost ones up.
void verify_segments(const CatalogParts& parts, const storage::AgedRoot& root,
                     const std::optional<Error>& defect,
                     const Callback<VerificationResult>& callback);

// Makes sure that a rebuild would find this server's roots.
void verify_checkpoints(Context& context, const Callback<VerificationResult>& callback);

}  // namespace haul::exporter
