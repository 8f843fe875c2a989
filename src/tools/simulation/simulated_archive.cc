#include "tools/simulation/simulated_archive.h"

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

using exporter::Callback;

constexpr std::size_t kListPageSize = 20;
// Fewer bytes could be the prefix of another file.
constexpr std::size_t kMinAlteredSize = 16;

bool is_data_key(const std::string& key) { return !key.starts_with(".haul/"); }

void flip_bit(Buffer& content, RandomSource& random) {
  if (content.empty()) content.resize(kMinAlteredSize);
  content[random.draw_below(content.size())] ^= 1U;
}

}  // namespace

class SimulatedArchive::Client final : public exporter::Target {
 public:
  Client(SimulatedArchive& archive, std::uint64_t reader_id, ProcessExecutor executor)
      : archive_(archive), reader_id_(reader_id), executor_(std::move(executor)) {}

  void put_object(exporter::ObjectHeader header, exporter::Payload payload,
                  Callback<exporter::WriteResult> callback) override {
    send_request(header.key, is_write_held(header.key), std::move(callback),
                 [=, id = reader_id_](SimulatedArchive& archive) {
                   return archive.receive_payload(payload).map([&](Buffer content) {
                     return archive.write_object(header, std::move(content), id);
                   });
                 });
  }

  void start_multipart(exporter::ObjectHeader header, Callback<std::string> callback) override {
    send_request(header.key, false, std::move(callback), [](SimulatedArchive& archive) {
      return archive.multipart_uploads_.try_emplace(std::to_string(archive.random_.draw_u64()))
          .first->first;
    });
  }

  void put_part(exporter::MultipartUpload upload, std::size_t part_index, exporter::Payload payload,
                Callback<exporter::WriteReceipt> callback) override {
    send_request(upload.header.key, false, std::move(callback), [=](SimulatedArchive& archive) {
      return archive.receive_payload(payload).map([&](Buffer content) {
        archive.multipart_uploads_[upload.id][part_index] = std::move(content);
        return exporter::WriteReceipt{"part", archive.features_.echoes_checksums};
      });
    });
  }

  void complete_multipart(exporter::MultipartUpload upload,
                          std::vector<exporter::UploadedPart> parts,
                          Callback<exporter::WriteResult> callback) override {
    send_request(
        upload.header.key, is_write_held(upload.header.key), std::move(callback),
        [=, id = reader_id_](SimulatedArchive& archive) -> Expected<exporter::WriteResult> {
          const auto stored = archive.multipart_uploads_.extract(upload.id);
          if (!stored || stored.mapped().size() != parts.size()) {
            return make_error(ErrorCause::kNotFound, "no multipart upload {}", upload.id);
          }
          Buffer content;
          for (const auto& [index, part] : stored.mapped()) {
            content.insert(content.end(), part.begin(), part.end());
          }
          return archive.write_object(upload.header, std::move(content), id);
        });
  }

  void abort_multipart(exporter::MultipartUpload upload, Callback<> callback) override {
    send_request(upload.header.key, false, std::move(callback), [=](SimulatedArchive& archive) {
      archive.multipart_uploads_.erase(upload.id);
      return Expected<>();
    });
  }

  void head_object(std::string key, Callback<exporter::ObjectInfo> callback) override {
    if (archive_.conditions_.holds_head_replies && is_data_key(key) &&
        archive_.present_objects_.contains(key)) {
      callback = hold_reply(std::move(callback));
    }
    send_request(key, false, std::move(callback),
                 [key, id = reader_id_](SimulatedArchive& archive) {
                   return archive.inspect_object(key, id).map([](const ArchivedObject* object) {
                     return exporter::ObjectInfo{object->content.size(), object->tag};
                   });
                 });
  }

  void get_observed_object(std::string key, std::uint64_t offset, std::size_t length,
                           const exporter::ProgressObserver& /*observer*/,
                           Callback<exporter::ObjectRange> callback) override {
    send_request(
        key, false, std::move(callback),
        [=, id = reader_id_](SimulatedArchive& archive) -> Expected<exporter::ObjectRange> {
          const auto object = archive.inspect_object(key, id);
          HAUL_TRY(object);
          const Bytes content = (*object)->content;
          if (offset >= content.size()) {
            return make_error(ErrorCause::kDamaged, "{} has no byte at offset {}", key, offset);
          }
          const Bytes range = content.subspan(offset, std::min(length, content.size() - offset));
          return exporter::ObjectRange{{content.size(), (*object)->tag},
                                       SharedBytes::take(Buffer(range.begin(), range.end()))};
        });
  }

