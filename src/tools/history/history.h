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

// One content under one name. `sha256` is hexadecimal.
struct Version {
  std::string truck;
  std::string name;
  std::string sha256;
  auto operator<=>(const Version&) const = default;
};

enum class Outcome : std::uint8_t {
  kSucceeded,
  kNotFound,
  kUnknown,  // Unavailable, timed out or killed: it may still take effect at any later time.
};

// The committed offset of an `opened` or `committed` event.
struct OffsetReport {
  TimePoint received_at;
  std::uint64_t offset = 0;
};

struct Upload {
  Interval interval;
  Version version;
  std::uint64_t size = 0;
  Outcome outcome = Outcome::kUnknown;
  std::vector<OffsetReport> reports;  // In the order received.
};

struct Remove {
  Interval interval;
  Version version;
  Outcome outcome = Outcome::kUnknown;
};

struct Get {
  Interval interval;
  std::string truck;
  std::string name;
  std::optional<std::string> sha256;
  bool allows_partial = false;
  Outcome outcome = Outcome::kUnknown;
  std::uint64_t returned_size = 0;
  // The SHA-256 of each version of this name whose content begins with the returned bytes.
  std::vector<std::string> matching_sha256s;
};

struct ListEntry {
  Version version;
  std::uint64_t size = 0;
  std::uint64_t committed_offset = 0;
  bool is_complete = false;
};

// Only answered lists are recorded.
struct List {
  Interval interval;
  std::optional<std::string> truck;
  std::vector<ListEntry> entries;
};

struct History {
  std::vector<Upload> uploads;
  std::vector<Remove> removes;
  std::vector<Get> gets;
  std::vector<List> lists;
};

}  // namespace haul::history
