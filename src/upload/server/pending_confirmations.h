// The uploads that one session's truck was asked to open again; see storage::Confirmation.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "upload/protocol/ingest.h"
#include "upload/protocol/protocol.h"

namespace haul::upload {

// A lost entry costs the truck one more round trip. An entry that outlived its attempt would give a
// later attempt an old sequence number, so a Close and a timeout both remove it.
class PendingConfirmations {
 public:
  // `handle` is the one that failed.
  void add_confirmation(Handle handle, storage::Confirmation confirmation);
  void remove_handle(Handle handle);
  std::optional<storage::Confirmation> take_confirmation(const storage::UploadIdentity& identity);
  // Also starts the timeout of each new entry.
  void expire_entries(TimePoint now);

 private:
  struct Entry {
    Handle handle = 0;
    storage::Confirmation confirmation;
    TimePoint expiry_time = kNever;
  };

  std::vector<Entry> entries_;
};

}  // namespace haul::upload
