#include "haul/stream.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <optional>

#include "transport/tls/authority/authority.h"

namespace haul {
namespace {

// The parameter is true for plaintext.
class ListenerTest : public testing::TestWithParam<bool> {
 protected:
  ~ListenerTest() override { std::filesystem::remove_all(directory_); }

  StreamOptions make_options(tls::Role role) {
    if (GetParam()) return {.is_plaintext = true, .network = "udp"};
    const std::filesystem::path path = directory_ / to_string(role);
    std::filesystem::create_directories(path);
    const tls::CredentialFiles files = authority_.issue(random_, role, "host", kValidity).value();
    std::ofstream(path / tls::kKeyFileName) << files.key;
    std::ofstream(path / tls::kCertificateFileName) << files.certificate;
    std::ofstream(path / tls::kAuthoritiesFileName) << files.authorities;
    return {.credentials_directory = path, .network = "udp"};
  }

  static std::vector<std::byte> read_to_end(Stream& stream) {
    std::vector<std::byte> content;
    std::array<std::byte, 4096> buffer{};
    while (const std::size_t size = stream.read(buffer)) {
      content.insert(content.end(), buffer.begin(), buffer.begin() + size);
    }
    return content;
  }

  static constexpr tls::Validity kValidity{0, 4'000'000'000};
  SecureRandom random_;
  std::filesystem::path directory_ = testing::TempDir() + std::to_string(random_.draw_u64());
  tls::Authority authority_ = tls::Authority::generate(random_, kValidity);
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
