#include "tools/simulation/scenario_runner.h"

#include <fstream>

#include "base/file_descriptor.h"
#include "tools/emulator/pcap_writer.h"
#include "tools/simulation/lost_time.h"
#include "tools/simulation/report.h"

namespace haul::simulation {
namespace {

Expected<> check_stream(const std::ofstream& stream, const std::string& path) {
  if (stream) return {};
  return make_system_error(ErrorCause::kFailed, "cannot write {}", path);
}

}  // namespace

Expected<UploadResult> run_scenario(const Scenario& scenario, const OutputPaths& paths) {
  SeededRandom random(0);
  HAUL_TRY(congestion::create_group(scenario.congestion_control, random));
  UploadSimulation simulation(scenario);

  std::optional<emulator::PcapWriter> capture;
  if (paths.pcap) {
    auto opened = emulator::PcapWriter::open(*paths.pcap);
    HAUL_TRY(opened);
    capture.emplace(std::move(*opened));
    simulation.get_world().add_client_tap([&](std::size_t, Bytes packet) {
      capture->write_packet(simulation.get_world().get_time().time_since_epoch(), packet);
    });
  }
  std::ofstream report;
  std::optional<TimelineRecorder> recorder;
  if (paths.report) {
    report.open(*paths.report);
    HAUL_TRY(check_stream(report, *paths.report));
    recorder.emplace(simulation);
  }

  LostTimeRecorder lost_time(simulation);
  UploadResult result = simulation.run();
  result.lost_seconds = lost_time.divide_lost_time(result);
  if (capture) HAUL_TRY(capture->close());
  if (recorder) {
    report << render_report(scenario, result, recorder->finish(result)) << std::flush;
    HAUL_TRY(check_stream(report, *paths.report));
  }
  return result;
}

}  // namespace haul::simulation
