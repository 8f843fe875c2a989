// Copies one generation of a log into its capture, and decides when that generation ends. See
// journal/log-capture.md.
#pragma once

#include <limits>
#include <tuple>
#include <utility>
#include <vector>

#include "truck/agent/capture/generation_file.h"
#include "truck/agent/core/file_version.h"

namespace haul::agent {

// What a job needs of the agent's configuration.
struct CaptureSettings {
  std::shared_ptr<SpoolFileSystem> spool;
  std::shared_ptr<CaptureFileSystem> captures;
  std::string boot_id;
  std::uint64_t volume_id = 0;  // Of the spool whose captures were loaded.
  std::uint64_t min_free_bytes = 0;
  bool detects_writers = true;
  std::uint64_t expendable_bytes = 0;
  CopyFinder find_copies;
};

struct ReadRequest {
  bool is_poll = false;  // It also checks the path, and searches further in preallocated zeros.
  bool was_written = false;
  bool may_have_hidden_write = false;  // One within the same timestamp leaves the stat unchanged.
  bool may_capture = true;
  bool probes_writers = false;
  // With `probes_writers`: the source counts as finished if it is closed and has this version.
  std::optional<FileVersion> settled_version;
  std::string other_path;  // At which the source was seen.
  std::uint64_t written_back_size = 0;
  bool may_scan_growing_log = false;
  bool may_scan_updated_log = false;
  bool is_idle = false;  // Its modification time has not moved for as long as a writeback takes.
  bool starts_reread = false;  // Of the whole source, without a budget.
  std::uint64_t spare_id = 0;  // Random, for a capture of overwritten bytes.
};

struct GenerationState {
  CaptureHeader header;
  std::shared_ptr<CaptureFile> capture;  // Null while it cannot be created.
  std::shared_ptr<SpoolFile> source;     // Null unless a file continues the generation.
  FileVersion version;                   // Of the source.
  bool is_in_spool = false;
  bool is_deleted = false;
  bool has_link = false;   // ReadRequest::other_path leads to the source too.
  bool is_closed = false;  // False unless the last poll has probed its writers.
  bool is_behind = false;  // The last job stopped before the end of the source.
  // The header is complete, and every byte was compared while the source had `version`.
  bool is_verified = false;
  std::optional<Error> error;
  // The former source, if the last job has found that it holds other content.
  std::shared_ptr<SpoolFile> released_file;
  bool is_overwritten = false;       // That content has replaced the bytes without a truncation.
  std::uint64_t unscanned_size = 0;  // Captured, and not compared since the last modification.
  bool suspects_update = false;      // The log is not known only to grow.
  std::uint64_t scanned_size = 0;    // In the last job.
  bool is_rereading = false;
};

struct Comparison {
  enum class Kind : std::uint8_t {
    kDifferent,
    kPrefix,     // The file has the first bytes of the generation, and then at most zeros.
    kExtension,  // It starts with all of them.
    // It has all captured bytes and the first block, but ends among the uncaptured ones.
    kPartial,
  };

  Kind kind = Kind::kDifferent;
  std::uint64_t common_size = 0;
  LogSource source;
};

// The modification time, the size and the log of a copy that has become a generation.
using TakenCopy = std::tuple<std::int64_t, std::uint64_t, std::string>;
using TakenCopies = std::shared_ptr<const std::set<TakenCopy>>;

struct CopyScope {
  // A later generation of the same log, which the agent has read.
  struct Successor {
    std::int64_t first_modification_time_ns = 0;
    std::shared_ptr<GenerationFile> file;
    std::shared_ptr<SpoolFile> source;  // Null unless a file continues it.
  };

  std::set<std::string> log_names;  // Of all generations.
  std::vector<Successor> successors;
  FileStat source_stat;  // Of the log itself, if a rotation has moved it among the copies.
  std::shared_ptr<CopyListing> listing = std::make_shared<CopyListing>();
  TakenCopies taken_copies;  // May be null.
};

bool is_zero(Bytes bytes);
Expected<Sha256State> hash_range(const LogSource& source, std::uint64_t offset,
                                 std::uint64_t end_offset);

// The methods block, and run in one job at a time.
class LogReader {
 public:
  // Without a capture in `state`, the first read_log() opens the source unless that is set.
  LogReader(GenerationState state, std::shared_ptr<GenerationFile> file);

  [[nodiscard]] const GenerationState& get_state() const { return state_; }
  void read_log(const CaptureSettings& settings, const ReadRequest& request);

  // These five need a generation without a source.
  Expected<Comparison> compare_file(const CaptureSettings& settings,
                                    const std::shared_ptr<SpoolFile>& file);
  // A file that is not `is_original` is a copy, so the log itself may have had further bytes.
  Expected<> attach_source(const Comparison& comparison, const std::string& path, bool is_original);
  // Unless a copy outside the spool has all of its bytes and more, and becomes its source.
  void end_generation(const CaptureSettings& settings, const CopyScope& scope);
  // Returns the generation's own copy outside the spool. Each later one becomes a generation for
  // take_unread_generations().
  std::optional<Comparison> search_outside_copies(const CaptureSettings& settings,
                                                  const CopyScope& scope);
  // Whether a copy outside the spool continues the generation otherwise than `log` does.
  bool has_divergent_copy(const CaptureSettings& settings, const CopyScope& scope, SpoolFile& log);
  // Each copy that is dated after the generation, and is no prefix of any of `known_files`, becomes
  // a generation for take_unread_generations().
  void add_unknown_copies(const CaptureSettings& settings, const CopyScope& scope,
                          const std::vector<std::shared_ptr<SpoolFile>>& known_files);
  // For a source that has left the spool, after further files were renamed from the log's name.
  void add_missed_generations(const CaptureSettings& settings, const CopyScope& scope);

