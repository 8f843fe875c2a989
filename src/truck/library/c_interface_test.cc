#include <gmock/gmock.h>

#include <future>

#include "haul/haul.h"
#include "truck/library/testing/credential_directories.h"

namespace haul {
namespace {

using testing::HasSubstr;

class CInterfaceTest : public testing::Test {
 protected:
  library::CredentialDirectories directories_;
  std::string truck_directory_ = directories_.issue_credentials(tls::Role::kTruck);
  // No server listens there.
  haul_upload_options options_{"127.0.0.1:9, 127.0.0.2:9", truck_directory_.c_str(), "udp"};
};

TEST_F(CInterfaceTest, CancellationBeforeAnUploadFailsThatUploadOnly) {
  haul_upload_client* client = nullptr;
  ASSERT_EQ(haul_upload_client_create(&options_, &client), HAUL_OK);
  const std::string path = std::filesystem::path(truck_directory_) / tls::kCertificateFileName;
  EXPECT_EQ(haul_upload_client_cancel(client), HAUL_OK);
  EXPECT_EQ(haul_upload_client_upload_file(client, path.c_str(), nullptr, nullptr, nullptr),
            HAUL_ERROR_TEMPORARY);
  EXPECT_THAT(haul_get_error_message(), HasSubstr("cancelled"));
  EXPECT_EQ(haul_upload_client_upload_file(client, "absent", nullptr, nullptr, nullptr),
            HAUL_ERROR_NOT_FOUND);
  haul_upload_client_destroy(client);
}

TEST_F(CInterfaceTest, CancellationEndsAWriterWhoseClientHasTheSeal) {
  haul_upload_writer* writer = nullptr;
  ASSERT_EQ(haul_upload_writer_create(&options_, "log", nullptr, &writer), HAUL_OK);
  auto result = std::async(std::launch::async, haul_upload_writer_finish, writer, nullptr);
  ASSERT_EQ(result.wait_for(std::chrono::milliseconds(500)), std::future_status::timeout);
  EXPECT_EQ(haul_upload_writer_cancel(writer), HAUL_OK);
  EXPECT_EQ(result.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  EXPECT_NE(result.get(), HAUL_OK);
  haul_upload_writer_destroy(writer);
}

TEST_F(CInterfaceTest, CancellationEndsAWriterThatWaits) {
  haul_upload_writer* writer = nullptr;
  ASSERT_EQ(haul_upload_writer_create(&options_, "log", nullptr, &writer), HAUL_OK);
  EXPECT_EQ(haul_upload_writer_write(writer, "line", 4), HAUL_OK);
  auto result = std::async(std::launch::async, haul_upload_writer_finish, writer, nullptr);
  EXPECT_EQ(haul_upload_writer_cancel(writer), HAUL_OK);
  EXPECT_EQ(result.get(), HAUL_ERROR_TEMPORARY);
  std::uint64_t offset = 1;
  EXPECT_EQ(haul_upload_writer_get_committed_offset(writer, &offset), HAUL_OK);
  EXPECT_EQ(offset, 0);
  haul_upload_writer_destroy(writer);
}

TEST_F(CInterfaceTest, InvalidArgumentsAreUsageErrorsThatNameThem) {
  haul_upload_writer* writer = nullptr;
  const auto get_usage_error = [&](const haul_upload_options* options, const char* name,
                                   haul_upload_policy policy) {
    EXPECT_EQ(haul_upload_writer_create(options, name, &policy, &writer), HAUL_ERROR_USAGE);
    EXPECT_EQ(writer, nullptr);
    return std::string(haul_get_error_message());
  };
  EXPECT_EQ(get_usage_error(nullptr, "log", {}), "options is NULL");
  EXPECT_EQ(get_usage_error(&options_, nullptr, {}), "name is NULL");
  EXPECT_THAT(get_usage_error(&options_, "log", {.priority = 10}), HasSubstr("priority=10"));
  EXPECT_THAT(get_usage_error(&options_, "log", {.links = 256}), HasSubstr("links=256"));
  EXPECT_EQ(haul_upload_writer_write(nullptr, "line", 4), HAUL_ERROR_USAGE);
}

TEST_F(CInterfaceTest, StreamReachesAListener) {
  const std::string server_directory = directories_.issue_credentials(tls::Role::kServer);
  const haul_stream_options server_options{server_directory.c_str(), "udp"};
  const haul_stream_options client_options{truck_directory_.c_str(), "udp"};
  haul_listener* listener = nullptr;
  const char* address = nullptr;
  haul_stream* client = nullptr;
  haul_stream* server = nullptr;
  ASSERT_EQ(haul_listener_create("127.0.0.1:0", &server_options, &listener), HAUL_OK);
  ASSERT_EQ(haul_listener_get_address(listener, &address), HAUL_OK);
  ASSERT_EQ(haul_stream_connect(address, &client_options, &client), HAUL_OK);
  ASSERT_EQ(haul_stream_write(client, "x", 1), HAUL_OK);
  ASSERT_EQ(haul_stream_close_write(client), HAUL_OK);
  ASSERT_EQ(haul_listener_accept(listener, &server), HAUL_OK);
  std::array<char, 8> buffer{};
  for (const std::size_t expected_size : {1, 0}) {
    std::size_t size = 0;
    EXPECT_EQ(haul_stream_read(server, buffer.data(), buffer.size(), &size), HAUL_OK);
    EXPECT_EQ(size, expected_size);
  }
  EXPECT_STREQ(buffer.data(), "x");
  auto client_result = std::async(std::launch::async, haul_stream_close, client);
  EXPECT_EQ(haul_stream_close(server), HAUL_OK);
  EXPECT_EQ(client_result.get(), HAUL_OK);
  haul_stream_destroy(client);
  haul_stream_destroy(server);
  haul_listener_destroy(listener);
}

}  // namespace
}  // namespace haul
