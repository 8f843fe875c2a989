#include "server/exporter/identity/mount_token.h"

#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

constexpr const char* kMountTokenKey = "export_mount_token";
constexpr std::size_t kMountTokenSize = 16;

}  // namespace

void exchange_mount_token(Context& context, const KeyLayout& layout,
                          const std::function<void(bool)>& callback) {
  const std::string member_tag = context.coordinator.get_member_tag();
  if (member_tag.empty()) return callback(false);
  const std::string key = layout.get_mount_token_prefix() + member_tag;
  if (!context.archive.get_external_check()) {
    return context.target->get_object(
        key, 0, kMountTokenSize,
        [token = context.store.get_metadata(kMountTokenKey),
         callback](const Expected<ObjectRange>& range) {
          callback(range && std::ranges::equal(range->bytes.view, token));
        });
  }
  Buffer token(kMountTokenSize);
  context.random.fill_bytes(token);
  context.store.put_metadata(kMountTokenKey, token, [](const Expected<>&) {});
  store_metadata(
      context, key, Payload::create(std::move(token)),
      [callback](const Expected<StoredObject>& result) { callback(result.has_value()); });
}

}  // namespace haul::exporter
