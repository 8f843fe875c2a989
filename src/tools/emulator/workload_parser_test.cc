#include "tools/emulator/workload_parser.h"

#include <gmock/gmock.h>

namespace haul::emulator {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Expected<Workload> parse_text(const std::string& text) {
  return parse_workload(text, [](const std::string& path) { return parse_trace(path); });
}

std::string wrap_path_fields(const std::string& fields) {
  return R"({"name": "w", "paths": [{"name": "p", )" + fields + "}]}";
}

std::string get_error(const std::string& text) {
  const auto workload = parse_text(text);
  return workload || workload.error().cause != ErrorCause::kInvalidArgument
             ? ""
             : workload.error().message;
}

TEST(WorkloadParserTest, AppliesDefaults) {
  const Workload workload = parse_text(wrap_path_fields(R"("trace": null)")).value();
  EXPECT_EQ(workload.upload_bytes, 50'000'000U);
  EXPECT_EQ(workload.timeout, 120s);
  EXPECT_EQ(workload.paths.at(0).uplink.rate_mbit, 20);
  EXPECT_EQ(workload.paths.at(0).uplink.trace, nullptr);
  EXPECT_EQ(workload.paths.at(0).rtt, 30ms);
}

TEST(WorkloadParserTest, ReadsEveryField) {
  const Workload workload = parse_text(R"({
    "name": "w", "description": "d", "seed": 18446744073709551615, "upload_bytes": 8e9,
    "upload_delay_s": 2, "timeout_s": 1.5, "expect": "fail_explicitly",
    "host_pauses": {"max_duration_ms": 8},
    "competing_flows": [{"path": "b", "congestion_control": "bbr"}],
    "bottlenecks": {"cell": {"trace": "4", "queue_ms": 7, "policer": {"rate_mbit": 3}}},
    "paths": [{"name": "a", "bottleneck": "cell"},
      {"name": "b", "rate_mbit": 5, "down_rate_mbit": 6, "rtt_ms": 0.3, "jitter_ms": 2,
       "rate_steps": [{"at_s": 9, "rate_mbit": 0}, {"at_s": 1, "rate_mbit": 2}],
       "rtt_steps": [{"at_s": 3, "rtt_ms": 4}], "loss": 0.1, "loss_burst_packets": 3, "mtu": 1280,
       "aggregation_ms": 3,
       "outages": [{"at_s": 1, "for_s": 2, "direction": "uplink"}, {"at_s": 5, "for_s": null}],
       "middleboxes": [{"type": "nat", "rebind_at_s": [8, 4], "from_s": 1, "until_s": 9},
                       {"type": "merge", "options": "last", "skip_packets": 3}]}]})")
                                .value();
  EXPECT_EQ(workload.seed, UINT64_MAX);
  EXPECT_EQ(workload.upload_bytes, 8'000'000'000U);
  EXPECT_EQ(std::pair(workload.upload_delay, workload.timeout),
            std::pair(2'000'000'000ns, 1'500'000'000ns));
  EXPECT_EQ(workload.expectation, Expectation::kFailExplicitly);
  EXPECT_EQ(workload.competing_flows.at(0).path_index, 1U);
  EXPECT_EQ(workload.competing_flows.at(0).algorithm, CompetitorAlgorithm::kBbr);
  const QueueConfig& cell =
      workload.bottlenecks.at(workload.paths[0].bottleneck_index.value()).queue;
  EXPECT_THAT(cell.trace->opportunities, ElementsAre(4ms));
  EXPECT_EQ(cell.max_delay, 7ms);
  EXPECT_EQ(cell.policer.value().rate_mbit, 3);

  const PathConfig& path = workload.paths.at(1);
  EXPECT_EQ(std::tuple(path.uplink.rate_mbit, path.down_rate_mbit, path.rtt, path.jitter, path.loss,
                       path.loss_burst_packets, path.mtu),
            std::tuple(5, 6, 300us, 2ms, 0.1, 3, 1280U));
  EXPECT_EQ(path.aggregation, 3ms);
  EXPECT_EQ(workload.host_pauses.value().max_duration, 8ms);
  EXPECT_EQ(path.uplink.rate_steps.at(0).rate_mbit, 2);
  EXPECT_EQ(path.rtt_steps.at(0).rtt, 4ms);
  EXPECT_EQ(path.outages.at(0).end, 3s);
  EXPECT_EQ(path.outages.at(0).directions, Directions::kUplink);
  EXPECT_EQ(path.outages.at(1).end, Duration::max());
  EXPECT_THAT(std::get<NatConfig>(path.middleboxes.at(0).behavior).rebind_times,
              ElementsAre(4s, 8s));
  EXPECT_EQ(path.middleboxes.at(0).from, 1s);
  EXPECT_EQ(path.middleboxes.at(0).until, 9s);
  EXPECT_EQ(std::get<MergeConfig>(path.middleboxes.at(1).behavior).options,
            MergeConfig::Options::kLast);
  EXPECT_EQ(path.middleboxes.at(1).skipped_packet_count, 3U);
}

TEST(WorkloadParserTest, AcceptsAByteOrderMarkAndCrlf) {
  EXPECT_TRUE(parse_text("\xef\xbb\xbf{\"name\": \"w\",\r\n\"paths\": [{\"name\": \"p\"}]} \r\n"));
  EXPECT_THAT(parse_trace("\xef\xbb\xbf"
                          "0\r\n\r\n 3 \r\n3")
                  .value()
                  .opportunities,
              ElementsAre(0ms, 3ms, 3ms));
}

TEST(WorkloadParserTest, IgnoresCaseAndWhitespaceInAChoiceUnlessItIsAmbiguous) {
  const auto workload = parse_text(wrap_path_fields(R"("middleboxes": [{"type": " NAT "}])"));
  EXPECT_EQ(workload.value().paths.at(0).middleboxes.at(0).get_type(), "nat");
  EXPECT_THAT(get_error(R"({"name": "w", "paths": [{"name": "Ab"}, {"name": "aB"}],
                            "competing_flows": [{"path": "aB"}, {"path": "ab"}]})"),
              HasSubstr("competing_flows[1].path: expected one of [Ab, aB]"));
}

