#include "server/exporter/testing/memory_target.h"

namespace haul::exporter {

void MemoryBucket::replace_object(const std::string& key, Buffer content) {
  objects[key] = {SharedBytes::take(std::move(content)), std::to_string(++last_id_)};
}

Expected<Buffer> MemoryBucket::receive_payload(const Payload& payload) const {
  Buffer content;
  for (const SharedBytes& chunk : payload.chunks) {
    content.insert(content.end(), chunk.view.begin(), chunk.view.end());
  }
  HAUL_CHECK(content.size() == payload.size);
  if (alter_payload) alter_payload(content);
  if (checks_checksums && compute_sha256(content) != payload.sha256) {
    return make_error(ErrorCause::kIo, "the payload does not match its checksum");
  }
  return content;
}

WriteResult MemoryBucket::write_object(const ObjectHeader& header, Buffer content) {
  if (head_object(header.key).value_or(ObjectInfo()).tag != header.replaced_tag) return {};
  replace_object(header.key, std::move(content));
  objects[header.key].header = header;
  return WriteReceipt{objects[header.key].tag, checks_checksums};
}

Expected<WriteResult> MemoryBucket::put_object(const ObjectHeader& header, const Payload& payload) {
  return receive_payload(payload).map(
      [&](Buffer content) { return write_object(header, std::move(content)); });
}

void MemoryBucket::abort_multipart(const MultipartUpload& upload) {
  const auto object = objects.find(upload.header.key);
  if (multipart_uploads.erase(upload.id) > 0 && object != objects.end() &&
      object->second.upload_id == upload.id)
    doomed_tags.insert(object->second.tag);
}

std::string MemoryBucket::start_multipart(const std::string& key) {
  upload_keys[std::to_string(last_id_ + 1)] = key;
  return multipart_uploads.try_emplace(std::to_string(++last_id_)).first->first;
}

Expected<WriteReceipt> MemoryBucket::put_part(const MultipartUpload& upload, std::size_t part_index,
                                              const Payload& payload) {
  const auto parts = multipart_uploads.find(upload.id);
  if (parts == multipart_uploads.end()) return make_error(ErrorCause::kNotFound, "no such upload");
  return receive_payload(payload).map([&](Buffer content) {
    parts->second[part_index] = std::move(content);
    return WriteReceipt{std::to_string(++last_id_), checks_checksums};
  });
}

Expected<WriteResult> MemoryBucket::complete_multipart(const MultipartUpload& upload,
                                                       std::size_t part_count) {
  const auto parts = multipart_uploads.find(upload.id);
  if (parts == multipart_uploads.end()) return make_error(ErrorCause::kNotFound, "no such upload");
  HAUL_CHECK(parts->second.size() == part_count);
  Buffer content;
  for (const auto& [part_index, part] : parts->second) {
    HAUL_CHECK(content.size() == part_index * upload.part_size);
    content.insert(content.end(), part.begin(), part.end());
  }
  WriteResult result = write_object(upload.header, std::move(content));
  if (!result) return result;
  Object& object = objects[upload.header.key];
  object.upload_id = upload.id;
  result->tag = object.tag += fmt::format("-{}", part_count);
  if (interrupted_completion_count > 0) {
    --interrupted_completion_count;
    return make_error(ErrorCause::kUnavailable, "the store has crashed");
  }
  multipart_uploads.erase(parts);
  return result;
}

Expected<ObjectInfo> MemoryBucket::head_object(const std::string& key) const {
  const auto object = objects.find(key);
  if (object == objects.end()) return make_error(ErrorCause::kNotFound, "no object {}", key);
  return ObjectInfo{object->second.content.size(), object->second.tag, object->second.is_cold};
}

Expected<ObjectRange> MemoryBucket::get_object(const std::string& key, std::uint64_t offset,
                                               std::size_t length) const {
  const Expected<ObjectInfo> info = head_object(key);
  HAUL_TRY(info);
  if (info->is_cold) return make_error(ErrorCause::kFailed, "object {} is in cold storage", key);
  if (offset >= info->size) {
    return make_error(ErrorCause::kDamaged, "object {} has no byte at offset {}", key, offset);
  }
  return ObjectRange{*info,
                     objects.at(key).content.slice(offset, std::min(length, info->size - offset))};
}

KeyPage MemoryBucket::list_objects(const std::string& prefix, const std::string& after) const {
  KeyPage page;
  for (const auto& [key, object] : objects) {
    if (!key.starts_with(prefix) || key <= after) continue;
    page.is_truncated = page.keys.size() == page_size;
    if (page.is_truncated) break;
    page.keys.push_back(key);
    page.infos.push_back({object.content.size(), object.tag});
  }
  return page;
}

template <typename Value, typename Operation>
void MemoryTarget::schedule_request(RequestKind kind, const std::string& key,
                                    Callback<Value> callback, Operation operation,
                                    const std::shared_ptr<Preemption>& preemption) {
  const RequestFault fault = select_fault ? select_fault(kind, key) : RequestFault();
  await_delay(now_, now_ + fault.delay, preemption,
              [fault, callback, operation](bool is_preempted) {
                if (is_preempted) return callback(make_error(ErrorCause::kTimeout, "preempted"));
                if (!fault.error) return callback(operation());
                if (fault.has_effect) operation();
                callback(make_unexpected(*fault.error));
              });
}

void MemoryTarget::await_delay(TimePoint start_time, TimePoint end_time,
                               std::shared_ptr<Preemption> preemption,
                               std::function<void(bool is_preempted)> callback) {
  const TimePoint check_time = preemption ? std::min(end_time, now_ + 1s) : end_time;
  requests_.emplace(check_time,
                    [=, this, preemption = std::move(preemption), callback = std::move(callback)] {
                      if (now_ >= end_time) return callback(false);
                      preemption->try_preempt(now_ - start_time)
                          ? callback(true)
                          : await_delay(start_time, end_time, preemption, callback);
                    });
}

void MemoryTarget::put_object(ObjectHeader header, Payload payload,
                              Callback<WriteResult> callback) {
  schedule_request(
      RequestKind::kPut, header.key, callback,
      [=, this] { return bucket_.put_object(header, payload); }, payload.preemption);
}

void MemoryTarget::start_multipart(ObjectHeader header, Callback<std::string> callback) {
  schedule_request(RequestKind::kStartMultipart, header.key, callback,
                   [=, this] { return bucket_.start_multipart(header.key); });
}

void MemoryTarget::put_part(MultipartUpload upload, std::size_t part_index, Payload payload,
                            Callback<WriteReceipt> callback) {
  peak_part_count = std::max(peak_part_count, ++part_count_);
  schedule_request<WriteReceipt>(
      RequestKind::kPutPart, upload.header.key,
      [this, callback](Expected<WriteReceipt> receipt) {
        --part_count_;
        callback(std::move(receipt));
      },
      [=, this] { return bucket_.put_part(upload, part_index, payload); }, payload.preemption);
}

void MemoryTarget::complete_multipart(MultipartUpload upload, std::vector<UploadedPart> parts,
                                      Callback<WriteResult> callback) {
  schedule_request(RequestKind::kCompleteMultipart, upload.header.key, callback,
                   [=, this] { return bucket_.complete_multipart(upload, parts.size()); });
}

void MemoryTarget::abort_multipart(MultipartUpload upload, Callback<> callback) {
  schedule_request(RequestKind::kAbortMultipart, upload.header.key, callback, [=, this] {
    bucket_.abort_multipart(upload);
    return Expected<>();
  });
}

void MemoryTarget::list_uploads(const std::string& key,
                                const Callback<std::vector<std::string>>& callback) {
  schedule_request(RequestKind::kList, key, callback, [=, this] {
    std::vector<std::string> ids;
    for (const auto& [id, parts] : bucket_.multipart_uploads) {
      if (bucket_.upload_keys.at(id) == key) ids.push_back(id);
    }
    return ids;
  });
}

void MemoryTarget::head_object(std::string key, Callback<ObjectInfo> callback) {
  schedule_request(RequestKind::kHead, key, callback,
                   [=, this] { return bucket_.head_object(key); });
}

void MemoryTarget::get_observed_object(std::string key, std::uint64_t offset, std::size_t length,
                                       const ProgressObserver& /*observer*/,
                                       Callback<ObjectRange> callback) {
  HAUL_CHECK(length > 0);
  schedule_request(RequestKind::kGet, key, callback,
                   [=, this] { return bucket_.get_object(key, offset, length); });
}

void MemoryTarget::delete_object(std::string key, Callback<> callback) {
  schedule_request(RequestKind::kDelete, key, callback, [=, this] {
    bucket_.objects.erase(key);
    return Expected<>();
  });
}

void MemoryTarget::list_objects(std::string prefix, std::string after, Callback<KeyPage> callback) {
  schedule_request(RequestKind::kList, prefix, callback,
                   [=, this] { return bucket_.list_objects(prefix, after); });
}

void MemoryTarget::check_external(Callback<> callback) {
  schedule_request(RequestKind::kCheckExternal, "", callback, [] { return Expected<>(); });
}

void MemoryTarget::process(TimePoint now) {
  now_ = now;
  while (get_next_deadline() <= now) requests_.extract(requests_.begin()).mapped()();
}

TimePoint MemoryTarget::get_next_deadline() const {
  return requests_.empty() ? kNever : requests_.begin()->first;
}

}  // namespace haul::exporter
