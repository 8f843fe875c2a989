#include "haul/stream.h"

#include "truck/library/exception_bridge.h"
#include "truck/library/stream_worker.h"

namespace haul {

using library::get_value_or_throw;

Stream Stream::connect(const std::string& server, const StreamOptions& options) {
  return Stream(get_value_or_throw(StreamWorker::connect(server, options)));
}

Stream::Stream(std::unique_ptr<StreamWorker> worker) : worker_(std::move(worker)) {
  get_value_or_throw(worker_->wait_until_established());
}

Stream::Stream(Stream&& other) noexcept = default;
Stream& Stream::operator=(Stream&& other) noexcept = default;
Stream::~Stream() = default;

std::size_t Stream::read(std::span<std::byte> buffer) {
  return get_value_or_throw(
      worker_->read({reinterpret_cast<std::uint8_t*>(buffer.data()), buffer.size()}));
}

void Stream::write(std::span<const std::byte> data) {
  get_value_or_throw(
      worker_->write({reinterpret_cast<const std::uint8_t*>(data.data()), data.size()}));
}

void Stream::close_write() { worker_->close_write(); }

void Stream::close() { get_value_or_throw(worker_->close()); }

void Stream::abort() { worker_->abort(); }

Listener::Listener(const std::string& address, const StreamOptions& options)
    : worker_(get_value_or_throw(StreamWorker::listen(address, options))),
      address_(worker_->get_listen_address().to_string()) {}

Listener::~Listener() = default;

Stream Listener::accept() {
  if (!worker_) throw Exception(Exception::Kind::kUsage, "accept() was already called");
  return Stream(std::move(worker_));
}

}  // namespace haul
