// This server's pass in the register's round of verification. See models/move.m.
#pragma once

#include "server/exporter/core/retry_timer.h"
#include "server/exporter/work/catalog_walk.h"
#include "server/exporter/work/record_verification.h"

namespace haul::exporter {

// It continues after a restart, and starts again under another map. The round that starts by itself
// keeps to the scrub's rates; one that an operator waits for is limited only by its concurrency.
class ArchiveVerification final : public Task {
 public:
  explicit ArchiveVerification(const CatalogParts& parts);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  // It is checking records, and no check waits for a retry.
  [[nodiscard]] bool is_advancing() const { return is_due() && timer_.failure.empty(); }
  [[nodiscard]] const RetryTimer& get_timer() const { return timer_; }
  [[nodiscard]] catalog::ArchiveReport make_report() const;

 private:
  // It may be repeated after a failure.
  using Check = std::function<void(Callback<VerificationResult>)>;

  // In the store's metadata, as of the end of a page.
  struct Pass {
    catalog::ArchiveRegister archive_register;
    std::uint64_t map_version = 0;
    std::optional<upload::VersionKey> after;
    catalog::PassProgress progress;
    bool is_in_catalog = false;  // The segments follow the index, which records leave for them.

    HAUL_FIELDS(archive_register, map_version, after, progress, is_in_catalog)
  };

  struct Page {
    std::vector<Check> waiting_checks;
    std::vector<Check> failed_checks;
    std::optional<upload::VersionKey> next;
  };

  // A round is running, and this server may take part in it.
  [[nodiscard]] bool may_run() const;
  [[nodiscard]] bool is_pass_current() const;
  [[nodiscard]] bool is_due() const;
  [[nodiscard]] bool is_automatic() const { return pass_.archive_register.round.number == 0; }
  void start_pass();
  // The only source of checks: whatever else the archive must hold gets its pages here.
  void read_page();
  void handle_page(Expected<CatalogPage> page);
  void start_check(TimePoint now);
  void handle_result(const Check& check, const Expected<VerificationResult>& result);
  void finish_page(TimePoint now);

  const CatalogParts parts_;
  Context& context_;
  ManifestChecker manifest_checker_{context_, parts_.manifests, parts_.segments,
                                    /*replaces_damaged_manifests=*/false};
  Pass pass_;
  std::optional<Page> page_;
  std::size_t running_count_ = 0;
  bool is_announced_ = false;  // The result of `pass_`.
  RetryTimer timer_;
  TimePoint save_time_;
};

}  // namespace haul::exporter
