#include "transport/tcp/receiver.h"

#include <gtest/gtest.h>

namespace haul::tcp {
namespace {

using Blocks = std::vector<wire::SackBlock>;

// Builds an ACK whose other options leave room for two blocks, or for one with `is_64_bit`.
Blocks send_ack(Receiver& receiver, bool is_64_bit = false) {
  wire::Options options{.timestamps = wire::Timestamps{},
                        .dss = wire::Dss{.data_ack = {{0, is_64_bit}}}};
  if (is_64_bit) options.mp_prio_is_backup = false;
  receiver.add_sack_blocks(options, 0);
  receiver.handle_ack_sent();
  return {options.sack_blocks.begin(), options.sack_blocks.begin() + options.sack_block_count};
}

TEST(ReceiverTest, RepeatsTheAckUntilEveryNewBlockIsReported) {
  Receiver receiver;
  for (const std::uint64_t begin : {11, 31, 51})
    receiver.record_segment({}, {begin, begin + 10}, false, {});
  EXPECT_EQ(send_ack(receiver), (Blocks{{11, 21}, {31, 41}}));
  EXPECT_NE(receiver.get_ack_deadline(), kNever);
  EXPECT_EQ(send_ack(receiver, true), (Blocks{{51, 61}}));
  EXPECT_EQ(receiver.get_ack_deadline(), kNever);
}

int count_acks_without_sack(Receiver& receiver, Range range) {
  receiver.record_segment({}, range, false, {});
  int ack_count = 0;
  for (; receiver.get_ack_deadline() != kNever; ++ack_count) {
    receiver.discard_sack_blocks();
    receiver.handle_ack_sent();
    receiver.schedule_duplicate_acks();
  }
  return ack_count;
}

TEST(ReceiverTest, WithoutSackOneSegmentAfterASmallHoleCausesAFastRetransmission) {
  Receiver receiver;
  EXPECT_EQ(count_acks_without_sack(receiver, {101, 201}), 4);
  EXPECT_EQ(count_acks_without_sack(receiver, {201, 301}), 1);
}

TEST(ReceiverTest, WithoutSackTheRestOfALargeHoleGetsNoDuplicateAck) {
  Receiver receiver;
  EXPECT_EQ(count_acks_without_sack(receiver, {90'001, 91'001}), 1);
  EXPECT_EQ(count_acks_without_sack(receiver, {1, 1001}), 1);
  EXPECT_EQ(count_acks_without_sack(receiver, {91'001, 92'001}), 0);
  EXPECT_EQ(count_acks_without_sack(receiver, {1001, 90'001}), 1);
}

TEST(ReceiverTest, StrictPolicyAcknowledgesOnlyNewsAtOnce) {
  Receiver receiver;
  const auto is_acked_at_once = [&](std::uint64_t begin, bool is_pushed = false) {
    receiver.record_segment({}, {begin, begin + 10}, is_pushed,
                            {.segment_count = 32, .delay = 25ms, .is_strict = true});
    EXPECT_LE(receiver.get_ack_deadline(), TimePoint{25ms});
    if (receiver.get_ack_deadline() > TimePoint{}) return false;
    send_ack(receiver);
    return true;
  };
  EXPECT_FALSE(is_acked_at_once(1));
  for (const std::uint64_t begin : {21, 31, 41}) EXPECT_TRUE(is_acked_at_once(begin)) << begin;
  for (const std::uint64_t begin : {51, 61}) EXPECT_FALSE(is_acked_at_once(begin)) << begin;
  EXPECT_TRUE(is_acked_at_once(71, /*is_pushed=*/true));
  EXPECT_TRUE(is_acked_at_once(91));  // A second hole.
  EXPECT_TRUE(is_acked_at_once(11));  // The first one's retransmission.
}

TEST(ReceiverTest, ReportsADuplicateOnce) {
  Receiver receiver;
  receiver.record_segment({}, {1, 11}, false, {});
  receiver.record_segment({}, {1, 11}, false, {});
  EXPECT_EQ(send_ack(receiver), (Blocks{{1, 11}}));
  EXPECT_EQ(send_ack(receiver), Blocks{});
}

TEST(ReceiverTest, DelaysAcksOnlyAfterSlowStartAndWithoutPush) {
  Receiver receiver;
  const auto receive_segment = [&](bool is_pushed) {
    receiver.record_segment({}, {receiver.get_next_offset(), receiver.get_next_offset() + 10},
                            is_pushed, {});
    return receiver.get_ack_deadline();
  };
  for (int index = 0; index < 16; ++index, send_ack(receiver))
    EXPECT_LT(receive_segment(false), TimePoint{});
  EXPECT_EQ(receive_segment(false), TimePoint{AckPolicy{}.delay});
  EXPECT_LT(receive_segment(false), TimePoint{});
  send_ack(receiver);
  EXPECT_LT(receive_segment(true), TimePoint{});
}

TEST(ReceiverTest, AcceptsAFinOnlyAfterTheDataBeforeIt) {
  Receiver receiver;
  receiver.record_fin(11);
  EXPECT_FALSE(receiver.has_fin());
  receiver.record_segment({}, {1, 11}, false, {});
  EXPECT_TRUE(receiver.has_fin());
  EXPECT_EQ(receiver.get_next_offset(), 12U);
}

}  // namespace
}  // namespace haul::tcp
