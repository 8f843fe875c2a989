// Brings one local copy up to a size, with bytes from the other replicas or the archive.
#pragma once

#include "server/cluster/quorum/local_copies.h"

namespace haul::cluster {

// The store admits the writer before anything is fetched, so a full disk costs no traffic. Appends
// at a damaged copy's intact size replace only its damaged extents.
class RepairAttempt : public std::enable_shared_from_this<RepairAttempt> {
 public:
  struct Step {
    bool is_finished = false;
    std::uint64_t fetched_bytes = 0;
    Duration read_duration{};  // Of those bytes, without the local disk.
  };

  // For a version without a Seal; see SourceSelection.
  enum class SourcePolicy : std::uint8_t { kCompareAll, kComparePrompt, kFirstReply };

  RepairAttempt(Context& context, const LocalCopies& copies, VersionKey key)
      : context_(context), copies_(copies), key_(std::move(key)) {}

  // Fetches and commits one read. The goal is what the record needs, and at least `requested_size`.
  // After a failure, the attempt takes no further step.
  void run_step(std::uint64_t requested_size, SourcePolicy policy, Callback<Step> callback);
  // As of the latest step.
  [[nodiscard]] const storage::UploadRecord& get_record() const { return record_; }
  [[nodiscard]] bool lacks_space() const {
    return writer_failure_ && writer_failure_->cause == ErrorCause::kNoSpace;
  }
  // The store has refused fetched bytes, since they extend another prefix.
  [[nodiscard]] bool is_forked() const;

 private:
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] std::uint64_t get_target_size() const;
  void continue_step();
  void promote_staged_bytes();
  void probe_sources();
  void open_writer();
  void handle_writer_event(const storage::WriterEvent& event);
  void fetch_data();
  void omit_staged_bytes(storage::CopyRange& range) const;
  void append_object_prefix(const storage::ExportRecord& object, std::uint64_t offset);
  void handle_fork();
  void drop_mismatched_copy();
  void verify_object(const storage::ExportRecord& object, std::uint64_t offset,
                     const Callback<>& callback);
  void commit_data(std::uint64_t fetched_bytes);
  void end_step(Expected<Step> result, bool is_from_sources = false);

  Context& context_;
  const LocalCopies& copies_;
  const VersionKey key_;
  std::uint64_t requested_size_ = 0;
  SourcePolicy policy_ = SourcePolicy::kCompareAll;
  Callback<Step> callback_;
  storage::UploadRecord record_;
  std::unique_ptr<storage::CopyWriter> writer_;
  bool is_opening_ = false;
  std::optional<Error> writer_failure_;
  std::uint64_t offset_ = 0;  // Of the next append.
  Duration read_duration_{};
  // After a mismatch, which another unverified copy may have caused.
  bool needs_verified_source_ = false;
  bool has_dropped_copy_ = false;
  std::string compared_object_key_;  // The partial object whose bytes the writer last appended.
};

}  // namespace haul::cluster
