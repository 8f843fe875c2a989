// Reads a history of real processes: one JSON object per operation and line, in any order.
// Each has `operation`, and `invoked_ns` and `answered_ns` from one clock. The other fields are:
//
//   upload  truck, name, sha256, size, outcome, reports (each with received_ns and offset)
//   remove  truck, name, sha256, outcome
//   get     truck, name, sha256 (null for the latest), allows_partial, outcome, returned_size,
//           matching_sha256s (the versions that begin with the returned bytes)
//   list    truck (null for all), entries (each with truck, name, sha256, size, committed_offset
//           and is_complete; the last two are null if unavailable), is_final (optional)
//   copy_loss  none; a disk may have lacked synced data during the interval
//
// `outcome` is "succeeded", "not_found" or "unknown". The hash identifies a version unless the
// records have an `upload_id`; history.h describes that and the other optional fields.
#pragma once

#include <istream>

#include "base/error.h"
#include "tools/history/history.h"

namespace haul::history {

// Fails with ErrorCause::kInvalidArgument and names the line. Blank lines are ignored.
Expected<History> parse_history(std::istream& input);

}  // namespace haul::history