  // The source starts another generation, or else it may continue this one later.
  void release_source();
  void detach_source();
  void mark_gap_saved();
  // Once the generation is complete: the bytes that its updates have replaced, if any. Does not
  // block.
  std::shared_ptr<CaptureFile> take_overwritten_capture();
  // Does not block.
  std::vector<GenerationState> take_unread_generations() {
    return std::exchange(unread_generations_, {});
  }
  // Before the first job: the capture of CaptureHeader::overwritten_id.
  void set_overwritten_capture(std::shared_ptr<CaptureFile> capture) {
    overwritten_capture_ = std::move(capture);
  }
  // Why a generation that was loaded may lack bytes.
  [[nodiscard]] GapCause get_interruption_cause() const;

 private:
  struct CaptureSpace {
    std::uint64_t usable_bytes = 0;
    bool is_exhausted = false;  // The captures of logs in the spool give their space back.
    bool is_disk_writable = false;
  };

  static constexpr std::uint64_t kSampleSize = 4 * kKibibyte;

  static tl::unexpected<Error> make_truncation_error() {
    return make_error(ErrorCause::kCancelled, "the log was truncated");
  }

  Expected<> open_source(const CaptureSettings& settings, const ReadRequest& request);
  Expected<> find_path(SpoolFileSystem& spool, const std::string& other_path);
  void attach_outside_copy(const CaptureSettings& settings, const CopyScope& scope);
  void add_unread_generation(const OutsideCopy& copy, const CopyScope& scope);
  Expected<> update_content(const CaptureSettings& settings, const ReadRequest& request);
  [[nodiscard]] CaptureSpace read_capture_space() const;
  // Returns the number of bytes that may still be captured.
  Expected<std::uint64_t> adapt_to_space(const CaptureSettings& settings, bool may_capture);
  Expected<std::uint64_t> find_written_size(std::uint64_t source_size, bool searches_far);
  // It may miss one that is shorter than a few blocks.
  [[nodiscard]] bool has_hole(std::uint64_t offset, std::uint64_t end_offset) const;
  // Reads about `max_zero_count` zeros from `offset` on, and returns the offset after them.
  Expected<std::uint64_t> search_zeros(std::uint64_t offset, std::uint64_t source_size,
                                       std::uint64_t max_zero_count);
  [[nodiscard]] bool is_source_at(const std::string& path) const;
  Expected<> append_bytes(std::uint64_t size, std::uint64_t usable_bytes, bool is_limited);
  Expected<> read_samples();
  // Compares every byte with the source, and leaves `captured_size` bytes in the capture.
  Expected<> compare_all_bytes(std::uint64_t captured_size);
  void mark_complete();
  Expected<> verify_source(const CaptureSettings& settings, std::uint64_t usable_bytes);
  void store_header();

  Expected<> check_samples();
  bool has_unchanged_middle();
  Expected<> scan_for_updates(const ReadRequest& request);
  // The only function that replaces captured bytes. It either preserves them, or ends the
  // generation.
  Expected<> patch_bytes(std::uint64_t offset, Bytes bytes);
  bool has_other_content();
  // Makes a durable copy of the capture up to `end_offset`.
  Expected<> preserve_bytes(std::uint64_t end_offset);
  // Adds those of `old_bytes` that `new_bytes` replace, wherever that copy has a zero. Durable.
  Expected<> fill_preserved_zeros(std::uint64_t offset, Bytes old_bytes, Bytes new_bytes);
  void begin_update();

  GenerationState state_;
  CaptureHeader& header_ = state_.header;
  CaptureHeader stored_header_;
  std::shared_ptr<GenerationFile> file_;
  CaptureSettings settings_;  // Both are those of the last job.
  std::uint64_t spare_id_ = 0;
  std::shared_ptr<CaptureFile> overwritten_capture_;
  std::vector<GenerationState> unread_generations_;
  LogSource source_;
  Buffer head_;  // The first and the last bytes of the generation.
  Buffer tail_;
  bool is_new_ = false;  // No read_log() has succeeded.
  // A writer with a mapping may change a page again, which leaves the modification time.
  bool may_have_dirty_pages_ = true;
  bool is_preallocated_ = false;
  std::uint64_t nonzero_end_ = 0;            // Of the last nonzero byte that a search has found.
  std::uint64_t search_offset_ = 0;          // Where the next poll searches the preallocated zeros.
  std::uint64_t scan_offset_ = 0;            // Where scan_for_updates() continues; it wraps around.
  std::optional<std::uint64_t> reread_end_;  // Empty until the reread has found the written size.
  bool has_space_ = true;                    // On the disk, at the last read.
  unsigned remaining_backoff_count_ = 0;     // Of polls after a failed write.
};

}  // namespace haul::agent