TEST(WorkloadParserTest, NamesTheFieldAndTheCause) {
  const std::pair<const char*, const char*> cases[] = {
      {R"("loss": 5)", "paths[0].loss: expected a number from 0 to 1, got 5"},
      {R"("rtt_ms": "30")", R"(paths[0].rtt_ms: expected a number from 0 to 600000, got "30")"},
      {R"("mtu": 1400.5)", "paths[0].mtu: expected an integer"},
      {R"("rate_mbit": 0)", "paths[0].rate_mbit"},
      {R"("rate_mbit": 1e5, "queue_ms": 1e5)", "paths[0].queue_ms: a queue of"},
      {R"("rtt": 30)", R"(paths[0]."rtt": unknown field)"},
      {R"("loss": 0, "loss": 1)", R"("loss" appears twice)"},
      {R"("bottleneck": "cell")", R"(paths[0].bottleneck: expected one of [], got "cell")"},
      {R"("outages": {})", "paths[0].outages: expected a list, got an object"},
      {R"("outages": [{"for_s": 1}])", "paths[0].outages[0].at_s: this field is required"},
      {R"("middleboxes": [{"type": "nats"}])", "middleboxes[0].type: expected one of [nat, "},
      {R"("middleboxes": [{"type": "nat", "size": 1}])", R"(middleboxes[0]."size": unknown)"},
      {R"("middleboxes": [{"type": "nat", "rebind_at_s": [1, -1]}])", "rebind_at_s[1]: expected"},
      {R"("trace": "5\n4")", "paths[0].trace: line 2: expected an integer"},
      {R"("trace": "0")", "no timestamp is greater than 0"},
      {R"("mtu": 1500}, {"name": "p")", "paths[1].name: another path"},
  };
  for (const auto& [fields, expected] : cases) {
    EXPECT_THAT(get_error(wrap_path_fields(fields)), HasSubstr(expected));
  }
}

TEST(WorkloadParserTest, RejectsMalformedDocuments) {
  EXPECT_THAT(get_error(""), HasSubstr("invalid JSON"));
  EXPECT_THAT(get_error("{\n\"name\" 1}"), HasSubstr("line 2, column 8"));
  EXPECT_THAT(get_error("[]"), HasSubstr("expected a JSON object"));
  EXPECT_THAT(get_error(std::string(100'000, '[')), HasSubstr("nesting exceeds"));
  EXPECT_THAT(get_error(R"({"paths": []})"), HasSubstr("name: this field is required"));
  EXPECT_THAT(get_error(R"({"name": "w", "paths": []})"), HasSubstr("at least one path"));
  EXPECT_THAT(get_error(R"({"name": "w", "seed": -1})"), HasSubstr("seed: expected an integer"));
}

TEST(WorkloadParserTest, LoadsATraceRelativeToItsWorkload) {
  const auto workload = load_workload(HAUL_SOURCE_DIR "/workloads/highway.json");
  EXPECT_EQ(workload.value().paths.at(0).uplink.trace->opportunities.back(), 3s);
  const Error error = load_workload("absent.json").error();
  EXPECT_EQ(error.cause, ErrorCause::kInvalidArgument);
  EXPECT_THAT(error.message, HasSubstr("absent.json"));
}

}  // namespace
}  // namespace haul::emulator
