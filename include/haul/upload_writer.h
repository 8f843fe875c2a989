// Uploads bytes while they are produced, as one version of a file.
#pragma once

#include <span>

#include "haul/upload_client.h"

namespace haul {

// The protocol runs on a thread of its own. Destroying an unfinished writer cancels the upload; the
// server keeps the committed prefix.
class UploadWriter {
 public:
  // Throws Exception for invalid options or credentials.
  UploadWriter(const UploadOptions& options, const std::string& name,
               const UploadPolicy& policy = {});
  ~UploadWriter();

  // Copies `bytes`. Blocks while 64 MiB are uncommitted. Throws if the upload has failed.
  void write(std::span<const std::byte> bytes);
  // Ends the file, and returns when it is saved. Throws if the upload fails.
  UploadStatus finish();

  // Both are thread-safe. The bytes before the committed offset are durably saved. After cancel(),
  // a running or later write() or finish() throws.
  [[nodiscard]] std::uint64_t get_committed_offset() const;
  void cancel();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace haul
