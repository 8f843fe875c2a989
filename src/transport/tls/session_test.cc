#include "transport/tls/session.h"

#include <gmock/gmock.h>

#include <list>

#include "transport/tls/aes_gcm.h"
#include "transport/tls/authority/authority.h"
#include "transport/tls/openssl.h"
#include "transport/tls/testing/session_pair.h"

namespace haul::tls {
namespace {

class SessionTest : public testing::Test {
 protected:
  Context client_context_{create_test_credentials(Role::kTruck, "truck")};
  Context server_context_{create_test_credentials(Role::kServer, "server")};
};

TEST_F(SessionTest, ClientDataLeavesWithItsFinished) {
  SessionPair pair(client_context_, server_context_);
  pair.client.write({to_bytes("he"), to_bytes("llo")});
  pair.client.close_write();
  pair.deliver_to_server();
  pair.deliver_to_client();
  pair.deliver_to_server();
  EXPECT_EQ(to_string_view(read_all(pair.server)), "hello");
  EXPECT_TRUE(pair.server.has_peer_finished());
  EXPECT_EQ(pair.server.get_peer().name, "truck");
  EXPECT_EQ(pair.client.get_peer().role, Role::kServer);
}

TEST_F(SessionTest, ReadsAnyBlockSizeIntoAnyBufferSize) {
  const Buffer data = generate_data(40'000);
  for (const std::size_t block_size : {1, 7, 1400, 65'536}) {
    for (const std::size_t buffer_size : {1, 1000, 16'384, 16'385, 100'000}) {
      SessionPair pair(client_context_, server_context_);
      pair.server_stream.block_size = block_size;
      pair.client.write(data);
      pair.run_handshake();
      EXPECT_GT(pair.server.get_readable_size_bound(), data.size());
      EXPECT_EQ(read_all(pair.server, buffer_size), data);
      EXPECT_EQ(pair.server.get_readable_size_bound(), 0U);
    }
  }
}

TEST_F(SessionTest, RefusesAHandshakeWhoseSecretsWereNotCaptured) {
  Context context(create_test_credentials(Role::kTruck, "no key log"));
  SSL_CTX_set_keylog_callback(&context.get_credentials()->get_session_context(), nullptr);
  SessionPair pair(context, server_context_);
  pair.client.write(to_bytes("secret"));
  pair.run_handshake();
  EXPECT_FALSE(pair.client.is_established());
  ASSERT_NE(pair.client.get_failure(), nullptr);
  EXPECT_THAT(pair.client.get_failure()->message, testing::HasSubstr("traffic secrets"));
  EXPECT_EQ(pair.server_stream.get_readable_size(), 0U);
}

// RFC 7301 section 3.2.
TEST_F(SessionTest, RefusesAnotherProtocol) {
  Context stream_client(client_context_.get_credentials(), {.protocol = Protocol::kStream});
  Context stream_server(server_context_.get_credentials(), {.protocol = Protocol::kStream});
  for (const auto& [client, server] :
       {std::pair(&stream_client, &server_context_), std::pair(&client_context_, &stream_server)}) {
    SessionPair pair(*client, *server);
    pair.run_handshake();
    EXPECT_FALSE(pair.server.is_established());
    const Session& stream = client == &stream_client ? pair.client : pair.server;
    ASSERT_NE(stream.get_failure(), nullptr);
    EXPECT_THAT(stream.get_failure()->message, testing::HasSubstr("not speak the stream protocol"));
  }
}

TEST_F(SessionTest, RefusesAHandshakeAboveItsSizeLimit) {
  // The first 48 KiB of a ClientHello of 64 KiB, which OpenSSL would wait for.
  SessionPair pair(client_context_, server_context_);
  Buffer record{22, 3, 1, 0x40, 0, SSL3_MT_CLIENT_HELLO, 1, 0, 0};
  record.resize(kRecordHeaderSize + kMaxRecordPlaintextSize);
  for (int count = 0; count < 3; ++count) pair.server_stream.receive(record);
  pair.server.process();
  ASSERT_NE(pair.server.get_failure(), nullptr);
  EXPECT_THAT(pair.server.get_failure()->message, testing::HasSubstr("exceeds 32768 bytes"));
}

TEST_F(SessionTest, ResumesEachOfSeveralConcurrentSessions) {
  for (const bool is_resumed : {false, true}) {
    std::list<SessionPair> pairs;
    for (int count = 0; count < 3; ++count) pairs.emplace_back(client_context_, server_context_);
    for (SessionPair& pair : pairs) {
      pair.run_handshake();
      read_all(pair.client);
      EXPECT_EQ(pair.server.is_resumed(), is_resumed);
    }
  }
}

TEST_F(SessionTest, ResumesUntilTheServerReloadsItsCredentials) {
  const auto connect = [&] {
    SessionPair pair(client_context_, server_context_);
    pair.server.write(to_bytes("reply"));
    pair.run_handshake();
    EXPECT_EQ(to_string_view(read_all(pair.client)), "reply");
    EXPECT_EQ(pair.server.get_peer().name, "truck");
    return pair.server.is_resumed();
  };
  EXPECT_FALSE(connect());
  EXPECT_TRUE(connect());
  EXPECT_TRUE(connect());
  server_context_.set_credentials(create_test_credentials(Role::kServer, "renewed"));
  EXPECT_FALSE(connect());
}

TEST_F(SessionTest, ReportsEveryRewrittenByteAndStaysWritable) {
  const Buffer data = generate_data(30);
  for (std::size_t index = 0; index < data.size() + kRecordOverhead; ++index) {
    SessionPair pair(client_context_, server_context_);
    pair.client.write(to_bytes("intact"));
    pair.run_handshake();
    const std::size_t record_offset = pair.server_stream.input.size();
    pair.client.write(data);
    pair.client_stream.output[index] ^= 0x04;
    const Buffer header(pair.client_stream.output.begin(), pair.client_stream.output.begin() + 5);
    pair.client.write_padding();
    pair.deliver_to_server();
    EXPECT_EQ(to_string_view(read_all(pair.server)), "intact");
    const Failure* failure = pair.server.get_failure();
    ASSERT_NE(failure, nullptr) << "index=" << index;
    EXPECT_EQ(failure->kind, FailureKind::kRecord);
    EXPECT_EQ(failure->record_offset, record_offset);
    EXPECT_THAT(Bytes(failure->record_bytes).first(5), testing::ElementsAreArray(header));
    pair.server.write(to_bytes("evidence"));
    pair.deliver_to_client();
    EXPECT_EQ(to_string_view(read_all(pair.client)), "evidence");
  }
}

TEST_F(SessionTest, ReportsTheOffsetOfARecordWithAnEnlargedLength) {
  SessionPair pair(client_context_, server_context_);
  pair.run_handshake();
  pair.client.write_padding();
  pair.client.write(to_bytes("data"));
  pair.client_stream.output[kMaxRecordSize + 3] = 1;
  pair.deliver_to_server();
  EXPECT_THAT(read_all(pair.server), testing::IsEmpty());
  EXPECT_EQ(pair.server.get_failure(), nullptr);
  EXPECT_EQ(pair.server.get_incomplete_record_offset(), pair.server_stream.input.size() - 26);
}

TEST_F(SessionTest, ReportsAStreamThatEndsWithoutCloseNotify) {
  SessionPair pair(client_context_, server_context_);
  pair.run_handshake();
  pair.server_stream.is_input_finished = true;
  EXPECT_THAT(read_all(pair.server), testing::IsEmpty());
  EXPECT_FALSE(pair.server.has_peer_finished());
  EXPECT_EQ(pair.server.get_failure()->kind, FailureKind::kTruncated);
}

TEST_F(SessionTest, RewrittenHandshakeIsNeverACertificateFailure) {
  for (std::size_t index = 0; index < 700; index += 13) {
    SessionPair pair(client_context_, server_context_);
    pair.deliver_to_server();
    pair.server_stream.output.at(index) ^= 0x10;
    pair.server_stream.is_output_closed = true;
    pair.deliver_to_client();
    ASSERT_NE(pair.client.get_failure(), nullptr) << "index=" << index;
    EXPECT_EQ(pair.client.get_failure()->kind, FailureKind::kHandshake) << "index=" << index;
  }
}

TEST_F(SessionTest, ExecutorRunsTheHandshakeAndMayOutliveTheSession) {
  std::vector<std::function<void()>> jobs;
  Context context(server_context_.get_credentials(), {.executor = [&](const HandshakeJob& job) {
                    EXPECT_EQ(job.is_first_step, jobs.size() != 1);
                    jobs.emplace_back([=] {
                      job.work();
                      job.completion(TimePoint{});
                    });
                  }});
  SessionPair pair(client_context_, context);
  pair.client.write(to_bytes("data"));
  for (std::size_t step = 0; step < 2; ++step) {
    pair.deliver_to_server();
    EXPECT_THAT(pair.server_stream.output, testing::IsEmpty());

    EXPECT_EQ(context.get_queued_work_count(), 1U);
    jobs.at(step)();
    pair.deliver_to_client();
  }
  EXPECT_EQ(pair.server_stream.event_count, 2U);
  EXPECT_EQ(to_string_view(read_all(pair.server)), "data");

  SessionPair(client_context_, context).deliver_to_server();
  jobs.at(2)();
  EXPECT_EQ(context.get_queued_work_count(), 0U);
}

TEST_F(SessionTest, TicketWorksOnceOnAnyThreadOfTheServerAndKeepsItsOwner) {
  Context other_truck(create_test_credentials(Role::kTruck, "other"));
  Context other_thread(server_context_.get_credentials());
  const auto connect = [](Context& client, Context& server) {
    SessionPair pair(client, server);
    pair.run_handshake();
    read_all(pair.client);
    EXPECT_EQ(encode(pair.server.get_peer()), encode(client.get_credentials()->get_identity()));
    return pair.server.is_resumed();
  };
  connect(client_context_, server_context_);
  EXPECT_FALSE(connect(other_truck, server_context_));
  Context replaying_truck = other_truck;
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(connect(client_context_, other_thread));
    EXPECT_TRUE(connect(other_truck, other_thread));
  }
  EXPECT_FALSE(connect(replaying_truck, server_context_));
}

TEST_F(SessionTest, SimulatedBytesFollowFromTheSeed) {
  const auto capture_traffic = [](std::uint64_t seed) {
    SeededRandom random(seed);
    Context client_context = create_simulated_context(Role::kTruck, "truck", random);
    Context server_context = create_simulated_context(Role::kServer, "server", random);
    SessionPair pair(client_context, server_context);
    pair.client.write(to_bytes("data"));
    pair.run_handshake();
    EXPECT_EQ(to_string_view(read_all(pair.server)), "data");
    return std::pair(pair.server_stream.input, pair.client_stream.input);
  };
  const auto traffic = capture_traffic(1);
  EXPECT_NE(traffic, capture_traffic(2));
  EXPECT_EQ(traffic, capture_traffic(1));
}

TEST(AesGcmTest, LibrariesAgree) {
  const auto ipsec_mb = create_ipsec_mb_aes_gcm();
  if (!ipsec_mb) GTEST_SKIP() << "no libipsec-mb or no AVX2";
  const auto openssl = create_openssl_aes_gcm();
  for (std::size_t size = 1; size < 3000; size += 37) {
    const AesGcm::Key key{static_cast<std::uint8_t>(size / 100)};
    const Buffer data = generate_data(size);
    const auto split = [&](Bytes bytes) {
      return std::array{bytes.first(size / 3), bytes.subspan(size / 3)};
    };
    for (const auto& [sender, receiver] :
         {std::pair(ipsec_mb.get(), openssl.get()), std::pair(openssl.get(), ipsec_mb.get())}) {
      Buffer ciphertext(size);
      Buffer plaintext(size);
      std::array<std::uint8_t, 16> tag{};
      sender->encrypt(key, {}, key, split(data), ciphertext.data(), tag.data());
      EXPECT_TRUE(receiver->decrypt(key, {}, key, split(ciphertext), plaintext.data(), tag.data()));
      EXPECT_EQ(plaintext, data);
      tag[size % 16] ^= 1;
      EXPECT_FALSE(
          receiver->decrypt(key, {}, key, split(ciphertext), plaintext.data(), tag.data()));
    }
  }
}

}  // namespace
}  // namespace haul::tls
