#include "server/exporter/object_check.h"

#include <spdlog/spdlog.h>

#include "server/exporter/checksum_list.h"
#include "server/exporter/object_inspection.h"
#include "server/exporter/operation.h"

namespace haul::exporter {
namespace {

using storage::ExportRecord;
using storage::ObjectStatus;

bool is_defect(const Error& error) {
  return error.cause == ErrorCause::kNotFound || error.cause == ErrorCause::kDamaged;
}

class ObjectCheck final : public Operation<ExportRecord> {
 public:
  ObjectCheck(Context& context, upload::VersionKey key, ExportRecord object,
              ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        key_(std::move(key)),
        object_(std::move(object)) {}

  void start() {
    context_.target->check_external(bind_success_step([this] {
      // A lost object may have kept its tag.
      const bool is_verified = object_.status == ObjectStatus::kVerified;
      inspect_object(
          context_, {object_.key, object_.size, object_.sha256, is_verified ? object_.tag : ""},
          bind_success_step([this](const Inspection& result) { handle_inspection(result); }));
    }));
  }

 private:
  void handle_inspection(const Inspection& inspection) {
    if (!inspection.is_intact()) return commit_loss("it " + inspection.defect);
    tag_ = inspection.tag;
    if (!find_checksum_list_key(object_.key)) return commit_changes();
    // A prefix is unreadable without its list, and a migrated one has no other checksum.
    check_blocks(object_.sha256 ? object_.size - 1 : 0);
  }

  void check_blocks(std::uint64_t offset) {
    if (offset == object_.size) return commit_changes();
    read_checked_range(context_, object_, offset,
                       bind_step([this, offset](const Expected<ObjectRange>& range) {
                         if (range) return check_blocks(offset + range->bytes.size());
                         if (is_defect(range.error())) return commit_loss(range.error().message);
                         finish(make_unexpected(range.error()));
                       }));
  }

  void commit_changes() {
    ExportRecord current = object_;
    current.status = ObjectStatus::kVerified;
    current.is_copy |= context_.config.evict;
    current.tag = tag_;
    if (current == object_) return finish(current);
    ++current.revision;
    context_.coordinator.commit_state(key_, {.exports = {current}},
                                      bind_success_step([this, current] { finish(current); }));
  }

  void commit_loss(const std::string& defect) {
    const auto error = make_error(ErrorCause::kDamaged, "the archive has lost object {} of {}: {}",
                                  object_.key, storage::describe_upload(key_), defect);
    if (object_.status != ObjectStatus::kVerified) return finish(error);
    ++context_.statistics.lost_object_count;
    spdlog::error("{}", error.value().message);
    object_.status = ObjectStatus::kLost;
    context_.coordinator.commit_state(key_, {.exports = {object_}},
                                      bind_success_step([this, error] { finish(error); }));
  }

  Context& context_;
  upload::VersionKey key_;
  ExportRecord object_;
  std::string tag_;
};

// Returns bytes at once only if they come from the object that was verified. Any other result is
// settled by a check of the whole object.
class ObjectRead final : public Operation<SharedBytes> {
 public:
  ObjectRead(Context& context, VerifiedReader* reader, upload::VersionKey key, ExportRecord object,
             std::uint64_t offset, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        reader_(reader),
        key_(std::move(key)),
        object_(std::move(object)),
        offset_(offset) {}

  void start() {
    if (object_.status != ObjectStatus::kVerified) return check_object();
    const auto callback =
        bind_step([this](const Expected<ObjectRange>& range) { handle_range(range); });
    // A migrated record has no tag.
    const bool is_tag_proof = context_.target->has_reliable_tags() && !object_.tag.empty();
    if (reader_ != nullptr && !is_tag_proof && !object_.is_partial && object_.sha256) {
      return reader_->read_range(object_, offset_, callback);
    }
    read_checked_range(context_, object_, offset_, callback);
  }

 private:
  void handle_range(const Expected<ObjectRange>& range) {
    if (!range && !is_defect(range.error())) return finish(make_unexpected(range.error()));
    if (range && (object_.tag.empty() || range->info.tag == object_.tag)) {
      return finish(range->bytes);
    }
    if (!range) object_.tag.clear();  // The defect counts even if the tag is unchanged.
    check_object();
  }

  void check_object() {
    if (std::exchange(is_checked_, true)) {
      return finish(
          make_error(ErrorCause::kUnavailable, "object {} changed while it was read", object_.key));
    }
    check_recorded_object(context_, key_, object_, bind_success_step([this](ExportRecord current) {
                            object_ = std::move(current);
                            start();
                          }));
  }

  Context& context_;
  VerifiedReader* reader_;
  upload::VersionKey key_;
  ExportRecord object_;
  std::uint64_t offset_;
  bool is_checked_ = false;
};

}  // namespace

void check_recorded_object(Context& context, upload::VersionKey key, ExportRecord object,
                           Callback<ExportRecord> callback) {
  start_operation<ObjectCheck>(context, std::move(key), std::move(object), std::move(callback));
}

void read_recorded_object(Context& context, VerifiedReader* reader, upload::VersionKey key,
                          ExportRecord object, std::uint64_t offset,
                          Callback<SharedBytes> callback) {
  start_operation<ObjectRead>(context, reader, std::move(key), std::move(object), offset,
                              std::move(callback));
}

}  // namespace haul::exporter
