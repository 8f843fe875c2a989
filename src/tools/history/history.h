// What the clients of an ingest tier asked and were told. It holds nothing of the servers' state.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace haul::history {

// All times of one history come from one clock.
struct Interval {
  TimePoint invoked_at;
  TimePoint answered_at = kNever;
};

// One byte stream under one name. Ids and hashes are opaque text.
struct Version {
  std::string truck;
  std::string name;
  std::string upload_id;
  auto operator<=>(const Version&) const = default;
};

// The versions of one name that have each given field.
struct Selector {
  std::string truck;
  std::string name;
  std::optional<std::string> sha256;
  std::optional<std::string> upload_id;
};

enum class Outcome : std::uint8_t {
  kSucceeded,
  kNotFound,
  kUnknown,  // Unavailable, timed out or killed: it may still take effect at any later time.
};

// The offset of an `opened` or `committed` event.
struct OffsetReport {
  TimePoint received_at;
  std::uint64_t offset = 0;
  bool is_resume_offset = false;  // After a CopyLoss it may be below an earlier report.
};

// One attempt. Its interval ends when the sender learns the outcome, gives up or dies. An agent's
// begins when the file appears in the spool.
struct Upload {
  Interval interval;
  Version version;
  std::uint64_t size = 0;  // An upper bound while `sha256` is empty.
  std::string sha256;      // Empty if the sender never knew it.
  Outcome outcome = Outcome::kUnknown;
  std::vector<OffsetReport> reports;  // In the order received.
  // Only for an agent's upload: it rises with each file that appears in the spool. 0 if unknown.
  std::optional<std::uint64_t> instance_number;
  bool may_complete = true;      // False if no server has received its Seal.
  TimePoint sealed_at = kNever;  // Only for an agent's upload: when a server first received that.
};

struct Remove {
  Interval interval;
  Selector selector;
  Outcome outcome = Outcome::kUnknown;
  // The server itself reported the failure, so it cannot affect an upload that begins afterwards.
  bool is_refused = false;
};

struct Get {
  Interval interval;
  Selector selector;
  bool allows_partial = false;
  Outcome outcome = Outcome::kUnknown;
  std::uint64_t returned_size = 0;
  // Each version of this name whose content begins with the returned bytes.
  std::vector<std::string> matching_upload_ids;
};

struct ListEntry {
  Version version;
  std::optional<std::uint64_t> size;              // An unsealed version has none.
  std::optional<std::uint64_t> committed_offset;  // Empty if it is unavailable.
  bool is_complete = false;
  // Only without `committed_offset`: the version is incomplete, and no replica has more bytes.
  std::optional<std::uint64_t> max_offset;
};

// Only answered lists are recorded.
struct List {
  Interval interval;
  std::optional<std::string> truck;
  std::vector<ListEntry> entries;
  bool is_final = false;  // All faults have ended, so no complete version may be unavailable.
};

// A replica may lack bytes that it had synced: a fault has damaged its disk, it has evicted
// them, or two replicas are down. An upload can then open below its committed offset, so that the
// truck sends them again.
struct CopyLoss {
  Interval interval;
  std::optional<Version> version;  // Empty for all.
};

struct History {
  std::vector<Upload> uploads;
  std::vector<Remove> removes;
  std::vector<Get> gets;
  std::vector<List> lists;
  std::vector<CopyLoss> copy_losses;
};

}  // namespace haul::history
