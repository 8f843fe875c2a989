// Combines the requests of many concurrent purges: one listing answers a range of keys, and one
// DeleteObjects deletes them. See journal/retention.md.
#pragma once

#include <deque>
#include <memory>

#include "server/exporter/io/s3_client.h"

namespace haul::exporter {

template <typename Value>
struct KeyRequest {
  std::string key;
  Callback<Value> callback;
};

// Runs a few requests by themselves, and collects those that arrive meanwhile.
template <typename Value>
class RequestBatcher {
 public:
  using Requests = std::vector<KeyRequest<Value>>;
  using SingleRunner = std::function<void(const std::string& key, Callback<Value> callback)>;
  // The keys ascend, and belong to one truck or one directory of metadata.
  using BatchRunner = std::function<void(Requests requests)>;

  RequestBatcher(runtime::EventLoop& loop, SingleRunner run_single, BatchRunner run_batch)
      : loop_(loop), run_single_(std::move(run_single)), run_batch_(std::move(run_batch)) {}

  void add_request(KeyRequest<Value> request);

 private:
  void schedule_batch();
  void start_batch();

  runtime::EventLoop& loop_;
  SingleRunner run_single_;
  BatchRunner run_batch_;
  std::deque<KeyRequest<Value>> waiting_requests_;
  std::size_t single_count_ = 0;
  std::size_t batch_count_ = 0;  // Running or scheduled.
  bool is_scheduled_ = false;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

// Both in byte order and in that of SeaweedFS, which lists a directory by the names of its entries:
// "a/1" precedes "a-b/1" there. So do all keys that start with `first`.
bool precedes_in_any_order(std::string_view first, std::string_view second);

class S3Batches {
 public:
  using Lister =
      std::function<void(const std::string& prefix, const std::string& after, Callback<KeyPage>)>;

  S3Batches(runtime::EventLoop& loop, S3Client& client, Lister list_objects);

  // As the methods of Target.
  void list_rare_objects(std::string prefix, Callback<KeyPage> callback) {
    listings_.add_request({std::move(prefix), std::move(callback)});
  }
  void delete_small_object(std::string key, Callback<> callback) {
    deletions_.add_request({std::move(key), std::move(callback)});
  }
  // The response to each write reports whether the bucket has versioning.
  void note_write(const HttpResponse& response);

 private:
  class Deletion;

  void list_range(RequestBatcher<KeyPage>::Requests requests);

  S3Client& client_;
  Lister list_objects_;
  RequestBatcher<KeyPage> listings_;
  RequestBatcher<void> deletions_;
  bool lacks_versioning_ = false;
};

}  // namespace haul::exporter
