#include "server/exporter/core/retrying_target.h"

#include <utility>

#include "base/backoff.h"

namespace haul::exporter {
namespace {

constexpr unsigned kTryCount = 5;
// Giving up one of these requests discards all parts.
constexpr unsigned kMultipartTryCount = 10;
// A timeout has already taken longer than all delays together.
constexpr unsigned kTimeoutWeight = 3;
constexpr ExponentialBackoff kRequestBackoff{.first_delay = 50ms, .max_delay = 10s};
// A store that throttles needs seconds to add capacity.
constexpr ExponentialBackoff kThrottlingBackoff{.first_delay = 500ms, .max_delay = 20s};

}  // namespace

template <typename Value>
void RetryingTarget::send_request(std::function<void(Callback<Value>)> request,
                                  Callback<Value> callback, unsigned max_try_count,
                                  unsigned failure_count) {
  const auto shared_request = std::make_shared<decltype(request)>(std::move(request));
  (*shared_request)([=, this, callback = std::move(callback)](Expected<Value> result) mutable {
    auto next_try = std::exchange(*shared_request, nullptr);
    if (!result) failure_count += result.error().cause == ErrorCause::kTimeout ? kTimeoutWeight : 1;
    if (result || !result.error().is_temporary() || failure_count >= max_try_count) {
      next_try = nullptr;  // Frees the payload before the caller reads the next one.
      return callback(std::move(result));
    }
    ++retry_count_;
    const ExponentialBackoff& backoff =
        result.error().cause == ErrorCause::kOverloaded ? kThrottlingBackoff : kRequestBackoff;
    const double jitter = (1 + random_.draw_fraction()) / 2;
    new_retries_.emplace_back(
        from_seconds(jitter * to_seconds(backoff.get_delay(failure_count - 1))),
        [=, this] { send_request(next_try, callback, max_try_count, failure_count); });
  });
}

void RetryingTarget::put_object(ObjectHeader header, Payload payload,
                                Callback<WriteResult> callback) {
  send_request<WriteResult>(
      std::bind_front(&Target::put_object, &target_, std::move(header), std::move(payload)),
      std::move(callback), kTryCount);
}

void RetryingTarget::start_multipart(ObjectHeader header, Callback<std::string> callback) {
  send_request<std::string>(std::bind_front(&Target::start_multipart, &target_, std::move(header)),
                            std::move(callback), kTryCount);
}

void RetryingTarget::put_part(MultipartUpload upload, std::size_t part_index, Payload payload,
                              Callback<WriteReceipt> callback) {
  send_request<WriteReceipt>(std::bind_front(&Target::put_part, &target_, std::move(upload),
                                             part_index, std::move(payload)),
                             std::move(callback), kMultipartTryCount);
}

void RetryingTarget::complete_multipart(MultipartUpload upload, std::vector<UploadedPart> parts,
                                        Callback<WriteResult> callback) {
  send_request<WriteResult>(
      std::bind_front(&Target::complete_multipart, &target_, std::move(upload), std::move(parts)),
      std::move(callback), kMultipartTryCount);
}

void RetryingTarget::abort_multipart(MultipartUpload upload, Callback<> callback) {
  send_request<void>(std::bind_front(&Target::abort_multipart, &target_, std::move(upload)),
                     std::move(callback), kTryCount);
}

void RetryingTarget::list_uploads(const std::string& key,
                                  const Callback<std::vector<std::string>>& callback) {
  send_request<std::vector<std::string>>(std::bind_front(&Target::list_uploads, &target_, key),
                                         callback, kTryCount);
}

void RetryingTarget::head_object(std::string key, Callback<ObjectInfo> callback) {
  send_request<ObjectInfo>(std::bind_front(&Target::head_object, &target_, std::move(key)),
                           std::move(callback), kTryCount);
}

void RetryingTarget::get_observed_object(std::string key, std::uint64_t offset, std::size_t length,
                                         const ProgressObserver& observer,
                                         Callback<ObjectRange> callback) {
  send_request<ObjectRange>(std::bind_front(&Target::get_observed_object, &target_, std::move(key),
                                            offset, length, observer),
                            std::move(callback), kTryCount);
}

void RetryingTarget::delete_object(std::string key, Callback<> callback) {
  send_request<void>(std::bind_front(&Target::delete_object, &target_, std::move(key)),
                     std::move(callback), kTryCount);
}

void RetryingTarget::delete_small_object(std::string key, Callback<> callback) {
  send_request<void>(std::bind_front(&Target::delete_small_object, &target_, std::move(key)),
                     std::move(callback), kTryCount);
}

void RetryingTarget::list_rare_objects(std::string prefix, Callback<KeyPage> callback) {
  send_request<KeyPage>(std::bind_front(&Target::list_rare_objects, &target_, std::move(prefix)),
                        std::move(callback), kTryCount);
}

void RetryingTarget::check_lock(const std::string& key,
                                const Callback<catalog::LockStatus>& callback) {
  send_request<catalog::LockStatus>(std::bind_front(&Target::check_lock, &target_, key), callback,
                                    kTryCount);
}

void RetryingTarget::list_objects(std::string prefix, std::string after,
                                  Callback<KeyPage> callback) {
  send_request<KeyPage>(
      std::bind_front(&Target::list_objects, &target_, std::move(prefix), std::move(after)),
      std::move(callback), kTryCount);
}

void RetryingTarget::list_first_object(std::string prefix, std::string after,
                                       Callback<KeyPage> callback) {
  send_request<KeyPage>(
      std::bind_front(&Target::list_first_object, &target_, std::move(prefix), std::move(after)),
      std::move(callback), kTryCount);
}

void RetryingTarget::process(TimePoint now) {
  for (auto& [delay, retry] : new_retries_) retries_.emplace(now + delay, std::move(retry));
  new_retries_.clear();
  while (get_next_deadline() <= now) retries_.extract(retries_.begin()).mapped()();
}

TimePoint RetryingTarget::get_next_deadline() const {
  if (!new_retries_.empty()) return TimePoint{};
  return retries_.empty() ? kNever : retries_.begin()->first;
}

}  // namespace haul::exporter
