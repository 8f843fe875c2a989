// Single requirements of the RFCs, against a scripted peer.
#include <gmock/gmock.h>

#include "transport/mptcp/testing/script.h"
#include "transport/mptcp/testing/transfer.h"

namespace haul::mptcp {
namespace {

using testing::ScriptTest;
using wire::kAck;
using wire::kFin;
using wire::kRst;
using wire::kSyn;

// RFC 8684 sections 3.3.1 and 3.3.3.
TEST_F(ScriptTest, IgnoresADataFinWhoseChecksumFails) {
  establish_listener();
  join_listener(1);
  Input altered = make_data(0, 1, "abcd");
  altered.options.dss->mapping->has_data_fin = true;
  inject_segment(1, altered);
  EXPECT_TRUE(take_last_output(1).options.mp_fail_data_sequence);
  inject_segment(0, make_data(0, 1, "abcdefgh", true));
  EXPECT_EQ(read_text(), "abcdefgh");
  EXPECT_TRUE(stream_->has_peer_finished());
}

TEST_F(ScriptTest, IgnoresAnAddedDataFinThatAZeroByteHidesFromTheChecksum) {
  const std::string_view payload("abc\0", 4);
  establish_listener();
  Input altered = make_data(0, 1, payload);
  altered.options.dss->mapping->has_data_fin = true;
  inject_segment(0, altered);
  EXPECT_FALSE(stream_->has_peer_finished());
  inject_segment(0, make_data(0, 5, payload));
  EXPECT_EQ(read_text(), payload);
}

// RFC 8684 sections 3.2 and 3.5: a RST affects only its subflow.
TEST_F(ScriptTest, ARefusedJoinDoesNotEndAConnectionWhoseSubflowIsSilent) {
  establish_opener(2);
  write_text("first");
  advance_time(400ms);
  ASSERT_TRUE(take_last_output(1).options.mp_join_syn);
  const Input refusal{.flags = kRst | kAck,
                      .options = {.mp_tcp_reset = {{.reason = wire::ResetReason::kMptcpError}}}};
  inject_segment(1, refusal);
  EXPECT_EQ(stream_->get_state(), StreamState::kEstablished);
  advance_time(1s);
  inject_segment(1, refusal);
  EXPECT_EQ(stream_->get_failure(), StreamFailure::kUnknownToPeer);
}

// RFC 8684 section 3.4.2 and RFC 7323 section 5.3.
TEST_F(ScriptTest, IgnoresTheSignalsAndTheTimestampOfASegmentBelowTheWindow) {
  establish_listener();
  join_listener(1);
  inject_segment(0, make_data(0, 1, "abcd"));
  for (const wire::Options& options :
       {wire::Options{.remove_address = {{.address_ids = {1}, .count = 1}}},
        wire::Options{.mp_fail_data_sequence = 1},
        wire::Options{.mp_fastclose_key = endpoint_key_.value}}) {
    inject_segment(0, {.sequence = 2, .options = options, .timestamp_shift = 1'000'000});
    EXPECT_EQ(endpoint_.get_subflow_count(), 2U);
  }
  inject_segment(0, make_data(4, 5, "efgh"));
  EXPECT_EQ(read_text(), "abcdefgh");
}

// RFC 7323 section 5.3.
TEST_F(ScriptTest, DiscardsDataWithAnOldTimestamp) {
  establish_listener();
  Input old_data = make_data(0, 1, "old");
  old_data.timestamp_shift = -5000;
  inject_segment(0, old_data);
  EXPECT_EQ(take_last_output(0).ack, 1U);
  inject_segment(0, make_data(0, 1, "new"));
  EXPECT_EQ(read_text(), "new");
}

// RFC 9293 section 3.10.7.4.
TEST_F(ScriptTest, DiscardsASegmentOutsideTheSequenceWindow) {
  establish_opener();
  write_text("first");
  for (const std::uint32_t sequence : {1U << 30, -1000U}) {
    advance_time(25ms);
    inject_segment(0, {.sequence = sequence, .options = make_data_ack(5)});
    EXPECT_EQ(stream_->get_status().acked_offset, 0U);
  }
  EXPECT_EQ(get_count(Counter::kChallengeAcksSent), 2U);
}

// RFC 8684 section 3.3.2.
TEST_F(ScriptTest, AcceptsAcksThatOmitAnUnchangedDataAck) {
  establish_opener(2);
  confirm_opener();
  answer_join(1);
  for (int count = 0; count < 100; ++count) {
    inject_segment(0, {});
    inject_segment(1, {});
    advance_time(50ms);
  }
  EXPECT_EQ(stream_->get_status().subflow_count, 2U);
  EXPECT_EQ(get_count(Counter::kJoinsAttempted), 1U);
}

// RFC 8684 section 3.3.3.
TEST_F(ScriptTest, ClosesASubflowWithAFinExchange) {
  establish_listener();
  join_listener(1);
  inject_segment(1, {.flags = kFin | kAck, .options = make_data_ack(0)});
  const Output reply = take_last_output(1);
  EXPECT_EQ(reply.flags & (kFin | kRst), kFin);
  EXPECT_EQ(reply.ack, 2U);
  inject_segment(1, {.options = make_data_ack(0)});
  EXPECT_EQ(endpoint_.get_subflow_count(), 1U);
  EXPECT_FALSE(stream_->has_peer_finished());
}

// RFC 8684 section 3.3.2.
TEST_F(ScriptTest, AnswersA64BitMappingOnlyWith64BitDataAcks) {
  establish_opener();
  confirm_opener();
  stream_->write(Buffer(10'000));
  inject_segment(0, make_data(0, 1, "abcd"));
  advance_time(30ms);
  const std::vector<Output> output = take_output(0);
  ASSERT_GT(output.size(), 7U);
  EXPECT_EQ(output[0].options.dss.value().data_ack, peer_key_.encode_offset(DataOffset(4), true));
  for (const Output& segment : output) {
    const auto data_ack = segment.options.dss.value().data_ack;
    EXPECT_TRUE(!data_ack || data_ack->is_64_bit);
  }
}

// RFC 8684 section 3.3.6.
TEST_F(ScriptTest, ReinjectsSackedDataOnlyIfTheDataAckStopsAtIt) {
  establish_opener(2);
  confirm_opener();
  for (const std::string_view text : {"aaaaa", "bbbbb", "ccccc"}) {
    write_text(text);
    advance_time(5ms);
  }
  Input sack{.ack = 6, .options = make_data_ack(5)};
  sack.options.sack_block_count = 1;
  sack.options.sack_blocks[0] = {11, 16};
  inject_segment(0, sack);
  inject_segment(0, {.flags = kRst | kAck});
  answer_join(1);
  const auto take_sent_text = [this] {
    advance_time(20ms);
    std::string text;
    for (const Output& output : take_output(1)) text += output.text;
    return text;
  };
  inject_segment(1, {.options = make_data_ack(5)});
  EXPECT_EQ(take_sent_text(), "aaaaaccccc");
  inject_segment(1, {.options = make_data_ack(10)});
  EXPECT_EQ(take_sent_text(), "bbbbb");
}

// RFC 8684 section 3.4.1.
TEST_F(ScriptTest, AnAckWithASignalIsNoDuplicateAck) {
  establish_opener(1, false);
  confirm_opener();
  write_text(std::string(10'000, 'x'));
  advance_time(30ms);
  for (int count = 0; count < 4; ++count) {
    inject_segment(0, {.ack = 6, .options = {.mp_prio_is_backup = false}});
  }
  advance_time(10ms);
  EXPECT_EQ(get_count(Counter::kRetransmittedBytes), 0U);
  for (int count = 0; count < 3; ++count)
    inject_segment(0, {.ack = 6, .options = make_data_ack(5)});
  advance_time(10ms);
  EXPECT_GT(get_count(Counter::kRetransmittedBytes), 0U);
}

// RFC 8684 section 3.3.8.
TEST_F(ScriptTest, ListenerPrefersAnIdleRegularSubflowToABackup) {
  establish_listener();
  advance_time(1s);
  join_listener(1, true);
  write_text("reply");
  EXPECT_EQ(take_last_output(0).text, "reply");
  EXPECT_THAT(take_output(1), ::testing::IsEmpty());
}

// RFC 8684 section 3.1.
TEST_F(ScriptTest, EveryBitOfAListenersKeyVaries) {
  std::uint64_t set_bits = 0;
  std::uint64_t clear_bits = 0;
  for (std::size_t index = 0; index < 40; ++index) {
    const Output syn_ack = send_syn(index, {.mp_capable = make_mp_capable()});
    set_bits |= syn_ack.options.mp_capable.value().sender_key.value();
    clear_bits |= ~syn_ack.options.mp_capable.value().sender_key.value();
  }
  EXPECT_EQ(set_bits & clear_bits, UINT64_MAX);
}

// RFC 9293 section 3.8.1.
TEST_F(ScriptTest, RetransmitsASynAckThreeTimesUnlessItIsAcknowledged) {
  establish_listener();
  const Output syn_ack = send_syn(1, {.mp_capable = make_mp_capable()});
  advance_time(20s);
  EXPECT_THAT(take_output(0), ::testing::IsEmpty());
  const std::vector<Output> output = take_output(1);
  ASSERT_EQ(output.size(), 3U);
  EXPECT_EQ(output[2].flags, kSyn | kAck);
  EXPECT_EQ(output[2].options.mp_capable, syn_ack.options.mp_capable);
}

// RFC 8684 section 3.5.
TEST_F(ScriptTest, AFastCloseOnAResetResetsTheOtherSubflows) {
  establish_listener();
  join_listener(1);
  inject_segment(1, {.flags = kRst | kAck, .options = {.mp_fastclose_key = endpoint_key_.value}});
  EXPECT_EQ(take_last_output(0).flags, kRst | kAck);
  EXPECT_THAT(take_output(1), ::testing::IsEmpty());
}

// RFC 9293 section 3.10.7.1 applies only to the stack that owns the flow.
TEST_F(ScriptTest, ResetsOnlyFlowsThatItHasOpened) {
  establish_opener();
  stream_.reset();
  advance_time(0s);
  wire::Segment foreign = take_last_output(0);
  std::swap(foreign.source, foreign.destination);
  foreign.source.port = 443;
  foreign.flags = kAck;
  endpoint_.handle_packet(TimePoint(1001s), {}, wire::build_packet(foreign));
  advance_time(1s);
  EXPECT_THAT(take_output(0), ::testing::IsEmpty());
  inject_segment(0, {});
  EXPECT_EQ(take_last_output(0).flags, kRst);
}

// RFC 8684 section 3.3.1.
TEST(LongStreamTest, Uses64BitSequenceNumbersBeforeAnyCanWrap) {
  testing::Transfer transfer(
      R"([{"name": "a", "rate_mbit": 2000, "down_rate_mbit": 2000, "rtt_ms": 2}])",
      kGibibyte + kMebibyte);
  std::array<std::uint64_t, 2> sizes_by_width{};
  transfer.run_until([&] { return transfer.read_count > kGibibyte - 40 * kMebibyte; });
  transfer.uplink_filter = [&](std::size_t, wire::Segment& segment) {
    if (segment.payload.empty()) return true;
    sizes_by_width[segment.options.dss->mapping->data_sequence.is_64_bit ? 1 : 0] +=
        segment.payload.size();
    return true;
  };
  ASSERT_TRUE(transfer.run_to_completion());
  EXPECT_GT(sizes_by_width[0], 0U);
  EXPECT_GE(sizes_by_width[1], kMebibyte);
}

}  // namespace
}  // namespace haul::mptcp
