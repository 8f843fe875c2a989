// An export target in memory, with the semantics of S3.
#pragma once

#include <set>

#include "base/task.h"
#include "server/exporter/core/target.h"

namespace haul::exporter {

// The objects, which several targets may share and a test may change.
class MemoryBucket {
 public:
  struct Object {
    SharedBytes content;
    std::string tag;
    ObjectHeader header;
    bool is_cold = false;
    std::string upload_id;  // Of the multipart upload that has created it.
  };

  // Unconditional, as by another program.
  void replace_object(const std::string& key, Buffer content);

  Expected<WriteResult> put_object(const ObjectHeader& header, const Payload& payload);
  std::string start_multipart(const std::string& key);
  void abort_multipart(const MultipartUpload& upload);
  Expected<WriteReceipt> put_part(const MultipartUpload& upload, std::size_t part_index,
                                  const Payload& payload);
  Expected<WriteResult> complete_multipart(const MultipartUpload& upload, std::size_t part_count);
  [[nodiscard]] Expected<ObjectInfo> head_object(const std::string& key) const;
  [[nodiscard]] Expected<ObjectRange> get_object(const std::string& key, std::uint64_t offset,
                                                 std::size_t length) const;
  [[nodiscard]] KeyPage list_objects(const std::string& prefix, const std::string& after) const;

  std::map<std::string, Object> objects;
  std::map<std::string, std::map<std::size_t, Buffer>> multipart_uploads;
  // False: it neither compares nor echoes Payload::sha256.
  bool checks_checksums = true;
  // As SeaweedFS 4.18. The next `interrupted_completion_count` completions leave their uploads
  // open, and an abort of such an upload adds the tag of its object to `doomed_tags`.
  bool shares_parts = false;
  std::size_t interrupted_completion_count = 0;
  std::set<std::string> doomed_tags;
  std::map<std::string, std::string> upload_keys;  // By id.
  std::size_t page_size = 3;
  // May alter the bytes of an object or part in transit.
  std::function<void(Buffer&)> alter_payload;

 private:
  [[nodiscard]] Expected<Buffer> receive_payload(const Payload& payload) const;
  WriteResult write_object(const ObjectHeader& header, Buffer content);

  std::uint64_t last_id_ = 0;
};

enum class RequestKind : std::uint8_t {
  kPut,
  kStartMultipart,
  kPutPart,
  kCompleteMultipart,
  kAbortMultipart,
  kHead,
  kGet,
  kDelete,
  kList,
  kCheckExternal,
};

struct RequestFault {
  Duration delay{};
  std::optional<Error> error;
  bool has_effect = false;  // Despite `error`.
};

// Applies and answers each request after its delay.
class MemoryTarget final : public Target, public Task {
 public:
  explicit MemoryTarget(MemoryBucket& bucket) : bucket_(bucket) {}

  void put_object(ObjectHeader header, Payload payload, Callback<WriteResult> callback) override;
  void start_multipart(ObjectHeader header, Callback<std::string> callback) override;
  void put_part(MultipartUpload upload, std::size_t part_index, Payload payload,
                Callback<WriteReceipt> callback) override;
  void complete_multipart(MultipartUpload upload, std::vector<UploadedPart> parts,
                          Callback<WriteResult> callback) override;
  void abort_multipart(MultipartUpload upload, Callback<> callback) override;
  [[nodiscard]] bool may_share_parts() const override { return bucket_.shares_parts; }
  void list_uploads(const std::string& key,
                    const Callback<std::vector<std::string>>& callback) override;
  void head_object(std::string key, Callback<ObjectInfo> callback) override;
  void get_observed_object(std::string key, std::uint64_t offset, std::size_t length,
                           const ProgressObserver& observer,
                           Callback<ObjectRange> callback) override;
  void delete_object(std::string key, Callback<> callback) override;
  void list_objects(std::string prefix, std::string after, Callback<KeyPage> callback) override;
  void check_external(Callback<> callback) override;
  [[nodiscard]] bool has_reliable_tags() const override { return are_tags_reliable; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  bool are_tags_reliable = true;
  std::size_t peak_part_count = 0;  // Of put_part() calls that were unanswered at one time.
  std::function<RequestFault(RequestKind kind, const std::string& key)> select_fault;

 private:
  template <typename Value, typename Operation>
  void schedule_request(RequestKind kind, const std::string& key, Callback<Value> callback,
                        Operation operation,
                        const std::shared_ptr<Preemption>& preemption = nullptr);
  void await_delay(TimePoint start_time, TimePoint end_time, std::shared_ptr<Preemption> preemption,
                   std::function<void(bool is_preempted)> callback);

  MemoryBucket& bucket_;
  TimePoint now_;
  std::size_t part_count_ = 0;
  std::multimap<TimePoint, std::function<void()>> requests_;
};

}  // namespace haul::exporter
