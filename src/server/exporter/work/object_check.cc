#include "server/exporter/work/object_check.h"

#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/object/checksum_list.h"
#include "server/exporter/object/object_inspection.h"

namespace haul::exporter {
namespace {

using storage::ExportRecord;
using storage::ObjectStatus;

bool is_defect(const Error& error) {
  return error.cause == ErrorCause::kNotFound || error.cause == ErrorCause::kDamaged;
}

bool is_verification(CheckDepth depth) {
  return depth == CheckDepth::kVerification || depth == CheckDepth::kSegmentVerification;
}

// A prefix from release 0.1.0, until its first check records its hash.
bool lacks_checksum(const ExportRecord& object) {
  return !object.sha256 && !find_checksum_list_key(object.key);
}

class ObjectCheck final : public Operation<ExportRecord> {
 public:
  ObjectCheck(Context& context, upload::VersionKey key, ExportRecord object, CheckDepth depth,
              bool is_for_read, catalog::ProgressObserver observer, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        key_(std::move(key)),
        object_(std::move(object)),
        depth_(depth),
        is_for_read_(is_for_read || is_verification(depth)),
        observer_(std::move(observer)) {}

  void start() {
    context_.target->check_external(bind_step([this](const Expected<>& result) {
      if (!result && (!is_for_read_ || result.error().cause != ErrorCause::kUnavailable)) {
        return finish(make_unexpected(result.error()));
      }
      external_check_ = result;
      start_inspection();
    }));
  }

 private:
  [[nodiscard]] bool is_read_requested() const {
    return is_verification(depth_) &&
           context_.coordinator.get_archive_register().round.number > 0 &&
           context_.coordinator.get_replica_rank(key_.truck) == 0U;
  }

  void start_inspection() {
    // A lost object may have kept its tag.
    const bool trusts_tag =
        object_.status == ObjectStatus::kVerified && depth_ != CheckDepth::kContent;
    ExpectedObject expected{object_.key, object_.size, object_.sha256,
                            trusts_tag && !is_read_requested() ? object_.tag : ""};
    expected.needs_hash = lacks_checksum(object_);
    expected.trusts_any_tag = depth_ == CheckDepth::kAfterRead;
    if (trusts_tag) expected.cold_tag = object_.tag;
    expected.observer = observer_;
    inspect_object(
        context_, std::move(expected),
        bind_success_step([this](const Inspection& result) { handle_inspection(result); }));
  }

  void handle_inspection(const Inspection& inspection) {
    if (!inspection.is_intact()) return handle_defect("it " + inspection.defect);
    // Only the size of a migrated object was compared.
    if (inspection.is_cold && object_.tag.empty()) return finish(object_);
    tag_ = inspection.tag;
    if (!inspection.block_hashes.empty()) sha256_ = inspection.block_hashes.back().compute_digest();
    if (!find_checksum_list_key(object_.key)) return commit_changes();
    // A prefix is unreadable without its list, and a migrated one has no other checksum.
    if (!inspection.is_cold) return check_blocks(object_.sha256 ? object_.size - 1 : 0);
    read_checksum_list(context_, object_, bind_step([this](const Expected<SharedBytes>& list) {
                         list ? commit_changes() : handle_read_error(list.error());
                       }));
  }

  void handle_read_error(const Error& error) {
    is_defect(error) ? handle_defect(error.message) : finish(make_unexpected(error));
  }

  void check_blocks(std::uint64_t offset) {
    if (offset == object_.size) return commit_changes();
    read_checked_range(context_, object_, offset,
                       bind_step([this, offset](const Expected<ObjectRange>& range) {
                         if (range) return check_blocks(offset + range->bytes.size());
                         handle_read_error(range.error());
                       }));
  }

  void commit_changes() {
    // A copy elsewhere may serve a read, but justifies no deletion.
    const bool is_archive = context_.archive.is_location_current();
    if (!is_archive && !is_for_read_)
      return report_unavailable("it is not in the cluster's archive");
    ExportRecord current = object_;
    current.status = ObjectStatus::kVerified;
    current.is_copy |= is_archive && context_.config.evict && external_check_.has_value();
    current.tag = tag_;
    if (lacks_checksum(current)) current.sha256 = sha256_;
    if (depth_ == CheckDepth::kSegmentVerification) object_.tag = tag_;
    if (current == object_) return finish(current);
    ++current.revision;
    context_.coordinator.commit_state(key_, {.exports = {current}},
                                      bind_success_step([this, current] { finish(current); }));
  }

  [[nodiscard]] bool is_moved_archive() const {
    return !context_.archive.get_external_check() && context_.archive.has_mount_token();
  }

  void handle_defect(const std::string& defect) {
    // An object that is no copy may be in another server's own directory.
    if (!external_check_ && !(is_moved_archive() && object_.is_copy)) {
      return report_unproven_loss(
          defect, "the archive may be unmounted, since " + external_check_.error().message);
    }
    if (!context_.archive.is_location_current()) return report_unavailable(defect);
    if (object_.status != ObjectStatus::kVerified ||
        (was_confirmed_ && context_.archive.is_location_confirmed())) {
      return commit_loss(defect);
    }
    // The former archive may have the object. It is written again if this disk has its bytes.
    context_.store.find_record(
        key_, bind_success_step([this, defect](const storage::UploadRecord& record) {
          if (!object_.is_partial && record.copy.is_verified()) {
            return commit_loss(defect, /*is_reported=*/false);
          }
          report_unproven_loss(defect,
                               "the archive may be an incomplete copy; run `haul archive verify`");
        }));
  }

  void report_unavailable(const std::string& defect) {
    finish(make_error(ErrorCause::kUnavailable, "cannot use object {}: {}; {}", object_.key, defect,
                      describe_location_mismatch(context_.coordinator.get_archive_register())));
  }

  void report_unproven_loss(const std::string& defect, const std::string& explanation) {
    if (is_verification(depth_)) return finish(make_error(ErrorCause::kDamaged, "{}", defect));
    finish(make_error(ErrorCause::kUnavailable, "cannot read object {}: {}; {}", object_.key,
                      defect, explanation));
  }

  void commit_loss(const std::string& defect, bool is_reported = true) {
    const auto error = make_error(ErrorCause::kDamaged, "the archive has lost object {} of {}: {}",
                                  object_.key, storage::describe_upload(key_), defect);
    if (object_.status != ObjectStatus::kVerified) return finish(error);
    object_.status = ObjectStatus::kLost;
    context_.coordinator.commit_state(
        key_, {.exports = {object_}},
        bind_step([this, error, is_reported](const Expected<>& result) {
          if (is_reported) context_.losses.report_loss({key_, object_, error.value().message});
          finish(result ? error : make_unexpected(result.error()));
        }));
  }

  Context& context_;
  upload::VersionKey key_;
  ExportRecord object_;
  CheckDepth depth_;
  bool is_for_read_;  // An intact object then suffices, even on a target that is not external.
  catalog::ProgressObserver observer_;
  // The object may have been copied between a request and a later confirmation.
  const bool was_confirmed_ = context_.archive.is_location_confirmed();
  Expected<> external_check_;
  std::string tag_;
  std::optional<Sha256Digest> sha256_;  // If the object was read.
};

// Returns bytes at once only if they come from the object that was verified. Any other result is
// settled by a check of the whole object.
class ObjectRead final : public Operation<SharedBytes> {
 public:
  ObjectRead(Context& context, VerifiedReader& reader, upload::VersionKey key, ExportRecord object,
             std::uint64_t offset, bool is_seal_compared, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        reader_(reader),
        key_(std::move(key)),
        object_(std::move(object)),
        offset_(offset),
        is_seal_compared_(is_seal_compared) {}

  void start() {
    if (object_.status != ObjectStatus::kVerified || lacks_checksum(object_)) return check_object();
    const auto callback =
        bind_step([this](const Expected<ObjectRange>& range) { handle_range(range); });
    const bool is_left_to_caller =
        is_seal_compared_ && !object_.is_partial && object_.size > storage::kMaxReadSize;
    if (is_left_to_caller || find_checksum_list_key(object_.key)) {
      return read_checked_range(context_, object_, offset_, callback);
    }
    reader_.read_range(object_, offset_, callback);
  }

 private:
  void handle_range(const Expected<ObjectRange>& range) {
    if (!range && !is_defect(range.error())) return finish(make_unexpected(range.error()));
    if (range && (object_.tag.empty() || range->info.tag == object_.tag)) {
      return finish(range->bytes);
    }
    check_object();
  }

  void check_object() {
    if (std::exchange(is_checked_, true)) {
      return finish(
          make_error(ErrorCause::kUnavailable, "object {} changed while it was read", object_.key));
    }
    start_operation<ObjectCheck>(context_, key_, object_, CheckDepth::kContent,
                                 /*is_for_read=*/true, /*observer=*/nullptr,
                                 bind_success_step([this](ExportRecord current) {
                                   object_ = std::move(current);
                                   start();
                                 }));
  }

  Context& context_;
  VerifiedReader& reader_;
  upload::VersionKey key_;
  ExportRecord object_;
  std::uint64_t offset_;
  bool is_seal_compared_;
  bool is_checked_ = false;
};

}  // namespace

void check_recorded_object(Context& context, upload::VersionKey key, ExportRecord object,
                           CheckDepth depth, Callback<ExportRecord> callback,
                           catalog::ProgressObserver observer) {
  start_operation<ObjectCheck>(context, std::move(key), std::move(object), depth,
                               /*is_for_read=*/false, std::move(observer), std::move(callback));
}

void read_recorded_object(Context& context, VerifiedReader& reader, upload::VersionKey key,
                          ExportRecord object, std::uint64_t offset, bool is_seal_compared,
                          Callback<SharedBytes> callback) {
  start_operation<ObjectRead>(context, reader, std::move(key), std::move(object), offset,
                              is_seal_compared, std::move(callback));
}

}  // namespace haul::exporter
