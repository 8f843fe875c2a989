// One replica's disk: records, copies and metadata. It calls no other layer, and decides nothing
// about versions; server/cluster does, also for a single server. See docs/storage.md.
#pragma once

#include <map>
#include "base/disk.h"
#include "base/random.h"
#include "base/task.h"
#include "server/storage/copy_store.h"
#include "server/storage/metadata_store.h"
#include "server/storage/record_store.h"
#include "server/storage/statistics.h"
#include "server/storage/store_config.h"

namespace haul::storage {

// Sans-I/O and single-threaded. Callbacks run inside process(), and may call the store.
class Store : public Task, public RecordStore, public CopyStore, public MetadataStore {
 public:
  // Returns the Unix time in seconds. It is read at each use, since the clock may be set.
  using WallClock = std::function<std::int64_t(TimePoint now)>;
  // Returns CLOCK_MONOTONIC_RAW, which NTP does not slew. Without one, `now` is used.
  using RawClock = std::function<Duration(TimePoint now)>;

  // Blocks while it recovers the directory, migrates it from format 1, or formats an empty one.
  // Fails with kDamaged if the index is, and with kUnsupportedVersion for a later format. `disk`
  // must outlive the store.
  static Expected<std::unique_ptr<Store>> open(const StoreConfig& config, Disk& disk,
                                               RandomSource& random, TimePoint now,
                                               WallClock wall_clock, RawClock raw_clock = nullptr);
  // For virtual time: the wall clock is `unix_seconds` at `now`, and is never set.
  static Expected<std::unique_ptr<Store>> open(const StoreConfig& config, Disk& disk,
                                               RandomSource& random, TimePoint now,
                                               std::int64_t unix_seconds);
  virtual void reload_config(const StoreConfig& config) = 0;

  // Random at formatting, so it changes when the disk is wiped, but not when a copy is restored.
  [[nodiscard]] virtual std::uint64_t get_store_id() const = 0;
  [[nodiscard]] virtual std::int64_t get_unix_seconds() const = 0;
  // Further appends get the wall clock's date, clamped to this range.
  virtual void limit_append_unix_seconds(std::int64_t min_seconds, std::int64_t max_seconds) = 0;
  [[nodiscard]] virtual StorageStatistics get_statistics() const = 0;
  // It has no record of any kind: no upload, tombstone, reservation, policy or catalog root.
  [[nodiscard]] virtual bool is_empty() const = 0;
  // The bytes of each truck that has more than `threshold_bytes`.
  [[nodiscard]] virtual std::map<std::string, std::uint64_t> list_large_trucks(
      std::uint64_t threshold_bytes) const = 0;
  // An upload was refused lately for lack of space, or for the quota of `truck`.
  [[nodiscard]] virtual bool needs_space(const std::string& truck) const = 0;
  // For a graceful stop. Otherwise a restart loses up to a minute of each version's age.
  virtual void save_uptime() = 0;
  // False while received bytes or changes are not yet durable; for a graceful stop.
  [[nodiscard]] virtual bool is_idle() const = 0;
};

}  // namespace haul::storage
