// The agent's own copy of one generation of a log, with the header that describes it.
#pragma once

#include <mutex>
#include <optional>

#include "base/sha256.h"
#include "base/tagged_codec.h"
#include "truck/agent/core/capture_file_system.h"

namespace haul::agent {

// Why a log may have had bytes after those of its generation.
enum class GapCause : std::uint8_t { kNone, kTruncation, kAgentStop, kReboot, kOverwrite };

// A generation is the content of a log between its creation or truncation and its end. Fields are
// only appended; see base/tagged_codec.h.
struct CaptureHeader {
  std::uint64_t id = 0;      // Random.
  std::uint64_t number = 0;  // Ascends in order of appearance.
  std::string name;          // The path that the log first had.
  std::string path;          // The last one of the source in the spool.
  std::string moved_path;    // Absolute; the last one of a source that has left the spool.
  // The generation as a file. Its change time moves only when earlier bytes are replaced.
  FileStat stat;
  // Of the file that continues it: the log, or a copy. Without the fields that a remount changes.
  std::optional<FileStat> source_stat;
  std::int64_t creation_time_ns = 0;
  std::int64_t first_modification_time_ns = 0;
  // The source's bytes before this offset belong to the generation that a reboot has ended.
  std::uint64_t start_offset = 0;
  Sha256State prefix_state;
  // The bytes from this size on exist only in the source, and have `uncaptured_state`.
  std::uint64_t captured_size = 0;
  Sha256State uncaptured_state;
  std::uint64_t written_back_size = 0;  // So old that the source keeps them in a power loss.
  bool is_updated = false;              // In place, so it is uploaded only once it is complete.
  bool is_source_short = false;         // The source has only a prefix of it.
  bool is_complete = false;             // It has all bytes of its closed source, or has ended.
  bool has_ended = false;               // No file continues it.
  GapCause gap_cause = GapCause::kNone;
  bool is_gap_saved = false;
  bool has_unknown_order = false;  // It has started after the rotation of its file.
  std::uint64_t lost_size = 0;     // Of the uncaptured bytes that it had when it ended.
  // Its source has ended the previous generation by an overwrite.
  bool follows_overwrite = false;
  // It is no log, but has the first content of the log named `path`, which was updated in place.
  bool has_overwritten_bytes = false;
  // Its source is a copy outside the spool, so other content of that file starts no generation.
  bool has_outside_copy = false;
  std::uint64_t patch_count = 0;  // Shows the need of a sync even if the stat is unchanged.
  // Of the capture of its overwritten bytes, until the generation is complete; otherwise 0.
  std::uint64_t overwritten_id = 0;
  // The unread copies up to this modification time already have generations.
  std::int64_t covered_copy_time_ns = 0;
  std::uint64_t volume_id = 0;  // Of the source; 0 if unknown.
  bool fills_zeros = false;     // A write has continued the log without changing its size.

  // The name that selects its rule.
  [[nodiscard]] std::string get_log_name() const;
  [[nodiscard]] bool may_lack_bytes() const { return !is_complete || captured_size < stat.size; }

  HAUL_FIELDS(id, number, name, path, moved_path, stat, source_stat, creation_time_ns,
              first_modification_time_ns, start_offset, prefix_state, captured_size,
              uncaptured_state, written_back_size, is_updated, is_source_short, is_complete,
              has_ended, gap_cause, is_gap_saved, has_unknown_order, lost_size, follows_overwrite,
              has_overwritten_bytes, has_outside_copy, patch_count, overwritten_id,
              covered_copy_time_ns, volume_id, fills_zeros)
  bool operator==(const CaptureHeader&) const = default;
};

// Bytes that were appended to the capture `id`, or that have replaced some of its bytes.
struct CaptureWrite {
  std::uint64_t id = 0;
  std::uint64_t offset = 0;
  Buffer bytes;
  std::int64_t modification_time_ns = 0;
  std::uint64_t patch_number = 0;  // CaptureHeader::patch_count after a patch; 0 for an append.

