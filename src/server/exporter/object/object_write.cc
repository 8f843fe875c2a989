#include "server/exporter/object/object_write.h"

#include "server/exporter/core/operation.h"
#include "server/exporter/object/copy_transfer.h"
#include "server/exporter/object/object_inspection.h"

namespace haul::exporter {
namespace {

// The first write may only find that a damaged object exists.
constexpr int kMaxWriteCount = 2;

class ObjectWrite final : public Operation<StoredObject> {
 public:
  using Transfer = std::function<void(const ObjectHeader&, Callback<WriteResult>)>;

  ObjectWrite(Context& context, ExpectedObject object, ObjectHeader header, Transfer transfer,
              ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        object_(std::move(object)),
        header_(std::move(header)),
        transfer_(std::move(transfer)) {}

  // A multipart upload would learn that the object exists only after all of its parts.
  void start() {
    if (object_.is_metadata || object_.size <= context_.config.part_bytes ||
        !header_.replaced_tag.empty())
      return write_object();
    verify_object();
  }

 private:
  void write_object() {
    ++write_count_;
    transfer_(header_, bind_success_step([this](const WriteResult& receipt) {
                was_written_ |= receipt.has_value();
                if (receipt && receipt->is_verified)
                  return finish(StoredObject{receipt->tag, true});
                verify_object();
              }));
  }

  void verify_object() {
    object_.is_replaceable = !was_written_ && !object_.is_metadata;
    inspect_object(context_, object_, bind_success_step([this](const Inspection& inspection) {
                     handle_inspection(inspection);
                   }));
  }

  void handle_inspection(const Inspection& inspection) {
    // A read does not show whether an abort has already doomed the bytes of an unknown writer.
    const bool is_trusted =
        was_written_ || object_.is_metadata || !may_share_parts(*context_.target, inspection.tag);
    if (inspection.is_intact() && is_trusted)
      return finish(StoredObject{inspection.tag, was_written_});
    header_.replaced_tag = inspection.tag;
    if (write_count_ < kMaxWriteCount) return write_object();
    finish(make_error(ErrorCause::kIo, "after {} writes, object {} {}", write_count_, object_.key,
                      inspection.is_intact() ? "has another writer" : inspection.defect));
  }

  Context& context_;
  ExpectedObject object_;
  ObjectHeader header_;
  Transfer transfer_;
  int write_count_ = 0;
  bool was_written_ = false;
};

}  // namespace

void store_copy(Context& context, const upload::VersionKey& key, const upload::Seal& content,
                ObjectHeader header, Callback<StoredObject> callback) {
  ExpectedObject object{header.key, content.size, content.sha256};
  start_operation<ObjectWrite>(context, std::move(object), std::move(header),
                               std::bind_front(transfer_copy, std::ref(context), key, content),
                               std::move(callback));
}

void store_metadata(Context& context, std::string key, Payload payload,
                    Callback<StoredObject> callback) {
  ExpectedObject object{
      .key = key, .size = payload.size, .sha256 = payload.sha256, .is_metadata = true};
  auto transfer = [&context, payload = std::move(payload)](const ObjectHeader& header,
                                                           Callback<WriteResult> result_callback) {
    context.target->put_object(header, payload, std::move(result_callback));
  };
  // After a late manifest, every replica reads the objects that it names before it evicts.
  start_operation<ObjectWrite>(context, std::move(object),
                               ObjectHeader{.key = std::move(key), .is_urgent = true},
                               std::move(transfer), std::move(callback));
}

}  // namespace haul::exporter
