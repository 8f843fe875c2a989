// See journal/receive-memory.md.
#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>

#include "transport/mptcp/receive_buffer.h"
#include "transport/mptcp/testing/transfer.h"

namespace haul::mptcp {
namespace {

// Each has received enough that the smaller window of a new connection no longer applies.
TEST(ReceiveMemoryTest, WindowsOfLongRunningConnectionsFitTheBudget) {
  MemoryBudget budget{.limit = 64 * kMebibyte};
  std::vector<std::unique_ptr<ReceiveBuffer>> buffers(100);
  for (auto& buffer : buffers) buffer = std::make_unique<ReceiveBuffer>(32 * kMebibyte, budget);
  const Buffer segment(32 * kKibibyte);
  std::uint64_t window_sum = 0;
  for (std::uint64_t offset = 0; offset < 512 * kKibibyte; offset += segment.size()) {
    window_sum = 0;
    for (const auto& buffer : buffers) {
      buffer->insert(offset, segment);
      buffer->consume(buffer->get_readable_size() - 1);
      window_sum += buffer->advertise_window();
    }
  }
  EXPECT_LE(window_sum, budget.limit / 2);
  EXPECT_GT(window_sum, budget.limit / 4);
}

TEST(ReceiveMemoryTest, IncompleteRecordsOfManySlowConnectionsFitTheBudget) {
  constexpr std::size_t kRecordSize = 1060;
  MemoryBudget budget{.limit = 11 * kMebibyte};
  std::vector<std::unique_ptr<ReceiveBuffer>> buffers(6000);
  for (auto& buffer : buffers) buffer = std::make_unique<ReceiveBuffer>(32 * kMebibyte, budget);
  const Buffer segment(1400);
  for (std::uint64_t offset = 0; offset < 2 * kChunkSize; offset += segment.size()) {
    for (const auto& buffer : buffers) {
      ASSERT_TRUE(buffer->has_memory(/*is_in_order=*/true)) << offset;
      buffer->insert(offset, segment);
      buffer->consume(buffer->get_readable_size() / kRecordSize * kRecordSize);
    }
  }
  buffers.clear();
  EXPECT_EQ(budget.used, 0U);
}

TEST(ReceiveMemoryTest, IncompleteRecordsThatFillTheBudgetAreResetForAnotherConnection) {
  constexpr std::uint32_t kRecordSize = 16'000;
  testing::Transfer transfer(R"([{"name": "a"}])", 0, 1, {.memory_limit = kMebibyte});
  transfer.closes_stream = transfer.is_reading = false;
  transfer.run_until_time(1s);
  const StreamPtr idle_stream = std::move(transfer.server_stream);
  std::vector<StreamPtr> senders;
  std::vector<StreamPtr> receivers;
  const auto send_on_new_connection = [&](std::size_t size) {
    senders.push_back(transfer.client.connect(transfer.get_time(), transfer.connect_options));
    senders.back()->write(Buffer(size));
    transfer.run_until([&] { return transfer.server_stream != nullptr; });
    receivers.push_back(std::move(transfer.server_stream));
    receivers.back()->set_read_threshold(kRecordSize);
    const auto has_received_all = [&] {
      for (StreamPtr& receiver : receivers) {
        if (receiver && receiver->get_state() == StreamState::kFailed) receiver = nullptr;
      }
      return receivers.back() && receivers.back()->get_readable_size() == size;
    };
    return transfer.run_until(has_received_all, transfer.get_elapsed_time() + 2s);
  };

  ASSERT_TRUE(send_on_new_connection(kRecordSize));
  EXPECT_EQ(transfer.get_server_count(Counter::kSegmentsDroppedForMemory), 0U);
  for (int index = 0; index < 100; ++index)
    ASSERT_TRUE(send_on_new_connection(kRecordSize - 1)) << index;
  EXPECT_TRUE(send_on_new_connection(kRecordSize));
  EXPECT_GT(transfer.get_server_count(Counter::kSegmentsDroppedForMemory), 0U);
  EXPECT_GT(transfer.get_server_count(Counter::kConnectionsResetForMemory), 30U);
  // Neither a complete record nor the newest incomplete one is discarded.
  EXPECT_NE(receivers[0], nullptr);
  EXPECT_EQ(receivers[1], nullptr);
  EXPECT_NE(receivers[100], nullptr);
}

TEST(ReceiveMemoryTest, OutOfOrderSegmentsBeyondHalfOfTheBudgetAreDroppedAndRetransmitted) {
  constexpr std::size_t kConnectionCount = 100;
  constexpr std::size_t kRecordSize = 8000;
  testing::Transfer transfer(R"([{"name": "a"}])", 0, 1, {.memory_limit = kMebibyte});
  transfer.closes_stream = transfer.is_reading = false;
  transfer.run_until_time(1s);
  const StreamPtr idle_stream = std::move(transfer.server_stream);
  std::vector<StreamPtr> senders;
  std::vector<StreamPtr> receivers;
  for (std::size_t index = 0; index < kConnectionCount; ++index) {
    senders.push_back(transfer.client.connect(transfer.get_time(), transfer.connect_options));
    senders.back()->write(Buffer(1));
    ASSERT_TRUE(transfer.run_until([&] {
      return transfer.server_stream && transfer.server_stream->get_readable_size() == 1;
    }));
    receivers.push_back(std::move(transfer.server_stream));
    receivers.back()->consume(1);
  }
  transfer.run_until_time(transfer.get_elapsed_time() + 1s);

  // Drops every segment that contains the first byte of a record, the only nonzero one.
  transfer.uplink_filter = [](std::size_t, wire::Segment& segment) {
    return std::ranges::count(segment.payload, 1) == 0;
  };
  Buffer record(kRecordSize, 0);
  record[0] = 1;
  for (const StreamPtr& sender : senders) sender->write(record);
  transfer.run_until_time(transfer.get_elapsed_time() + 2s);
  EXPECT_GT(transfer.get_server_count(Counter::kSegmentsDroppedForMemory), 0U);

  transfer.uplink_filter = nullptr;
  std::size_t read_size = 0;
  EXPECT_TRUE(transfer.run_until([&] {
    for (const StreamPtr& receiver : receivers) {
      read_size += receiver->get_readable_size();
      receiver->consume(receiver->get_readable_size());
    }
    return read_size == kConnectionCount * kRecordSize;
  }));
  EXPECT_EQ(transfer.get_server_count(Counter::kConnectionsResetForMemory), 0U);
}

std::size_t get_allocated_size() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

// A count just above a power of two leaves the tables emptiest.
TEST(ReceiveMemoryTest, FloodOfSynsAndJoinsFitsTheHandshakeMemory) {
  constexpr std::size_t kHandshakeCount = 2049;
  testing::Transfer transfer(R"([{"name": "a"}])", 1000);
  transfer.closes_stream = false;
  transfer.listen_options.max_pending_handshake_count = kHandshakeCount;
  transfer.run_until_time(1s);
  transfer.downlink_filter = [](std::size_t, wire::Segment& segment) {
    return !segment.has_flag(wire::kSyn);
  };
  const PathStatus path = transfer.get_path(0);
  const wire::MpJoinSyn join{.token = transfer.client_stream->get_status().remote_token};
  const std::size_t max_size = get_allocated_size() + kHandshakeCount * kPendingHandshakeMemorySize;
  for (std::uint32_t index = 0; index < 40'000; ++index) {
    wire::Segment syn{.source = {IpAddress::from_v4(index + 1), 5000},
                      .destination = path.remote_address,
                      .flags = wire::kSyn};
    if (index % 2 == 1) syn.options.mp_join_syn = join;
    transfer.inject_to_server(0, syn);
    if (index % 50 != 0) continue;
    transfer.run_until_time(transfer.get_elapsed_time() + 10ms);
    ASSERT_LE(get_allocated_size(), max_size) << index;
  }
  EXPECT_GT(transfer.get_server_count(Counter::kSynCookiesSent), 0U);
  EXPECT_GT(transfer.get_server_count(Counter::kJoinsExpired), 0U);
}

}  // namespace
}  // namespace haul::mptcp
