#include "haul/stream.h"

#include <gmock/gmock.h>

#include <future>
#include <optional>
#include <thread>

#include "truck/library/testing/credential_directories.h"

namespace haul {
namespace {

// The parameter is true for plaintext.
class ListenerTest : public testing::TestWithParam<bool> {
 protected:
  StreamOptions make_options(tls::Role role) {
    if (GetParam()) return {.is_plaintext = true, .network = "udp"};
    return {.credentials_directory = directories_.issue_credentials(role), .network = "udp"};
  }

  static std::vector<std::byte> read_to_end(Stream& stream) {
    std::vector<std::byte> content;
    std::array<std::byte, 4096> buffer{};
    while (const std::size_t size = stream.read(buffer)) {
      content.insert(content.end(), buffer.begin(), buffer.begin() + size);
    }
    return content;
  }

  library::CredentialDirectories directories_;
  StreamOptions client_options_ = make_options(tls::Role::kTruck);
  std::optional<Listener> listener_{std::in_place, "127.0.0.1:0", make_options(tls::Role::kServer)};
  std::string address_ = listener_->get_address();
};

TEST_P(ListenerTest, RunsManyStreamsAtOnceAndTheyOutliveIt) {
  constexpr int kClientCount = 20;
  std::vector<std::future<bool>> clients;
  std::vector<Stream> streams;
  for (int index = 0; index < kClientCount; ++index) {
    clients.push_back(std::async(std::launch::async, [this, index] {
      const std::vector content(400'000 + index, static_cast<std::byte>(index));
      Stream stream = Stream::connect(address_, client_options_);
      stream.write(content);
      stream.close_write();
      const bool is_echoed = read_to_end(stream) == content;
      stream.close();
      return is_echoed;
    }));
    streams.push_back(listener_->accept());
  }
  listener_.reset();
  for (Stream& stream : streams) {
    stream.write(read_to_end(stream));
    stream.close();
  }
  for (auto& client : clients) EXPECT_TRUE(client.get());
}

TEST_P(ListenerTest, ARefusalAndAnAbortFailThePeerBeforeItsTimeout) {
  Stream client = Stream::connect(address_, client_options_);
  Stream accepted = listener_->accept();
  listener_.reset();
  const auto is_reset = testing::ThrowsMessage<Exception>(testing::HasSubstr("reset"));
  EXPECT_THAT([&] { Stream::connect(address_, client_options_).close(); }, is_reset);
  accepted.abort();
  EXPECT_THAT([&] { read_to_end(client); }, is_reset);
}

TEST_P(ListenerTest, BytesOfASuccessfulCloseAreReadableAfterTheTimeout) {
  StreamOptions options = make_options(tls::Role::kServer);
  options.progress_timeout = std::chrono::seconds(4);
  Listener listener("127.0.0.1:0", options);
  const std::vector content(3'000'000, std::byte{7});
  auto sender = std::async(std::launch::async, [&] {
    Stream stream = Stream::connect(listener.get_address(), client_options_);
    stream.write(content);
    stream.close();
  });
  Stream accepted = listener.accept();
  accepted.close_write();
  sender.get();
  std::this_thread::sleep_for(options.progress_timeout + std::chrono::seconds(2));
  EXPECT_TRUE(read_to_end(accepted) == content);
  accepted.close();
}

TEST_P(ListenerTest, AResetFailsAWriteAtOnceAndKeepsTheUnreadInput) {
  Stream client = Stream::connect(address_, client_options_);
  client.write(std::vector<std::byte>(1));
  Stream accepted = listener_->accept();
  accepted.write(std::vector<std::byte>(3'000'000));
  std::array<std::byte, 1> first_byte{};
  ASSERT_EQ(client.read(first_byte), 1);
  std::this_thread::sleep_for(std::chrono::seconds(2));
  accepted.abort();
  auto writer =
      std::async(std::launch::async, [&] { client.write(std::vector<std::byte>(100'000'000)); });
  if (writer.wait_for(std::chrono::seconds(30)) != std::future_status::ready) client.abort();
  EXPECT_THAT([&] { writer.get(); },
              testing::ThrowsMessage<Exception>(testing::HasSubstr("reset")));
  EXPECT_EQ(client.read(first_byte), 1);
}

TEST_P(ListenerTest, TheTimeoutHasNoUpperLimitButMustBePositive) {
  client_options_.progress_timeout = std::chrono::milliseconds::max();
  Stream client = Stream::connect(address_, client_options_);
  client.write(std::vector<std::byte>(1000));
  client.close_write();
  Stream accepted = listener_->accept();
  EXPECT_EQ(read_to_end(accepted).size(), 1000);
  accepted.close();
  client.close();
  client_options_.progress_timeout = {};
  EXPECT_THAT([&] { Stream::connect(address_, client_options_); },
              testing::ThrowsMessage<Exception>(testing::HasSubstr("not positive")));
}

TEST_P(ListenerTest, AbortEndsAWaitingAccept) {
  auto result = std::async(std::launch::async, [&] { listener_->accept(); });
  ASSERT_EQ(result.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  listener_->abort();
  EXPECT_THROW(result.get(), Exception);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, ListenerTest, testing::Bool());

}  // namespace
}  // namespace haul
