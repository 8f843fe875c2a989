// Merges pages of another replica's records. Nearly all of them equal this server's own, so it
// avoids a read of the index for each.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/cluster/quorum/local_copies.h"

namespace haul::cluster {

class ChangeMerger {
 public:
  ChangeMerger(Context& context, LocalCopies& copies) : context_(context), copies_(copies) {}

  // `changes` are in key order. The callback never runs inside this call.
  void merge_changes(std::vector<Change> changes, Callback<> callback);
  // Those of `digests` whose records this disk may lack.
  [[nodiscard]] std::vector<std::uint64_t> select_unknown_digests(
      const std::vector<ChangeDigest>& digests);
  // The store's observer. Returns the digest of the key and the state, which is the same on every
  // server.
  std::uint64_t handle_record(const storage::UploadRecord& record);
  // Call it after a change of the map, which may return records that this server has erased.
  void forget_records() { digests_ = {}; }

 private:
  struct Page {
    std::vector<Change> changes;
    Callback<> callback;
    std::size_t pending_count = 1;
    Expected<> result;
  };

  [[nodiscard]] std::uint64_t compute_digest(const VersionKey& key, const UploadState& state);
  [[nodiscard]] bool is_known(const ChangeDigest& change) const;
  void omit_known_changes(Page& page);
  void finish_scan(const std::shared_ptr<Page>& page);
  void finish_merge(Page& page);

  Context& context_;
  LocalCopies& copies_;
  // Of states that this disk has had, and therefore still includes, each with its age anchor. The
  // first table fills, and then replaces the second.
  std::array<absl::flat_hash_map<std::uint64_t, Duration>, 2> digests_;
  Buffer encoded_state_;
};

}  // namespace haul::cluster
