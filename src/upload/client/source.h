// The content of one upload, as the client reads it.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "base/sha256.h"

namespace haul::upload {

// What stat() reports about one version of a file.
struct FileVersion {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  std::int64_t change_time_ns = 0;
  bool operator==(const FileVersion&) const = default;
};

// Ignores the change time, which a rename also moves.
inline bool has_same_content(FileVersion left, const FileVersion& right) {
  left.change_time_ns = right.change_time_ns;
  return left == right;
}

// With the truck's name from its certificate, this identifies an upload.
struct SourceDescription {
  std::string name;
  std::uint64_t size = 0;
  Sha256Digest sha256{};
};

// Never blocks. All calls, and the ready handler, run on the client's thread.
class Source {
 public:
  virtual ~Source() = default;
  [[nodiscard]] virtual const SourceDescription& get_description() const = 0;

  // Returns some bytes from `offset`, valid until the next call on this source. They are empty if
  // not loaded yet; the ready handler then runs later. Offsets mostly ascend, but go back after a
  // reconnect. An error ends the upload. Precondition: offset < size.
  virtual Expected<Bytes> read(std::uint64_t offset) = 0;
  // A read at `offset` is expected soon. Precondition: offset < size.
  virtual void prefetch(std::uint64_t /*offset*/) {}
  // No read is expected soon, so loaded bytes can be freed.
  virtual void release_buffers() {}
  // `handler` may be null.
  virtual void set_ready_handler(const std::function<void()>& /*handler*/) {}
};

// Content that is held in memory.
class MemorySource final : public Source {
 public:
  MemorySource(std::string name, SharedBytes content)
      : description_{std::move(name), content.size(), compute_sha256(content.view)},
        content_(std::move(content)) {}
  // Precondition: `description` has the size and SHA-256 of `content`.
  MemorySource(SourceDescription description, SharedBytes content)
      : description_(std::move(description)), content_(std::move(content)) {}

  [[nodiscard]] const SourceDescription& get_description() const override { return description_; }
  Expected<Bytes> read(std::uint64_t offset) override { return content_.view.subspan(offset); }

 private:
  SourceDescription description_;
  SharedBytes content_;
};

}  // namespace haul::upload
