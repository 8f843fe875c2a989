// The files of the spool whose upload has not started, and their order.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <functional>
#include <map>

#include "truck/agent/core/rules.h"
#include "truck/agent/core/spool_file_system.h"

namespace haul::agent {

// A larger file is sent only while no smaller one of its priority can be.
inline constexpr std::uint64_t kBulkFileSize = 256 * kMebibyte;

struct QueuedFile {
  FileStat stat;
  const Rule* rule = nullptr;
  TimePoint observation_time;   // The file had `stat` no later than this.
  TimePoint modification_time;  // An estimate on the monotonic clock.
  Duration settle_time{};
  TimePoint deadline = kNever;  // Of the link policy.
  std::uint64_t volume_id = 0;  // See control::SpoolFileView.
  // Replaces an implausible date in the order of deletions; see find_discovery_time_ns().
  std::int64_t discovery_time_ns = 0;
  std::int64_t source_birth_time_ns = 0;  // Of the file that a submission has copied, or 0.
  std::uint8_t failure_count = 0;
  bool is_temporary = false;  // See SpoolPolicy::temporary_patterns.
  bool is_original = false;   // It is known not to be the copy of a followed file.
  bool is_requested = false;

  [[nodiscard]] bool is_held() const { return rule->is_on_request && !is_requested; }
  // A drain does not fail if it is deleted.
  [[nodiscard]] bool is_optional() const { return is_held() || is_temporary; }
  [[nodiscard]] UploadClass get_class(TimePoint now) const {
    if (is_requested)
      return {kMaxPriority, LinkPolicy::kAny,
              rule->upload_class.priority < kMaxPriority || rule->upload_class.is_raised};
    return {rule->upload_class.priority,
            now < deadline ? rule->upload_class.link_policy : LinkPolicy::kAny,
            rule->upload_class.is_raised};
  }
  [[nodiscard]] std::int64_t get_order_time_ns() const {
    return discovery_time_ns != 0 ? discovery_time_ns : stat.modification_time_ns;
  }
  [[nodiscard]] bool is_bulk() const { return stat.size > kBulkFileSize; }
  // Since 1970; 0 if unknown.
  [[nodiscard]] std::int64_t find_recording_start_ns() const;
};

// When the file has settled.
TimePoint compute_ready_time(const QueuedFile& file);

enum class FileState : std::uint8_t {
  kSettling,
  kTemporary,  // Settling under a temporary name, which its writer will probably change.
  kReady,
  kFailed,
  kRetained,  // Saved, but its removal failed.
  kHeld,      // Waits for a request.
  kCount,
};

struct QueueKey {
  UploadClass upload_class;
  bool is_bulk = false;

  bool operator<(const QueueKey& other) const {
    return std::tie(upload_class, is_bulk) < std::tie(other.upload_class, other.is_bulk);
  }
};

// Performs no I/O and reads no clock.
class Backlog {
 public:
  struct Entry {
    [[no_unique_address]] QueuedFile file;  // The flags below fill its padding.
    FileState state = FileState::kSettling;
    UploadClass upload_class;
    bool is_observed = true;
    TimePoint timer = kNever;
  };
  using Entries = std::map<std::string, Entry>;

  Backlog() = default;
  Backlog(const Backlog&) = delete;
  Backlog& operator=(const Backlog&) = delete;

  // Adds or replaces an entry, which becomes ready at `ready_time`.
  void put_file(const std::string& path, const QueuedFile& file, FileState state,
                TimePoint ready_time);
  void erase_file(const std::string& path);
  void mark_observed(const std::string& path) { entries_.at(path).is_observed = true; }
  // Forgets the files that were neither put nor marked since the previous call.
  void erase_unobserved_files();
  void expire_timers(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  // The queues that have a file, highest priority first.
  [[nodiscard]] std::vector<QueueKey> list_queues() const;
  [[nodiscard]] std::size_t get_ready_count(QueueKey key) const {
    return queues_.contains(key) ? queues_.at(key).size() : 0;
  }
  // Of the files with the fewest failures, removes the one modified first, or else last.
  // Precondition: the queue has a file.
  std::pair<std::string, QueuedFile> take_file(QueueKey key, bool takes_newest);

  [[nodiscard]] const Entry* find_entry(const std::string& path) const;
  [[nodiscard]] const Entries& get_entries() const { return entries_; }
  [[nodiscard]] std::uint64_t get_file_count(FileState state) const {
    return state_counts_.at(static_cast<std::size_t>(state));
  }
  // Without the temporary, retained and held files.
  [[nodiscard]] std::uint64_t get_unsaved_bytes() const { return unsaved_bytes_; }
  [[nodiscard]] std::uint64_t get_ready_bytes() const { return ready_bytes_; }

 private:
  // By failure count, modification time and path. A failure count alone is a valid key.
  struct QueueOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(Entries::iterator left, Entries::iterator right) const;
    bool operator()(Entries::iterator left, unsigned right) const {
      return left->second.file.failure_count < right;
    }
    bool operator()(unsigned left, Entries::iterator right) const {
      return left < right->second.file.failure_count;
    }
  };

  struct TimerOrder {
    bool operator()(Entries::iterator left, Entries::iterator right) const {
      return std::tie(left->second.timer, left->first) <
             std::tie(right->second.timer, right->first);
    }
  };

  // Each keeps the queues, the timers and the totals in step with the entry.
  void link_entry(Entries::iterator position);
  void unlink_entry(Entries::iterator position);

  Entries entries_;
  std::map<QueueKey, absl::btree_set<Entries::iterator, QueueOrder>> queues_;
  absl::btree_set<Entries::iterator, TimerOrder> timers_;
  std::array<std::uint64_t, static_cast<std::size_t>(FileState::kCount)> state_counts_{};
  std::uint64_t unsaved_bytes_ = 0;
  std::uint64_t ready_bytes_ = 0;
};

}  // namespace haul::agent
