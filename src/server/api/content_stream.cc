#include "server/api/content_stream.h"

#include "base/text.h"
#include "base/time.h"

namespace haul::server {
namespace {

constexpr std::size_t kPieceSize = 128 * kKibibyte;  // One write of the HttpServer.
// While memory is scarce, a client has this long to take a block.
constexpr Duration kMaxBlockHoldDuration = 1s;
// The same for a piece, unless the client is known to be slow: only then does it wait apart from
// the fast ones.
constexpr Duration kMaxPieceInterval = 100ms;
// One block may fit into the socket's buffer.
constexpr std::size_t kProbationBlockCount = 2;

}  // namespace

ContentStream::ContentStream(const HttpRequest& request, catalog::CatalogEntry entry,
                             ByteRange range, BlockSource source)
    : request_{.is_connection_closed = request.is_connection_closed},
      entry_(std::move(entry)),
      end_offset_(range.end),
      source_(std::move(source)),
      read_position_{range.begin} {
  if (entry_.sha256 && range == ByteRange{0, entry_.size}) read_position_.seal_hash.emplace();
  if (entry_.read_state) read_position_.read_state = *entry_.read_state;
  entry_.is_seal_compared |= read_position_.seal_hash.has_value();
}

void ContentStream::take_piece(BlockCallback callback) {
  advance_stream(std::unique_lock(mutex_), std::move(callback));
}

// Answers `callback`, which may be null, if it can, and starts the read that is due.
void ContentStream::advance_stream(std::unique_lock<std::mutex> lock, BlockCallback callback) {
  std::optional<Expected<SharedBytes>> result;
  if (callback && !blocks_.empty()) {
    result = slice_piece();
  } else if (callback && failure_) {
    result = make_unexpected(*failure_);
  }
  const bool is_waiting = callback && !result;
  std::shared_ptr<Read> read = read_.lock();
  const bool needs_read = !read && !failure_ && read_position_.offset < end_offset_ &&
                          (is_waiting || (blocks_.size() < 2 && !source_.is_memory_scarce()));
  if (needs_read)
    read_ = read = std::make_shared<Read>(
        Read{.start = read_position_, .is_client_slow = probation_block_count_ > 0});
  if (is_waiting) {
    HAUL_CHECK(read != nullptr);
    read->waiter = std::exchange(callback, nullptr);
  }
  lock.unlock();
  if (result) callback(std::move(*result));
  if (needs_read) start_read(read);
}

SharedBytes ContentStream::slice_piece() {
  const SharedBytes remainder = blocks_.front().bytes.slice(taken_size_);
  SharedBytes piece = remainder.slice(0, std::min(remainder.size(), kPieceSize));
  taken_size_ += piece.size();
  take_time_ = Clock::now();
  if (piece.size() == remainder.size()) {
    blocks_.pop_front();
    taken_size_ = 0;
    front_time_ = take_time_;
    if (probation_block_count_ > 0) --probation_block_count_;
  }
  return piece;
}

void ContentStream::start_read(const std::shared_ptr<Read>& read) {
  catalog::CatalogEntry entry = entry_;
  if (read->start.read_state)
    entry.read_state = read->read_state = std::make_shared<Sha256State>(*read->start.read_state);
  source_.read_block(
      entry, read->start.offset, read->is_client_slow,
      [weak_self = weak_from_this(), weak_read = std::weak_ptr(read)] {
        const auto self = weak_self.lock();
        return self && self->is_needed(weak_read);
      },
      [weak_self = weak_from_this(), read](Expected<SharedBytes> bytes) {
        if (const auto self = weak_self.lock()) self->handle_block(read, std::move(bytes));
      });
}

bool ContentStream::is_needed(const std::weak_ptr<Read>& read) {
  const std::shared_ptr<Read> asked = read.lock();
  const std::scoped_lock lock(mutex_);
  return !request_.is_abandoned() && !read_.owner_before(asked) && !asked.owner_before(read_);
}

void ContentStream::handle_block(const std::shared_ptr<Read>& read, Expected<SharedBytes> bytes) {
  Position end = read->start;
  if (bytes) {
    *bytes = bytes->slice(0, std::min<std::uint64_t>(bytes->size(), end_offset_ - end.offset));
    end.offset += bytes->size();
    if (end.seal_hash) end.seal_hash->update(bytes->view);
    if (read->read_state) end.read_state = *read->read_state;
    if (const Expected<> check = check_seal(end); !check) bytes = make_unexpected(check.error());
  }
  std::unique_lock lock(mutex_);
  if (read_.owner_before(read) || read.owner_before(read_)) return;
  read_.reset();
  if (bytes) {
    if (blocks_.empty()) front_time_ = Clock::now();
    blocks_.push_back({std::exchange(read_position_, end), std::move(*bytes)});
  } else {
    failure_ = bytes.error();
  }
  advance_stream(std::move(lock), std::exchange(read->waiter, nullptr));
}

Expected<> ContentStream::check_seal(const Position& end) const {
  if (!end.seal_hash || end.offset < end_offset_) return {};
  const Sha256Digest sha256 = end.seal_hash->compute_digest();
  if (sha256 == entry_.sha256) return {};
  // The catalog verifies this read itself, and so records the loss of an exported object.
  catalog::CatalogEntry entry = entry_;
  entry.is_seal_compared = false;
  entry.read_state = nullptr;
  source_.read_block(
      entry, 0, /*is_client_slow=*/false, [] { return true; }, [](const Expected<SharedBytes>&) {});
  return make_error(ErrorCause::kDamaged, "the stored bytes have the SHA-256 {}, expected {}",
                    to_hex(sha256), to_hex(*entry_.sha256));
}

// The hashes return to the end of the bytes that were taken, so they cover what the client gets.
void ContentStream::free_stalled_blocks(Clock::time_point now) {
  std::deque<Block> freed_blocks;  // Destroyed after the lock.
  const std::scoped_lock lock(mutex_);
  const bool is_stalled =
      now - front_time_ >= kMaxBlockHoldDuration ||
      (probation_block_count_ == 0 && now - std::max(front_time_, take_time_) >= kMaxPieceInterval);
  if (blocks_.empty() || !is_stalled || !source_.is_memory_scarce()) return;
  probation_block_count_ = kProbationBlockCount;
  freed_blocks.swap(blocks_);
  Position position = freed_blocks.front().start;
  const Bytes taken = freed_blocks.front().bytes.view.first(std::exchange(taken_size_, 0));
  if (position.seal_hash) position.seal_hash->update(taken);
  if (position.read_state && position.read_state->byte_count == position.offset)
    position.read_state->update(taken);
  position.offset += taken.size();
  read_position_ = position;
  read_.reset();
  failure_.reset();
}

}  // namespace haul::server
