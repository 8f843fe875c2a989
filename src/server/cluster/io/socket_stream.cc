#include "server/cluster/io/socket_stream.h"

#include <sys/socket.h>

#include <algorithm>
#include <system_error>
#include <utility>

namespace haul::cluster_runtime {
namespace {

// The input buffer doubles whenever a read fills it, so an idle connection stays small.
constexpr std::size_t kMinInputSize = 4 * kKibibyte;
constexpr std::size_t kTransferSize = 256 * kKibibyte;

}  // namespace

bool SocketStream::receive_bytes() {
  if (input_end_ == input_.size()) {
    input_.resize(std::clamp(2 * input_.size(), kMinInputSize, kTransferSize));
  }
  std::memmove(input_.data(), input_.data() + input_start_, get_readable_size());
  input_end_ -= std::exchange(input_start_, 0);
  if (input_end_ == input_.size()) return false;
  const ssize_t size = ::recv(socket_.get(), &input_[input_end_], input_.size() - input_end_, 0);
  if (size < 0) note_error();
  has_peer_finished_ |= size == 0;
  input_end_ += static_cast<std::size_t>(std::max<ssize_t>(size, 0));
  return input_end_ == input_.size();
}

void SocketStream::send_bytes(bool has_more) {
  if (has_unsent_bytes()) {
    const ssize_t size = ::send(socket_.get(), &output_[sent_size_], output_.size() - sent_size_,
                                MSG_NOSIGNAL | (has_more ? MSG_MORE : 0));
    if (size < 0) return note_error();
    sent_size_ += static_cast<std::size_t>(size);
    sent_byte_count_ += static_cast<std::size_t>(size);
    if (sent_size_ < output_.size()) return;
    sent_size_ = 0;
    output_.clear();
    if (output_.capacity() > 4 * kTransferSize) output_.shrink_to_fit();
  }
  if (std::exchange(should_close_, false)) ::shutdown(socket_.get(), SHUT_WR);
}

std::size_t SocketStream::get_write_capacity() const {
  return kTransferSize - std::min(kTransferSize, output_.size());
}

void SocketStream::note_error() {
  if (errno != EAGAIN && errno != EINTR) failure_ = std::generic_category().message(errno);
}

}  // namespace haul::cluster_runtime
