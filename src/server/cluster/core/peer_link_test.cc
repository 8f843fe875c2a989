#include "server/cluster/core/peer_link.h"

#include <gtest/gtest.h>

namespace haul::cluster {
namespace {

class PeerLinkTest : public ::testing::Test {
 protected:
  PeerLinkTest() {
    sender_->send_ping(now_);
    exchange_frames(200ms);
    resend_count_ = 0;
  }

  std::vector<PeerFrame> take_frames(PeerLink& link) {
    std::vector<PeerFrame> frames;
    link.send_frames(now_, {}, [&](PeerFrame frame) { frames.push_back(std::move(frame)); });
    return frames;
  }

  PeerFrame make_request_frame(Channel channel) {
    sender_->send_message(now_, channel, {1, WriteRequest{}}, 100);
    return take_frames(*sender_).at(0);
  }

  void exchange_frames(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      for (const PeerFrame& frame : take_frames(*sender_)) receiver_.receive_frame(now_, frame);
      for (const PeerFrame& frame : take_frames(receiver_)) {
        resend_count_ += sender_->receive_frame(now_, frame).needs_resend ? 1 : 0;
      }
    }
  }

  SeededRandom random_{1};
  TimePoint now_{1s};
  std::unique_ptr<PeerLink> sender_ = std::make_unique<PeerLink>(11, random_);
  PeerLink receiver_{21, random_};
  int resend_count_ = 0;
};

TEST_F(PeerLinkTest, BackgroundMessageOfABusyServerSharesTheNextFrame) {
  sender_->send_message(now_, Channel::kControl, {1, ListRequest{}}, 0, /*is_busy=*/true);
  EXPECT_TRUE(take_frames(*sender_).empty());
  sender_->send_message(now_, Channel::kControl, {2, WriteRequest{}}, 0, /*is_busy=*/true);
  const std::vector<PeerFrame> frames = take_frames(*sender_);
  ASSERT_EQ(frames.size(), 1);
  ASSERT_EQ(frames[0].messages.size(), 2);
  EXPECT_EQ(frames[0].messages[0].operation_id, 1);
}

TEST_F(PeerLinkTest, BackgroundMessageWaitsBrieflyAndOnlyOnABusyServer) {
  sender_->send_message(now_, Channel::kControl, {1, ListRequest{}}, 0, /*is_busy=*/true);
  ASSERT_LE(sender_->get_next_deadline(), now_ + 48ms);
  now_ = sender_->get_next_deadline();
  EXPECT_EQ(take_frames(*sender_).at(0).messages.size(), 1);
  sender_->send_message(now_, Channel::kControl, {2, ListRequest{}}, 0);
  EXPECT_EQ(take_frames(*sender_).at(0).messages.size(), 1);
}

TEST_F(PeerLinkTest, IntactLinkAsksForNoResendAndBecomesIdle) {
  const PeerFrame bulk_frame = make_request_frame(Channel::kBulk);
  EXPECT_TRUE(receiver_.receive_frame(now_, make_request_frame(Channel::kControl)).is_deliverable);
  EXPECT_TRUE(receiver_.receive_frame(now_, bulk_frame).is_deliverable);
  EXPECT_FALSE(receiver_.receive_frame(now_, bulk_frame).is_deliverable);
  exchange_frames(1s);
  EXPECT_EQ(resend_count_, 0);
  EXPECT_EQ(sender_->get_next_deadline(), kNever);
}

TEST_F(PeerLinkTest, LostLastFrameCausesOneResendAndFreesItsWindow) {
  make_request_frame(Channel::kBulk);
  EXPECT_EQ(sender_->get_unacknowledged_bytes(Channel::kBulk), 100U);
  exchange_frames(1s);
  EXPECT_EQ(resend_count_, 1);
  EXPECT_EQ(sender_->get_unacknowledged_bytes(Channel::kBulk), 0U);
}

TEST_F(PeerLinkTest, DelayedFrameDoesNotRestoreAnEarlierIncarnation) {
  const PeerFrame delayed_frame = make_request_frame(Channel::kControl);
  sender_ = std::make_unique<PeerLink>(13, random_);
  sender_->send_ping(now_);
  exchange_frames(200ms);
  EXPECT_FALSE(receiver_.receive_frame(now_, delayed_frame).is_deliverable);
  exchange_frames(200ms);
  EXPECT_EQ(receiver_.get_checked_incarnation(), 13U);
}

TEST_F(PeerLinkTest, RecheckNamesNoIncarnationUntilThePeerAnswers) {
  sender_ = std::make_unique<PeerLink>(13, random_);
  receiver_.recheck_incarnation(now_);
  EXPECT_EQ(receiver_.get_checked_incarnation(), 0U);
  exchange_frames(200ms);
  EXPECT_EQ(receiver_.get_checked_incarnation(), 13U);
}

TEST(PeerFrameTest, AcceptsALaterProtocolUnlessItExcludesThisOne) {
  PeerFrame frame{.max_protocol_version = kMaxPeerProtocolVersion + 1, .incarnation = 1};
  EXPECT_TRUE(decode_peer_frame(SharedBytes::take(encode_peer_frame(frame))));
  frame.min_protocol_version = frame.max_protocol_version;
  EXPECT_EQ(decode_peer_frame(SharedBytes::take(encode_peer_frame(frame))).error().cause,
            ErrorCause::kUnsupportedVersion);
}

TEST(PeerFrameTest, RefusesProtocolTwoWithTheUpgradeStepWhateverItsOtherFields) {
  Buffer encoded =
      encode_peer_frame({.min_protocol_version = 2, .max_protocol_version = 2, .incarnation = 1});
  for (int round = 0; round < 2; ++round) {
    const Error error = decode_peer_frame(SharedBytes::take(Buffer(encoded))).error();
    EXPECT_EQ(error.cause, ErrorCause::kUnsupportedVersion);
    EXPECT_NE(error.message.find("stop all servers"), std::string::npos) << error.message;
    encoded.insert(encoded.end(), {0x72, 0x01, 0xff});  // A malformed entry of `messages`.
  }
}

}  // namespace
}  // namespace haul::cluster