  HAUL_FIELDS(id, offset, bytes, modification_time_ns, patch_number)
};

// Of one capture in one journal frame. A second copy of more bytes would cost more than a sync.
inline constexpr std::size_t kMaxJournaledSize = 24 * kKibibyte;
std::size_t compute_journaled_size(const std::vector<CaptureWrite>& writes);

// A frame is the SHA-256 of its payload, the payload's 32-bit size, and the payload.
Buffer encode_frame(Bytes payload);
// Empty unless `bytes` start with an intact frame.
std::optional<Bytes> decode_frame(Bytes bytes);

std::string make_capture_path(std::uint64_t id);
// The upload name of a file that accompanies the log `log_name`.
std::string make_derived_name(const std::string& log_name, std::string_view suffix);
// Blocks. Creates the directory too.
Expected<std::shared_ptr<WritableFile>> create_private_file(SpoolFileSystem& spool,
                                                            CaptureFileSystem& captures,
                                                            const std::string& path);

// The file has three slots for the header, and then the bytes. Each sync() moves to the next slot,
// so that a power loss leaves one intact. Thread-safe; the methods block.
class CaptureFile {
 public:
  static Expected<std::shared_ptr<CaptureFile>> create_file(
      const std::shared_ptr<SpoolFileSystem>& spool, CaptureFileSystem& captures,
      const CaptureHeader& header, const std::string& boot_id);
  // After another boot, it keeps only the synced bytes and those of `writes`: the appends by
  // offset, then the patches by number. Returns null if no header is intact, or after
  // erase_content().
  static Expected<std::shared_ptr<CaptureFile>> load_file(std::shared_ptr<WritableFile> file,
                                                          const std::vector<CaptureWrite>& writes,
                                                          const std::string& boot_id);

  Expected<> read_bytes(std::uint64_t offset, MutableBytes output);
  Expected<> write_bytes(std::uint64_t offset, Bytes bytes);
  // As write_bytes(), for captured bytes. It also keeps them for take_patches().
  Expected<> write_patch(std::uint64_t offset, Bytes bytes, std::uint64_t patch_number);
  // Those since the last call. Empty if they were too many, so that they need a sync().
  std::optional<std::vector<CaptureWrite>> take_patches();
  Expected<> resize(std::uint64_t size);
  // Call it after the write of the bytes that `header` counts.
  Expected<> write_header(const CaptureHeader& header);
  // Makes the last header and its bytes durable.
  Expected<> sync();
  // A later generation of the name has been saved. Durable on return.
  Expected<> mark_superseded();

  // Durably empties the file, so that no later run loads it.
  Expected<> erase_content();

  [[nodiscard]] CaptureHeader get_header() const;
  // A full disk has refused the bytes that load_file() took from `writes`. Reads get them from
  // memory, and each write or sync tries again.
  [[nodiscard]] bool needs_journal() const;
  // These are constant, as of load_file().
  [[nodiscard]] bool was_superseded() const { return was_superseded_; }
  [[nodiscard]] bool has_rebooted() const { return has_rebooted_; }

 private:
  struct Slot {
    std::uint64_t sequence = 0;
    std::uint64_t synced_size = 0;
    std::string boot_id;
    bool is_superseded = false;
    CaptureHeader header;
    bool is_erased = false;
    std::uint64_t synced_patch_count = 0;

    HAUL_FIELDS(sequence, synced_size, boot_id, is_superseded, header, is_erased,
                synced_patch_count)
  };

  Expected<> write_slot();
  Expected<> write_recovered_bytes();
  Expected<> recover_bytes(const std::vector<CaptureWrite>& writes, std::uint64_t file_size);
  void recover_patches(const std::vector<CaptureWrite>& writes);

  std::shared_ptr<WritableFile> file_;
  std::shared_ptr<SpoolFileSystem> unsynced_spool_;  // Until the directory entry is durable.
  bool was_superseded_ = false;
  bool has_rebooted_ = false;
  bool has_sync_failed_ = false;
  mutable std::mutex unwritten_mutex_;
  std::uint64_t unwritten_offset_ = 0;  // Constant after load_file().
  Buffer unwritten_bytes_;
  std::mutex sync_mutex_;
  mutable std::mutex slot_mutex_;
  Slot slot_;
  std::optional<std::vector<CaptureWrite>> patches_{std::in_place};  // Under `slot_mutex_`.
};

}  // namespace haul::agent
