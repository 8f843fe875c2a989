#include "tools/simulation/svg_chart.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace haul::simulation {
namespace {

constexpr double kLeft = 50;
constexpr double kTop = 10;
constexpr double kWidth = 930;
constexpr double kHeight = 170;
// Okabe and Ito's palette, which stays distinct under colour blindness.
constexpr std::array kColors{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"};

const char* get_color(std::size_t series_index) { return kColors[series_index % kColors.size()]; }

// The smallest of 1, 2 or 5 times a power of ten that divides `range` into at most `count` steps.
double select_tick_step(double range, int count) {
  const double power = std::pow(10, std::floor(std::log10(range / count)));
  for (const double factor : {1, 2, 5}) {
    if (power * factor * count >= range) return power * factor;
  }
  return power * 10;
}

class ChartRenderer {
 public:
  explicit ChartRenderer(const Chart& chart) : chart_(chart) {
    for (const ChartSeries& series : chart.series) {
      for (const ChartPoint& point : series.points) {
        maximum_ = std::max(maximum_, to_axis(point.value.value_or(0)));
      }
    }
    if (maximum_ == 0) maximum_ = 1;
    if (!chart.is_logarithmic) value_step_ = select_tick_step(maximum_, 5);
    maximum_ = std::ceil(maximum_ / value_step_) * value_step_;
  }

  std::string render() {
    output_ = fmt::format("<figure><figcaption><b>{}</b>", escape_html(chart_.title));
    for (std::size_t index = 0; index < chart_.series.size(); ++index) {
      output_ += fmt::format(R"(<span><i style="background:{}"></i>{}</span>)", get_color(index),
                             escape_html(chart_.series[index].name));
    }
    output_ +=
        fmt::format(R"(</figcaption><svg viewBox="0 0 1000 205" role="img" aria-label="{}">)",
                    escape_html(chart_.title));
    for (const ChartBand& band : chart_.bands) draw_band(band);
    draw_axes();
    for (std::size_t index = 0; index < chart_.series.size(); ++index) draw_series(index);
    return output_ + "</svg></figure>\n";
  }

 private:
  [[nodiscard]] double to_axis(double value) const {
    return chart_.is_logarithmic ? std::log10(std::max(value, 1.0)) : value;
  }
  [[nodiscard]] double get_x(double seconds) const {
    return kLeft + kWidth * std::min(1.0, seconds / chart_.duration_seconds);
  }
  [[nodiscard]] double get_y(double value) const { return kTop + kHeight * (1 - value / maximum_); }

  void draw_band(const ChartBand& band) {
    const double left = get_x(band.begin_seconds);
    output_ += fmt::format(
        R"(<rect x="{:.1f}" y="{}" width="{:.1f}" height="{}" fill="{}" opacity="0.12"/>)", left,
        kTop, get_x(band.end_seconds) - left, kHeight, get_color(band.series_index));
  }

  void draw_axes() {
    for (int index = 0; index * value_step_ <= maximum_ * 1.001; ++index) {
      const double value = index * value_step_;
      output_ += fmt::format(R"(<path class="grid" d="M{} {:.1f}h{}"/>)"
                             R"(<text x="{}" y="{:.1f}" text-anchor="end">{:g}</text>)",
                             kLeft, get_y(value), kWidth, kLeft - 6, get_y(value) + 4,
                             chart_.is_logarithmic ? std::pow(10, value) : value);
    }
    const double time_step = select_tick_step(chart_.duration_seconds, 12);
    for (int index = 0; index * time_step <= chart_.duration_seconds; ++index) {
      output_ += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} s</text>)",
                             get_x(index * time_step), kTop + kHeight + 18, index * time_step);
    }
  }

  void draw_series(std::size_t index) {
    output_ += fmt::format(R"(<path class="line" stroke="{}" d=")", get_color(index));
    bool is_drawing = false;
    for (const ChartPoint& point : chart_.series[index].points) {
      if (point.value) {
        output_ += fmt::format("{}{:.1f} {:.1f}", is_drawing ? 'L' : 'M', get_x(point.seconds),
                               get_y(to_axis(*point.value)));
      }
      is_drawing = point.value.has_value();
    }
    output_ += R"("/>)";
  }

  const Chart& chart_;
  double maximum_ = 0;
  double value_step_ = 1;
  std::string output_;
};

}  // namespace

std::string render_chart(const Chart& chart) { return ChartRenderer(chart).render(); }

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_special = std::string_view("&<>\"'").find(character) != std::string_view::npos;
    escaped += is_special ? fmt::format("&#{};", int{character}) : std::string(1, character);
  }
  return escaped;
}

}  // namespace haul::simulation
