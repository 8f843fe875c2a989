#include "truck/library/stream_channel.h"

#include <algorithm>

namespace haul {
namespace {

constexpr std::size_t kQueueSize = 1 * kMebibyte;

}  // namespace

void StreamChannel::wake_thread() {
  has_request_ = true;
  loop_.post([] {});
}

Expected<> StreamChannel::wait_until_established() {
  std::unique_lock lock(mutex_);
  shared_.is_accepted = true;
  wake_thread();
  condition_.wait(lock, [this] { return shared_.is_established || shared_.error; });
  if (shared_.is_established) return {};
  return make_unexpected(*shared_.error);
}

Expected<std::size_t> StreamChannel::read(MutableBytes buffer) {
  if (reading_offset_ == reading_.size()) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] {
      return !shared_.incoming.empty() || shared_.has_peer_finished || shared_.error;
    });
    if (shared_.incoming.empty() && !shared_.has_peer_finished) {
      return make_unexpected(*shared_.error);
    }
    reading_.clear();
    reading_.swap(shared_.incoming);
    reading_offset_ = 0;
    if (reading_.size() >= kQueueSize) wake_thread();
  }
  const std::size_t size = std::min(buffer.size(), reading_.size() - reading_offset_);
  std::copy_n(reading_.data() + reading_offset_, size, buffer.data());
  reading_offset_ += size;
  return size;
}

Expected<> StreamChannel::write(Bytes data) {
  std::unique_lock lock(mutex_);
  while (!data.empty()) {
    condition_.wait(lock, [this] { return shared_.outgoing.size() < kQueueSize || shared_.error; });
    if (shared_.error) return make_unexpected(*shared_.error);
    if (shared_.is_close_requested)
      return make_error(ErrorCause::kInvalidArgument, "write after close_write");
    const Bytes part = data.first(std::min(data.size(), kQueueSize - shared_.outgoing.size()));
    shared_.outgoing.insert(shared_.outgoing.end(), part.begin(), part.end());
    data = data.subspan(part.size());
    wake_thread();
  }
  return {};
}

void StreamChannel::close_write() {
  const std::lock_guard lock(mutex_);
  shared_.is_close_requested = true;
  wake_thread();
}

Expected<> StreamChannel::close() {
  std::unique_lock lock(mutex_);
  shared_.is_close_requested = shared_.is_discarding_input = true;
  wake_thread();
  condition_.wait(lock, [this] { return shared_.is_finished || shared_.error; });
  if (shared_.is_finished) return {};
  return make_unexpected(*shared_.error);
}

void StreamChannel::abort() { fail({ErrorCause::kFailed, "the stream was aborted"}); }

void StreamChannel::fail(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (!shared_.error) shared_.error = error;
  condition_.notify_all();
  wake_thread();
}

void StreamChannel::write_output(library::StreamSession& session) {
  while (const std::size_t capacity = session.get_write_capacity()) {
    if (sending_offset_ == sending_.size()) {
      sending_.clear();
      sending_.swap(shared_.outgoing);
      sending_offset_ = 0;
      if (sending_.empty()) break;
    }
    // Whole records, since a few bytes of capacity would otherwise each cost a record's overhead.
    const std::size_t size =
        std::min(std::max(capacity, 16 * kKibibyte), sending_.size() - sending_offset_);
    session.write(Bytes(sending_).subspan(sending_offset_, size));
    sending_offset_ += size;
  }
  if (shared_.is_close_requested && shared_.outgoing.empty() &&
      sending_offset_ == sending_.size()) {
    session.close_write();
  }
}

bool StreamChannel::run_session(TimePoint now, library::StreamSession& session) {
  if (!has_request_.exchange(false) && now < session.get_next_deadline()) return true;
  session.receive_input(now);
  const std::lock_guard lock(mutex_);
  if (shared_.error && !shared_.is_finished) return false;
  write_output(session);
  if (shared_.is_discarding_input) shared_.incoming.clear();
  if (shared_.is_accepted) {
    session.read(shared_.incoming, kQueueSize - std::min(shared_.incoming.size(), kQueueSize));
  }
  if (shared_.is_discarding_input && !shared_.incoming.empty()) wake_thread();
  session.send_output(now);
  // The peer may know that these bytes have arrived, so they outlive the session.
  if (session.has_ended()) session.read(shared_.incoming, SIZE_MAX);

  shared_.is_established = session.is_established();
  shared_.has_peer_finished = session.has_peer_finished();
  shared_.is_finished = session.is_finished();
  if (!shared_.error) shared_.error = session.get_error();
  if (shared_.outgoing.size() < kQueueSize || !shared_.incoming.empty() ||
      shared_.has_peer_finished || shared_.error) {
    condition_.notify_all();
  }
  return !session.has_ended();
}

}  // namespace haul
