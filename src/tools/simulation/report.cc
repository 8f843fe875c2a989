#include "tools/simulation/report.h"

#include <fmt/core.h>

#include <algorithm>

#include "tools/simulation/summary.h"
#include "tools/simulation/svg_chart.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kMaxEventRowCount = 2000;
// A rate is averaged over this many samples, which hides the bursts of single round trips.
constexpr std::size_t kRateSampleCount = 6;

constexpr std::string_view kStyle = R"(
:root{color-scheme:light dark}
body{font:15px/1.45 system-ui,sans-serif;max-width:1050px;margin:2em auto;padding:0 1em}
h1{margin-bottom:0} pre{background:#8881;padding:1em;overflow-x:auto;font-size:13px}
figure{margin:1.4em 0} figcaption span{margin-left:1.2em;white-space:nowrap}
figcaption i{display:inline-block;width:16px;height:4px;margin:0 6px 3px 0}
svg{width:100%} svg text{font-size:12px;fill:currentColor;opacity:.75}
.grid{stroke:#8884} .line{fill:none;stroke-width:1.6;stroke-linejoin:round}
table{border-collapse:collapse} td,th{padding:2px 18px 2px 0;text-align:left}
tr{border-bottom:1px solid #8883} td:first-child{text-align:right;font-variant-numeric:tabular-nums}
)";

using Samples = std::vector<TimelineSample>;
using SampleReader = std::function<std::optional<double>(std::size_t sample_index)>;

ChartSeries make_series(std::string name, const Samples& samples, const SampleReader& read_value) {
  ChartSeries series{std::move(name)};
  for (std::size_t index = 0; index < samples.size(); ++index) {
    series.points.push_back({to_seconds(samples[index].time), read_value(index)});
  }
  return series;
}

double compute_rate_mbit(const Samples& samples, std::size_t sample_index, std::size_t path_index) {
  const TimelineSample& first = samples[sample_index - std::min(sample_index, kRateSampleCount)];
  const TimelineSample& last = samples[sample_index];
  const std::uint64_t first_bytes = first.paths[path_index].delivered_bytes;
  const std::uint64_t last_bytes = last.paths[path_index].delivered_bytes;
  if (last_bytes <= first_bytes || last.time == first.time) return 0;
  return static_cast<double>(last_bytes - first_bytes) * 8e-6 / to_seconds(last.time - first.time);
}

std::vector<ChartBand> find_outage_bands(const Scenario& scenario) {
  std::vector<ChartBand> bands;
  for (std::size_t index = 0; index < scenario.workload.paths.size(); ++index) {
    for (const emulator::Outage& outage : scenario.workload.paths[index].outages) {
      bands.push_back({index, to_seconds(outage.begin), to_seconds(outage.end)});
    }
  }
  for (const Fault& fault : scenario.faults) {
    if (!fault.is_interface_fault()) continue;
    bands.push_back({fault.path_index, to_seconds(fault.begin), to_seconds(fault.end)});
  }
  return bands;
}

std::string render_charts(const Scenario& scenario, const Samples& samples) {
  const double duration = std::max(1e-3, samples.empty() ? 0 : to_seconds(samples.back().time));
  const std::vector<ChartBand> bands = find_outage_bands(scenario);
  Chart offsets{"Offset (MB)", duration};
  Chart rates{"Acknowledged rate (Mbit/s)", duration, {}, bands};
  Chart windows{"Congestion window (kB, logarithmic)", duration, {}, bands, true};
  Chart rtts{"Smoothed RTT (ms)", duration, {}, bands};
  offsets.series = {
      make_series("delivered", samples,
                  [&](std::size_t index) { return samples[index].delivered_bytes * 1e-6; }),
      make_series("committed", samples,
                  [&](std::size_t index) { return samples[index].committed_bytes * 1e-6; })};
  for (std::size_t path = 0; path < scenario.workload.paths.size(); ++path) {
    const std::string& name = scenario.workload.paths[path].name;
    const auto keep_if_active = [&](std::size_t index, double value) {
      const bool is_active = samples[index].paths[path].state == mptcp::PathState::kActive;
      return is_active ? std::optional(value) : std::nullopt;
    };
    rates.series.push_back(make_series(
        name, samples, [&](std::size_t index) { return compute_rate_mbit(samples, index, path); }));
    windows.series.push_back(make_series(name, samples, [&](std::size_t index) {
      return keep_if_active(index, samples[index].paths[path].congestion_window * 1e-3);
    }));
    rtts.series.push_back(make_series(name, samples, [&](std::size_t index) {
      return keep_if_active(index, to_seconds(samples[index].paths[path].smoothed_rtt) * 1e3);
    }));
  }
  return render_chart(offsets) + render_chart(rates) + render_chart(windows) + render_chart(rtts) +
         (bands.empty() ? "" : "<p>Shading marks an outage of the path with that colour.</p>");
}

std::string render_links(const Scenario& scenario, const UploadResult& result,
                         const Samples& samples) {
  std::string table =
      "<h2>Links at the end</h2><table><tr><th>Link<th>Kind<th>Cause<th>Mean rate (Mbit/s)\n";
  for (std::size_t index = 0; !samples.empty() && index < samples.back().paths.size(); ++index) {
    const upload::LinkStatus& link = samples.back().paths[index];
    table += fmt::format(
        "<tr><td>{}<td>{}<td>{}<td>{:.2f}\n", escape_html(scenario.workload.paths[index].name),
        to_string(link.kind), escape_html(link.cause),
        link.delivered_bytes * 8e-6 / std::max(1e-3, to_seconds(result.elapsed_time)));
  }
  return table + "</table>";
}

std::string render_lost_time(const UploadResult& result) {
  if (result.lost_seconds.empty()) return {};
  std::string table = "<h2>Time over the ideal</h2><table><tr><th>Cause<th>Seconds\n";
  for (const auto& [cause, seconds] : result.lost_seconds) {
    table += fmt::format("<tr><td>{}<td>{:.3f}\n", cause, seconds);
  }
  return table + "</table>";
}

std::string render_events(const std::vector<TimelineEvent>& events) {
  std::string table = "<table><tr><th>Time (s)<th>Source<th>Event\n";
  for (std::size_t index = 0; index < std::min(events.size(), kMaxEventRowCount); ++index) {
    table += fmt::format("<tr><td>{:.3f}<td>{}<td>{}\n", to_seconds(events[index].time),
                         escape_html(events[index].source), escape_html(events[index].description));
  }
  table += "</table>";
  if (events.size() <= kMaxEventRowCount) return table;
  return table +
         fmt::format("<p>{} later events are omitted.</p>", events.size() - kMaxEventRowCount);
}

}  // namespace

std::string render_report(const Scenario& scenario, const UploadResult& result,
                          const Timeline& timeline) {
  return fmt::format(
      "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\">"
      "<meta name=\"viewport\" content=\"width=device-width\">"
      "<title>haul simulate: {0}</title><style>{1}</style>\n"
      "<h1>{0}</h1><p>{2}</p><pre>{3}</pre>\n{4}<h2>Events</h2>{5}</html>\n",
      escape_html(scenario.workload.name), kStyle, escape_html(scenario.workload.description),
      escape_html(format_summary(scenario, result)),
      render_links(scenario, result, timeline.samples) + render_lost_time(result) +
          render_charts(scenario, timeline.samples),
      render_events(timeline.events));
}

}  // namespace haul::simulation