  void delete_object(std::string key, Callback<> callback) override {
    if (archive_.conditions_.holds_delete_replies) callback = hold_reply(std::move(callback));
    send_request(key, archive_.conditions_.holds_deletes, std::move(callback),
                 [key](SimulatedArchive& archive) -> Expected<> {
                   if (archive.is_locked(key)) {
                     return make_error(ErrorCause::kPermissionDenied, "object {} is locked", key);
                   }
                   const auto object = archive.present_objects_.find(key);
                   if (object != archive.present_objects_.end() &&
                       (is_data_key(key) || object->second->is_chunk())) {
                     archive.observer_(*object->second);
                   }
                   archive.end_object(key, false);
                   return Expected<>();
                 });
  }

  [[nodiscard]] bool may_have_locks() const override { return archive_.features_.has_locks; }

  void check_lock(const std::string& key, const Callback<catalog::LockStatus>& callback) override {
    send_request(key, false, callback, [key](SimulatedArchive& archive) {
      if (!archive.features_.reports_locks) return catalog::LockStatus::kUnknown;
      return archive.is_locked(key) ? catalog::LockStatus::kLocked : catalog::LockStatus::kUnlocked;
    });
  }

  void list_objects(std::string prefix, std::string after,
                    Callback<exporter::KeyPage> callback) override {
    send_request(prefix, false, std::move(callback), [=](SimulatedArchive& archive) {
      exporter::KeyPage page;
      for (const auto& [key, object] : archive.present_objects_) {
        if (!key.starts_with(prefix) || key <= after) continue;
        page.is_truncated = page.keys.size() == kListPageSize;
        if (page.is_truncated) break;
        page.keys.push_back(key);
        page.infos.push_back({object->content.size(), object->tag});
      }
      return page;
    });
  }

  void check_external(Callback<> callback) override {
    send_request({}, false, std::move(callback), [](SimulatedArchive&) { return Expected<>(); });
  }
  [[nodiscard]] bool has_reliable_tags() const override {
    return archive_.features_.has_reliable_tags;
  }

 private:
  template <typename Value>
  Callback<Value> hold_reply(Callback<Value> callback) {
    return
        [&archive = archive_, executor = executor_, callback = std::move(callback)](auto result) {
          archive.held_requests_.emplace_back([=] { executor([=] { callback(result); }); });
        };
  }

  [[nodiscard]] bool is_write_held(const std::string& key) const {
    const ArchiveConditions& conditions = archive_.conditions_;
    return (conditions.holds_writes && is_data_key(key)) ||
           (conditions.holds_manifest_writes && key.starts_with(".haul/index/"));
  }

  // `operation` may run after this client's destruction.
  template <typename Value, typename Operation>
  void send_request(const std::string& key, bool is_held, Callback<Value> callback,
                    Operation operation) {
    const ArchiveConditions& conditions = archive_.conditions_;
    RandomSource& random = archive_.random_;
    Scheduler& scheduler = archive_.world_.get_scheduler();
    const auto reply =
        [&scheduler, executor = executor_, callback = std::move(callback),
         delay = draw_log_uniform(random, 1ms, conditions.max_delay)](Expected<Value> result) {
          scheduler.call_after(delay, [=] { executor([=] { callback(result); }); });
        };
    const auto serve = [reply, operation, &archive = archive_] { reply(operation(archive)); };
    if (is_held) {
      archive_.held_requests_.emplace_back(serve);
    } else if (!conditions.refused_key_part.empty() &&
               key.find(conditions.refused_key_part) != std::string::npos) {
      reply(make_error(ErrorCause::kPermissionDenied, "the archive denies access to {}", key));
    } else if (random.draw_bool(conditions.refusal_probability)) {
      reply(make_error(ErrorCause::kUnavailable, "the archive refused a request for {}", key));
    } else if (random.draw_bool(conditions.timeout_probability)) {
      reply(make_error(ErrorCause::kTimeout, "a request for {} timed out", key));
      scheduler.call_after(draw_log_uniform(random, 1ms, 10s),
                           [operation, &archive = archive_] { std::ignore = operation(archive); });
    } else {
      scheduler.call_after(draw_log_uniform(random, 1ms, conditions.max_delay), serve);
    }
  }

  SimulatedArchive& archive_;
  std::uint64_t reader_id_;
  ProcessExecutor executor_;
};

