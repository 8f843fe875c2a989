// Buffers for recvmmsg(), each large enough for an aggregate of 64 KiB.
#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace haul::runtime {

// A client receives mostly ACKs, which are cheap. A server's limit also bounds its ACK delay.
inline constexpr std::size_t kMaxClientMessagesPerTurn = 16'384;
inline constexpr std::size_t kMaxServerMessagesPerTurn = 1024;

class ReceiveBatch {
 public:
  ReceiveBatch();
  ReceiveBatch(const ReceiveBatch&) = delete;
  ReceiveBatch& operator=(const ReceiveBatch&) = delete;

  // Does not block. The messages are valid until the next call.
  std::span<mmsghdr> receive_messages(const FileDescriptor& socket);

  // Calls `handler` with each queued message, up to `max_message_count`, so that a long turn of
  // the event loop does not overflow the socket's buffer.
  template <typename Handler>
  void drain_messages(const FileDescriptor& socket, std::size_t max_message_count,
                      Handler handler) {
    for (std::size_t count = 0; count < max_message_count; count += kMessageCount) {
      const auto messages = receive_messages(socket);
      for (mmsghdr& message : messages) handler(message);
      if (messages.size() < kMessageCount) return;
    }
  }

  static Bytes get_data(const mmsghdr& message) {
    return {static_cast<const std::uint8_t*>(message.msg_hdr.msg_iov->iov_base), message.msg_len};
  }

  template <typename Address>
  static Address get_source(const mmsghdr& message) {
    Address address;
    std::memcpy(&address, message.msg_hdr.msg_name, sizeof(address));
    return address;
  }

  template <typename Value>
  static std::optional<Value> find_control_value(mmsghdr& message, int level, int type) {
    for (cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr); control != nullptr;
         control = CMSG_NXTHDR(&message.msg_hdr, control)) {
      if (control->cmsg_level != level || control->cmsg_type != type) continue;
      Value value;
      std::memcpy(&value, CMSG_DATA(control), sizeof(value));
      return value;
    }
    return std::nullopt;
  }

 private:
  static constexpr std::size_t kMessageCount = 64;

  struct Slot {
    iovec data;
    sockaddr_storage source;
    alignas(cmsghdr) std::array<std::uint8_t, 64> control;
  };

  std::unique_ptr<std::uint8_t[]> buffer_;  // Only the pages that packets touch become resident.
  std::array<Slot, kMessageCount> slots_{};
  std::array<mmsghdr, kMessageCount> messages_{};
  std::size_t used_count_ = kMessageCount;
};

}  // namespace haul::runtime
