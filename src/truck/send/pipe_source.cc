#include "truck/send/pipe_source.h"

#include <algorithm>

#include "base/random.h"

namespace haul::send {

PipeSource::PipeSource(runtime::EventLoop& loop, std::string name)
    : loop_(loop), description_{.name = std::move(name), .is_single_pass = true} {
  SecureRandom().fill_bytes(description_.upload_id);
  description_.recording_start_ns =
      Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

Expected<> PipeSource::write(Bytes bytes) {
  hash_state_.update(bytes);
  do {
    std::unique_lock lock(mutex_);
    space_condition_.wait(lock, [this] { return error_ || size_ - first_offset_ < kCapacity; });
    if (seal_) {
      return make_error(ErrorCause::kInvalidArgument, "upload {:?} is finished", description_.name);
    }
    if (error_) return make_unexpected(*error_);
    if (size_ - first_offset_ == blocks_.size() * kBlockSize) {
      blocks_.push_back(std::make_unique_for_overwrite<std::uint8_t[]>(kBlockSize));
    }
    const std::size_t size = std::min(bytes.size(), kBlockSize - size_ % kBlockSize);
    std::copy_n(bytes.data(), size, &blocks_.back()[size_ % kBlockSize]);
    bytes = bytes.subspan(size);
    size_ += size;
    wake_client();
  } while (!bytes.empty());
  return {};
}

void PipeSource::finish() {
  const std::lock_guard lock(mutex_);
  if (error_ || seal_) return;
  seal_ = upload::Seal{size_, hash_state_.compute_digest()};
  wake_client();
}

void PipeSource::close(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (error_) return;
  error_ = error;
  space_condition_.notify_all();
  wake_client();
}

void PipeSource::wake_client() {
  if (std::exchange(is_wake_pending_, true)) return;
  loop_.post([self = shared_from_this()] {
    std::unique_lock lock(self->mutex_);
    self->is_wake_pending_ = false;
    lock.unlock();
    if (self->ready_handler_) self->ready_handler_();
  });
}

void PipeSource::record_commit(std::uint64_t committed_offset) {
  const std::lock_guard lock(mutex_);
  for (; first_offset_ + kBlockSize <= std::min(committed_offset, size_);
       first_offset_ += kBlockSize) {
    blocks_.pop_front();
  }
  space_condition_.notify_all();
}

std::uint64_t PipeSource::get_available_size() const {
  const std::lock_guard lock(mutex_);
  return size_;
}

std::uint64_t PipeSource::get_first_offset() const {
  const std::lock_guard lock(mutex_);
  return first_offset_;
}

Expected<std::optional<upload::Seal>> PipeSource::poll_seal() {
  const std::lock_guard lock(mutex_);
  if (error_) return make_unexpected(*error_);
  return seal_;
}

Expected<Bytes> PipeSource::read(std::uint64_t offset) {
  const std::lock_guard lock(mutex_);
  if (offset < first_offset_) {
    return make_error(ErrorCause::kFailed,
                      "the server needs offset={} again, but the stream's committed bytes before "
                      "offset={} are no longer in memory",
                      offset, first_offset_);
  }
  return Bytes(&blocks_[(offset - first_offset_) / kBlockSize][offset % kBlockSize],
               std::min<std::uint64_t>(size_ - offset, kBlockSize - offset % kBlockSize));
}

}  // namespace haul::send