SimulatedArchive::SimulatedArchive(World& world, ArchiveFeatures features,
                                   DeletionObserver observer)
    : world_(world),
      features_(features),
      observer_(std::move(observer)),
      random_(world.draw_seed()) {}

std::unique_ptr<exporter::Target> SimulatedArchive::create_target(std::uint64_t reader_id,
                                                                  ProcessExecutor executor) {
  return std::make_unique<Client>(*this, reader_id, std::move(executor));
}

void SimulatedArchive::release_requests() {
  conditions_.holds_writes = conditions_.holds_deletes = conditions_.holds_head_replies =
      conditions_.holds_delete_replies = conditions_.holds_manifest_writes = false;
  for (const auto& request : std::exchange(held_requests_, {})) request();
}

std::vector<std::string> SimulatedArchive::list_data_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, object] : present_objects_) {
    if (is_data_key(key)) keys.push_back(key);
  }
  return keys;
}

void SimulatedArchive::set_lock(const std::string& key, bool is_locked) {
  HAUL_CHECK(features_.has_locks);
  if (is_locked) {
    locked_keys_.insert(key);
  } else {
    locked_keys_.erase(key);
  }
}

bool SimulatedArchive::is_locked(const std::string& key) const {
  if (key.empty()) return features_.has_default_retention;
  return (features_.has_default_retention || locked_keys_.contains(key)) &&
         present_objects_.contains(key);
}

void SimulatedArchive::lose_object(const std::string& key) { end_object(key, true); }

void SimulatedArchive::alter_object(const std::string& key) {
  const ArchivedObject& original = *present_objects_.at(key);
  Buffer content = original.content;
  flip_bit(content, random_);
  lose_object(key);
  write_object({key}, std::move(content), 0);
  if (!features_.has_reliable_tags) present_objects_.at(key)->tag = original.tag;
}

std::vector<const ArchivedObject*> SimulatedArchive::find_objects(const upload::VersionKey& key,
                                                                  std::uint64_t size) const {
  const std::string path =
      fmt::format("{}/{}@", key.truck, key.name.substr(0, key.name.rfind('.')));
  std::vector<const ArchivedObject*> objects;
  for (const auto& object : all_objects_) {
    if (object->content.size() >= size && object->key.find(path) != std::string::npos &&
        is_data_key(object->key) && world_.get_files().has_bytes(key, 0, object->content)) {
      objects.push_back(object.get());
    }
  }
  return objects;
}

Expected<ArchivedObject*> SimulatedArchive::inspect_object(const std::string& key,
                                                           std::uint64_t reader_id) {
  const auto found = present_objects_.find(key);
  if (found == present_objects_.end())
    return make_error(ErrorCause::kNotFound, "no object {}", key);
  found->second->reader_ids.insert(reader_id);
  return found->second;
}

void SimulatedArchive::end_object(const std::string& key, bool is_damaged) {
  const auto entry = present_objects_.extract(key);
  if (!entry) return;
  entry.mapped()->ended_at = world_.get_time();
  entry.mapped()->is_damaged = is_damaged;
}

Expected<Buffer> SimulatedArchive::receive_payload(const exporter::Payload& payload) {
  if (conditions_.is_full) return make_error(ErrorCause::kNoSpace, "the archive is full");
  Buffer content;
  for (const SharedBytes& chunk : payload.chunks) {
    content.insert(content.end(), chunk.view.begin(), chunk.view.end());
  }
  if (!random_.draw_bool(conditions_.corruption_probability)) return content;
  if (features_.echoes_checksums) {
    return make_error(ErrorCause::kUnavailable, "the request's checksum does not match");
  }
  flip_bit(content, random_);
  return content;
}

exporter::WriteResult SimulatedArchive::write_object(const exporter::ObjectHeader& header,
                                                     Buffer content, std::uint64_t reader_id) {
  const auto existing = present_objects_.find(header.key);
  if (header.replaced_tag != (existing == present_objects_.end() ? "" : existing->second->tag)) {
    return std::nullopt;
  }
  end_object(header.key, false);
  // As an ETag does, the tag derives from the content.
  const std::string tag = std::to_string(std::hash<std::string_view>()(to_string_view(content)));
  all_objects_.push_back(std::make_unique<ArchivedObject>(
      ArchivedObject{header.key, std::move(content), tag, kNever, false, {reader_id}}));
  present_objects_[header.key] = all_objects_.back().get();
  if (all_objects_.back()->is_chunk()) chunks_.push_back(all_objects_.back().get());
  return exporter::WriteReceipt{tag, features_.echoes_checksums};
}

}  // namespace haul::simulation
