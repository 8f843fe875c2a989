// Every file in the spool, and the order of their uploads.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "truck/agent/rules.h"
#include "upload/client/source.h"

namespace haul::agent {

inline constexpr std::size_t kMaxBacklogFileCount = 2'000'000;

struct Observation {
  std::string name;                            // Relative to the spool directory.
  std::optional<upload::FileVersion> version;  // Empty if no regular file has the name.
  Duration age{};  // Since the last modification; zero if the clocks do not tell.
};

// One version of a file while it is taken from the backlog. Each taking has a new ticket.
struct TakenFile {
  std::uint64_t ticket = 0;
  std::string name;
  upload::FileVersion version;
};

struct BacklogTotals {
  std::uint64_t file_count = 0;  // Without the retained files.
  std::uint64_t byte_count = 0;
  std::uint64_t settling_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t retained_count = 0;  // Saved, but their removal failed.
};

// Performs no I/O and reads no clock. Calls that name a revoked ticket are ignored.
class Backlog {
 public:
  // Files beyond `max_file_count` are skipped until a later scan, unless they have a priority.
  // `random` must outlive the backlog.
  Backlog(RuleSet rules, RandomSource& random, std::size_t max_file_count = kMaxBacklogFileCount)
      : rules_(std::move(rules)), random_(random), max_file_count_(max_file_count) {}
  Backlog(const Backlog&) = delete;
  Backlog& operator=(const Backlog&) = delete;

  void observe_file(TimePoint now, const Observation& observation);
  // Forgets the files that were not observed since the previous call. Returns whether a file was
  // skipped in that time.
  bool finish_scan();
  void expire_timers(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  // The classes that have a file to take.
  [[nodiscard]] std::vector<UploadClass> list_ready_classes() const;
  [[nodiscard]] bool has_ready_file(UploadClass upload_class) const {
    return queues_.contains(upload_class);
  }
  [[nodiscard]] std::size_t get_ready_count(UploadClass upload_class) const {
    return has_ready_file(upload_class) ? queues_.at(upload_class).size() : 0;
  }
  // The one modified first. Precondition: has_ready_file().
  TakenFile take_file(UploadClass upload_class);
  // Of taken files that changed, vanished or moved to another class since the last call.
  std::vector<std::uint64_t> take_revoked_tickets() { return std::exchange(revoked_tickets_, {}); }

  // A program still writes the file.
  void postpone_file(TimePoint now, const TakenFile& file);
  // The file becomes ready again after the returned backoff, or as soon as it changes.
  std::optional<Duration> fail_file(TimePoint now, const TakenFile& file);
  // The file is saved but cannot be removed. It is uploaded again only if its content changes.
  void retain_file(const TakenFile& file);

  [[nodiscard]] BacklogTotals get_totals() const;
  [[nodiscard]] bool has_room() const { return entries_.size() < max_file_count_; }
  [[nodiscard]] bool is_half_empty() const { return 2 * entries_.size() <= max_file_count_; }

 private:
  enum class State : std::uint8_t { kSettling, kReady, kTaken, kFailed, kRetained, kCount };

  struct Entry {
    upload::FileVersion version;
    const Rule* rule = nullptr;
    std::uint64_t ticket = 0;
    TimePoint timer = kNever;
    TimePoint deadline = kNever;  // Of the link policy.
    State state = State::kSettling;
    std::uint8_t failure_count = 0;
    bool is_overdue = false;
    bool is_observed = true;
  };
  using Entries = std::map<std::string, Entry>;

  static UploadClass get_class(const Entry& entry);
  Entries::iterator find_taken_file(const TakenFile& file);
  void add_file(TimePoint now, const Observation& observation);
  Entries::iterator erase_file(Entries::iterator file);
  // Each keeps the queues, the timers and the totals in step with the entry.
  void link_file(Entries::iterator file, State state, TimePoint timer);
  void unlink_file(Entries::iterator file);
  void set_state(Entries::iterator file, State state, TimePoint timer);

  RuleSet rules_;
  RandomSource& random_;
  std::size_t max_file_count_;
  bool has_skipped_file_ = false;
  Entries entries_;
  // By modification time and ticket.
  std::map<UploadClass, absl::btree_map<std::pair<std::int64_t, std::uint64_t>, Entries::iterator>>
      queues_;
  absl::btree_map<std::pair<TimePoint, std::uint64_t>, Entries::iterator> timers_;
  std::array<std::uint64_t, static_cast<std::size_t>(State::kCount)> state_counts_{};
  std::uint64_t byte_count_ = 0;
  std::uint64_t next_ticket_ = 1;
  std::vector<std::uint64_t> revoked_tickets_;
};

}  // namespace haul::agent
