// Makes the archive hold an object with known bytes. A write only creates the object, or replaces
// the one that was found damaged or unreliable, so a late or repeated write harms no other one.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

struct StoredObject {
  std::string tag;
  bool was_written = false;  // False if it already existed.
};

// The object gets the first `content.size` bytes of this server's copy of `key`. The object with
// `header.replaced_tag` is replaced without a check.
void store_copy(Context& context, const upload::VersionKey& key, const upload::Seal& content,
                ObjectHeader header, Callback<StoredObject> callback);

void store_metadata(Context& context, std::string key, Payload payload,
                    Callback<StoredObject> callback);

}  // namespace haul::exporter
