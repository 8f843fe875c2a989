// A blocking, bidirectional byte stream over Multipath TCP and mutual TLS 1.3.
#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "haul/exception.h"

namespace haul {

struct StreamOptions {
  // From `haul credentials issue`: role truck for a client, role server for a listener.
  std::string credentials_directory;
  // Omits TLS, to talk to another Multipath TCP stack. A middlebox can then alter bytes undetected.
  bool is_plaintext = false;
  // "packet" needs CAP_NET_RAW; "udp" needs no privilege. Both sides must agree.
  std::string network = "packet";
  // Client only. Empty selects every interface that has a route to the server.
  std::vector<std::string> interfaces;
  // The stream fails if connecting or sent data makes no progress, or the peer's host does not
  // answer, for this long. Without TLS, so does a close that the peer does not return. Positive.
  std::chrono::milliseconds progress_timeout{61'000};
};

struct StreamHandle;
class StreamThread;

// A background thread runs the protocol. One thread may read while another writes. Every function
// throws Exception on failure.
class Stream {
 public:
  // `server` is "HOST:PORT". Returns once the server is authenticated.
  static Stream connect(const std::string& server, const StreamOptions& options);

  Stream(Stream&& other) noexcept;
  Stream& operator=(Stream&& other) noexcept;
  // Resets the connection unless close() has returned.
  ~Stream();

  // Waits for at least one byte. Returns 0 once the peer has ended its direction.
  std::size_t read(std::span<std::byte> buffer);
  // Queues all of `data`, waiting while the send buffer is full.
  void write(std::span<const std::byte> data);
  // Ends this direction after the queued data, without waiting.
  void close_write();
  // Calls close_write(), discards unread data, and waits until the peer has received every byte
  // and has ended its direction. Without TLS, a TCP proxy can answer in the peer's place.
  void close();
  // Resets the connection, and makes calls that wait in other threads throw.
  void abort();

 private:
  friend class Listener;
  explicit Stream(std::unique_ptr<StreamHandle> handle);
  std::unique_ptr<StreamHandle> handle_;
};

// Runs up to 1,024 streams at once, of which 128 may await accept().
class Listener {
 public:
  // Binds `address`, which is "ADDRESS:PORT"; port 0 selects a free port.
  Listener(const std::string& address, const StreamOptions& options);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  // Calls abort().
  ~Listener();

  [[nodiscard]] const std::string& get_address() const { return address_; }
  // Waits for the next client that authenticates.
  Stream accept();
  // Refuses further clients, and makes accept() throw, also where it waits in another thread.
  // Accepted streams continue.
  void abort();

 private:
  std::shared_ptr<StreamThread> thread_;
  std::string address_;
};

}  // namespace haul
