// The server's limits and refusals, as seen by a client that writes its own messages.
#include <set>

#include "transport/tls/authority/authority.h"
#include "upload/client/client_session.h"
#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

using testing::HasSubstr;

class ServerTest : public UploadFixture, public mptcp::StreamObserver {
 protected:
  ServerTest() {
    server_hooks_.handle_session_error = [this](const SocketAddress&, const std::string&,
                                                const Error& error) { error_ = error.message; };
  }

  void start_one_path() { start_hosts({make_path(50, 10ms)}); }
  ClientSession& open_session() {
    return *sessions_.emplace_back(std::make_unique<ClientSession>(
        now_, endpoint_, *client_config_.tls_context,
        mptcp::ConnectOptions{.server = servers_[0].address}, *this));
  }
  // Returns why the server ended the session, or "".
  std::string send_messages(const std::vector<ClientMessage>& messages) {
    ClientSession& session = open_session();
    for (const ClientMessage& message : messages) session.queue_message(message);
    session.flush_messages(now_);
    run_until(get_time() + 1s);
    return session.get_failure() ? session.get_failure()->error.message : "";
  }
  void handle_stream_event(TimePoint now, mptcp::Stream& stream) override {
    for (const auto& session : sessions_) {
      if (&session->get_stream() != &stream) continue;
      for (const UploadReply& reply : session->receive_replies(now)) replies_.push_back(reply);
    }
  }
  [[nodiscard]] const ServerCounters& get_counters() const {
    return servers_[0].server->get_counters();
  }

  std::vector<std::unique_ptr<ClientSession>> sessions_;
  std::vector<UploadReply> replies_;
  std::string error_;
};

TEST_F(ServerTest, EndsASessionThatBreaksTheProtocolAndClosesItsWriters) {
  start_one_path();
  const Open open{.handle = 1, .name = "file", .size = 10};
  std::vector<ClientMessage> too_many_opens;
  for (Handle handle = 1; handle <= kMaxOpenUploadCount + 1; ++handle) {
    too_many_opens.emplace_back(Open{.handle = handle, .name = "file", .size = 10});
  }
  EXPECT_THAT(send_messages({Hello{}}), HasSubstr("only once"));
  EXPECT_THAT(send_messages({open, open}), HasSubstr("handle=1 last_handle=1"));
  EXPECT_THAT(send_messages({open, Data{1, 5, 6}}), HasSubstr("exceeds the upload's size=10"));
  EXPECT_THAT(send_messages({open, Data{1, ~0UL, 2}}), HasSubstr("exceeds the upload's size=10"));
  EXPECT_THAT(send_messages(too_many_opens), HasSubstr("limit 256"));
  EXPECT_THAT(send_messages({TruckReport{.links = std::vector<LinkReport>(17)}}),
              HasSubstr("entry_count=17"));
  EXPECT_EQ(get_counters().protocol_error_count, 6U);
  EXPECT_EQ(get_counters().session_count, 0U);
  EXPECT_EQ(get_counters().open_upload_count, 0U);
  EXPECT_EQ(servers_[0].ingest->get_writer_count(), 0U);
}

TEST_F(ServerTest, RefusesSingleUploadsAndKeepsTheSession) {
  server_config_.max_open_upload_count = 1;
  start_one_path();
  EXPECT_EQ(send_messages({Open{1, "", 1}, Open{2, std::string(kMaxNameSize + 1, 'x'), 1},
                           Open{3, "accepted", 1}, Open{4, "beyond the limit", 1}}),
            "");
  std::map<Handle, bool> is_temporary;
  for (const UploadReply& reply : replies_) {
    const auto* failed = std::get_if<Failed>(&reply);
    if (failed != nullptr) is_temporary[failed->handle] = failed->refusal.is_temporary;
  }
  EXPECT_EQ(is_temporary, (std::map<Handle, bool>{{1, false}, {2, false}, {4, true}}));
}

