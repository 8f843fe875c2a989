#include "server/exporter/work/content_checker.h"

#include "server/exporter/core/operation.h"
#include "server/exporter/work/object_check.h"

namespace haul::exporter {
namespace {

constexpr Duration kMinReusedReadDuration = 2s;
constexpr Duration kReadReusePeriod = 1min;

}  // namespace

void ContentChecker::check_object(const upload::VersionKey& key,
                                  const storage::ExportRecord& object,
                                  const catalog::ProgressObserver& observer,
                                  const Callback<>& callback) {
  context_.jobs.post([=, this] { start_check(key, object, observer, callback); });
}

void ContentChecker::start_check(const upload::VersionKey& key, const storage::ExportRecord& object,
                                 const catalog::ProgressObserver& observer,
                                 const Callback<>& callback) {
  const auto run_check = [this, key, object](
                             CheckDepth depth, const Callback<>& result_callback,
                             const catalog::ProgressObserver& read_observer = nullptr) {
    check_recorded_object(context_, key, object, depth,
                          context_.defer_callback([result_callback](const auto& result) {
                            result_callback(get_outcome(result));
                          }),
                          read_observer);
  };
  const TimePoint now = context_.jobs.get_time();
  std::erase_if(reads_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  const auto [read, is_new] = reads_.try_emplace(object.key, Read{now});
  if (read->second.expiry_time != kNever) return run_check(CheckDepth::kAfterRead, callback);
  if (observer) {
    read->second.observers.push_back(observer);
    if (const auto checked_size = read->second.checked_size) observer(*checked_size);
  }
  if (is_new) {
    return run_check(
        CheckDepth::kContent,
        [this, object, callback](const Expected<>& result) {
          finish_read(object.key, result);
          callback(result);
        },
        std::bind_front(&ContentChecker::report_progress, this, object.key));
  }
  read->second.waiting_callbacks.emplace_back([run_check, callback](const Expected<>& result) {
    result ? run_check(CheckDepth::kAfterRead, callback) : callback(result);
  });
}

void ContentChecker::report_progress(const std::string& object_key, std::uint64_t checked_size) {
  Read& read = reads_.at(object_key);
  if (checked_size <= read.checked_size) return;  // A range is being retried.
  read.checked_size = checked_size;
  for (const catalog::ProgressObserver& observer : read.observers) observer(checked_size);
}

void ContentChecker::finish_read(const std::string& object_key, const Expected<>& result) {
  Read& read = reads_.at(object_key);
  const TimePoint now = context_.jobs.get_time();
  const bool is_reused = result && context_.target->has_reliable_tags() &&
                         now - read.start_time >= kMinReusedReadDuration;
  read.expiry_time = is_reused ? now + kReadReusePeriod : now;
  read.observers.clear();
  for (const Callback<>& callback : std::exchange(read.waiting_callbacks, {})) callback(result);
}

}  // namespace haul::exporter
