// One version of a spooled file as an upload source, hashed while it is sent.
#pragma once

#include "truck/agent/spool/spool_context.h"
#include "truck/source/hashing_reader.h"

namespace haul::agent {

// What the latest inspection of a file allows.
struct FileCondition {
  FileVersion version;
  bool may_read = false;
  bool is_stable = false;    // Any later write changes `version`; see FileVersion.
  bool is_finished = false;  // No further write is expected.
  bool has_unknown_writers = false;
  // Of a capture: these bytes survive a power loss, and change only with its change time.
  std::uint64_t durable_size = 0;
  // Unless null, the Seal waits until it returns true. set_condition() follows each false.
  std::function<bool()> prepare_seal;
};

struct SourceFailure {
  enum class Kind : std::uint8_t {
    kUnreadable,
    kRewritten,      // The file no longer has the bytes of this id.
    kForeignPrefix,  // A server has other bytes under this id.
    kUnrecorded,     // The record cannot be synced.
    kNeedsFullPass,  // A new source must hash the file from its start.
  };

  Kind kind = Kind::kUnreadable;
  Error error;
};

// Keeps three invariants; see models/growing.m and models/stat.m.
//  - A byte is available only after a synced record has a hash state that covers it, or names a
//    capture in which it is durable.
//  - The ordinal and the Seal are given only after they are synced, and no byte follows the Seal.
//  - The Seal is given only for bytes that the file has had all at one time. That is proven by a
//    stable version that lasts through a whole pass over the file: the first, or else another.
// The client never receives an error from this source; its owner polls get_failure().
class SpoolSource final : public upload::Source {
 public:
  // The caller has claimed the record. `change_handler` runs when the result of a method that is
  // not part of upload::Source may have changed, and must not call the source.
  SpoolSource(SpoolContext& context, std::uint64_t record_number, std::shared_ptr<SpoolFile> file,
              const FileCondition& condition, const upload::BlockingExecutor& executor,
              std::function<void()> change_handler);

  void set_condition(const FileCondition& condition);
  // The file may have changed, so nothing is decided until the next set_condition().
  void invalidate_condition();
  // `ordinal` is that of the attempt which a server has opened, or unassigned.
  void set_committed_offset(std::uint64_t offset, upload::Ordinal ordinal);
  // Call it when InstanceTable reports a change.
  void advance();
  // Call it before each Client::enqueue_upload().
  void prepare_upload(upload::Rank rank, std::int64_t recording_start_ns, upload::Labels labels);
  // The source no longer uses its record or its change handler, even if a client still holds it.
  void detach();

  [[nodiscard]] const std::optional<SourceFailure>& get_failure() const { return failure_; }
  [[nodiscard]] bool needs_condition() const { return needs_condition_; }
  // There is a byte or a Seal to send.
  [[nodiscard]] bool is_ready() const { return synced_.size > 0 || synced_.has_seal; }
  // The file has exactly the hashed bytes while it keeps the version of the condition.
  [[nodiscard]] bool is_proven() const;
  // Precondition: is_proven().
  [[nodiscard]] const FileVersion& get_proven_version() const { return condition_.version; }
  // Only a change of the file, or of an earlier instance, gives the upload more to do.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] std::uint64_t get_read_offset() const { return read_offset_; }

  [[nodiscard]] const upload::SourceDescription& get_description() const override {
    return description_;
  }
  [[nodiscard]] std::uint64_t get_available_size() const override { return synced_.size; }
  [[nodiscard]] upload::Ordinal get_ordinal() const override { return ordinal_; }
  Expected<std::optional<upload::Seal>> poll_seal() override;
  Expected<Bytes> read(std::uint64_t offset) override;
  Expected<bool> check_prefix(const Sha256State& state) override;
  void handle_stored_seal() override;
  bool check_order(std::uint64_t superseding_epoch) override;
  void release_before(std::uint64_t offset) override { reader_.release_before(offset); }
  void release_buffers() override { reader_.release_before(read_offset_); }
  void set_ready_handler(const std::function<void()>& handler) override {
    ready_handler_ = handler;
  }

 private:
  // What a record allows the source to send.
  struct Permission {
    std::uint64_t size = 0;
    bool has_seal = false;
    upload::Ordinal ordinal;
    bool relies_on_capture = false;

    bool operator==(const Permission&) const = default;
  };

  [[nodiscard]] const FileRecord& get_record() const;
  // The record's, once it is synced.
  [[nodiscard]] upload::Ordinal get_synced_ordinal() const;
  [[nodiscard]] bool has_recorded_proof() const;
  [[nodiscard]] bool should_derive_id() const;
  [[nodiscard]] bool is_ready_to_seal() const;
  [[nodiscard]] std::uint64_t select_hash_target() const;

  void raise_read_offset(std::uint64_t offset);
  void start_hashing();
  void hash_bytes(upload::HashingReader& reader, std::uint64_t end_offset, bool caches_bytes);
  void compare_hashes();
  void update_record();
  // Calls `handler` once the file's bytes are durable, or cannot be made so.
  void sync_file(std::function<void()> handler);
  void write_record(const Permission& permission, const Sha256State& state);
  // Returns false, and fails the source, if the reader started above `offset`.
  bool check_reachable(std::uint64_t offset);
  void fail(SourceFailure::Kind kind, Error error);
  void fail_reading(const Error& error);
  void fail_with_mismatch(std::string_view detail);
  void notify_handlers();

  SpoolContext& context_;
  std::uint64_t record_number_;
  std::shared_ptr<SpoolFile> file_;
  FileCondition condition_;
  bool needs_condition_ = false;
  bool derives_id_;
  bool is_seal_irrevocable_;
  bool has_grown_ = false;
  bool has_stored_seal_ = false;
  bool may_seal_ = true;  // As the handlers were last told.
  std::optional<SourceFailure> failure_;

  upload::HashingReader reader_;
  bool is_hashing_ = false;
  std::optional<Sha256State> unconfirmed_state_;     // From the record, until `reader_` reaches it.
  std::optional<FileVersion> proof_;                 // Under which the file has the hashed bytes.
  std::unique_ptr<upload::HashingReader> verifier_;  // Another pass over the hashed bytes.
  std::optional<FileVersion> verifier_proof_;
  bool needs_verification_ = false;  // Before any further byte is sent.
  std::uint64_t verified_size_ = 0;

  Permission synced_;
  bool is_syncing_ = false;
  std::optional<FileVersion> durable_version_;  // Of a file that is not followed.
  bool has_sync_failed_ = false;
  StateStore::SyncRequest sync_request_;

  upload::SourceDescription description_;
  upload::Ordinal ordinal_;
  upload::Ordinal committed_ordinal_;
  bool was_offered_;  // To a server, in this run or an earlier one.
  std::uint64_t read_offset_ = 0;
  std::uint64_t resume_offset_ = 0;
  std::uint64_t committed_offset_ = 0;
  std::function<void()> change_handler_;
  std::function<void()> ready_handler_;
  upload::JobScope jobs_;
};

}  // namespace haul::agent
