#include "server/exporter/io/upload_window.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace haul::exporter {
namespace {

constexpr TimePoint kStartTime = TimePoint{} + 1h;

TEST(UploadWindowTest, IsClosedUntilTheRunningBodiesAreNearlySent) {
  UploadWindow window;
  window.add_request(1, 10 * kMebibyte, kStartTime);
  EXPECT_FALSE(window.is_open(kStartTime));
  window.record_unsent_size(1, 9 * kMebibyte, kStartTime + 4s);
  EXPECT_FALSE(window.is_open(kStartTime + 8s));
  window.record_unsent_size(1, 7 * kMebibyte, kStartTime + 8s);
  EXPECT_TRUE(window.is_open(kStartTime + 8s));
}

TEST(UploadWindowTest, FollowsTheRecentRate) {
  UploadWindow window;
  window.add_request(1, 200 * kMebibyte, kStartTime);
  window.record_unsent_size(1, 50 * kMebibyte, kStartTime + 1s);
  EXPECT_TRUE(window.is_open(kStartTime + 1s));
  window.record_unsent_size(1, 49 * kMebibyte, kStartTime + 7s);
  EXPECT_FALSE(window.is_open(kStartTime + 7s));
}

TEST(UploadWindowTest, IgnoresStalledAndEndedRequests) {
  UploadWindow window;
  window.add_request(1, 100 * kMebibyte, kStartTime);
  EXPECT_TRUE(window.is_open(kStartTime + 5s));
  window.remove_request(1);
  EXPECT_TRUE(window.is_open(kStartTime));
}

}  // namespace
}  // namespace haul::exporter
