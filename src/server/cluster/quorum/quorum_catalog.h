// Answers the operator's queries from current replicas.
#pragma once

#include "server/catalog/catalog.h"
#include "server/cluster/quorum/read_batcher.h"

namespace haul::cluster {

// Each call only posts an event, so it may come from outside Node::process().
class QuorumCatalog final : public catalog::Catalog {
 public:
  explicit QuorumCatalog(Context& context);

  void find_version(catalog::VersionQuery query, Callback<catalog::CatalogEntry> callback) override;
  void read_data(catalog::CatalogEntry entry, std::uint64_t offset,
                 Callback<SharedBytes> callback) override;
  void list_uploads(catalog::ListQuery query, Callback<catalog::ListPage> callback) override;
  void remove_versions(catalog::RemoveQuery query,
                       Callback<catalog::RemoveResult> callback) override;
  void remove_batch(std::vector<catalog::RemoveQuery> queries,
                    Callback<std::vector<Expected<catalog::RemoveResult>>> callback) override;
  void check_locks(VersionKey key, Callback<catalog::LockReport> callback) override;

 private:
  void list_after_root(catalog::ListQuery query, const Callback<catalog::ListPage>& callback);

  Context& context_;
  ReadBatcher<catalog::VersionQuery, Callback<catalog::CatalogEntry>> version_searches_;
};

}  // namespace haul::cluster
