// The scheduler and a reassembler, joined by idealized links.
#include "upload/ranges/range_scheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"
#include "upload/ranges/reassembler.h"

namespace haul::upload {
namespace {

class Transfer final : private RangeWriter {
 public:
  struct Link {
    double bytes_per_second = 0;
    ConnectionState state;
    bool is_dead = false;  // It takes ranges, and delivers none.
    std::uint64_t sent_bytes = 0;
    TimePoint idle_time;
  };

  Transfer(std::uint64_t size, std::uint64_t budget) : size_(size), budget_{budget} {
    stream_.set_size(size);
    reassembler_.start_delivery(discard_bytes);
  }

  Link& add_link(double bytes_per_second, Duration rtt) {
    ++last_id_;
    return links[last_id_] = {bytes_per_second, {.id = last_id_, .min_rtt = rtt}};
  }

  // Returns true once the reassembler has every byte.
  bool run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      while (!events_.empty() && events_.begin()->first <= now_)
        events_.extract(events_.begin()).mapped()();
      if (get_prefix_size() == size_) return true;
      std::vector<ConnectionState> states;
      states.reserve(links.size());
      for (const auto& [id, link] : links) states.push_back(link.state);
      scheduler_.update_connections(now_, states);
      scheduler_.assign_ranges(now_, *this);
    }
    return false;
  }

  [[nodiscard]] std::uint64_t get_prefix_size() const {
    return reassembler_.get_window().prefix_size;
  }

  std::map<ConnectionId, Link> links;
  std::uint64_t total_bytes = 0;
  std::uint64_t rejected_bytes = 0;

 private:
  static void discard_bytes(std::uint64_t, const SharedBytes&) {}

  bool has_room(ConnectionId id) override { return links.at(id).idle_time < now_ + 10ms; }

  Result write_range(TimePoint, ConnectionId id, Handle, Range range, bool) override {
    Link& link = links.at(id);
    link.idle_time = std::max(link.idle_time, now_) +
                     from_seconds(static_cast<double>(range.size()) / link.bytes_per_second);
    link.sent_bytes += range.size();
    total_bytes += range.size();
    events_.emplace(link.idle_time + link.state.min_rtt / 2,
                    [=, this, position = link.sent_bytes] { deliver_range(id, range, position); });
    return {range.size(), link.sent_bytes};
  }

  void deliver_range(ConnectionId id, Range range, std::uint64_t position) {
    if (!links.contains(id) || links.at(id).is_dead) return;
    reassembler_.raise_credit(size_);
    const bool is_kept =
        reassembler_.add_range(range.begin, SharedBytes::take(Buffer(range.size())), discard_bytes);
    rejected_bytes += is_kept ? 0 : range.size();
    events_.emplace(
        now_ + links.at(id).state.min_rtt / 2, [=, this, window = reassembler_.get_window()] {
          if (!links.contains(id)) return;
          if (!is_kept) scheduler_.handle_rejection(id, {1, range.begin, range.size()});
          EXPECT_TRUE(stream_.set_window(window) && scheduler_.handle_receipt(now_, id, position));
        });
  }

  std::uint64_t size_;
  CreditBudget budget_;
  Reassembler reassembler_{1, 1, budget_};
  RangeScheduler scheduler_;
  OutgoingStream& stream_ = scheduler_.add_stream(1, {});
  std::multimap<TimePoint, std::function<void()>> events_;
  ConnectionId last_id_ = 0;
  TimePoint now_;
};

TEST(RangeSchedulerTest, AddsTheRatesOfSteadyLinksWithoutCopies) {
  Transfer transfer(6'000'000, 32 * kMebibyte);
  transfer.add_link(1e6, 40ms);
  transfer.add_link(5e5, 120ms);
  EXPECT_TRUE(transfer.run_for(4100ms));
  EXPECT_EQ(transfer.total_bytes, 6'000'000U);
}

TEST(RangeSchedulerTest, ATricklingLinkDelaysNothing) {
  Transfer transfer(3'000'000, 32 * kMebibyte);
  transfer.add_link(2000, 10ms);
  transfer.add_link(1e6, 50ms);
  EXPECT_TRUE(transfer.run_for(3090ms));
}

TEST(RangeSchedulerTest, ThePrefixGrowsPastADeadLinkAndCatchesUpOnceThatIsStalled) {
  Transfer transfer(100'000'000, 32 * kMebibyte);
  Transfer::Link& link = transfer.add_link(1e5, 20ms);
  transfer.add_link(1e6, 50ms);
  transfer.run_for(1s);
  link.is_dead = true;
  for (int step = 0; step < 4; ++step) {
    const std::uint64_t prefix_size = transfer.get_prefix_size();
    transfer.run_for(300ms);
    EXPECT_GT(transfer.get_prefix_size(), prefix_size);
  }
  link.state.is_stalled = true;
  transfer.run_for(200ms);
  EXPECT_GT(transfer.get_prefix_size(), 2'400'000U);
}

TEST(RangeSchedulerTest, ABackupLinkCarriesNothingWhileAnotherWorks) {
  Transfer transfer(2'000'000, 32 * kMebibyte);
  Transfer::Link& backup = transfer.add_link(1e7, 10ms);
  backup.state.is_backup = true;
  Transfer::Link& preferred = transfer.add_link(1e5, 100ms);
  transfer.run_for(3s);
  EXPECT_EQ(backup.sent_bytes, 0U);
  preferred.is_dead = preferred.state.is_stalled = true;
  EXPECT_TRUE(transfer.run_for(300ms));
}

TEST(RangeSchedulerTest, AnotherReassemblerIdVoidsAWindow) {
  OutgoingStream stream;
  EXPECT_TRUE(stream.set_window({1, 7, 100}));
  EXPECT_FALSE(stream.set_window({1, 8, 200}));
  EXPECT_EQ(stream.get_prefix_size(), 100U);
}

TEST(RangeSchedulerTest, FinishesWithAnyCreditWhileLinksComeAndGo) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SeededRandom random(seed);
    Transfer transfer(1'500'000, random.draw_below(4 * kMebibyte) >> random.draw_below(24));
    const auto add_link = [&] {
      transfer.add_link(5e4 + 5e5 * random.draw_fraction(), 10ms * (1 + random.draw_below(40)));
    };
    for (int count = 0; count < 3; ++count) add_link();
    for (int count = 0; count < 5; ++count) {
      transfer.run_for(1ms * random.draw_below(500));
      transfer.links.erase(
          std::next(transfer.links.begin(), static_cast<int>(random.draw_below(3))));
      add_link();
    }
    EXPECT_TRUE(transfer.run_for(40s)) << "seed=" << seed;
    // Only what was sent before the first window can lack credit.
    EXPECT_LE(transfer.rejected_bytes, 2 * kMaxSpeculativeSize) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace haul::upload
