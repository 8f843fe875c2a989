// A spool directory whose blocking operations run on other threads.
#pragma once

#include <thread>

#include "os/runtime/worker_pool.h"
#include "truck/agent/io/spool_scanner.h"
#include "truck/agent/spool.h"

namespace haul::agent {

// One thread scans, checks and removes, so that its results arrive in the order of the events on
// disk. No handler runs after the destructor.
class ThreadSpool final : public Spool {
 public:
  // Handlers run on `loop`. `loop` and `readers`, which hash and read, must outlive the spool.
  ThreadSpool(runtime::EventLoop& loop, runtime::WorkerPool& readers, SpoolOptions options,
              SpoolScanner::ReportHandler report_handler);
  ~ThreadSpool() override;

  void open_file(const TakenFile& file,
                 std::function<void(Expected<std::shared_ptr<upload::Source>>)> handler) override;
  void remove_file(const TakenFile& file, std::function<void(Expected<>)> handler) override;
  // See ScanReport::request_number.
  void request_scan(std::uint64_t request_number);

 private:
  using OpenHandler = std::function<void(Expected<std::shared_ptr<upload::Source>>)>;

  void hash_file(const TakenFile& file, OpenHandler handler);
  // Each is called on the spool's thread.
  void post_result(runtime::Callback callback);
  void post_report(ScanReport report);

  runtime::EventLoop& loop_;
  runtime::WorkerPool& readers_;
  SpoolScanner::ReportHandler report_handler_;
  std::shared_ptr<void> lifetime_ = std::make_shared<bool>();
  SpoolDirectory directory_;
  runtime::EventLoop spool_loop_;
  SpoolScanner scanner_;
  std::jthread thread_;
};

}  // namespace haul::agent
