// The index's next journal file, which is filled with zeros while the current one takes records.
#pragma once

#include "storage/append_file.h"
#include "storage/job_queue.h"

namespace haul::storage {

class SpareJournal {
 public:
  SpareJournal(JobQueue& jobs, FileSystem& file_system) : jobs_(jobs), file_system_(file_system) {}

  // Starts a file of at most `max_size` bytes if there is none, and `current` is long enough to
  // suggest further records. `next_file_number` supplies its number.
  void prepare_file(const AppendFile& current, std::uint64_t max_size,
                    std::uint64_t& next_file_number);
  // Null unless the file is ready.
  std::shared_ptr<AppendFile> take_file() { return std::exchange(file_, nullptr); }
  // Call before a journal with a higher number starts, since recovery reads them in that order.
  void discard_file();

 private:
  void remove_file(std::uint64_t number);

  JobQueue& jobs_;
  FileSystem& file_system_;
  std::shared_ptr<AppendFile> file_;
  bool is_preparing_ = false;
  bool is_discarded_ = false;  // The file that is being prepared.
  TimePoint retry_time_;
};

}  // namespace haul::storage
