// The content of one upload, as the client reads it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "base/sha256.h"
#include "upload/protocol/labels.h"
#include "upload/protocol/version.h"

namespace haul::upload {

// Orders the uploads of one priority, before their age does.
enum class Rank : std::uint8_t { kLive, kNormal, kBulk };

// Constant while the source is queued, except that the modification time is read again for the
// Seal.
struct SourceDescription {
  std::string name;
  VersionId upload_id{};
  std::uint64_t expected_size = 0;        // The source may grow beyond it.
  std::int64_t modification_time_ns = 0;  // Since 1970; 0 if unknown.
  std::int64_t recording_start_ns = 0;    // Likewise; see find_recording_start().
  // The highest offset that a server reported for this id before the source was queued.
  std::uint64_t known_committed_offset = 0;
  // A server probably has a prefix, so no byte is sent before it has named the resume offset.
  bool is_resumed = false;
  // False: the client reserves the name's next ordinal. True: Source::get_ordinal() supplies one.
  bool supplies_ordinal = false;
  // The upload is opened once even if it has no uncommitted byte and no Seal. Committed bytes that
  // a server then lacks count as uncommitted.
  bool opens_at_once = false;
  Rank rank = Rank::kNormal;
  // The Seal waits for Source::check_order() and for a commit of the attempt, so that any later
  // writer of the name sees the attempt and supersedes it. See models/order.m.
  bool checks_order = false;
  Labels labels;
  // Its bytes cannot be sent again after a failure, so only the deadline ends a temporary one.
  bool is_single_pass = false;
  // This process has drawn `upload_id`, so no earlier one has sealed it.
  bool has_drawn_id = false;
};

// A byte stream that may grow until it has a Seal. Never blocks. All calls, and the ready handler,
// run on the client's thread. The source calls that handler whenever a result may have changed. An
// error from any method ends the upload.
class Source {
 public:
  virtual ~Source() = default;
  [[nodiscard]] virtual const SourceDescription& get_description() const = 0;
  // How many bytes may be sent. Never decreases.
  [[nodiscard]] virtual std::uint64_t get_available_size() const = 0;
  // The bytes below this offset were committed, and can no longer be read.
  [[nodiscard]] virtual std::uint64_t get_first_offset() const { return 0; }
  // See SourceDescription::supplies_ordinal. Constant once it is assigned; bytes may be sent before
  // that, but none is stored.
  [[nodiscard]] virtual Ordinal get_ordinal() const { return {}; }
  // The client sends the Seal as soon as it gets one, so a source that must sync it first returns
  // nullopt until then. Its size is the final get_available_size().
  virtual Expected<std::optional<Seal>> poll_seal() = 0;

  // Returns some bytes from `offset`, valid until the next call on this source; empty if they are
  // not loaded yet. Offsets mostly ascend, but go back for a range that is sent again, and skip
  // what check_prefix() has accepted. Precondition: offset < get_available_size().
  virtual Expected<Bytes> read(std::uint64_t offset) = 0;
  // Whether the content starts with the `state.byte_count` bytes that a server has, which may be
  // more than are available. Returns false until it knows, and is then called again with the same
  // state. Fails with ErrorCause::kContentMismatch. Called for every Opened with a prefix.
  virtual Expected<bool> check_prefix(const Sha256State& state) = 0;

  // A server has a Seal for this id, so no offset is reported until the source has given its own.
  virtual void handle_stored_seal() {}
  // See ingest::OpenedReply::superseding_epoch. After a result of false the attempt gets no Seal,
  // and the owner must queue the source again with a higher ordinal.
  virtual bool check_order(std::uint64_t /*superseding_epoch*/) { return true; }
  // A read at `offset` is expected soon. Precondition: offset < get_available_size().
  virtual void prefetch(std::uint64_t /*offset*/) {}
  // The server has received the bytes below `offset`; only its failure makes them needed again.
  virtual void release_before(std::uint64_t /*offset*/) {}
  // No read is expected soon, so loaded bytes can be freed.
  virtual void release_buffers() {}
  // `handler` may be null.
  virtual void set_ready_handler(const std::function<void()>& /*handler*/) {}
};

// Content whose Seal is known from the start. Its id derives from the Seal, so every prefix that a
// server has under that id is a prefix of this content.
class SealedSource : public Source {
 public:
  SealedSource(std::string name, const Seal& seal, std::int64_t modification_time_ns = 0,
               std::int64_t recording_start_ns = 0)
      : description_{std::move(name), derive_upload_id(seal), seal.size, modification_time_ns,
                     recording_start_ns},
        seal_(seal) {}

  [[nodiscard]] const SourceDescription& get_description() const override { return description_; }
  [[nodiscard]] std::uint64_t get_available_size() const override { return seal_.size; }
  Expected<std::optional<Seal>> poll_seal() override { return seal_; }
  Expected<bool> check_prefix(const Sha256State& /*state*/) override { return true; }
  [[nodiscard]] const Seal& get_seal() const { return seal_; }

 private:
  SourceDescription description_;
  Seal seal_;
};

// Content that is held in memory.
class MemorySource final : public SealedSource {
 public:
  MemorySource(std::string name, const SharedBytes& content)
      : MemorySource(std::move(name), {content.size(), compute_sha256(content.view)}, content) {}
  // Precondition: `seal` has the size and SHA-256 of `content`.
  MemorySource(std::string name, const Seal& seal, SharedBytes content)
      : SealedSource(std::move(name), seal), content_(std::move(content)) {}

  Expected<Bytes> read(std::uint64_t offset) override { return content_.view.subspan(offset); }

 private:
  SharedBytes content_;
};

}  // namespace haul::upload
