// Session against a peer whose records OpenSSL protects.
#include <gmock/gmock.h>

#include "transport/tls/authority/authority.h"
#include "transport/tls/openssl.h"
#include "transport/tls/testing/session_pair.h"

namespace haul::tls {
namespace {

// The parameter is true if OpenSSL is the server.
class InteroperationTest : public testing::TestWithParam<bool> {
 protected:
  InteroperationTest() {
    const SslContextPtr peer_context =
        create_test_credentials(GetParam() ? Role::kServer : Role::kTruck, "openssl")
            ->create_ssl_context({Role::kTruck, Role::kServer});
    SSL_CTX_set_num_tickets(peer_context.get(), 2);
    SSL_CTX_set_block_padding(peer_context.get(), 512);
    peer_.reset(SSL_new(peer_context.get()));
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    if (GetParam()) {
      SSL_set_accept_state(peer_.get());
      session_.emplace(context_, stream_, SocketAddress{});
    } else {
      SSL_set_connect_state(peer_.get());
      session_.emplace(context_, stream_, Role::kTruck, stream_);
    }
    for (int round_trip = 0; round_trip < 3; ++round_trip) exchange_bytes();
  }

  // Returns the application data that OpenSSL read.
  Buffer exchange_bytes() {
    const Buffer output = std::exchange(stream_.output, {});
    BIO_write(SSL_get_rbio(peer_.get()), output.data(), static_cast<int>(output.size()));
    Buffer received;
    Buffer block(kMebibyte);
    for (std::size_t size = 0; SSL_read_ex(peer_.get(), block.data(), block.size(), &size) == 1;) {
      received.insert(received.end(), block.begin(), block.begin() + size);
    }
    std::size_t size = 0;
    BIO_read_ex(SSL_get_wbio(peer_.get()), block.data(), block.size(), &size);
    stream_.receive(Bytes(block).first(size));
    session_->process();
    return received;
  }

  Context context_{create_test_credentials(GetParam() ? Role::kTruck : Role::kServer, "haul"),
                   {.key_update_record_count = 3}};
  MemoryStream stream_;
  std::optional<Session> session_;
  SslPtr peer_;
};

TEST_P(InteroperationTest, ExchangesDataAcrossKeyUpdatesAndCloses) {
  EXPECT_EQ(get_peer_identity(*peer_).value().name, "haul");
  const Buffer data = generate_data(200'000);
  for (const int update : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer_.get(), update), 1);
    ASSERT_EQ(SSL_write(peer_.get(), data.data(), data.size()), data.size());
    session_->write_padding();
    session_->write(data);
    EXPECT_GT(stream_.output.size(), data.size() + kMaxRecordSize + 16 * kRecordOverhead);
    EXPECT_EQ(exchange_bytes(), data);
    EXPECT_EQ(read_all(*session_), data);
  }
  session_->write(data);
  session_->close_write();
  EXPECT_EQ(exchange_bytes(), data);
  EXPECT_EQ(SSL_shutdown(peer_.get()), 1);
  exchange_bytes();
  EXPECT_THAT(read_all(*session_), testing::IsEmpty());
  EXPECT_TRUE(session_->has_peer_finished());
}

// RFC 8446 section 4.6.3.
TEST_P(InteroperationTest, AnswersARequestedKeyUpdateBeforeItsNextData) {
  int update_count = 0;
  SSL_set_msg_callback_arg(peer_.get(), &update_count);
  SSL_set_msg_callback(peer_.get(), [](int is_sent, int /*version*/, int type, const void* message,
                                       std::size_t /*size*/, SSL* /*connection*/, void* count) {
    if (is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
        *static_cast<const std::uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
      ++*static_cast<int*>(count);
    }
  });
  for (const int update : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer_.get(), update), 1);
    ASSERT_EQ(SSL_write(peer_.get(), "a", 1), 1);
    exchange_bytes();
    EXPECT_EQ(to_string_view(read_all(*session_)), "a");
    session_->write(to_bytes("b"));
    EXPECT_EQ(to_string_view(exchange_bytes()), "b");
    EXPECT_EQ(update_count, update == SSL_KEY_UPDATE_REQUESTED ? 1 : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(BothRoles, InteroperationTest, testing::Bool());

}  // namespace
}  // namespace haul::tls
