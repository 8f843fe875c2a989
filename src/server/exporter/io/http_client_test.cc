#include "server/exporter/io/http_client.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <string>
#include <vector>

#include "os/runtime/socket.h"

namespace haul::exporter {
namespace {

TEST(HttpClientTest, UrgentBodyPassesThoseThatWaitForTheWindow) {
  const FileDescriptor listener = runtime::open_socket(AF_INET, SOCK_STREAM).value();
  ASSERT_TRUE(runtime::bind_socket(listener, {IpAddress::from_v4(INADDR_LOOPBACK), 0}));
  ASSERT_EQ(::listen(listener.get(), SOMAXCONN), 0);
  runtime::EventLoop loop;
  HttpClient client(loop);
  const SharedBytes body = SharedBytes::take(Buffer(16 * kMebibyte));
  for (const std::string name : {"first", "waiting", "urgent"}) {
    client.send_request(
        {.method = "PUT",
         .url = "http://" + runtime::get_local_address(listener).to_string() + "/" + name,
         .body = {body},
         .is_urgent = name == "urgent"},
        [](const Expected<HttpResponse>&) {});
  }

  // No body is read, so the first one keeps the window closed for seconds.
  std::vector<FileDescriptor> connections;
  std::vector<std::string> request_lines;
  const auto watch = loop.watch_descriptor(listener.get(), EPOLLIN, [&](std::uint32_t) {
    const int connection =
        connections.emplace_back(::accept(listener.get(), nullptr, nullptr)).get();
    std::string& line = request_lines.emplace_back(sizeof("PUT /urgent") - 1, ' ');
    EXPECT_EQ(::recv(connection, line.data(), line.size(), MSG_WAITALL), std::ssize(line));
  });
  ASSERT_TRUE(
      loop.run_until([&] { return request_lines.size() == 2; }, runtime::read_clock() + 60s));
  EXPECT_EQ(std::ranges::count(request_lines, "PUT /urgent"), 1);
}

}  // namespace
}  // namespace haul::exporter
