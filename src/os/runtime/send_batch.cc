#include "os/runtime/send_batch.h"

#include <netinet/udp.h>

#include <system_error>

#include "os/runtime/event_loop.h"
#include "os/runtime/log.h"

namespace haul::runtime {
namespace {

// Linux's limits for one message with UDP_SEGMENT.
constexpr std::size_t kMaxSegmentCount = 64;
constexpr std::size_t kMaxAggregateSize = 65'000;

}  // namespace

void SendErrors::take_counts(std::map<int, std::uint64_t>& new_counts, std::string_view link_name) {
  for (const auto& [number, count] : new_counts) {
    // A full queue is ordinary congestion.
    if (!counts.contains(number) && number != EAGAIN && number != ENOBUFS) {
      get_logger()->warn(
          "cannot send on {}: {}{}", link_name, std::system_category().message(number),
          number == EPERM ? "; a rule of this host's firewall drops the packets" : "");
    }
    counts[number] += count;
    last_number = number;
    last_time = read_clock();
  }
  new_counts.clear();
}

SendBatch::SendBatch(const FileDescriptor& socket, bool uses_segmentation)
    : socket_(socket.get()),
      uses_segmentation_(uses_segmentation),
      buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(kBufferSize)) {}

MutableBytes SendBatch::reserve_packet(std::size_t size) {
  if (message_count_ == kMaxMessageCount || used_size_ + size > kBufferSize) flush();
  reserved_size_ = size;
  return {&buffer_[used_size_], size};
}

void SendBatch::commit_packet(const void* destination, socklen_t destination_size) {
  if (!extend_last_message(destination, destination_size)) {
    Message& message = messages_[message_count_++];
    std::memcpy(message.destination.data(), destination, destination_size);
    message.destination_size = destination_size;
    message.data = {&buffer_[used_size_], reserved_size_};
    message.segment_size = reserved_size_;
  }
  used_size_ += reserved_size_;
}

bool SendBatch::extend_last_message(const void* destination, socklen_t destination_size) {
  if (!uses_segmentation_ || message_count_ == 0) return false;
  Message& message = messages_[message_count_ - 1];
  const std::size_t size = message.data.iov_len;
  // Only the last segment of a message may be short.
  if (reserved_size_ > message.segment_size || size % message.segment_size != 0 ||
      size / message.segment_size == kMaxSegmentCount ||
      size + reserved_size_ > kMaxAggregateSize ||
      std::memcmp(message.destination.data(), destination, destination_size) != 0) {
    return false;
  }
  message.data.iov_len += reserved_size_;
  return true;
}

msghdr SendBatch::build_header(Message& message) {
  msghdr header{.msg_name = message.destination.data(),
                .msg_namelen = message.destination_size,
                .msg_iov = &message.data,
                .msg_iovlen = 1};
  if (message.data.iov_len > message.segment_size) {
    header.msg_control = message.control.data();
    header.msg_controllen = message.control.size();
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    const auto segment_size = static_cast<std::uint16_t>(message.segment_size);
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    control->cmsg_len = CMSG_LEN(sizeof(segment_size));
    std::memcpy(CMSG_DATA(control), &segment_size, sizeof(segment_size));
  }
  return header;
}

void SendBatch::flush() {
  if (message_count_ == 0) return;
  std::array<mmsghdr, kMaxMessageCount> headers;
  for (std::size_t index = 0; index < message_count_; ++index) {
    headers[index] = {build_header(messages_[index]), 0};
  }
  for (std::size_t index = 0; index < message_count_;) {
    const int sent_count = ::sendmmsg(socket_, &headers[index], message_count_ - index, 0);
    if (sent_count > 0) {
      index += sent_count;
      continue;
    }
    // A failed message is a loss, which the transport repairs. EIO means that the device lacks the
    // checksum offload that segmentation needs before Linux 6.11.
    if (errno == EIO) uses_segmentation_ = false;
    const Message& message = messages_[index++];
    error_counts_[errno] +=
        (message.data.iov_len + message.segment_size - 1) / message.segment_size;
  }
  message_count_ = 0;
  used_size_ = 0;
}

}  // namespace haul::runtime
