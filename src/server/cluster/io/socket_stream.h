// A kernel TCP socket as a ByteStream.
#pragma once

#include <string>
#include <utility>

#include "base/byte_stream.h"
#include "base/file_descriptor.h"

namespace haul::cluster_runtime {

// Only receive_bytes() and send_bytes() make system calls.
class SocketStream final : public ByteStream {
 public:
  // `socket` is non-blocking, and connected or connecting.
  explicit SocketStream(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Returns true if the socket may have more.
  bool receive_bytes();
  // With `has_more`, the kernel keeps a partial segment for the next call.
  void send_bytes(bool has_more = false);
  [[nodiscard]] bool has_unsent_bytes() const { return !output_.empty(); }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // The bytes that the kernel has taken since the last call.
  std::uint64_t take_sent_byte_count() { return std::exchange(sent_byte_count_, 0); }
  // Empty unless a system call failed.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

  [[nodiscard]] std::size_t get_write_capacity() const override;
  void write(Bytes data) override { output_.insert(output_.end(), data.begin(), data.end()); }
  void close_write() override { should_close_ = true; }
  [[nodiscard]] std::size_t get_readable_size() const override { return input_end_ - input_start_; }
  [[nodiscard]] Bytes peek(std::size_t offset) const override {
    return Bytes(input_).first(input_end_).subspan(input_start_ + offset);
  }
  void consume(std::size_t size) override { input_start_ += size; }
  [[nodiscard]] bool has_peer_finished() const override { return has_peer_finished_; }

 private:
  void note_error();

  FileDescriptor socket_;
  Buffer input_;
  std::size_t input_start_ = 0;
  std::size_t input_end_ = 0;
  Buffer output_;
  std::size_t sent_size_ = 0;
  std::uint64_t sent_byte_count_ = 0;
  bool should_close_ = false;
  bool has_peer_finished_ = false;
  std::string failure_;
};

}  // namespace haul::cluster_runtime
