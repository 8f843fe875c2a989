#include "server/api/http_server.h"

// Boost 1.74 uses std::exchange without including its header.
#include <utility>
// clang-format off
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
// clang-format on
#include <absl/strings/ascii.h>
#include <poll.h>

#include <list>
#include <optional>
#include <thread>

#include "base/time.h"
#include "os/runtime/thread_attributes.h"
#include "server/api/buffered_socket.h"

namespace haul::server {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

constexpr std::size_t kMaxConnectionCount = 256;
constexpr std::uint32_t kMaxHeaderSize = 64 * kKibibyte;
constexpr std::uint64_t kMaxBodySize = 64 * kKibibyte;
constexpr auto kHandshakeTimeout = 10s;
constexpr auto kProgressTimeout = 60s;
// A client must read this much of a response within kProgressTimeout.
constexpr std::size_t kWriteSize = 128 * kKibibyte;
constexpr std::size_t kMaxWriteOverhead = 2 * kKibibyte;  // A usual header, and TLS records.
constexpr auto kTickInterval = 50ms;

// What the connections of all listeners share. Used only on the HTTP thread.
struct Environment {
  HttpHandler handler;
  tls::CredentialsPtr credentials;
  std::optional<asio::ssl::context> ssl_context;

  void set_credentials(tls::CredentialsPtr new_credentials) {
    credentials = std::move(new_credentials);
    ssl_context.emplace(asio::ssl::context::tls_server);
    credentials->configure_ssl_context(
        *ssl_context->native_handle(),
        {tls::Role::kOperator, tls::Role::kDispatcher, tls::Role::kViewer});
  }
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Tcp::socket socket, Environment& environment)
      : socket_(std::move(socket)),
        timer_(socket_.get_executor()),
        tick_timer_(socket_.get_executor()),
        environment_(environment) {
    ErrorCode ignored;
    socket_.set_option(Tcp::no_delay(true), ignored);
  }

  void start_tls() {
    tls_.emplace(buffered_socket_, *environment_.ssl_context);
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
    parser_->header_limit(kMaxHeaderSize);
    is_responding_ = false;
    set_timeout(kProgressTimeout);
    use_stream([&](auto& stream) {
      http::async_read(stream, buffer_, *parser_,
                       [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
                         if (!error) self->dispatch_request();
                       });
    });
  }

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  // An operator's running request is never closed in favour of a new connection.
  [[nodiscard]] bool is_evictable() const { return !peer_ || !is_responding_; }
  // A full listener closes the connection with the lowest rank.
  [[nodiscard]] auto get_eviction_rank() const {
    return std::tuple(peer_.has_value(), is_responding_, timer_.expiry());
  }

  void close() {
    ErrorCode ignored;
    socket_.close(ignored);
    *is_closed_ = true;
  }

 private:
  template <typename Operation>
  void use_stream(Operation operation) {
    tls_ ? operation(*tls_) : operation(buffered_socket_);
  }

  void set_timeout(std::chrono::seconds timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([weak_self = weak_from_this()](ErrorCode error) {
      if (const auto self = weak_self.lock(); self && !error) self->close();
    });
  }

  // A plain client may shut down its sending side and still read. It holds no slot against others.
  void schedule_tick() {
    tick_timer_.expires_after(kTickInterval);
    tick_timer_.async_wait([weak_self = weak_from_this()](ErrorCode error) {
      const auto self = weak_self.lock();
      if (!self || error || !self->is_responding_ || !self->is_open()) return;
      if (self->tls_ && self->has_peer_closed()) return self->close();
      if (self->response_.handle_tick) self->response_.handle_tick();
      self->schedule_tick();
    });
  }

  // Closing with unread input would send a RST, which can overtake the TLS alert.
  void discard_input() {
    socket_.async_read_some(buffer_.prepare(4096),
                            [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
                              if (!error) self->discard_input();
                            });
  }

  [[nodiscard]] bool is_peer_valid() const {
    return !peer_ || environment_.credentials->check_peer(*peer_, tls::read_system_clock());
  }

  [[nodiscard]] bool has_peer_closed() {
    pollfd entry{.fd = socket_.native_handle(), .events = POLLRDHUP};
    return ::poll(&entry, 1, 0) > 0;
  }

  // Returns a function that runs `handle` on the HTTP thread.
  template <typename Value>
  std::function<void(Value)> bind_to_thread(void (Connection::*handle)(Value)) {
    return [self = shared_from_this(), handle](Value value) {
      asio::post(self->timer_.get_executor(), [self, handle, value = std::move(value)]() mutable {
        ((*self).*handle)(std::move(value));
      });
    };
  }

