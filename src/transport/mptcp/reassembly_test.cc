// Properties of reassembly, mappings and timers, checked against simple models on seeded input.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/random.h"
#include "transport/mptcp/mapping_assembler.h"
#include "transport/mptcp/receive_buffer.h"
#include "transport/mptcp/send_buffer.h"
#include "transport/mptcp/timer_wheel.h"

namespace haul::mptcp {
namespace {

constexpr std::uint64_t kSeedCount = 200;

Buffer draw_bytes(RandomSource& random, std::size_t size) {
  Buffer bytes(size);
  random.fill_bytes(bytes);
  return bytes;
}

// Consecutive ranges that cover [0, size).
std::vector<tcp::Range> draw_partition(RandomSource& random, std::size_t size,
                                       std::size_t max_part_size) {
  std::vector<tcp::Range> parts;
  for (std::size_t begin = 0; begin < size; begin = parts.back().end) {
    parts.push_back({begin, std::min(size, begin + 1 + random.draw_below(max_part_size))});
  }
  return parts;
}

TEST(ReceiveBufferTest, WindowsOfManyBusyConnectionsFitTheBudget) {
  MemoryBudget budget{.limit = 64 * kMebibyte};
  std::vector<std::unique_ptr<ReceiveBuffer>> buffers(200);
  for (auto& buffer : buffers) buffer = std::make_unique<ReceiveBuffer>(32 * kMebibyte, budget);
  std::uint64_t window_sum = 0;
  for (const auto& buffer : buffers) {
    buffer->insert(1000, Buffer(1000));
    window_sum += buffer->advertise_window();
  }
  EXPECT_LE(window_sum, budget.limit / 2);
  buffers.resize(1);
  EXPECT_GT(buffers[0]->advertise_window(), 7 * kMebibyte);
}

TEST(ReceiveBufferTest, AReceiveLimitClosesTheWindowUntilAReadOrItsEnd) {
  MemoryBudget budget{.limit = kGibibyte};
  ReceiveBuffer buffer(kMebibyte, budget);
  ASSERT_EQ(buffer.advertise_window(), kMebibyte);
  buffer.set_receive_limit(64 * kKibibyte);
  EXPECT_EQ(buffer.advertise_window(), 64 * kKibibyte);
  EXPECT_TRUE(buffer.is_in_window({0, kMebibyte}));
  buffer.insert(0, Buffer(96 * kKibibyte));
  EXPECT_EQ(buffer.advertise_window(), 0U);
  buffer.consume(32 * kKibibyte);
  EXPECT_FALSE(buffer.is_window_update_due());
  buffer.consume(16 * kKibibyte);
  EXPECT_TRUE(buffer.is_window_update_due());
  EXPECT_EQ(buffer.advertise_window(), 16 * kKibibyte);
  EXPECT_FALSE(buffer.is_window_update_due());
  buffer.set_receive_limit(UINT32_MAX);
  EXPECT_TRUE(buffer.is_window_update_due());
}

TEST(ReceiveBufferProperty, DeliversTheFirstCopyOfEachByteInOrder) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SeededRandom random(seed);
    // Always, sometimes and never under pressure.
    MemoryBudget budget{.limit = std::array<std::size_t, 3>{0, 200'000, kGibibyte}[seed % 3]};
    ReceiveBuffer buffer(kMebibyte, budget);
    std::vector<int> model(40'000, -1);
    auto ranges = draw_partition(random, model.size(), 20'000);
    std::ranges::copy(draw_partition(random, model.size(), 1500), std::back_inserter(ranges));
    std::ranges::shuffle(ranges, std::mt19937(seed));
    for (const tcp::Range range : ranges) {
      const Buffer data = draw_bytes(random, range.size());
      buffer.insert(range.begin, data);
      for (std::size_t index = 0; index < data.size(); ++index) {
        if (model[range.begin + index] < 0) model[range.begin + index] = data[index];
      }
      ASSERT_EQ(buffer.get_received_offset(), std::ranges::find(model, -1) - model.begin()) << seed;
      const std::size_t offset = random.draw_below(buffer.get_readable_size() + 1);
      const Bytes bytes = buffer.peek(offset);
      ASSERT_TRUE(
          std::equal(bytes.begin(), bytes.end(), model.data() + buffer.get_read_offset() + offset))
          << seed;
      buffer.consume(offset / 2);
    }
    buffer.consume(buffer.get_readable_size());
    EXPECT_EQ(budget.used, 0U) << seed;
  }
}

TEST(MappingAssemblerProperty, YieldsEachMappingOnceWhateverTheSegmentation) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SeededRandom random(seed);
    MemoryBudget budget{.limit = kGibibyte};
    MappingAssembler assembler(budget);
    const Buffer stream = draw_bytes(random, 20'000);
    std::vector<std::pair<tcp::Range, bool>> events;
    std::size_t expected_size = 0;
    for (const tcp::Range range : draw_partition(random, stream.size(), 1500))
      events.emplace_back(range, false);
    for (const tcp::Range range : draw_partition(random, stream.size(), 4000)) {
      if (random.draw_bool(0.2)) continue;  // Lost in a merge.
      events.emplace_back(range, true);
      expected_size += range.size();
    }
    std::ranges::shuffle(events, std::mt19937(seed));
    std::size_t assembled_size = 0;
    for (const auto& [range, is_mapping] : events) {
      if (is_mapping) {
        ASSERT_TRUE(assembler.add_mapping({range, DataOffset(range.begin + 5)}));
        ASSERT_TRUE(assembler.add_mapping({range, DataOffset(range.begin + 5)}));
        ASSERT_FALSE(assembler.add_mapping({range, DataOffset(range.begin + 6)}));
      } else {
        assembler.add_data(range.begin, Bytes(stream).subspan(range.begin, range.size()));
      }
      while (const auto complete = assembler.take_complete_mapping(range)) {
        const tcp::Range mapped = complete->mapping.subflow_range;
        ASSERT_TRUE(
            std::ranges::equal(complete->data, Bytes(stream).subspan(mapped.begin, mapped.size())))
            << seed;
        assembled_size += mapped.size();
      }
    }
    EXPECT_EQ(assembled_size, expected_size) << seed;
    assembler.discard_below(stream.size());
    EXPECT_EQ(budget.used, 0U) << seed;
  }
}

TEST(SendBufferProperty, SlicesOutliveTheirDiscardedBlocks) {
  SeededRandom random(1);
  const Buffer stream = draw_bytes(random, 1'000'000);
  SendBuffer buffer;
  std::vector<std::pair<std::uint64_t, SharedBytes>> slices;
  for (const tcp::Range range : draw_partition(random, stream.size(), 30'000)) {
    buffer.append(Bytes(stream).subspan(range.begin, range.size()));
    slices.emplace_back(range.begin, buffer.get_slice(range.begin, 1428));
    buffer.discard_below(random.draw_bool(0.2) ? range.end : range.begin);
  }
  for (const auto& [offset, slice] : slices) {
    EXPECT_GT(slice.size(), 0U);
    EXPECT_TRUE(std::ranges::equal(slice.view, Bytes(stream).subspan(offset, slice.size())));
  }
  EXPECT_EQ(buffer.get_slice(0, 1).size(), 0U);
}

using TimerWheelProperty = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(ResolutionMicroseconds, TimerWheelProperty, testing::Values(200, 1000));

TEST_P(TimerWheelProperty, NoTimerFiresLate) {
  const Duration resolution = GetParam() * 1us;
  struct Entry : TimerWheel::Timer {
    TimePoint deadline = kNever;
  };
  SeededRandom random(1);
  TimerWheel wheel(resolution);
  std::vector<Entry> entries(50);
  std::vector<TimerWheel::Timer*> expired;
  TimePoint now(12345s);
  int due_count = 0;
  for (int step = 0; step < 100'000; ++step) {
    wheel.collect_expired(now, expired);
    for (TimerWheel::Timer* timer : std::exchange(expired, {})) {
      Entry& entry = *static_cast<Entry*>(timer);
      if (entry.deadline <= now) entry.deadline = kNever, ++due_count;
      wheel.arm(entry, now, entry.deadline);
    }
    Entry& entry = entries[random.draw_below(entries.size())];
    entry.deadline =
        now + 1ns * random.draw_below(std::uint64_t{1} << (18 + random.draw_below(22)));
    if (random.draw_bool(0.1)) entry.deadline = kNever, wheel.cancel(entry);
    wheel.arm(entry, now, entry.deadline);
    ASSERT_GT(wheel.get_next_deadline(), now);
    const TimePoint earliest = std::ranges::min(entries, {}, &Entry::deadline).deadline;
    if (earliest == kNever) continue;
    ASSERT_LE(wheel.get_next_deadline(), earliest + resolution) << step;
    now = wheel.get_next_deadline();
  }
  EXPECT_GT(due_count, 10'000);
}

}  // namespace
}  // namespace haul::mptcp
