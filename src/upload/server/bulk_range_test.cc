// Uploads to a busy server, which reads and receipts bulk ranges in batches.
#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

class BulkRangeTest : public UploadFixture {
 protected:
  BulkRangeTest() {
    server_config_.busy_session_count = 0;
    server_hooks_.flush_inputs = [this](TimePoint) { ++read_count_; };
  }

  void start_two_plain_links() {
    emulator::PathConfig path = make_path(0.4, 50ms, {{emulator::StripOptionsConfig{}}});
    path.uplink.max_delay = 1s;
    start_hosts({path, path});
  }
  int count_reads_per_second() {
    run_until(4s);
    const int prior_count = read_count_;
    run_until(8s);
    return (read_count_ - prior_count) / 4;
  }

  int read_count_ = 0;
};

TEST_F(BulkRangeTest, EachConnectionIsReadAFewTimesASecond) {
  start_two_plain_links();
  enqueue_file("file", 1'500'000);
  EXPECT_LT(count_reads_per_second(), 25);
  expect_all_saved();
  EXPECT_LT(get_time(), 17s);
}

// Each link delivers 33 segments a second.
TEST_F(BulkRangeTest, ReceiptsAndCommitsShareThePacketsOfRequestedAcks) {
  start_two_plain_links();
  enqueue_file("file", 1'500'000);
  const auto count_packets = [this] {
    return servers_[0].endpoint->get_counters()[mptcp::Counter::kPacketsSent];
  };
  run_until(6s);
  const std::uint64_t prior_count = count_packets();
  run_until(10s);
  EXPECT_LT((count_packets() - prior_count) / 4, 11);
  expect_all_saved();
  EXPECT_LT(find_longest_commit_gap(), 1s);
}

TEST_F(BulkRangeTest, AFileWithAPriorityIsReadAsItArrives) {
  start_two_plain_links();
  enqueue_file("file", 1'500'000, 1);
  EXPECT_GT(count_reads_per_second(), 50);
}

TEST_F(BulkRangeTest, AnIdleServerReadsRangesAsTheyArrive) {
  server_config_.busy_session_count = 64;
  start_two_plain_links();
  enqueue_file("file", 1'500'000);
  EXPECT_GT(count_reads_per_second(), 50);
}

TEST_F(BulkRangeTest, TheEndOfAFileIsReadAsItArrives) {
  start_two_plain_links();
  enqueue_file("file", 1'000'000);
  const auto run_until_size = [this](std::uint64_t size) {
    ASSERT_TRUE(
        run_until(20s, [&] { return servers_[0].server->get_counters().payload_bytes >= size; }));
  };
  run_until_size(950'000);
  const int prior_count = read_count_;
  run_until_size(1'000'000);
  EXPECT_GT(read_count_ - prior_count, 25);
}

TEST_F(BulkRangeTest, ContinuesWithin2SecondsWhenALinkFails) {
  start_two_plain_links();
  network_->add_outage(0, {5s});
  enqueue_file("file", 1'000'000);
  expect_all_saved();
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

}  // namespace
}  // namespace haul::upload
