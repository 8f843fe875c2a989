// The mappings that cover a burst of segments on an interface with segmentation offload.
#include <gtest/gtest.h>

#include "transport/mptcp/testing/transfer.h"

namespace haul::mptcp {
namespace {

using testing::Transfer;

struct Outcome {
  double seconds = 0;
  Duration longest_gap{};
  std::size_t max_mapping_size = 0;
};

Outcome run_transfer(const std::string& paths, std::uint64_t byte_count, bool has_offload) {
  Transfer transfer(paths, byte_count);
  for (NetworkInterface& interface : transfer.interfaces)
    interface.has_segmentation_offload = has_offload;
  Outcome outcome;
  transfer.uplink_filter = [&](std::size_t, wire::Segment& segment) {
    if (const auto& dss = segment.options.dss; dss && dss->mapping) {
      outcome.max_mapping_size =
          std::max<std::size_t>(outcome.max_mapping_size, dss->mapping->data_level_length);
    }
    return true;
  };
  EXPECT_TRUE(transfer.run_to_completion()) << transfer.read_count;
  EXPECT_TRUE(transfer.client_stream->get_status().is_multipath);
  EXPECT_EQ(transfer.get_server_count(Counter::kResetChecksumFailure), 0U);
  outcome.seconds = to_seconds(transfer.get_elapsed_time());
  outcome.longest_gap = transfer.longest_gap;
  return outcome;
}

TEST(BurstMappingTest, SlowPathKeepsOneMappingPerSegment) {
  const Outcome outcome =
      run_transfer(R"([{"name": "a", "rate_mbit": 30, "rtt_ms": 40}])", 10'000'000, true);
  EXPECT_LT(outcome.max_mapping_size, 1500U);
}

using NamedFields = std::pair<std::string, std::string>;

class BurstMappingPathTest : public ::testing::TestWithParam<NamedFields> {};

TEST_P(BurstMappingPathTest, DeliversAsFastAsSingleMappings) {
  const std::string paths = fmt::format(
      R"([{{"name": "dock", "rate_mbit": 300, "rtt_ms": 4, {}}},
          {{"name": "modem", "rate_mbit": 20, "rtt_ms": 50}}])",
      GetParam().second);
  const Outcome single = run_transfer(paths, 40'000'000, false);
  const Outcome burst = run_transfer(paths, 40'000'000, true);
  EXPECT_LT(single.max_mapping_size, 12'000U);
  EXPECT_GT(burst.max_mapping_size, 20'000U);
  EXPECT_LT(burst.seconds, 1.1 * single.seconds);
  EXPECT_LT(to_seconds(burst.longest_gap), 2);
}

NamedFields make_middlebox_case(const std::string& name, const std::string& fields) {
  return {name, fmt::format(R"("middleboxes": [{{{}}}])", fields)};
}

INSTANTIATE_TEST_SUITE_P(
    Paths, BurstMappingPathTest,
    ::testing::Values(NamedFields{"clean", R"("loss": 0)"}, NamedFields{"loss", R"("loss": 0.005)"},
                      NamedFields{"mtu_black_hole", R"("mtu": 1400)"},
                      NamedFields{"dead_path", R"("outages": [{"at_s": 0.7, "for_s": null}])"},
                      make_middlebox_case("odd_mss", R"("type": "clamp_mss", "size": 1201)"),
                      make_middlebox_case("split_copy", R"("type": "split", "options": "copy")"),
                      make_middlebox_case("split_first",
                                          R"("type": "split", "size": 301, "options": "first")"),
                      make_middlebox_case("merge_first", R"("type": "merge", "options": "first")"),
                      make_middlebox_case("merge_last", R"("type": "merge", "options": "last")"),
                      make_middlebox_case("proactive_ack", R"("type": "proactive_ack")"),
                      make_middlebox_case("nat_rebind", R"("type": "nat", "rebind_at_s": [0.5])")),
    [](const auto& parameter) { return parameter.param.first; });

}  // namespace
}  // namespace haul::mptcp
