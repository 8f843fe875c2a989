#include "os/runtime/small_object_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <thread>
#include <vector>

#include "base/random.h"

namespace haul::runtime {
namespace {

class SmallObjectHeapTest : public ::testing::Test {
 protected:
  void SetUp() override {
    static const Expected<> kResult = start_small_object_heap();
    ASSERT_TRUE(kResult) << kResult.error().message;
  }
};

TEST_F(SmallObjectHeapTest, ReusesTheLatestFreedObjectOfASizeClass) {
  void* first_object = allocate_object(900);
  void* second_object = allocate_object(1000);
  free_object(second_object, 1000);
  free_object(first_object, 900);
  EXPECT_EQ(allocate_object(1024), first_object);
  EXPECT_EQ(allocate_object(897), second_object);
  free_object(first_object);
  free_object(second_object);
}

TEST_F(SmallObjectHeapTest, LiveObjectsNeverOverlap) {
  std::jthread([] {
    SeededRandom random(1);
    std::vector<std::span<std::uint8_t>> objects(5000);
    for (int step = 0; step < 50'000; ++step) {
      const std::size_t index = random.draw_below(objects.size());
      const auto pattern = static_cast<std::uint8_t>(index);
      std::span<std::uint8_t>& object = objects[index];
      ASSERT_EQ(std::ranges::count(object, pattern), std::ssize(object));
      free_object(object.data(), object.size());
      const std::size_t size = random.draw_below(step % 2 == 0 ? 300 : 4200);
      object = {static_cast<std::uint8_t*>(allocate_object(size)), size};
      std::ranges::fill(object, pattern);
    }
    for (const std::span<std::uint8_t> object : objects) free_object(object.data(), object.size());
  }).join();
}

}  // namespace
}  // namespace haul::runtime
