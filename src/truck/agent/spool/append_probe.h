// Tells an append to a closed file from an overwrite, for the drains and requests that await its
// content. See journal/waiter-identities.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/sha256.h"
#include "truck/agent/spool/backlog.h"
#include "truck/agent/spool/spool_context.h"

namespace haul::agent {

// Hashes the most recently modified files, and again after each change. Works in rounds, each of
// which is one job.
class AppendProbe {
 public:
  // `context` must outlive the probe.
  explicit AppendProbe(const SpoolContext& context)
      : context_(context), jobs_(context.jobs.make_unlimited_executor()) {}

  // Adds a file to the next round.
  void add_file(const std::string& path, const QueuedFile& file);
  // Forgets the files that were not added. Starts no round while another runs.
  void start_round();

  // The result is valid until the next round starts or ends.
  [[nodiscard]] control::FileGrowth find_growth(const std::string& path,
                                                const FileStat& stat) const;

 private:
  struct HashedFile {
    FileStat stat;
    Sha256State hash_state;
    // Each is a prefix of the next. The last has `stat`. Empty if the file is unreadable.
    std::vector<control::ContentVersion> versions;
  };
  using HashedFiles = std::map<std::string, HashedFile>;

  // Blocks. Leaves `hashed` unchanged if the file changes meanwhile.
  static Expected<> hash_file(SpoolFile& file, HashedFile& hashed);

  const SpoolContext& context_;
  std::multimap<TimePoint, std::pair<std::string, FileStat>> added_files_;  // By modification time.
  HashedFiles hashed_files_;
  bool is_running_ = false;
  upload::JobScope jobs_;
};

}  // namespace haul::agent
