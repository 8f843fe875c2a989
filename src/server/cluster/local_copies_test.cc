#include "server/cluster/local_copies.h"

#include <gtest/gtest.h>

#include "server/storage/testing/store_harness.h"

namespace haul::cluster {
namespace {

using namespace storage::testing;

// One handoff takes the upload away, and the next returns it before the cache entry has expired.
TEST(LocalCopiesTest, AcceptsAnErasedUploadFromOffsetZero) {
  StoreHarness harness;
  SeededRandom random(1);
  Context context({.name = "server"}, harness.get_store(), random, harness.get_time(), nullptr);
  LocalCopies copies(context, [](LocalCopy&) {});
  harness.get_store().add_observer([&](const auto& record) { copies.handle_record(record); });
  const auto run_events = [&] {
    harness.run_for(1s);
    context.run_events();
  };
  const TestFile file = make_test_file("file", 1000);
  copies.use_copy(file.identity, [](LocalCopy&) {});
  run_events();
  LocalCopy& copy = *copies.find_copy(file.identity);

  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_TRUE(copies.append_data(copy, /*generation=*/2, 0, file.content));
    run_events();
    EXPECT_TRUE(harness.find_record(file.identity).is_verified) << repetition;
    copies.erase_copy(file.identity, [](const Expected<>&) {});
    run_events();
  }
}

}  // namespace
}  // namespace haul::cluster
