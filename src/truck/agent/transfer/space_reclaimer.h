// Measures the spool's free space, and deletes expendable files to keep its minimum or at
// their maximum age.
#pragma once

#include "truck/agent/transfer/dispatcher.h"

namespace haul::agent {

// The arguments of its constructor must outlive it.
class SpaceReclaimer {
 public:
  SpaceReclaimer(SpoolContext& context, Backlog& backlog, Dispatcher& dispatcher)
      : context_(context), backlog_(backlog), dispatcher_(dispatcher) {}

  // Call it about once a second.
  void check_space();
  // Likewise. `run_time` is summed over all runs.
  void drop_expired_files(Duration run_time);
  // No file is deleted before the first call, since an older one may be unknown.
  void handle_scan_end();
  [[nodiscard]] const SpoolSpace& get_space() const { return space_; }

 private:
  struct Candidate {
    std::string path;
    FileStat stat;
    Transfer* transfer = nullptr;  // Valid until the dispatcher next changes.
    bool is_optional = false;
  };
  // By the discovery time, or the modification time without one, and then by the latter, path and
  // inode.
  using CandidateKey = std::tuple<std::int64_t, std::int64_t, std::string, std::uint64_t>;
  // What the removal of each of the oldest candidates frees; empty if it must stay.
  using Gains = std::map<CandidateKey, std::optional<std::uint64_t>>;

  [[nodiscard]] bool is_expendable(const std::string& name, const std::string& path) const;
  [[nodiscard]] std::map<CandidateKey, Candidate> list_oldest_files() const;
  [[nodiscard]] std::map<CandidateKey, Candidate> list_oldest_files(
      const std::function<bool(const Candidate&, const QueuedFile&)>& is_selected) const;
  void measure_oldest_files(std::uint64_t byte_count);
  void drop_oldest_files(const Gains& gains);
  void drop_file(const Candidate& file, std::string_view setting);
  void record_drop(const std::string& path, std::uint64_t size, std::string_view setting);

  SpoolContext& context_;
  Backlog& backlog_;
  Dispatcher& dispatcher_;
  SpoolSpace space_;
  TimePoint next_expiry_time_;
  bool is_measuring_ = false;
  bool has_scanned_spool_ = false;
  std::map<std::string, Remover::Request> removals_;
  std::set<std::string> skipped_paths_;  // Their removal has failed since the last scan.
  upload::JobScope jobs_{context_.jobs.make_unlimited_executor()};
};

}  // namespace haul::agent
