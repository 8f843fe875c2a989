// What the truck's other programs exchange with its agent, to submit files and to await a drain.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/tagged_codec.h"
#include "upload/protocol/labels.h"

namespace haul::control {

// A copy from another file system has this base name until it is complete. No scan observes it.
inline constexpr std::string_view kStagedFileName = ".haul-submission";

// The labels and the priority of the file that has, or is about to have, `path` in the spool.
struct Submission {
  std::uint64_t id = 0;  // Random.
  std::string path;
  // Unlike an inode number, these two survive a remount of any file system.
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  upload::Labels labels;
  std::optional<std::uint8_t> priority;
  // Of the submitted file, and not of its copy in the spool; 0 if unknown.
  std::int64_t birth_time_ns = 0;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::int64_t spool_birth_time_ns = 0;  // Of the file in the spool.

  HAUL_FIELDS(id, path, size, modification_time_ns, labels, priority, birth_time_ns, device, inode,
              spool_birth_time_ns)
  bool operator==(const Submission&) const = default;
};

// Fails if a file cannot be submitted as `path` now. The reply has the first group of fields.
struct PathQuery {
  std::string path;
  HAUL_FIELDS(path)
};

// Ends the move of a file, which has followed its durable Submission.
struct MoveResult {
  std::uint64_t id = 0;
  std::string path;
  bool is_moved = false;
  HAUL_FIELDS(id, path, is_moved)
};

// Fails if the file has left the spool unsaved. The reply has the second group.
struct SubmissionQuery {
  std::uint64_t id = 0;
  std::string path;
  HAUL_FIELDS(id, path)
};

// The first one with an id starts that drain. The reply has `drain`.
struct DrainQuery {
  std::uint64_t id = 0;  // Random.
  HAUL_FIELDS(id)
};

using LocalRequest = std::variant<PathQuery, Submission, MoveResult, SubmissionQuery, DrainQuery>;

inline constexpr std::string_view kDeletedCause = "deleted";
inline constexpr std::size_t kMaxListedPathSize = 1024;

// A result that differs in another build can only fail a drain.
inline std::uint64_t hash_unsaved_path(std::string_view path) {
  return std::hash<std::string_view>()(path.substr(0, kMaxListedPathSize));
}

struct UnsavedFile {
  std::string path;
  std::string cause;  // See "Power-off" in docs/agent.md.
  HAUL_FIELDS(path, cause)
};

// Lets the caller find an unsaved file in the drain of a restarted agent.
struct FileFingerprint {
  std::uint64_t path_hash = 0;
  std::uint32_t birth_hash = 0;    // Of the birth time; 0 for a log.
  std::uint32_t version_hash = 0;  // Of the size and the modification time.
  bool is_settled = false;         // Another version is other content.
  bool is_required = false;        // The drain fails if it leaves the spool.
  HAUL_FIELDS(path_hash, birth_hash, version_hash, is_settled, is_required)
};

// Of the files that existed at the start of a drain.
struct DrainStatus {
  bool is_scanned = false;  // Otherwise the other fields are unknown.
  std::uint64_t pending_count = 0;
  std::uint64_t blocked_count = 0;  // The rules, a quota or a pause keep them from being sent.
  std::uint64_t on_request_count = 0;
  std::vector<UnsavedFile> files;   // The first few for each cause.
  std::uint64_t deleted_count = 0;  // Of the blocked ones: they have left the spool unsaved.
  std::vector<FileFingerprint> fingerprints;  // Of the files that are still in the spool.
  bool has_all_fingerprints = false;          // Of the required files. False from release 0.3.0.
  HAUL_FIELDS(is_scanned, pending_count, blocked_count, on_request_count, files, deleted_count,
              fingerprints, has_all_fingerprints)
};

struct LocalReply {
  std::optional<ErrorCause> error_cause;
  std::string error_message;

  std::string spool_directory;  // Absolute.
  std::uint32_t user_id = 0;    // Of the agent, as is the next.
  std::uint32_t group_id = 0;

  bool is_saved = false;
  std::string blocked_by;

  DrainStatus drain;

  // They belong to the first group, and identify the spool directory. Both are 0 from release
  // 0.3.0.
  std::uint64_t spool_device = 0;
  std::uint64_t spool_inode = 0;

  HAUL_FIELDS(error_cause, error_message, spool_directory, user_id, group_id, is_saved, blocked_by,
              drain, spool_device, spool_inode)
};

}  // namespace haul::control
