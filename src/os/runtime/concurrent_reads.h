// Reads of O_DIRECT files that share one system call and one wake-up, through Linux's native
// asynchronous I/O.
#pragma once

#include <linux/aio_abi.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace haul::runtime {

// Use it on one thread, with one object at a time.
class ConcurrentReads {
 public:
  static constexpr std::size_t kMaxReadCount = 32;

  ConcurrentReads() = default;
  ConcurrentReads(const ConcurrentReads&) = delete;
  ConcurrentReads& operator=(const ConcurrentReads&) = delete;
  ~ConcurrentReads() { wait_for_reads(); }

  // `descriptor` must stay open until start_reads(), and `output` valid until wait_for_reads().
  void add_read(int descriptor, std::uint64_t offset, MutableBytes output);
  void start_reads();
  // Returns true if every read has filled its output. Otherwise a plain read tells the cause, or
  // succeeds where the kernel refuses asynchronous I/O.
  bool wait_for_reads();

 private:
  std::vector<iocb> requests_;
  std::size_t running_count_ = 0;
  std::size_t completed_count_ = 0;
};

}  // namespace haul::runtime