TEST_F(ServerTest, ThrottlesAFloodOfOpensAndCloses) {
  start_one_path();
  std::vector<ClientMessage> messages;
  for (Handle handle = 1; handle <= 20'000; ++handle) {
    messages.insert(messages.end(), {Open{handle, "file", 1}, Close{handle}});
  }
  EXPECT_EQ(send_messages(messages), "");
  EXPECT_LT(get_counters().opened_upload_count, 12'000U);
  run_until(10s);
  EXPECT_EQ(get_counters().opened_upload_count, 20'000U);
}

TEST_F(ServerTest, RefusesAnOperatorCertificate) {
  client_config_.tls_context->set_credentials(
      tls::create_test_credentials(tls::Role::kOperator, "operator"));
  start_one_path();
  EXPECT_NE(send_messages({Open{1, "file", 0}}), "");
  EXPECT_THAT(error_, HasSubstr("operator"));
  EXPECT_TRUE(servers_[0].ingest->contents.empty());
}

TEST_F(ServerTest, ClosesTheSessionOfATruckThatIsRevokedLater) {
  start_one_path();
  enqueue_file("file", 5'000'000);
  run_until(300ms);
  server_config_.tls_context->set_revoked_trucks({"truck"});
  servers_[0].server->close_revoked_sessions();
  run_to_end();
  EXPECT_EQ(events_.back().error.cause, ErrorCause::kFailed);
  EXPECT_THAT(events_.back().error.message, HasSubstr("revoked"));
  EXPECT_EQ(servers_[0].ingest->get_writer_count(), 0U);
}

TEST_F(ServerTest, LimitsTheNumberAndTheDurationOfHandshakes) {
  server_config_.max_handshake_count = 2;
  start_one_path();
  std::vector<mptcp::StreamPtr> streams;
  for (int count = 0; count < 3; ++count) {
    streams.push_back(endpoint_.connect(now_, {.server = servers_[0].address}));
    streams.back()->write(Buffer{22});
  }
  run_until(29s);
  EXPECT_EQ(get_counters().handshake_count, 2U);
  EXPECT_EQ(get_counters().refused_session_count, 1U);
  run_until(31s);
  EXPECT_EQ(get_counters().session_count, 0U);
  EXPECT_THAT(error_, HasSubstr("did not finish within 30 s"));
}

class PayloadBufferTest : public ServerTest {
 protected:
  // The server reads ten Data messages at once, of which `stored_count` have an open handle.
  // Returns the number of buffers that their payloads keep alive.
  std::size_t count_payload_buffers(std::size_t stored_count) {
    server_config_.max_session_unreleased_bytes = 1;
    start_one_path();
    MemoryIngest& ingest = *servers_[0].ingest;
    ingest.is_blocked = true;
    send_messages({Open{1, "file", 100'000}});
    const Buffer payload(2000);
    sessions_[0]->send_data(now_, 1, 0, payload);
    run_until(2s);
    for (std::size_t index = 1; index <= 10; ++index) {
      sessions_[0]->send_data(now_, index <= stored_count ? 1 : 2, index * payload.size(), payload);
    }
    run_until(3s);
    std::set<decltype(SharedBytes::owner)> buffers;
    ingest.append_observer = [&](const SharedBytes& data) { buffers.insert(data.owner); };
    ingest.is_blocked = false;
    run_until(4s);
    ingest.append_observer = nullptr;
    return buffers.size();
  }
};

// The memory limit counts only the payloads. See journal/receive-memory.md.
TEST_F(PayloadBufferTest, CopiesPayloadsThatFillUnderThreeQuartersOfTheirBuffer) {
  EXPECT_EQ(count_payload_buffers(7), 7U);
}

TEST_F(PayloadBufferTest, SharesABufferThatItsPayloadsNearlyFill) {
  EXPECT_EQ(count_payload_buffers(8), 1U);
}

class FlowControlTest : public ServerTest,
                        public testing::WithParamInterface<std::size_t ServerConfig::*> {};

TEST_P(FlowControlTest, StopsReadingAtTheLimitAndContinuesAfterARelease) {
  server_config_.*GetParam() = 300'000;
  start_one_path();
  servers_[0].ingest->is_blocked = true;
  enqueue_file("file", 3'000'000);
  run_until(3s);
  EXPECT_THAT(get_counters().unreleased_bytes,
              testing::AllOf(testing::Ge(300'000U), testing::Lt(430'000U)));
  servers_[0].ingest->is_blocked = false;
  expect_all_saved();
  EXPECT_EQ(get_counters().unreleased_bytes, 0U);
  EXPECT_EQ(get_counters().authenticated_session_count, 1U);
}

INSTANTIATE_TEST_SUITE_P(EachLimit, FlowControlTest,
                         testing::Values(&ServerConfig::max_session_unreleased_bytes,
                                         &ServerConfig::max_unreleased_bytes));

}  // namespace
}  // namespace haul::upload
