// Passes saved uploads on: exports them, evicts their local copies and sends completion events. It
// also checks, reads and deletes the archive's objects. See docs/export.md.
#pragma once

#include "server/exporter/core/environment.h"

namespace haul::exporter {

// `config` with the location that `store` has last exported to, if that is a directory, or another
// bucket or prefix at the same endpoint. The credentials are not valid for any other endpoint.
std::optional<ExportConfig> find_former_config(ExportConfig config,
                                               const storage::MetadataStore& store);

// Sans-I/O, on the store's thread. Its queue is the store's kUnprocessed and kPartial sets, so a
// crash repeats work and loses none.
class Exporter : public Task, public catalog::Archive {
 public:
  static constexpr std::size_t kHashThreadCount = 4;

  // The caller passes the result to the coordinator, before it processes either.
  static std::unique_ptr<Exporter> create(const ExportConfig& config,
                                          const Environment& environment, TimePoint now);

  [[nodiscard]] virtual ExportStatistics get_statistics() const = 0;
};

}  // namespace haul::exporter
