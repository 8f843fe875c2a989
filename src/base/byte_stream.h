// A buffered, non-blocking stream in both directions: what TLS needs of a transport.
#pragma once

#include "base/bytes.h"

namespace haul {

class ByteStream {
 public:
  // How much the transport can use soon. Write while it is positive, then wait for an event.
  [[nodiscard]] virtual std::size_t get_write_capacity() const = 0;
  // Takes all of `data`, also beyond the capacity and while connecting. Ignored after a failure.
  virtual void write(Bytes data) = 0;
  // Ends this direction after the written data.
  virtual void close_write() = 0;

  [[nodiscard]] virtual std::size_t get_readable_size() const = 0;
  // The readable bytes from `offset` (0 is the first unread byte) to the end of their contiguous
  // block; not empty if offset < get_readable_size(). Valid until consume() or the next input.
  [[nodiscard]] virtual Bytes peek(std::size_t offset) const = 0;
  // Discards `size` readable bytes and opens the receive window.
  virtual void consume(std::size_t size) = 0;
  // While fewer than `size` bytes are readable, only the first of them needs to cause an event.
  virtual void set_read_threshold(std::uint32_t /*size*/) {}
  // Declares that the application verifies every byte, as TLS does. A Multipath TCP connection that
  // falls back then stops sending the options that keep its peer from repeating data.
  virtual void set_authenticated() {}
  // The peer ended its direction, and all of its data is readable or was read.
  [[nodiscard]] virtual bool has_peer_finished() const = 0;

 protected:
  ~ByteStream() = default;
};

}  // namespace haul
