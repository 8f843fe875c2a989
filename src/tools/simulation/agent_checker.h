// Checks what one agent seals and deletes against what its spool has held.
#pragma once

#include "tools/simulation/log_checker.h"
#include "tools/simulation/simulated_server.h"
#include "tools/simulation/simulated_spool.h"
#include "upload/client/client.h"

namespace haul::simulation {

// Learns of attempts from the requests that reach a server, and records them in the history.
class AgentChecker final : public StreamObserver {
 public:
  AgentChecker(World& world, const SimulatedSpool& spool, LogChecker& log_checker,
               std::string truck)
      : world_(world), spool_(spool), log_checker_(log_checker), truck_(std::move(truck)) {}

  void handle_open(const ingest::OpenRequest& open) override;
  void handle_seal(const CommitReport& attempt, const upload::Seal& seal) override;
  void handle_completion(const CommitReport& report) override;
  void handle_fork(const upload::VersionKey& key) override;
  void handle_event(const upload::UploadEvent& event);
  void check_deletion(const std::string& path, const SpoolInode& inode);

  // Without its state, an agent may save a file twice that has appeared until `end`.
  void allow_repeated_completions(TimePoint end) {
    repetition_end_ = std::max(repetition_end_, end);
  }
  // With an old state, it may also send two contents under the upload id of an existing file.
  void allow_forks() { allow_repeated_completions(fork_end_ = world_.get_time()); }
  // In the order in which they were first opened.
  [[nodiscard]] const std::vector<upload::VersionKey>& get_keys() const { return keys_; }

 private:
  struct Attempt {
    std::size_t history_index = 0;
    std::vector<const FileInstance*> instances;  // Each that it can belong to.
    std::optional<upload::Seal> seal;
    bool is_complete = false;
    std::int64_t modification_time_ns = 0;               // Of a gap record.
    std::map<const FileInstance*, LogRange> log_ranges;  // Of the sealed bytes.
  };
  using AttemptKey = std::pair<upload::Ordinal, upload::VersionKey>;

  void add_attempt(const ingest::OpenRequest& open);
  // Whether `instance` has had the sealed `bytes`.
  bool match_seal(const FileInstance& instance, const upload::VersionKey& key, Bytes bytes,
                  Attempt& attempt) const;
  [[nodiscard]] bool may_fork(const upload::VersionKey& key) const;

  World& world_;
  const SimulatedSpool& spool_;
  LogChecker& log_checker_;
  std::string truck_;
  std::map<AttemptKey, Attempt> attempts_;
  std::vector<upload::VersionKey> keys_;
  std::set<upload::VersionKey> forked_keys_;
  TimePoint repetition_end_ = TimePoint::min();
  TimePoint fork_end_ = TimePoint::min();
};

}  // namespace haul::simulation
