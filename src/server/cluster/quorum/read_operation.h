// Reads stored bytes from whichever replica has them, or else from the archive.
#pragma once

#include "server/cluster/core/context.h"

namespace haul::cluster {

// After this long, repair stops counting on a server that is being replaced. If that server
// returns, it offers what only it has.
constexpr Duration kDepartedSilence = 30s;

enum class ReadPurpose : std::uint8_t {
  kQuery,
  kSealComparedQuery,  // See CatalogEntry::is_seal_compared.
  kRepair,  // Skips this disk, and fails as soon as no source that answers can supply the bytes.
};

struct ReadResult {
  storage::CopyRange range;
  std::optional<storage::ExportRecord> object;  // If the bytes come from the archive.
  storage::Attempt owner;                       // Of the prefix that ends with the bytes.
};

// For the repair of a version without a Seal, whose copies may hold two contents. It takes bytes on
// which two sources agree, and otherwise those of the longest copy. See models/fork.m.
struct SourceSelection {
  // Two sources cannot outvote each other, so the first of them that stores this size is used.
  std::uint64_t sufficient_size = 0;
  // Fail, instead of deciding without a source that acknowledges frames but is late to reply.
  bool requires_slow_sources = false;
  // See LocalCopies::may_have_lost_bytes(). The sources are then always compared, and the result's
  // provenance says with what outcome. Otherwise it is that of the selected source.
  bool may_replace_lost_bytes = false;
};

// Whether the ranges, which have one offset, are equal up to the end of the shorter one.
bool have_same_prefix(const SharedBytes& left, const SharedBytes& right);
// Both replies have data of confirmed copies, and it is the same. No other content has a commit.
bool confirm_each_other(const ReadReply& left, const ReadReply& right);

// `state` is what the caller knows of the exported objects; the replicas add theirs. Fails with
// kNotFound only if every source lacks the bytes, and with kDamaged if each lacks them or has
// damaged ones. With read errors among them, it is kIo. A repair fails with kTimeout if all lack
// them but a departing server that has long been silent. All become kRemoved if a replica has a
// tombstone.
void read_from_replicas(Context& context, ReadRequest request, ReadPurpose purpose,
                        UploadState state, Callback<ReadResult> callback,
                        std::optional<SourceSelection> selection = std::nullopt);

}  // namespace haul::cluster
