#include "upload/ranges/reassembler.h"

#include <gtest/gtest.h>

#include <list>

#include "base/random.h"

namespace haul::upload {
namespace {

class ReassemblerTest : public testing::Test {
 protected:
  bool add_range(std::uint64_t offset, std::string_view text) {
    return reassembler_.add_range(offset, {nullptr, to_bytes(text)}, sink_);
  }

  CreditBudget budget_{.capacity = 2'000'000};
  Reassembler reassembler_{1, 2, budget_};
  std::string output_;
  std::function<void(std::uint64_t, SharedBytes)> sink_ = [this](std::uint64_t offset,
                                                                 const SharedBytes& data) {
    EXPECT_GE(offset, output_.size());
    output_.resize(offset, '.');
    output_ += to_string_view(data.view);
  };
};

TEST_F(ReassemblerTest, BytesAtThePrefixNeedCreditOnlyBeforeDeliveryStarts) {
  EXPECT_FALSE(add_range(0, "ab"));
  reassembler_.raise_credit(2);
  EXPECT_TRUE(add_range(0, "ab"));
  EXPECT_EQ(output_, "");
  reassembler_.start_delivery(sink_);
  EXPECT_TRUE(add_range(1, "Xcdef"));
  EXPECT_FALSE(add_range(7, "h"));
  EXPECT_FALSE(add_range(UINT64_MAX - 1, "z"));
  EXPECT_EQ(output_, "abcdef");
}

TEST_F(ReassemblerTest, SkipsWhatTheReceiverAlreadyHas) {
  reassembler_.start_delivery(sink_);
  reassembler_.raise_credit(1000);
  EXPECT_TRUE(add_range(1, "b") && add_range(3, "def"));
  reassembler_.skip_to(4, sink_);
  EXPECT_EQ(output_, "....ef");
  EXPECT_EQ(reassembler_.get_window().get_limit(), 1000U);
  EXPECT_EQ(budget_.buffered_bytes, 0U);
}

TEST_F(ReassemblerTest, ARangeAtThePrefixCountsAndOtherwiseTheFirst) {
  SeededRandom random(1);
  std::string expected(3000, '\0');
  reassembler_.start_delivery(sink_);
  while (output_.size() < expected.size()) {
    reassembler_.raise_credit(1'000'000);
    const std::size_t offset = random.draw_below(expected.size());
    const std::size_t size = std::min(1 + random.draw_below(40), expected.size() - offset);
    const auto letter = static_cast<char>('a' + random.draw_below(26));
    for (std::size_t index = std::max(offset, output_.size()); index < offset + size; ++index) {
      if (offset <= output_.size() || expected[index] == '\0') expected[index] = letter;
    }
    ASSERT_TRUE(add_range(offset, std::string(size, letter)));
    ASSERT_EQ(output_.size() + budget_.buffered_bytes,
              expected.size() - std::ranges::count(expected, '\0'));
  }
  EXPECT_EQ(output_, expected);
}

TEST_F(ReassemblerTest, LimitsTheNumberOfTinyFragments) {
  reassembler_.raise_credit(100'000);
  for (std::uint64_t offset = 1; offset < 100'000; offset += 2) add_range(offset, "x");
  EXPECT_LT(budget_.buffered_bytes, 400U);
}

TEST_F(ReassemblerTest, CreditsConvergeOnEqualSharesAndReturnToTheBudget) {
  std::list<Reassembler> reassemblers;
  const auto discard_bytes = [](std::uint64_t, const SharedBytes&) {};
  for (Handle handle = 1; handle <= 9; ++handle) {
    reassemblers.emplace_back(handle, handle, budget_).start_delivery(discard_bytes);
  }
  for (std::uint64_t offset = 0; offset < 2'000'000; offset += 10'000) {
    for (Reassembler& reassembler : reassemblers) {
      const std::uint64_t limit = reassembler.get_window().get_limit();
      reassembler.skip_to(offset, discard_bytes);
      reassembler.raise_credit(UINT64_MAX);
      ASSERT_GE(reassembler.get_window().get_limit(), limit);
      ASSERT_LE(budget_.granted_bytes, budget_.capacity);
    }
  }
  for (const Reassembler& reassembler : reassemblers) {
    EXPECT_NEAR(reassembler.get_window().credit, 200'000, 1000);
  }
  reassemblers.clear();
  EXPECT_EQ(budget_.granted_bytes, 0U);
}

}  // namespace
}  // namespace haul::upload
