// Repeats each request after temporary errors, so that a sporadic one does not restart an object.
#pragma once

#include "base/random.h"
#include "base/task.h"
#include "server/exporter/core/target.h"

namespace haul::exporter {

// An earlier try of a write may have taken effect, so that its condition then does not hold.
class RetryingTarget final : public Target, public Task {
 public:
  RetryingTarget(Target& target, RandomSource& random) : target_(target), random_(random) {}

  void put_object(ObjectHeader header, Payload payload, Callback<WriteResult> callback) override;
  void start_multipart(ObjectHeader header, Callback<std::string> callback) override;
  void put_part(MultipartUpload upload, std::size_t part_index, Payload payload,
                Callback<WriteReceipt> callback) override;
  void complete_multipart(MultipartUpload upload, std::vector<UploadedPart> parts,
                          Callback<WriteResult> callback) override;
  void abort_multipart(MultipartUpload upload, Callback<> callback) override;
  [[nodiscard]] bool may_share_parts() const override { return target_.may_share_parts(); }
  void list_uploads(const std::string& key,
                    const Callback<std::vector<std::string>>& callback) override;
  void head_object(std::string key, Callback<ObjectInfo> callback) override;
  void get_observed_object(std::string key, std::uint64_t offset, std::size_t length,
                           const ProgressObserver& observer,
                           Callback<ObjectRange> callback) override;
  void delete_object(std::string key, Callback<> callback) override;
  void delete_small_object(std::string key, Callback<> callback) override;
  void list_rare_objects(std::string prefix, Callback<KeyPage> callback) override;
  [[nodiscard]] bool may_have_locks() const override { return target_.may_have_locks(); }
  void check_lock(const std::string& key, const Callback<catalog::LockStatus>& callback) override;
  void list_objects(std::string prefix, std::string after, Callback<KeyPage> callback) override;
  void list_first_object(std::string prefix, std::string after,
                         Callback<KeyPage> callback) override;
  // Not repeated: its error is its answer.
  void check_external(Callback<> callback) override { target_.check_external(std::move(callback)); }
  [[nodiscard]] bool has_reliable_tags() const override { return target_.has_reliable_tags(); }

  // A request that has failed may still take effect later.
  [[nodiscard]] std::uint64_t get_retry_count() const { return retry_count_; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  template <typename Value>
  void send_request(std::function<void(Callback<Value>)> request, Callback<Value> callback,
                    unsigned max_try_count, unsigned failure_count = 0);

  Target& target_;
  RandomSource& random_;
  std::uint64_t retry_count_ = 0;
  // With their delays: only process() knows the current time.
  std::vector<std::pair<Duration, std::function<void()>>> new_retries_;
  std::multimap<TimePoint, std::function<void()>> retries_;
};

}  // namespace haul::exporter
