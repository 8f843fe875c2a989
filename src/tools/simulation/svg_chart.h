// Line charts over time as inline SVG.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace haul::simulation {

struct ChartPoint {
  double seconds = 0;
  std::optional<double> value;  // Nullopt interrupts the line.
};

struct ChartSeries {
  std::string name;
  std::vector<ChartPoint> points;
};

// A shaded period in the colour of one series.
struct ChartBand {
  std::size_t series_index = 0;
  double begin_seconds = 0;
  double end_seconds = 0;
};

struct Chart {
  std::string title;
  double duration_seconds = 1;
  std::vector<ChartSeries> series;
  std::vector<ChartBand> bands;
  bool is_logarithmic = false;  // Its axis starts at 1.
};

// An HTML figure with a caption and a legend.
std::string render_chart(const Chart& chart);

std::string escape_html(std::string_view text);

}  // namespace haul::simulation
