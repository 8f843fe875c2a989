// This disk's cursors in the manifest streams. A lost update only repeats reads.
#pragma once

#include <set>
#include <vector>

#include "server/cluster/core/context.h"

namespace haul::cluster {

// Each cursor has its own key in the store's metadata, so finished streams cost no writes.
class ManifestCursorTable {
 public:
  explicit ManifestCursorTable(Context& context) : context_(context) {}

  // Call it after each change of the cluster id.
  void load_cursors();
  // For what this server has read and committed itself.
  void merge_cursors(const catalog::ManifestCursors& cursors);
  // For what another server knows. A disk that is not checked ignores it.
  void adopt_cursor(const catalog::ManifestCursor& cursor);
  // Adopts the announcements of this server and its peers, and writes the changes now and then.
  void adopt_announcements();

  [[nodiscard]] const catalog::ManifestCursors& get_cursors() const { return cursors_; }
  [[nodiscard]] std::vector<catalog::ManifestCursor> list_cursors() const;

 private:
  void raise_cursor(const catalog::ManifestCursor& cursor);
  void write_changes();

  Context& context_;
  std::string key_prefix_;  // Empty without a cluster id.
  catalog::ManifestCursors cursors_;
  std::set<std::uint64_t> changed_streams_;
  TimePoint next_write_time_;
};

}  // namespace haul::cluster
