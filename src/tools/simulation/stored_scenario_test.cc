// Seeded scenarios in which release 0.1.1 broke P2. In each, the path that works has an RTT of
// 700 ms. They are stored because the generator draws others for their seeds now.
#include "tools/simulation/testing/scenario_test_fixture.h"

namespace haul::simulation {
namespace {

using namespace emulator;

class StoredScenarioTest : public ScenarioTest {
 protected:
  StoredScenarioTest() {
    scenario_.workload.paths.clear();
    scenario_.checks_every_commit = false;
  }

  PathConfig& add_path(double rate_mbit, Duration rtt, Duration jitter, Duration queue_delay,
                       double loss = 0) {
    auto& paths = scenario_.workload.paths;
    return paths.emplace_back(
        PathConfig{.name = fmt::format("path{}", paths.size()),
                   .uplink = {.rate_mbit = rate_mbit, .max_delay = queue_delay},
                   .rtt = rtt,
                   .jitter = jitter,
                   .loss = loss});
  }

  void run_upload(std::uint64_t seed, std::uint64_t upload_bytes, std::size_t file_count) {
    scenario_.workload.seed = seed;
    scenario_.workload.upload_bytes = upload_bytes;
    scenario_.file_count = file_count;
    run_to_completion();
  }
};

TEST_F(StoredScenarioTest, TheShortPathFallsBackAndThenVanishes) {
  add_path(4.28, 700ms, 0ms, 84ms);
  add_path(1.74, 54ms, 0ms, 151ms, 0.0117).middleboxes = {
      {SplitConfig{371, SplitConfig::Options::kFirst}}, {StripOptionsConfig{}, 0s, 69ms}};
  scenario_.receive_buffer_size = 542'457;
  scenario_.faults = {{FaultKind::kForgedJoins, 141ms, 3141ms},
                      {FaultKind::kForgedJoins, 33ms, 131ms},
                      {FaultKind::kInterfaceDown, 477ms, Duration::max(), 1},
                      {FaultKind::kAddressChange, 240ms, 268ms, 1}};
  run_upload(4'008'847, 182'201, 1);
}

TEST_F(StoredScenarioTest, AProxyAcknowledgesWhatAPolicerAndANatDrop) {
  add_path(1.30, 700ms, 4ms, 29ms, 0.0019).outages = {{2152ms, 7050ms, Directions::kUplink}};
  add_path(2.28, 700ms, 18ms, 193ms).middleboxes = {
      {ProactiveAckConfig{}},
      {DuplicateConfig{0.0020825367, Directions::kDownlink}},
      {PolicerConfig{1.453092, 20'000}},
      {NatConfig{57'937ms, {277ms, 3642ms}}, 66ms}};
  run_upload(5'088'898, 1'465'353, 1);
}

TEST_F(StoredScenarioTest, AStrippingPathFailsDuringAnotherPathsRttSpike) {
  PathConfig& stripping = add_path(2.94, 26ms, 11ms, 35ms);
  stripping.outages = {{2410ms, 49'502ms}, {694ms, 888ms}, {802ms, 824ms, Directions::kDownlink}};
  stripping.middleboxes = {{StripOptionsConfig{}}, {ClampMssConfig{865}}};
  add_path(2.49, 79ms, 2ms, 158ms, 0.0794).rtt_steps = {{537ms, 1311ms}, {5537ms, 79ms}};
  add_path(1.27, 700ms, 0ms, 42ms);
  scenario_.faults = {{FaultKind::kForgedJoins, 2647ms, 5317ms}};
  run_upload(6'083'592, 1'630'823, 1);
}

TEST_F(StoredScenarioTest, TheFirstPathCollapsesWhileTheLongOneCannotJoin) {
  add_path(5.01, 60ms, 43ms, 58ms).uplink.rate_steps = {{247ms, 0.13}};
  PathConfig& failing = add_path(3.13, 122ms, 7ms, 37ms);
  failing.rtt_steps = {{707ms, 2055ms}, {5707ms, 122ms}};
  failing.outages = {{985ms, 1296ms, Directions::kUplink}, {183ms, 9961ms, Directions::kDownlink}};
  add_path(1.92, 700ms, 4ms, 196ms).middleboxes = {
      {StripOptionsConfig{StripOptionsConfig::Scope::kSyn}}};
  run_upload(6'174'403, 462'439, 4);
}

TEST_F(StoredScenarioTest, TwoLossyPathsFailWithinTheFirstSecond) {
  PathConfig& spiking = add_path(1.50, 11ms, 0ms, 384ms, 0.0773);
  spiking.rtt_steps = {{665ms, 6224ms}, {5665ms, 11ms}};
  spiking.middleboxes = {{NatConfig{{}, {694ms, 4077ms}}}, {NatConfig{{}, {55ms}}, 3964ms}};
  add_path(6.29, 700ms, 0ms, 45ms);
  PathConfig& policed = add_path(1.49, 6ms, 38ms, 3s, 0.0233);
  policed.outages = {{811ms, 10'991ms}};
  policed.middleboxes = {{PolicerConfig{1.781648, 20'000}}};
  scenario_.faults = {{FaultKind::kForgedJoins, 3686ms, 3725ms}};
  run_upload(6'262'679, 2'870'005, 6);
}

TEST_F(StoredScenarioTest, TheServerRestartsWhileBothShortPathsFail) {
  add_path(5.33, 10ms, 35ms, 79ms).outages = {
      {1113ms, 66'396ms}, {90ms, 1513ms, Directions::kDownlink}, {3882ms, 6037ms}};
  add_path(1.33, 700ms, 5ms, 21ms);
  PathConfig& spiking = add_path(2.86, 45ms, 0ms, 317ms);
  spiking.rtt_steps = {{101ms, 671ms}, {5101ms, 45ms}};
  spiking.outages = {{943ms, 2142ms}, {3872ms, 17'548ms}};
  spiking.middleboxes = {{DropUnseenAckConfig{}}};
  scenario_.faults = {{FaultKind::kServerPowerLoss, 1917ms, 1950ms},
                      {FaultKind::kInterfaceDown, 2663ms, 2714ms, 0},
                      {FaultKind::kForgedJoins, 3298ms, 3323ms}};
  run_upload(6'283'249, 2'944'300, 2);
}

}  // namespace
}  // namespace haul::simulation
