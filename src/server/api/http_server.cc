#include "server/api/http_server.h"

// Boost 1.74 uses std::exchange without including its header.
#include <utility>
// clang-format off
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/span_body.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
// clang-format on
#include <list>
#include <optional>
#include <thread>

#include "base/time.h"
#include "os/runtime/thread_attributes.h"

namespace haul::server {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

constexpr long kMaxConnectionCount = 256;
constexpr std::uint64_t kMaxBodySize = 64 * kKibibyte;
constexpr auto kHandshakeTimeout = 10s;
constexpr auto kRequestTimeout = 60s;

// What the connections of all listeners share. Used only on the HTTP thread.
struct Environment {
  HttpHandler handler;
  tls::CredentialsPtr credentials;
  std::optional<asio::ssl::context> ssl_context;

  void set_credentials(tls::CredentialsPtr new_credentials) {
    credentials = std::move(new_credentials);
    ssl_context.emplace(asio::ssl::context::tls_server);
    credentials->configure_ssl_context(*ssl_context->native_handle(), {tls::Role::kOperator});
  }
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // `slot` is held for the connection's lifetime, so its use count is the number of connections.
  Connection(Tcp::socket socket, Environment& environment, std::shared_ptr<void> slot)
      : socket_(std::move(socket)),
        timer_(socket_.get_executor()),
        environment_(environment),
        slot_(std::move(slot)) {
    ErrorCode ignored;
    socket_.set_option(Tcp::no_delay(true), ignored);
  }

  void start_tls() {
    tls_.emplace(socket_, *environment_.ssl_context);
    set_timeout(kHandshakeTimeout);
    tls_->async_handshake(
        asio::ssl::stream_base::server, [self = shared_from_this()](ErrorCode error) {
          if (error) return self->discard_input();
          self->peer_ = tls::get_peer_identity(*self->tls_->native_handle()).value();
          self->read_request();
        });
  }

  void read_request() {
    parser_.emplace().body_limit(kMaxBodySize);
    set_timeout(kRequestTimeout);
    use_stream([&](auto& stream) {
      http::async_read(stream, buffer_, *parser_,
                       [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
                         if (!error) self->dispatch_request();
                       });
    });
  }

 private:
  template <typename Operation>
  void use_stream(Operation operation) {
    tls_ ? operation(*tls_) : operation(socket_);
  }

  void set_timeout(std::chrono::seconds timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([weak_self = weak_from_this()](ErrorCode error) {
      if (const auto self = weak_self.lock(); self && !error) self->socket_.close(error);
    });
  }

  // Closing with unread input would send a RST, which can overtake the TLS alert.
  void discard_input() {
    socket_.async_read_some(buffer_.prepare(4096),
                            [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
                              if (!error) self->discard_input();
                            });
  }

  void dispatch_request() {
    auto request = parser_->release();
    response_ = {};
    response_.keep_alive(request.keep_alive());
    if (tls_ && !environment_.credentials->check_peer(peer_, tls::read_system_clock())) return;
    set_timeout(kRequestTimeout);
    const std::string target(request.target());
    environment_.handler(
        {.is_post = request.method() == http::verb::post,
         .path = target.substr(0, target.find('?')),
         .body = std::move(request.body()),
         .operator_name = peer_.name},
        [self = shared_from_this()](HttpResponse response) {
          asio::post(self->timer_.get_executor(),
                     [self, response = std::move(response)] { self->write_response(response); });
        });
  }

  void write_response(const HttpResponse& response) {
    response_.result(response.status);
    response_.set(http::field::content_type, std::string(response.content_type));
    response_.body() = {response.body.view.data(), response.body.size()};
    response_.content_length(response.body.size());
    set_timeout(kRequestTimeout);
    use_stream([&](auto& stream) {
      http::async_write(stream, response_,
                        [self = shared_from_this(), owner = response.body.owner](
                            ErrorCode error, std::size_t /*size*/) {
                          if (!error && self->response_.keep_alive()) self->read_request();
                        });
    });
  }

  Tcp::socket socket_;
  std::optional<asio::ssl::stream<Tcp::socket&>> tls_;
  asio::steady_timer timer_;
  Environment& environment_;
  std::shared_ptr<void> slot_;
  tls::Identity peer_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::span_body<const std::uint8_t>> response_;
};

struct Listener {
  Tcp::acceptor acceptor;
  asio::steady_timer retry_timer;
  Environment& environment;
  bool uses_tls = false;
  std::shared_ptr<void> slot = std::make_shared<char>();

  void accept_connection() {
    acceptor.async_accept([this](ErrorCode error, Tcp::socket socket) {
      if (error) {  // Such as EMFILE, which would repeat at once.
        retry_timer.expires_after(100ms);
        retry_timer.async_wait([this](ErrorCode /*error*/) { accept_connection(); });
        return;
      }
      if (slot.use_count() <= kMaxConnectionCount) {
        const auto connection = std::make_shared<Connection>(std::move(socket), environment, slot);
        uses_tls ? connection->start_tls() : connection->read_request();
      }
      accept_connection();
    });
  }
};

}  // namespace

class HttpServer::Implementation {
 public:
  Environment environment;
  asio::io_context io_context{1};
  std::list<Listener> listeners;
  std::thread thread;
};

HttpServer::HttpServer(tls::CredentialsPtr credentials, HttpHandler handler)
    : implementation_(std::make_unique<Implementation>()) {
  implementation_->environment.handler = std::move(handler);
  implementation_->environment.set_credentials(std::move(credentials));
}

HttpServer::~HttpServer() { stop(); }

Expected<SocketAddress> HttpServer::listen(const SocketAddress& address, bool uses_tls) {
  asio::io_context& io_context = implementation_->io_context;
  try {
    const Tcp::endpoint endpoint(asio::ip::make_address(address.ip.to_string()), address.port);
    Listener& listener = implementation_->listeners.emplace_back(
        Listener{Tcp::acceptor(io_context, endpoint), asio::steady_timer(io_context),
                 implementation_->environment, uses_tls});
    listener.accept_connection();
    return SocketAddress{address.ip, listener.acceptor.local_endpoint().port()};
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCause::kInvalidArgument, "cannot listen on {}: {}", address.to_string(),
                      error.code().message());
  }
}

void HttpServer::start() {
  implementation_->thread = std::thread([this] {
    runtime::set_thread_name("haul-http");
    implementation_->io_context.run();
  });
}

void HttpServer::stop() {
  implementation_->io_context.stop();
  if (implementation_->thread.joinable()) implementation_->thread.join();
}

void HttpServer::set_credentials(tls::CredentialsPtr credentials) {
  asio::post(implementation_->io_context, [this, credentials = std::move(credentials)] {
    implementation_->environment.set_credentials(credentials);
  });
}

}  // namespace haul::server
