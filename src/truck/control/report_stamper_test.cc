#include "truck/control/report_stamper.h"

#include <gtest/gtest.h>

namespace haul::control {
namespace {

using upload::ReportStamp;

class ReportStamperTest : public testing::Test {
 protected:
  ReportStamperTest() {
    stamper_.handle_connection(now_);
    EXPECT_EQ(stamper_.poll_request(now_), 0U);
  }

  TimePoint now_ = TimePoint() + 1h;
  ReportStamper stamper_{now_, 5ms};
};

TEST_F(ReportStamperTest, RequestsOneNumberForEachConnectionAndRepeatsNoReport) {
  EXPECT_TRUE(stamper_.is_waiting(now_));
  stamper_.handle_grant(now_, 7);
  EXPECT_FALSE(stamper_.is_waiting(now_));
  now_ += 1min;
  EXPECT_EQ(stamper_.get_stamp(now_), (ReportStamp{7, 60'000}));
  EXPECT_FALSE(stamper_.handle_highest_stamp(now_, stamper_.get_stamp(now_)));
  EXPECT_FALSE(stamper_.poll_request(now_));
  stamper_.handle_connection(now_);
  EXPECT_EQ(stamper_.poll_request(now_), 7U);
  EXPECT_FALSE(stamper_.handle_grant(now_, 8));
}

TEST_F(ReportStamperTest, ContinuesTheHighestStampWhileGrantsFail) {
  EXPECT_TRUE(stamper_.handle_highest_stamp(now_, {7, 900'000'000}));
  stamper_.handle_refusal(now_);
  EXPECT_FALSE(stamper_.is_waiting(now_));
  EXPECT_EQ(stamper_.get_stamp(now_), (ReportStamp{7, 900'000'001, true}));
  EXPECT_FALSE(stamper_.poll_request(now_ + 1s));
  now_ += 2s;
  EXPECT_EQ(stamper_.poll_request(now_), 7U);
  EXPECT_TRUE(stamper_.handle_grant(now_, 8));
  EXPECT_TRUE(upload::has_granted_session(stamper_.get_stamp(now_)));
}

TEST_F(ReportStamperTest, StartsProvisionalStampsAtTheDate) {
  ReportStamper stamper(now_, 1000s);
  EXPECT_EQ(stamper.get_stamp(now_ + 1s), (ReportStamp{0, 1'001'000, true}));
  stamper.handle_highest_stamp(now_, {7, 5});
  EXPECT_EQ(stamper.get_stamp(now_ + 1s), (ReportStamp{7, 1'001'000, true}));
}

TEST_F(ReportStamperTest, RejectsANumberThatRestoredServersGrantAgain) {
  stamper_.handle_highest_stamp(now_, {7, 5});
  stamper_.handle_grant(now_, 7);
  EXPECT_EQ(stamper_.get_stamp(now_), (ReportStamp{7, 6, true}));
  EXPECT_EQ(stamper_.poll_request(now_ + 2s), 7U);
}

TEST_F(ReportStamperTest, RequestsANumberAboveThatOfAnotherAgent) {
  stamper_.handle_grant(now_, 7);
  EXPECT_TRUE(stamper_.handle_highest_stamp(now_, {8, 5}));
  EXPECT_EQ(stamper_.poll_request(now_), 8U);
  EXPECT_FALSE(stamper_.poll_request(now_));
}

TEST_F(ReportStamperTest, ReachesAForgedStamp) {
  const ReportStamp forged{UINT64_MAX, INT64_MAX, true};
  EXPECT_TRUE(stamper_.handle_highest_stamp(now_, forged));
  EXPECT_FALSE(stamper_.handle_highest_stamp(now_, forged));
  EXPECT_GT(stamper_.get_stamp(now_ + 1h).time_ms, ReportStamp::kMaxTimeMs);
}

}  // namespace
}  // namespace haul::control
