#include "os/runtime/concurrent_reads.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <span>

#include "base/error.h"

namespace haul::runtime {
namespace {

class ThreadContext {
 public:
  ThreadContext() { ::syscall(SYS_io_setup, ConcurrentReads::kMaxReadCount, &id_); }
  ThreadContext(const ThreadContext&) = delete;
  ThreadContext& operator=(const ThreadContext&) = delete;
  ~ThreadContext() { ::syscall(SYS_io_destroy, id_); }

  // After a failed setup it is 0, with which io_submit() fails.
  static aio_context_t get_id() {
    thread_local ThreadContext context;
    return context.id_;
  }

 private:
  aio_context_t id_ = 0;
};

}  // namespace

void ConcurrentReads::add_read(int descriptor, std::uint64_t offset, MutableBytes output) {
  HAUL_CHECK(requests_.size() < kMaxReadCount && running_count_ == 0);
  iocb& request = requests_.emplace_back();
  request.aio_lio_opcode = IOCB_CMD_PREAD;
  request.aio_fildes = static_cast<std::uint32_t>(descriptor);
  request.aio_buf = reinterpret_cast<std::uintptr_t>(output.data());
  request.aio_data = request.aio_nbytes = output.size();
  request.aio_offset = static_cast<std::int64_t>(offset);
}

void ConcurrentReads::start_reads() {
  if (requests_.empty()) return;
  std::array<iocb*, kMaxReadCount> pointers{};
  std::ranges::transform(requests_, pointers.begin(), [](iocb& request) { return &request; });
  running_count_ = static_cast<std::size_t>(std::max(
      ::syscall(SYS_io_submit, ThreadContext::get_id(), requests_.size(), pointers.data()), 0L));
}

bool ConcurrentReads::wait_for_reads() {
  while (running_count_ > 0) {
    std::array<io_event, kMaxReadCount> events{};
    const long count =
        TEMP_FAILURE_RETRY(::syscall(SYS_io_getevents, ThreadContext::get_id(), running_count_,
                                     running_count_, events.data(), nullptr));
    HAUL_CHECK(count >= 0);
    for (const io_event& event : std::span(events).first(static_cast<std::size_t>(count))) {
      --running_count_;
      completed_count_ += event.res == static_cast<std::int64_t>(event.data) ? 1 : 0;
    }
  }
  return completed_count_ == requests_.size();
}

}  // namespace haul::runtime