  void dispatch_request() {
    if (!is_peer_valid()) return;
    auto message = parser_->release();
    const bool is_read =
        message.method() == http::verb::get || message.method() == http::verb::head;
    // A change that waited in the socket, as during a pause, could undo what its client did next.
    if (!is_read && has_peer_closed()) return;
    is_responding_ = true;
    is_head_request_ = message.method() == http::verb::head;
    header_ = {};
    header_.keep_alive(message.keep_alive());
    set_timeout(kProgressTimeout);
    schedule_tick();
    const std::string target(message.target());
    HttpRequest request{.method = is_head_request_ ? "GET" : std::string(message.method_string()),
                        .path = target.substr(0, target.find('?')),
                        .body = std::move(message.body()),
                        .client = peer_,
                        .is_connection_closed = is_closed_};
    request.query = target.substr(std::min(request.path.size() + 1, target.size()));
    for (const auto& field : message) {
      // RFC 9110 section 5.3. A repeated field thus hides no other value.
      const auto [header, is_new] = request.headers.emplace(
          absl::AsciiStrToLower(std::string(field.name_string())), field.value());
      if (!is_new) header->second.append(", ").append(std::string(field.value()));
    }
    environment_.handler(std::move(request), bind_to_thread(&Connection::write_header));
  }

  void write_header(HttpResponse response) {
    header_.result(response.status);
    header_.set(http::field::content_type, std::string(response.content_type));
    header_.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : response.headers) header_.set(name, value);
    header_.content_length(response.body.size() + response.streamed_size);
    response_ = is_head_request_ ? HttpResponse{} : std::move(response);
    output_.reserve(std::min(response_.body.size(), kWriteSize) + kMaxWriteOverhead);
    ErrorCode error;
    use_stream([&](auto& stream) { http::write(stream, header_, error); });
    error ? close() : write_body();
  }

  // While the client is slow, only `output_` waits, and no block of a streamed response.
  void write_body() {
    const asio::const_buffer part(response_.body.view.data(),
                                  std::min(response_.body.size(), kWriteSize));
    ErrorCode error;
    use_stream([&](auto& stream) { asio::write(stream, part, error); });
    response_.body =
        part.size() < response_.body.size() ? response_.body.slice(part.size()) : SharedBytes();
    if (error || !is_peer_valid()) return close();  // A revocation also ends a running download.
    set_timeout(kProgressTimeout);
    asio::async_write(socket_, output_.data(),
                      [self = shared_from_this()](ErrorCode write_error, std::size_t /*size*/) {
                        if (!write_error) self->continue_response();
                      });
  }

  void continue_response() {
    output_.clear();
    if (response_.body.size() > 0) return write_body();
    if (response_.streamed_size > 0)
      return response_.read_block(bind_to_thread(&Connection::handle_block));
    response_ = {};
    output_.shrink_to_fit();
    header_.keep_alive() ? read_request() : close();
  }

  void handle_block(Expected<SharedBytes> block) {
    if (!block) return close();
    HAUL_CHECK(block->size() > 0 && block->size() <= response_.streamed_size);
    response_.streamed_size -= block->size();
    response_.body = std::move(*block);
    write_body();
  }

  Tcp::socket socket_;
  boost::beast::flat_buffer output_;
  BufferedSocket buffered_socket_{socket_, output_};
  std::optional<asio::ssl::stream<BufferedSocket&>> tls_;
  asio::steady_timer timer_;
  asio::steady_timer tick_timer_;
  const std::shared_ptr<std::atomic<bool>> is_closed_ = std::make_shared<std::atomic<bool>>();
  Environment& environment_;
  std::optional<tls::Identity> peer_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::string_body>> parser_;
  bool is_responding_ = false;
  bool is_head_request_ = false;
  http::response<http::empty_body> header_;
  HttpResponse response_;  // Its body and streamed_size hold what is not yet written.
};

struct Listener {
  Tcp::acceptor acceptor;
  asio::steady_timer retry_timer;
  Environment& environment;
  bool uses_tls = false;
  std::vector<std::weak_ptr<Connection>> connections;

  // Returns false if the listener is full and no connection may be closed.
  bool reserve_connection_slot() {
    std::vector<std::shared_ptr<Connection>> open_connections;
    for (const auto& weak_connection : connections) {
      const auto connection = weak_connection.lock();
      if (connection && connection->is_open()) open_connections.push_back(connection);
    }
    connections.assign(open_connections.begin(), open_connections.end());
    if (connections.size() < kMaxConnectionCount) return true;
    const auto candidate = std::ranges::min(open_connections, {}, &Connection::get_eviction_rank);
    if (candidate->is_evictable()) candidate->close();
    return !candidate->is_open();
  }

  void accept_connection() {
    acceptor.async_accept([this](ErrorCode error, Tcp::socket socket) {
      if (error) {  // Such as EMFILE, which would repeat at once.
        retry_timer.expires_after(100ms);
        retry_timer.async_wait([this](ErrorCode /*error*/) { accept_connection(); });
        return;
      }
      if (reserve_connection_slot()) {
        const auto connection = std::make_shared<Connection>(std::move(socket), environment);
        connections.push_back(connection);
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
  if (credentials) implementation_->environment.set_credentials(std::move(credentials));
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
