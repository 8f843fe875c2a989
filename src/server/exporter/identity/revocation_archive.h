// Keeps the signed revocation lists in the archive, so that they survive the loss of every server.
#pragma once

#include "server/exporter/core/context.h"
#include "server/exporter/core/retry_timer.h"
#include "server/exporter/core/revocation_store.h"

namespace haul::exporter {

// A key ends with the SHA-256 of its list. All clusters share the directory, since a list is valid
// wherever its authority is trusted.
inline constexpr std::string_view kRevocationDirectory = ".haul/revocations/";

// Each pass writes the lists that the archive lacks, merges the others, and deletes the superseded
// ones.
class RevocationArchive final : public Task, public RevocationStore {
 public:
  explicit RevocationArchive(Context& context);

  void set_hooks(Hooks hooks) override { hooks_ = std::move(hooks); }
  void request_pass() override { is_pass_due_ = true; }
  [[nodiscard]] bool is_first_read_pending() const override;
  [[nodiscard]] bool has_read_lists() const override { return has_read_lists_; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  [[nodiscard]] const RetryTimer& get_timer() const { return timer_; }

 private:
  // A pass repeats when either part changes, since a mount may hide the lists.
  [[nodiscard]] std::pair<ArchivePhase, bool> get_archive_state() const {
    return {context_.archive.get_phase(), context_.archive.is_writable()};
  }

  Context& context_;
  std::optional<Hooks> hooks_;
  RetryTimer timer_;
  std::pair<ArchivePhase, bool> archive_state_{};  // At the start of the last pass.
  bool needs_lists_;                               // The disk is new, or a rebuild has begun.
  bool is_pass_due_ = true;
  bool has_read_lists_ = false;
};

}  // namespace haul::exporter
