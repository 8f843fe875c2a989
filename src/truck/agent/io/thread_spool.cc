#include "truck/agent/io/thread_spool.h"

#include "os/runtime/thread_attributes.h"
#include "truck/source/file_source.h"

namespace haul::agent {

ThreadSpool::ThreadSpool(runtime::EventLoop& loop, runtime::WorkerPool& readers,
                         SpoolOptions options, SpoolScanner::ReportHandler report_handler)
    : loop_(loop),
      readers_(readers),
      report_handler_(std::move(report_handler)),
      directory_(std::move(options)),
      scanner_(spool_loop_, directory_,
               [this](ScanReport report) { post_report(std::move(report)); }),
      thread_([this] {
        runtime::set_thread_name("haul-spool");
        const auto timer =
            spool_loop_.add_timer(1s, [this](TimePoint) { directory_.delete_quarantines(); });
        spool_loop_.run();
        directory_.delete_quarantines();
      }) {}

// Posted, so that the removals of saved files come first.
ThreadSpool::~ThreadSpool() {
  spool_loop_.post([this] { spool_loop_.stop(); });
}

void ThreadSpool::open_file(const TakenFile& file, OpenHandler handler) {
  spool_loop_.post([this, file, handler = std::move(handler)] {
    const Expected<> result = directory_.check_ready(file);
    if (result || !result.error().is_temporary()) {
      // Even a file whose writers are unknown is uploaded; only its removal needs the certainty.
      return post_result([this, file, handler] { hash_file(file, handler); });
    }
    post_report({.observations = {directory_.observe_file(file.name)}});
    post_result([handler, result] { handler(make_unexpected(result.error())); });
  });
}

void ThreadSpool::hash_file(const TakenFile& file, OpenHandler handler) {
  upload::open_file_source(
      {file.name, file.name, directory_.get_options().directory},
      [&loop = loop_, &readers = readers_](auto work, auto completion) {
        readers.submit(loop, std::move(work), std::move(completion));
      },
      [lifetime = std::weak_ptr(lifetime_), version = file.version,
       handler = std::move(handler)](const Expected<upload::OpenedFile>& opened) {
        if (lifetime.expired()) return;
        if (opened && opened->version == version) return handler(opened->source);
        if (opened || opened.error().cause == ErrorCause::kNotFound) {
          return handler(make_error(ErrorCause::kUnavailable, "it changed"));
        }
        handler(make_unexpected(opened.error()));
      });
}

void ThreadSpool::remove_file(const TakenFile& file, std::function<void(Expected<>)> handler) {
  spool_loop_.post([this, file, handler = std::move(handler)] {
    const Expected<> result = directory_.remove_file(file);
    post_result([this, handler, result, observation = directory_.observe_file(file.name)] {
      handler(result);
      report_handler_({.observations = {observation}});
    });
  });
}

void ThreadSpool::request_scan(std::uint64_t request_number) {
  spool_loop_.post([this, request_number] { scanner_.request_scan(request_number); });
}

void ThreadSpool::post_result(runtime::Callback callback) {
  loop_.post([lifetime = std::weak_ptr(lifetime_), callback = std::move(callback)]() mutable {
    if (!lifetime.expired()) callback();
  });
}

void ThreadSpool::post_report(ScanReport report) {
  post_result([this, report = std::move(report)]() mutable { report_handler_(std::move(report)); });
}

}  // namespace haul::agent
