// Passes saved uploads on: exports them, evicts their local copies and sends completion events. It
// also checks, reads and deletes the archive's objects. See docs/export.md.
#pragma once

#include "server/catalog/archive_report.h"
#include "server/exporter/core/environment.h"
#include "server/exporter/core/revocation_store.h"

namespace haul::exporter {

// Sans-I/O, on the store's thread. Its queue is the store's kUnprocessed and kPartial sets, so a
// crash repeats work and loses none.
class Exporter : public Task, public catalog::Archive {
 public:
  static constexpr std::size_t kHashThreadCount = 4;

  // The caller passes the result to the coordinator, before it processes either.
  static std::unique_ptr<Exporter> create(const ExportConfig& config,
                                          const Environment& environment, TimePoint now);

  [[nodiscard]] virtual ExportStatistics get_statistics() const = 0;
  // Precondition: it has a target.
  [[nodiscard]] virtual catalog::ArchiveReport make_archive_report() const = 0;
  // Precondition: it has a target.
  virtual void list_truck_objects(const catalog::ObjectQuery& query,
                                  catalog::Callback<catalog::ObjectPage> callback) = 0;
  // Null without a target.
  [[nodiscard]] virtual RevocationStore* get_revocation_store() = 0;
};

}  // namespace haul::exporter
