#include "haul/stream.h"

#include "truck/library/exception_bridge.h"
#include "truck/library/stream_thread.h"

namespace haul {

using library::get_value_or_throw;

namespace {

// Deadlines count nanoseconds in 64 bits, which a longer timeout could overflow.
StreamOptions limit_progress_timeout(StreamOptions options) {
  constexpr std::chrono::milliseconds kMaxProgressTimeout = std::chrono::years(100);
  if (options.progress_timeout <= 0ms) {
    throw Exception(Exception::Kind::kUsage, fmt::format("progress_timeout={} ms is not positive",
                                                         options.progress_timeout.count()));
  }
  options.progress_timeout = std::min(options.progress_timeout, kMaxProgressTimeout);
  return options;
}

}  // namespace

struct StreamHandle {
  explicit StreamHandle(std::shared_ptr<StreamThread> stream_thread)
      : thread(std::move(stream_thread)), channel(get_value_or_throw(thread->take_channel())) {}
  ~StreamHandle() { channel->abort(); }

  std::shared_ptr<StreamThread> thread;
  std::shared_ptr<StreamChannel> channel;
};

Stream Stream::connect(const std::string& server, const StreamOptions& options) {
  return Stream(std::make_unique<StreamHandle>(library::create_or_throw(
      [&] { return StreamThread::connect(server, limit_progress_timeout(options)); })));
}

Stream::Stream(std::unique_ptr<StreamHandle> handle) : handle_(std::move(handle)) {
  get_value_or_throw(handle_->channel->wait_until_established());
}

Stream::Stream(Stream&& other) noexcept = default;
Stream& Stream::operator=(Stream&& other) noexcept = default;
Stream::~Stream() = default;

std::size_t Stream::read(std::span<std::byte> buffer) {
  return get_value_or_throw(
      handle_->channel->read({reinterpret_cast<std::uint8_t*>(buffer.data()), buffer.size()}));
}

void Stream::write(std::span<const std::byte> data) {
  get_value_or_throw(
      handle_->channel->write({reinterpret_cast<const std::uint8_t*>(data.data()), data.size()}));
}

void Stream::close_write() { handle_->channel->close_write(); }

void Stream::close() { get_value_or_throw(handle_->channel->close()); }

void Stream::abort() { handle_->channel->abort(); }

Listener::Listener(const std::string& address, const StreamOptions& options)
    : thread_(library::create_or_throw(
          [&] { return StreamThread::listen(address, limit_progress_timeout(options)); })),
      address_(thread_->get_listen_address().to_string()) {}

Listener::~Listener() { abort(); }

void Listener::abort() { thread_->stop_accepting(); }

Stream Listener::accept() { return Stream(std::make_unique<StreamHandle>(thread_)); }

}  // namespace haul
