#include "upload/client/upload_queue.h"

#include <gtest/gtest.h>

namespace haul::upload {
namespace {

// Returns what the truck reports when the reply to an Open arrives after `intervening`.
Commit report_delayed_opening(Commit known, Commit intervening, Commit opened) {
  UploadQueue queue(61s, [] {});
  const auto source = std::make_shared<MemorySource>("file", SharedBytes::take(Buffer(1000)));
  Upload& upload = *queue.find_upload(queue.add_upload(source));
  for (const Commit commit : {known, intervening}) {
    queue.record_commit({}, upload, {}, commit.generation, commit.offset);
  }
  while (queue.take_event()) {
  }
  queue.record_opening({}, upload, {}, known, opened);
  const UploadEvent event = queue.take_event().value_or(UploadEvent());
  return {event.generation, event.committed_offset};
}

TEST(UploadQueueTest, ADelayedOpeningDoesNotLowerTheCommittedOffset) {
  EXPECT_EQ(report_delayed_opening({1, 100}, {1, 300}, {1, 200}), (Commit{1, 300}));
  EXPECT_EQ(report_delayed_opening({1, 700}, {2, 300}, {2, 0}), (Commit{2, 300}));
  EXPECT_EQ(report_delayed_opening({1, 700}, {2, 300}, {1, 700}), (Commit{2, 300}));
}

TEST(UploadQueueTest, ReportsANewGenerationAndAServerThatLostData) {
  EXPECT_EQ(report_delayed_opening({1, 100}, {1, 300}, {2, 0}), (Commit{2, 0}));
  EXPECT_EQ(report_delayed_opening({1, 100}, {1, 300}, {1, 50}), (Commit{1, 50}));
}

}  // namespace
}  // namespace haul::upload
