#include "server/exporter/object/object_inspection.h"

#include "server/exporter/core/operation.h"

namespace haul::exporter {
namespace {

class ObjectInspection final : public Operation<Inspection> {
 public:
  ObjectInspection(Context& context, ExpectedObject object, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), object_(std::move(object)) {}

  void start() {
    context_.target->head_object(object_.key, bind_step([this](const Expected<ObjectInfo>& info) {
                                   if (info) return compare_info(*info);
                                   handle_error(info.error());
                                 }));
  }

 private:
  void compare_info(const ObjectInfo& info) {
    tag_ = info.tag;
    if (info.size != object_.size) {
      return report_defect(fmt::format("has {} bytes, expected {}", info.size, object_.size));
    }
    const bool is_unchanged = (object_.trusts_any_tag || context_.target->has_reliable_tags()) &&
                              tag_ == object_.verified_tag;
    if ((object_.sha256 ? is_unchanged : !object_.needs_hash) ||
        (info.is_cold && (object_.cold_tag == tag_ || object_.cold_tag == "")))
      return finish(Inspection{.tag = tag_, .is_cold = info.is_cold});
    if (info.is_cold && object_.is_replaceable) return report_defect("is in cold storage");
    request_range({});
  }

  void request_range(const Sha256State& hash) {
    if (hash.byte_count == object_.size) return compare_digest(hash.compute_digest());
    if (object_.observer) object_.observer(hash.byte_count);
    const std::uint64_t length = std::min<std::uint64_t>(
        {object_.size - hash.byte_count, context_.config.part_bytes, storage::kMaxReadSize});
    if (object_.is_metadata) return read_range(hash, object_.size - hash.byte_count, nullptr);
    context_.memory.request_lease(get_truck_component(object_.key), length,
                                  bind_step([this, hash, length](const MemoryLease& lease) {
                                    read_range(hash, length, lease);
                                  }));
  }

  void read_range(const Sha256State& hash, std::size_t length, const MemoryLease& lease) {
    ProgressObserver range_observer;
    if (object_.observer) {
      range_observer = [observer = object_.observer, offset = hash.byte_count](std::uint64_t size) {
        observer(offset + size);
      };
    }
    context_.target->get_observed_object(
        object_.key, hash.byte_count, length, range_observer,
        bind_step([this, hash, lease](const Expected<ObjectRange>& range) {
          if (!range) return handle_read_error(range.error());
          if (range->info.tag != tag_) return report_change();
          context_.jobs.submit(
              [next_hash = hash, bytes = range->bytes]() mutable {
                next_hash.update(std::exchange(bytes, {}).view);
                return next_hash;
              },
              bind_step([this, lease](const Sha256State& next) {
                block_hashes_.push_back(next);
                request_range(next);
              }));
        }));
  }

  void compare_digest(const Sha256Digest& digest) {
    if (digest == object_.sha256.value_or(digest)) {
      return finish(Inspection{tag_, "", std::move(block_hashes_)});
    }
    report_defect(
        fmt::format("has SHA-256 {}, expected {}", to_hex(digest), to_hex(*object_.sha256)));
  }

  // The read has failed repeatedly. If the target still describes the object, no outage explains
  // it.
  void handle_read_error(const Error& error) {
    if (!object_.is_replaceable ||
        (error.cause != ErrorCause::kUnavailable && error.cause != ErrorCause::kIo))
      return handle_error(error);
    context_.target->head_object(object_.key,
                                 bind_step([this, error](const Expected<ObjectInfo>& info) {
                                   if (!info || info->tag != tag_) return handle_error(error);
                                   report_defect("is unreadable: " + error.message);
                                 }));
  }

  void handle_error(const Error& error) {
    if (error.cause == ErrorCause::kNotFound) return finish(Inspection{.defect = "is missing"});
    if (error.cause == ErrorCause::kDamaged) return report_change();
    finish(make_unexpected(error));
  }

  void report_defect(std::string defect) { finish(Inspection{tag_, std::move(defect)}); }

  void report_change() {
    finish(
        make_error(ErrorCause::kUnavailable, "object {} changed while it was read", object_.key));
  }

  Context& context_;
  ExpectedObject object_;
  std::string tag_;
  std::vector<Sha256State> block_hashes_;
};

}  // namespace

void inspect_object(Context& context, ExpectedObject object, Callback<Inspection> callback) {
  start_operation<ObjectInspection>(context, std::move(object), std::move(callback));
}

}  // namespace haul::exporter
