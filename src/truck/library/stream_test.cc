#include "haul/stream.h"

#include <gmock/gmock.h>

#include <future>
#include <optional>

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

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, ListenerTest, testing::Bool());

}  // namespace
}  // namespace haul
