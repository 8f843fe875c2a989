// Restores the records of exported uploads from the manifests in the export target.
#pragma once

#include "server/exporter/context.h"

namespace haul::exporter {

// Merging is idempotent, so it may run on an index that has records, and again after a crash.
class IndexRebuild {
 public:
  explicit IndexRebuild(Context& context);

  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  void list_manifests();
  void restore_manifest(const std::string& key);
  void finish_manifest(const std::string& key, const Expected<>& result);

  Context& context_;
  std::string continuation_;
  bool is_listing_finished_ = false;
  bool is_listing_ = false;
  std::vector<std::string> keys_;
  std::size_t running_count_ = 0;
  std::uint64_t damaged_count_ = 0;
};

}  // namespace haul::exporter
