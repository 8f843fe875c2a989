// The names of the backups that a clean stop makes of deleted logs without a capture, and of those
// of release 0.2: "engine.log.RECORD-INODE-N.deleted".
#pragma once

#include "truck/agent/state/state.h"

namespace haul::agent {

// An incomplete backup is the remainder of an interrupted copy. It never continues a record.
enum class BackupKind : std::uint8_t { kComplete, kIncomplete };

// The base name of a backup until a scan restores it. `suffix` is ".N-N-N.deleted".
std::string make_hidden_backup_name(std::string_view log_name, std::string_view suffix,
                                    BackupKind kind);
std::string get_restored_name(const std::string& hidden_name);
// The temporary base name for a copy of the backup at `hidden_path`.
std::string make_incomplete_backup_name(const std::string& hidden_path);

bool has_backup_suffix(std::string_view path);
// The name of the log of a restored backup, unless that was too long; any other `path` itself.
std::string remove_backup_affixes(const std::string& path);
// Whether `path` is a restored, complete backup of the log of `record`.
bool is_backup_path(std::string_view path, const FileRecord& record);

}  // namespace haul::agent
