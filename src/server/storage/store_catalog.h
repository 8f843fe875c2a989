// A single server's answers to operator queries, built on the replica-level operations.
#pragma once

#include "server/storage/store.h"

namespace haul::storage {

class StoreCatalog : public Store {
 public:
  void find_version(VersionQuery query, Callback<CatalogEntry> callback) final;
  void read_data(CatalogEntry entry, std::uint64_t offset, Callback<SharedBytes> callback) final;
  void list_uploads(ListQuery query, Callback<ListPage> callback) final;
  void remove_upload(std::string truck, std::string name, Sha256Digest sha256,
                     Callback<> callback) final;

  void set_unavailable(std::optional<Error> cause) override { unavailability_ = std::move(cause); }
  [[nodiscard]] const std::optional<Error>& get_unavailability() const final {
    return unavailability_;
  }

 private:
  // As scan_records(), but fails if the store is unavailable when the scan starts.
  void scan_catalog(ScanQuery query, Callback<ScanPage> callback);
  // Adds the best version in each page to `candidates`, so memory does not grow with their count.
  void find_version_from(VersionQuery query, std::optional<UploadIdentity> after,
                         std::vector<CatalogEntry> candidates, Callback<CatalogEntry> callback);
  void remove_matches(const VersionQuery& query, const std::optional<UploadIdentity>& removed,
                      Callback<> callback);

  std::optional<Error> unavailability_;
};

}  // namespace haul::storage
