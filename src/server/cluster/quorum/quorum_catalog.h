// Answers the operator's queries from current replicas.
#pragma once

#include "server/catalog/catalog.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

// Each call only posts an event, so it may come from outside Node::process().
class QuorumCatalog final : public catalog::Catalog {
 public:
  explicit QuorumCatalog(Context& context) : context_(context) {}

  void find_version(catalog::VersionQuery query, Callback<catalog::CatalogEntry> callback) override;
  void read_data(catalog::CatalogEntry entry, std::uint64_t offset,
                 Callback<SharedBytes> callback) override;
  void list_uploads(catalog::ListQuery query, Callback<catalog::ListPage> callback) override;
  void remove_versions(catalog::RemoveQuery query,
                       Callback<catalog::RemoveResult> callback) override;
  void remove_batch(std::vector<catalog::RemoveQuery> queries,
                    Callback<std::vector<Expected<catalog::RemoveResult>>> callback) override;
  void check_locks(VersionKey key, Callback<catalog::LockReport> callback) override;
  // See catalog::Coordinator.
  void read_versions(VersionKey key, std::optional<Sha256Digest> sha256,
                     Callback<std::vector<catalog::SizedVersion>> callback);
  void read_completed_versions(VersionKey key, std::size_t min_completion_count,
                               Callback<std::vector<catalog::SizedVersion>> callback);

 private:
  Context& context_;
};

}  // namespace haul::cluster
