// The layer between TLS and a socket, which lets many TLS records share one system call.
#pragma once

// Boost 1.74 uses std::exchange without including its header.
#include <utility>
// clang-format off
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
// clang-format on

namespace haul::server {

// A synchronous write only appends to `output`, which the owner then sends. Asynchronous calls go
// to the socket, so `output` must be empty during them.
class BufferedSocket {
 public:
  using lowest_layer_type = boost::asio::ip::tcp::socket::lowest_layer_type;
  using executor_type = boost::asio::ip::tcp::socket::executor_type;

  BufferedSocket(boost::asio::ip::tcp::socket& socket, boost::beast::flat_buffer& output)
      : socket_(socket), output_(output) {}

  lowest_layer_type& lowest_layer() { return socket_.lowest_layer(); }
  executor_type get_executor() { return socket_.get_executor(); }

  void async_read_some(const auto& buffers, auto&& handler) {
    socket_.async_read_some(buffers, std::forward<decltype(handler)>(handler));
  }
  void async_write_some(const auto& buffers, auto&& handler) {
    socket_.async_write_some(buffers, std::forward<decltype(handler)>(handler));
  }

  // A TLS 1.3 write needs no input.
  static std::size_t read_some(const auto& /*buffers*/, boost::system::error_code& error) {
    error = boost::asio::error::operation_not_supported;
    return 0;
  }
  std::size_t write_some(const auto& buffers, boost::system::error_code& error) {
    error = {};
    return write_some(buffers);
  }
  std::size_t write_some(const auto& buffers) {
    const std::size_t size =
        boost::asio::buffer_copy(output_.prepare(boost::asio::buffer_size(buffers)), buffers);
    output_.commit(size);
    return size;
  }

 private:
  boost::asio::ip::tcp::socket& socket_;
  boost::beast::flat_buffer& output_;
};

}  // namespace haul::server
