// Collects outgoing packets for one socket and sends them with sendmmsg().
#pragma once

#include <sys/socket.h>

#include <array>
#include <map>
#include <memory>
#include <string_view>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/time.h"

namespace haul::runtime {

// The packets that the kernel refused to send.
struct SendErrors {
  std::map<int, std::uint64_t> counts;  // By errno.
  int last_number = 0;
  TimePoint last_time;

  // Adds and clears `new_counts`, and logs the first failure with each errno.
  void take_counts(std::map<int, std::uint64_t>& new_counts, std::string_view link_name);
};

class SendBatch {
 public:
  // With `uses_segmentation`, consecutive packets of one size and destination become one message
  // with UDP_SEGMENT. `socket` must outlive the batch.
  SendBatch(const FileDescriptor& socket, bool uses_segmentation);

  // Precondition: size <= 65535. Flushes first if the batch is full.
  MutableBytes reserve_packet(std::size_t size);
  [[nodiscard]] Bytes get_reserved_packet() const { return {&buffer_[used_size_], reserved_size_}; }
  // `destination` is a sockaddr of at most kMaxAddressSize bytes.
  void commit_packet(const void* destination, socklen_t destination_size);
  void flush();
  // Adds the failures since the last call to `errors`.
  void report_errors(SendErrors& errors, std::string_view link_name) {
    errors.take_counts(error_counts_, link_name);
  }

 private:
  static constexpr std::size_t kMaxAddressSize = 28;
  static constexpr std::size_t kMaxMessageCount = 64;
  static constexpr std::size_t kBufferSize = 128 * kKibibyte;

  struct Message {
    alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(std::uint16_t))> control;
    std::array<std::uint8_t, kMaxAddressSize> destination;
    socklen_t destination_size;
    iovec data;
    std::size_t segment_size;
  };

  bool extend_last_message(const void* destination, socklen_t destination_size);
  static msghdr build_header(Message& message);

  int socket_;
  bool uses_segmentation_;
  std::unique_ptr<std::uint8_t[]> buffer_;
  std::size_t used_size_ = 0;
  std::size_t reserved_size_ = 0;
  std::array<Message, kMaxMessageCount> messages_{};
  std::map<int, std::uint64_t> error_counts_;
  std::size_t message_count_ = 0;
};

}  // namespace haul::runtime
