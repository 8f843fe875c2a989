#include "server/cluster/core/peer_links.h"

#include <gtest/gtest.h>

namespace haul::cluster {
namespace {

// One server and its peers, which only acknowledge.
class PeerLinksTest : public ::testing::Test {
 protected:
  static constexpr ServerId kPeerCount = 11;

  PeerLinksTest() {
    for (ServerId peer = 0; peer < kPeerCount; ++peer) {
      peers_.emplace_back(100 + peer, random_);
      links_.use_link(peer).send_ping(now_);
    }
    run_for(1s, /*message_interval=*/1h);
    frame_count_ = 0;
  }

  // A message's operation id is the time at which it was sent.
  void run_for(Duration duration, Duration message_interval) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 100us) {
      if (now_.time_since_epoch() % message_interval == 0ns) {
        const auto id = static_cast<OperationId>(now_.time_since_epoch().count());
        links_.use_link(sent_count_++ % kPeerCount)
            .send_message(now_, Channel::kControl, {id, WriteStatus{}}, 0);
      }
      if (links_.get_next_deadline() <= now_) links_.send_frames(now_, {});
      for (ServerId peer = 0; peer < kPeerCount; ++peer) {
        peers_[peer].send_frames(now_, {}, [&](const PeerFrame& frame) {
          links_.use_link(peer).receive_frame(now_, frame);
        });
      }
    }
  }

  void deliver_frame(ServerId peer, const PeerFrame& frame) {
    ++frame_count_;
    peers_[peer].receive_frame(now_, frame);
    for (const PeerMessage& message : frame.messages) {
      ++received_count_;
      max_delay_ = std::max(max_delay_, now_ - TimePoint(Duration(message.operation_id)));
    }
  }

  SeededRandom random_{1};
  TimePoint now_{1s};
  std::deque<PeerLink> peers_;
  PeerLinks links_{11, random_, std::bind_front(&PeerLinksTest::deliver_frame, this)};
  std::size_t sent_count_ = 0;
  std::size_t received_count_ = 0;
  std::size_t frame_count_ = 0;
  Duration max_delay_{};
};

TEST_F(PeerLinksTest, ManyUploadsShareTheirFrames) {
  links_.set_load(3000, /*has_backlog=*/false);
  run_for(2s, 100us);
  run_for(30ms, 1h);
  EXPECT_EQ(received_count_, 20'000);
  EXPECT_LE(frame_count_, 2200);
  EXPECT_LE(max_delay_, kPeerCount * 1ms);
}

TEST_F(PeerLinksTest, BacklogSharesMore) {
  links_.set_load(0, /*has_backlog=*/true);
  run_for(2s, 100us);
  EXPECT_LE(frame_count_, 800);
  EXPECT_LE(max_delay_, 30ms);
}

TEST_F(PeerLinksTest, FewUploadsNeverWait) {
  links_.set_load(63, /*has_backlog=*/false);
  run_for(1s, 100us);
  EXPECT_EQ(received_count_, 10'000);
  EXPECT_EQ(max_delay_, 0ms);
}

TEST_F(PeerLinksTest, UploadCountLimitsTheDelay) {
  links_.set_load(100, /*has_backlog=*/false);
  run_for(1s, 100us);
  EXPECT_GT(max_delay_, 0ms);
  EXPECT_LT(max_delay_, 4ms);
}

TEST_F(PeerLinksTest, LowMessageRateNeverWaitsEvenAfterAHighOne) {
  links_.set_load(3000, /*has_backlog=*/false);
  run_for(1s, 100us);
  run_for(100ms, 2ms);
  max_delay_ = {};
  run_for(1s, 2ms);
  EXPECT_EQ(max_delay_, 0ms);
}

}  // namespace
}  // namespace haul::cluster
