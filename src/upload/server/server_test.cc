// The server's limits and refusals, as seen by a client that writes its own messages.
#include <set>

#include "transport/tls/authority/authority.h"
#include "upload/client/connection.h"
#include "upload/client/testing/upload_fixture.h"
#include "upload/compression/zstd_codec.h"

namespace haul::upload {
namespace {

using testing::HasSubstr;

Open make_open(Handle handle, std::uint64_t size = 10, std::string name = "file") {
  return {.handle = handle,
          .name = std::move(name),
          .upload_id = {1},
          .ordinal = {1},
          .expected_size = size};
}

class ServerTest : public UploadFixture, public mptcp::StreamObserver {
 protected:
  ServerTest() {
    server_hooks_.handle_session_error = [this](const SocketAddress&, const std::string&,
                                                const Error& error) { error_ = error.message; };
  }

  // Each sends its ClientHello, and nothing else.
  std::vector<mptcp::StreamPtr> start_stalled_handshakes(int count) {
    std::vector<mptcp::StreamPtr> streams;
    while (std::ssize(streams) < count) {
      streams.push_back(endpoint_.connect(now_, {.server = servers_[0].address}));
      const tls::Session session(*client_config_.tls_context, *streams.back(), servers_[0].address);
    }
    return streams;
  }

  void start_one_path() { start_hosts({make_path(50, 10ms)}); }
  Connection& open_session() {
    return *sessions_.emplace_back(std::make_unique<Connection>(
        now_, sessions_.size() + 1, endpoint_, *client_config_.tls_context,
        mptcp::ConnectOptions{.server = servers_[0].address}, pool_id_, *this));
  }
  // Returns why the server ended the session, or "".
  std::string send_messages(const std::vector<ClientMessage>& messages) {
    Connection& session = open_session();
    for (const ClientMessage& message : messages) session.queue_message(message);
    session.flush_messages(now_);
    run_until(get_time() + 1s);
    return session.get_failure() ? session.get_failure()->error.message : "";
  }
  void handle_stream_event(TimePoint now, mptcp::Stream& stream) override {
    for (const auto& session : sessions_) {
      if (&session->get_stream() != &stream) continue;
      session->receive_messages(now, messages_);
    }
  }
  [[nodiscard]] ServerCounters get_counters() const { return servers_[0].server->get_counters(); }

  // The messages of one type that connection `id` has received; the first connection has id 1.
  template <typename Message>
  [[nodiscard]] std::vector<Message> find_messages(ConnectionId id = 1) const {
    std::vector<Message> matches;
    const auto add_match = [&]<typename Body>(const Body& body) {
      if constexpr (std::same_as<Body, Message>) matches.push_back(body);
    };
    for (const ReceivedMessage& message : messages_) {
      if (message.connection_id != id) continue;
      std::visit(add_match, message.body);
      if (const auto* reply = std::get_if<UploadReply>(&message.body))
        std::visit(add_match, *reply);
    }
    return matches;
  }
  void send_range(ConnectionId id, Handle handle, std::uint64_t offset, std::string_view text) {
    sessions_[id - 1]->send_range(now_, {handle, offset, static_cast<std::uint32_t>(text.size())},
                                  to_bytes(text));
    run_until(get_time() + 300ms);
  }

