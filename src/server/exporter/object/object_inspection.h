// Compares an object in the archive with the bytes that it should hold.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

struct ExpectedObject {
  std::string key;
  std::uint64_t size = 0;
  std::optional<Sha256Digest> sha256;  // Without it, only the size is compared.
  std::string verified_tag;            // If it is unchanged and reliable, the object is not read.
  // It is small and other exports wait for it, so it takes nothing from the memory budget.
  bool is_metadata = false;
  bool needs_hash = false;      // It is read even without `sha256`.
  bool trusts_any_tag = false;  // `verified_tag` counts even if tags are not reliable.
  bool is_replaceable = false;  // The caller has the bytes, so an unreadable object is a defect.
  // A cold object with this tag is not read. An empty string matches every tag.
  std::optional<std::string> cold_tag;
  catalog::ProgressObserver observer;
};

struct Inspection {
  std::string tag;     // Empty if the object is missing.
  std::string defect;  // Continues "the object ...". Empty if it is intact.
  // If the object was read: the state at the end of each block of at most kMaxReadSize bytes.
  std::vector<Sha256State> block_hashes;
  bool is_cold = false;

  [[nodiscard]] bool is_intact() const { return defect.empty(); }
};

// Fails only if the comparison cannot be made.
void inspect_object(Context& context, ExpectedObject object, Callback<Inspection> callback);

}  // namespace haul::exporter
