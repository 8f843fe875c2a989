#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <csignal>
#include <future>
#include <thread>

#include "os/runtime/event_loop.h"
#include "os/runtime/socket.h"
#include "server/api/http_server.h"
#include "transport/tls/authority/authority.h"

namespace haul::server {
namespace {

TEST(AdminConnectionTest, ARequestIsAbandonedLongBeforeItsTimeoutIfItsClientCloses) {
  std::signal(SIGPIPE, SIG_IGN);
  std::promise<std::pair<HttpRequest, HttpResponder>> promise;
  HttpServer http(tls::create_test_credentials(tls::Role::kServer, "server"),
                  [&](HttpRequest request, HttpResponder respond) {
                    promise.set_value({std::move(request), std::move(respond)});
                  });
  const runtime::NativeAddress address =
      runtime::to_native_address(http.listen({IpAddress::from_v4(0x7f000001), 0}, true).value());
  http.start();

  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(::connect(socket.get(), &address.generic, address.get_size()), 0);
  const auto credentials = tls::create_test_credentials(tls::Role::kOperator, "client");
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  credentials->configure_ssl_context(*context, {tls::Role::kServer});
  const std::unique_ptr<SSL, decltype(&SSL_free)> ssl(SSL_new(context.get()), SSL_free);
  SSL_set_fd(ssl.get(), socket.get());
  ASSERT_EQ(SSL_connect(ssl.get()), 1);
  const std::string text = "GET /v1/status HTTP/1.1\r\n\r\n";
  ASSERT_GT(SSL_write(ssl.get(), text.data(), static_cast<int>(text.size())), 0);

  auto [request, respond] = promise.get_future().get();
  EXPECT_FALSE(request.is_abandoned());
  ::shutdown(socket.get(), SHUT_RDWR);
  // Without progress, the server would close the connection after 60 s.
  const TimePoint deadline = runtime::read_clock() + 45s;
  while (!request.is_abandoned() && runtime::read_clock() < deadline)
    std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(request.is_abandoned());
  http.stop();
}

}  // namespace
}  // namespace haul::server