  PoolId pool_id_ = 1;
  std::vector<std::unique_ptr<Connection>> sessions_;
  std::vector<ReceivedMessage> messages_;
  std::string error_;
};

TEST_F(ServerTest, EndsASessionThatBreaksTheProtocolAndClosesItsWriters) {
  start_one_path();
  const Open open = make_open(1);
  EXPECT_THAT(send_messages({Hello{}}), HasSubstr("only once"));
  EXPECT_THAT(send_messages({open, JoinPool{2}}), HasSubstr("only once"));
  EXPECT_THAT(send_messages({open, Data{1, 0, kMaxRangeSize + 1}}), HasSubstr("limit 262144"));
  EXPECT_THAT(send_messages({open, Data{1, ~0UL, 2}}), HasSubstr("invalid Data"));
  EXPECT_THAT(send_messages({open, Data{1, 0, 2, Codec{9}}}), HasSubstr("codec=9"));
  EXPECT_THAT(send_messages({TruckReport{.links = std::vector<LinkReport>(17)}}),
              HasSubstr("entry_count=17"));
  EXPECT_EQ(get_counters().protocol_error_count, 6U);
  EXPECT_EQ(get_counters().session_count, 0U);
  EXPECT_EQ(get_counters().open_upload_count, 0U);
  EXPECT_EQ(servers_[0].ingest->get_writer_count(), 0U);
}

TEST_F(ServerTest, TheIdOfAnOldAgentIsStoredUntilItHasACommit) {
  start_one_path();
  std::vector opens{make_open(1), make_open(2), make_open(3), make_open(4)};
  opens[1].known_committed_offset = 1;
  opens[2].should_reserve = true;
  opens[3].staging = StagingSupport::kAccepted;
  std::vector<ingest::IdOrigin> origins;
  for (const Open& open : opens) {
    ASSERT_EQ(send_messages({open}), "");
    origins.push_back(servers_[0].ingest->open_requests.back().id_origin);
  }
  using enum ingest::IdOrigin;
  EXPECT_THAT(origins, testing::ElementsAre(kStored, kOwn, kOwn, kOwn));
}

TEST_F(ServerTest, DefersBulkRangesUntilTheTimerOrAnyOtherMessage) {
  start_one_path();
  send_messages({make_open(1, 1'000'000)});
  const Buffer payload(1000);
  std::uint64_t offset = 0;
  // Returns the size of the ranges that the server has not read after two round trips.
  const auto send_next_range = [&](bool is_bulk) {
    sessions_[0]->send_range(
        now_, {.handle = 1, .offset = offset, .size = 1000, .is_bulk = is_bulk}, payload);
    offset += payload.size();
    run_until(get_time() + 20ms);
    return offset - get_counters().payload_bytes;
  };
  const std::size_t progress_count = find_messages<Progress>().size();
  run_until(5s, [&] { return find_messages<Progress>().size() > progress_count; });

  EXPECT_EQ(send_next_range(true), 0U);
  EXPECT_EQ(send_next_range(true), 1000U);
  EXPECT_EQ(send_next_range(false), 0U);
  EXPECT_EQ(send_next_range(true), 0U);
  EXPECT_EQ(send_next_range(true), 1000U);
  sessions_[0]->queue_message(make_open(2, 10, "small"));
  EXPECT_EQ(send_next_range(true), 0U);
  EXPECT_EQ(get_counters().open_upload_count, 2U);

  EXPECT_EQ(send_next_range(true), 1000U);
  run_until(get_time() + kBulkReceiptInterval - 100ms);
  EXPECT_EQ(find_messages<Receipt>().back().processed_bytes, offset);
}

TEST_F(ServerTest, SkipsNoPrefixThatTheTruckHasNotChecked) {
  start_one_path();
  send_messages({make_open(1)});
  send_range(1, 1, 0, "aaaa");
  Open open = make_open(2);
  open.sends_unchecked_data = true;
  send_messages({open});
  EXPECT_TRUE(find_messages<Opened>(2).empty());
  EXPECT_TRUE(find_messages<Failed>(2).at(0).should_reopen);
}

TEST_F(ServerTest, EndsASessionWhoseFrameExpandsPastItsRange) {
  start_one_path();
  EXPECT_THAT(send_messages({Data{1, 0, 99, Codec::kZstd, kMaxEncodedRangeSize + 1}}),
              HasSubstr("encoded_size=16321"));
  send_messages({make_open(1)});
  const Bytes frame = compress_range(Buffer(100 * kMebibyte), kMaxEncodedRangeSize).value();
  sessions_[1]->send_range(now_, {1, 0, 10, Codec::kZstd, static_cast<std::uint32_t>(frame.size())},
                           frame);
  run_until(get_time() + 1s);
  EXPECT_THAT(error_, HasSubstr("does not expand to its range of size=10"));
}

TEST_F(ServerTest, ExpandsRangesOnlyUpToTheMemoryLimit) {
  constexpr std::size_t kRangeCount = 100;
  server_config_.max_session_unreleased_bytes = 2 * kMaxRangeSize;
  start_one_path();
  send_messages({make_open(1, kRangeCount * kMaxRangeSize)});
  const Bytes frame = compress_range(Buffer(kMaxRangeSize), kMaxEncodedRangeSize).value();
  for (std::size_t index = 0; index < kRangeCount; ++index) {
    sessions_[0]->send_range(now_,
                             {1, index * kMaxRangeSize, kMaxRangeSize, Codec::kZstd,
                              static_cast<std::uint32_t>(frame.size())},
                             frame);
  }
  std::uint64_t peak_bytes = 0;
  run_until(get_time() + 20s, [&] {
    peak_bytes = std::max(peak_bytes, get_counters().unreleased_bytes);
    return false;
  });
  EXPECT_EQ(peak_bytes, 2 * kMaxRangeSize);
  EXPECT_EQ(find_messages<Receipt>().back().processed_bytes, kRangeCount * frame.size());
}

TEST_F(ServerTest, RefusesAnOlderProtocolVersionTemporarily) {
  start_one_path();
  const mptcp::StreamPtr stream = endpoint_.connect(now_, {.server = servers_[0].address});
  tls::Session tls(*client_config_.tls_context, *stream, servers_[0].address);
  // Version 1's Hello, and its Close.
  tls.write(Buffer{0, 0, 0, 3, 0, 0, 1, 0, 0, 0, 9, 3, 0, 0, 0, 0, 0, 0, 0, 1});
  Buffer reply(1000);
  ASSERT_TRUE(run_until(1s, [&] {
    tls.process();
    return tls.is_established() && tls.read(reply) > 0;
  }));
  EXPECT_EQ(to_hex(Bytes(reply).subspan(4, 2)), "0001");
  EXPECT_THAT(std::string(to_string_view(reply)), HasSubstr("version=1 is too old"));
}

TEST_F(ServerTest, RefusesSingleUploadsAndKeepsTheSession) {
  server_config_.max_open_upload_count = 1;
  start_one_path();
  EXPECT_EQ(send_messages({make_open(1, 1, ""), make_open(2, 1, std::string(kMaxNameSize + 1, 'x')),
                           make_open(3), make_open(4), SealUpload{3, {2}}}),
            "");
  send_range(1, 3, 0, "abc");
  std::map<Handle, ErrorCause> causes;
  for (const Failed& failed : find_messages<Failed>()) causes[failed.handle] = failed.cause;
  EXPECT_EQ(causes, (std::map<Handle, ErrorCause>{{1, ErrorCause::kInvalidArgument},
                                                  {2, ErrorCause::kInvalidArgument},
                                                  {3, ErrorCause::kProtocolViolation},
                                                  {4, ErrorCause::kOverloaded}}));
}

TEST_F(ServerTest, ReassemblesOneUploadFromTwoConnectionsAndAnswersBoth) {
  start_one_path();
  Open open = make_open(1, 6);
  open.seal = {6, compute_sha256(to_bytes("abcdef"))};
  send_messages({open});
  send_messages({Attach{1, find_messages<Opened>().at(0).reassembler_id}});
  send_messages({});
  send_range(2, 1, 2, "cdef");
  EXPECT_EQ(get_counters().reassembly_bytes, 4U);
  EXPECT_EQ(find_messages<Receipt>(2).back().processed_bytes, 4U);
  send_range(1, 1, 0, "abc");
  // An Open that was slow on a third connection gets the same answer, and has no effect.
  sessions_[2]->queue_message(open);
  send_range(3, 1, 0, "abc");
  for (const ConnectionId id : {1, 2, 3}) EXPECT_EQ(find_messages<Completed>(id).size(), 1U) << id;
  EXPECT_EQ(servers_[0].ingest->open_requests.size(), 1U);
  EXPECT_EQ(get_counters().appended_bytes, 6U);
}

TEST_F(ServerTest, AttachesNeitherToAnotherPoolNorToAnotherReassembler) {
  start_one_path();
  send_messages({make_open(1)});
  const ReassemblerId id = find_messages<Opened>().at(0).reassembler_id;
  send_messages({Attach{1, id + 1}});
  ++pool_id_;
  send_messages({Attach{1, id}});
  for (const ConnectionId connection_id : {2, 3}) {
    send_range(connection_id, 1, 0, "abc");
    EXPECT_TRUE(find_messages<Failed>(connection_id).at(0).should_reopen);
  }
  EXPECT_EQ(get_counters().appended_bytes, 0U);
}

TEST_F(ServerTest, RejectsARangeBeyondItsCreditAndGoesOnReading) {
  server_config_.max_reassembly_bytes = 1000;
  start_one_path();
  send_messages({make_open(1, 10'000)});
  send_messages({});
  send_range(1, 1, 498, "abc");
  send_range(1, 1, 0, std::string(5000, 'x'));
  ASSERT_EQ(find_messages<Rejected>().size(), 1U);
  EXPECT_EQ(find_messages<Rejected>()[0].offset, 498U);
  EXPECT_EQ(find_messages<Committed>().back().committed_offset, 5000U);
}

// A request that a truck has left behind must not start an attempt after a removal.
TEST_F(ServerTest, WithoutTheTrucksOrdinalSealsNothingAndOpensOnlyTheFirstAttempt) {
  start_one_path();
  Open open = make_open(1, 3);
  open.ordinal = {};
  open.should_reserve = true;
  open.seal = {3, compute_sha256(to_bytes("abc"))};
  send_messages({open});
  send_range(1, 1, 0, "abc");
  EXPECT_EQ(find_messages<Committed>().size(), 1U);
  open.handle = 2;
  send_messages({open});
  EXPECT_EQ(servers_[0].ingest->open_requests.size(), 1U);
  EXPECT_FALSE(servers_[0].ingest->contents.begin()->second.seal);
  send_messages({AssignOrdinal{2, find_messages<Reserved>(2).at(0).ordinal}});
  EXPECT_EQ(find_messages<Completed>(1).size(), 0U);
  EXPECT_EQ(find_messages<Completed>(2).size(), 1U);
}

TEST_F(ServerTest, SharesTheOpenCreditAmongTrucksAndThenAmongTheirPools) {
  server_config_.open_credit_budget = 64;
  start_one_path();
  send_messages({make_open(1)});
  client_config_.tls_context->set_credentials(
      tls::create_test_credentials(tls::Role::kTruck, "other"));
  send_messages({make_open(1)});
  ++pool_id_;
  std::vector<ClientMessage> opens;
  for (Handle handle = 1; handle <= 20; ++handle) opens.emplace_back(make_open(handle));
  send_messages(opens);
  for (const ConnectionId id : {1, 2, 3}) {
    EXPECT_EQ(find_messages<OpenCredit>(id).back().handle_count, 128U >> id);
  }
  EXPECT_EQ(find_messages<Opened>(3).size(), 17U);
  EXPECT_EQ(find_messages<Failed>(3).at(0).cause, ErrorCause::kOverloaded);
}

TEST_F(ServerTest, ClosesAnIdleUploadAndFreesItsCredit) {
  server_config_.idle_upload_timeout = 8s;
  start_one_path();
  send_messages({make_open(1)});
  send_messages({});
  send_range(1, 1, 5, "abc");
  EXPECT_EQ(get_counters().reassembly_bytes, 3U);
  run_until(11s);
  EXPECT_TRUE(find_messages<Failed>().at(0).should_reopen);
  EXPECT_EQ(get_counters().reassembly_bytes, 0U);
  EXPECT_EQ(servers_[0].ingest->get_writer_count(), 0U);
}

TEST_F(ServerTest, EndsTheOldestOfTooManyConnectionsOfOneTruck) {
  server_config_.max_truck_connection_count = 2;
  server_config_.high_load_session_count = 5;
  start_one_path();
  for (int count = 0; count < 3; ++count) EXPECT_EQ(send_messages({}), "");
  EXPECT_THAT(sessions_[0]->get_failure().value_or(ConnectionFailure{}).error.message,
              HasSubstr("more than 2 connections"));
  EXPECT_EQ(get_counters().session_count, 2U);
  for (pool_id_ = 2; pool_id_ < 10; ++pool_id_) EXPECT_EQ(send_messages({}), "");
  EXPECT_EQ(get_counters().session_count, 4U);
}

TEST_F(ServerTest, ThrottlesAFloodOfOpensAndCloses) {
  start_one_path();
  std::vector<ClientMessage> messages;
  for (Handle handle = 1; handle <= 20'000; ++handle) {
    messages.insert(messages.end(), {make_open(handle), Close{handle}});
  }
  EXPECT_EQ(send_messages(messages), "");
  EXPECT_LT(get_counters().opened_upload_count, 12'000U);
  run_until(10s);
  EXPECT_EQ(get_counters().opened_upload_count, 20'000U);
}

class UnreadRepliesTest : public ServerTest {
 protected:
  // The sessions then read nothing.
  void subscribe_sessions(int session_count, std::size_t document_size) {
    server_config_.max_unread_reply_bytes = 2 * kMebibyte;
    server_hooks_.list_documents = [=](auto&&...) {
      return std::vector{std::make_shared<const TruckDocument>(
          TruckDocument{{DocumentKind::kRequests, 1}, Buffer(document_size)})};
    };
    start_one_path();
    for (int count = 0; count < session_count; ++count) send_messages({});
    for (const auto& session : sessions_) {
      session->queue_message(Subscribe{});
      session->flush_messages(now_);
    }
  }
};

TEST_F(UnreadRepliesTest, AllSessionsShareOneLimit) {
  subscribe_sessions(5, 900 * kKibibyte);
  run_until(get_time() + 10s);
  EXPECT_EQ(get_counters().session_count, 2U);
  EXPECT_THAT(error_, HasSubstr("replies unread"));
  EXPECT_EQ(send_messages({make_open(1)}), "");
  EXPECT_EQ(get_counters().session_count, 3U);
}

TEST_F(UnreadRepliesTest, AConfigurationForAllTrucksEndsNoSession) {
  subscribe_sessions(60, 2 * kMaxConfigurationSize);
  run_until(get_time() + 10s);
  EXPECT_EQ(get_counters().session_count, 60U);
}

TEST_F(ServerTest, RefusesAnOperatorCertificate) {
  client_config_.tls_context->set_credentials(
      tls::create_test_credentials(tls::Role::kOperator, "operator"));
  start_one_path();
  EXPECT_NE(send_messages({make_open(1)}), "");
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
  const auto streams = start_stalled_handshakes(3);
  run_until(29s);
  EXPECT_EQ(get_counters().handshake_count, 2U);
  EXPECT_EQ(get_counters().refused_session_count, 1U);
  run_until(31s);
  EXPECT_EQ(get_counters().session_count, 0U);
  EXPECT_THAT(error_, HasSubstr("did not finish within 30 s"));
}

TEST_F(ServerTest, ResetsAHandshakeWhoseRecordStaysIncomplete) {
  start_one_path();
  const mptcp::StreamPtr stream = endpoint_.connect(now_, {.server = servers_[0].address});
  stream->write(Buffer{22, 3, 1, 1, 0, 1});
  run_until(1s);
  EXPECT_EQ(stream->get_state(), mptcp::StreamState::kFailed);
  EXPECT_THAT(error_, HasSubstr("stayed incomplete"));
}

TEST_F(ServerTest, StalledHandshakesYieldTheirMemoryToAWaitingTruck) {
  server_config_.max_active_handshake_count = 2;
  start_one_path();
  const auto streams = start_stalled_handshakes(20);
  run_until(500ms);
  const Connection& session = open_session();
  run_until(1900ms);
  EXPECT_FALSE(session.is_welcomed());
  run_until(2300ms);
  EXPECT_TRUE(session.is_welcomed());
  EXPECT_THAT(error_, HasSubstr("stalled for 2 s while others waited"));
  EXPECT_EQ(get_counters().handshake_count, 18U);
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
