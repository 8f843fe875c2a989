#include "os/runtime/receive_batch.h"

#include <algorithm>

namespace haul::runtime {
namespace {

// Not a power of two, so that the starts of the buffers fall into different cache sets.
constexpr std::size_t kSlotSize = 64 * kKibibyte + 1600;

}  // namespace

ReceiveBatch::ReceiveBatch()
    : buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(kMessageCount * kSlotSize)) {}

std::span<mmsghdr> ReceiveBatch::receive_messages(const FileDescriptor& socket) {
  // The kernel overwrote the lengths in the messages that it returned last.
  for (std::size_t index = 0; index < used_count_; ++index) {
    Slot& slot = slots_[index];
    slot.data = {&buffer_[index * kSlotSize], kSlotSize};
    messages_[index].msg_hdr = {.msg_name = &slot.source,
                                .msg_namelen = sizeof(slot.source),
                                .msg_iov = &slot.data,
                                .msg_iovlen = 1,
                                .msg_control = slot.control.data(),
                                .msg_controllen = slot.control.size()};
  }
  used_count_ = std::max(::recvmmsg(socket.get(), messages_.data(), kMessageCount, 0, nullptr), 0);
  return std::span(messages_).first(used_count_);
}

}  // namespace haul::runtime
