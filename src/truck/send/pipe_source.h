// An upload source whose bytes another thread writes.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "os/runtime/event_loop.h"
#include "upload/client/source.h"

namespace haul::send {

// Keeps each byte until it is committed, so that the upload survives the loss of a server.
class PipeSource final : public upload::Source, public std::enable_shared_from_this<PipeSource> {
 public:
  static constexpr std::size_t kCapacity = 64 * kMebibyte;

  // `loop` runs the client, and must exist until close().
  PipeSource(runtime::EventLoop& loop, std::string name);

  // For the writer's thread. write() blocks while kCapacity bytes are uncommitted, and fails after
  // close() or finish().
  Expected<> write(Bytes bytes);
  void finish();
  // Thread-safe. Fails the upload and all later writes; keeps the first error.
  void close(const Error& error);

  // For the client's thread.
  void record_commit(std::uint64_t committed_offset);
  [[nodiscard]] const upload::SourceDescription& get_description() const override {
    return description_;
  }
  [[nodiscard]] std::uint64_t get_available_size() const override;
  [[nodiscard]] std::uint64_t get_first_offset() const override;
  Expected<std::optional<upload::Seal>> poll_seal() override;
  Expected<Bytes> read(std::uint64_t offset) override;
  // The id is random, so only this source has written the server's prefix.
  Expected<bool> check_prefix(const Sha256State& /*state*/) override { return true; }
  void set_ready_handler(const std::function<void()>& handler) override {
    ready_handler_ = handler;
  }

 private:
  static constexpr std::size_t kBlockSize = 256 * kKibibyte;

  // Precondition: `mutex_` is locked.
  void wake_client();

  runtime::EventLoop& loop_;
  upload::SourceDescription description_;
  std::function<void()> ready_handler_;
  Sha256State hash_state_;  // Used only by the writer.

  mutable std::mutex mutex_;
  std::condition_variable space_condition_;
  std::deque<std::unique_ptr<std::uint8_t[]>> blocks_;
  std::uint64_t first_offset_ = 0;  // Of the first block.
  std::uint64_t size_ = 0;
  std::optional<upload::Seal> seal_;
  std::optional<Error> error_;
  bool is_wake_pending_ = false;
};

}  // namespace haul::send
