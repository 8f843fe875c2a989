// The metadata in the index.
#pragma once

#include <absl/container/btree_map.h>

#include "server/storage/index.h"
#include "server/storage/metadata_store.h"

namespace haul::storage {

class MetadataTable final : public MetadataStore {
 public:
  MetadataTable(JobQueue& jobs, Index& index) : jobs_(jobs), index_(index) {}
  // Blocks; call it once, first.
  Expected<> load();

  [[nodiscard]] Buffer get_metadata(const std::string& key) const override;
  [[nodiscard]] std::vector<std::string> list_metadata_keys(
      const std::string& prefix) const override;
  void put_metadata(std::string key, Buffer value, Callback<> callback) override;
  [[nodiscard]] bool is_disk_full() const override { return index_.is_reserve_missing(); }

 private:
  JobQueue& jobs_;
  Index& index_;
  absl::btree_map<std::string, Buffer> values_;
};

}  // namespace haul::storage
