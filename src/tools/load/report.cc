#include "tools/load/report.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace haul::load {
namespace {

using Json = nlohmann::ordered_json;

double round_to_thousandths(double value) { return std::round(value * 1000) / 1000; }

void add_counts(Json& object, const Counts& counts) {
  object["committed_bytes"] = counts.committed_bytes;
  object["saved_file_count"] = counts.saved_file_count;
  object["failed_file_count"] = counts.failed_file_count;
  object["accepted_join_count"] = counts.accepted_join_count;
  object["refused_join_count"] = counts.refused_join_count;
  object["unanswered_join_count"] = counts.unanswered_join_count;
  object["forged_join_count"] = counts.forged_join_count;
  object["attached_forged_join_count"] = counts.attached_forged_join_count;
}

void add_quantiles(Json& object, const std::string& prefix, const Samples& samples,
                   const std::string& suffix, double scale) {
  for (const auto& [name, fraction] : {std::pair{"p50", 0.5}, {"p99", 0.99}, {"max", 1.0}}) {
    object[fmt::format("{}_{}{}", prefix, name, suffix)] =
        round_to_thousandths(samples.compute_quantile(fraction) * scale);
  }
}

std::string format_object(Format format, const Json& object, std::string_view separator) {
  if (format == Format::kJson) return object.dump() + '\n';
  std::string text;
  for (const auto& [key, value] : object.items()) {
    if (key == "event") continue;
    const bool is_infinite = value.is_number_float() && std::isinf(value.get<double>());
    text += fmt::format("{}{}={}", text.empty() ? "" : separator, key,
                        is_infinite ? "infinite" : value.dump());
  }
  return text + '\n';
}

}  // namespace

std::string format_connected(Format format, std::uint64_t connection_count, Duration duration,
                             std::chrono::system_clock::time_point start_time) {
  return format_object(
      format,
      {{"event", "connected"},
       {"connection_count", connection_count},
       {"connect_s", round_to_thousandths(to_seconds(duration))},
       {"start_unix_s", round_to_thousandths(to_seconds(start_time.time_since_epoch()))}},
      " ");
}

std::string format_records(const Statistics& statistics) {
  std::string text;
  for (const FileRecord& file : statistics.file_records) {
    text += format_object(Format::kJson,
                          {{"event", "file"},
                           {"truck", file.truck},
                           {"name", file.name},
                           {"size", file.size},
                           {"committed_offset", file.committed_offset},
                           {"arrival_s", file.arrival_seconds},
                           {"saved_s", file.saved_seconds},
                           {"ideal_s", file.ideal_seconds}},
                          "");
  }
  for (const SavedFile& file : statistics.saved_files) {
    text += format_object(Format::kJson,
                          {{"event", "saved"},
                           {"truck", file.truck},
                           {"name", file.name},
                           {"size", file.size},
                           {"sha256", to_hex(file.sha256)}},
                          "");
  }
  for (const GapRecord& gap : statistics.gap_records) {
    text += format_object(Format::kJson,
                          {{"event", "gap"},
                           {"truck", gap.truck},
                           {"start_s", gap.start_seconds},
                           {"gap_s", gap.gap_seconds},
                           {"server", gap.server.to_string()}},
                          "");
  }
  return text;
}

std::string format_progress(Format format, Duration elapsed, const Counts& counts) {
  Json object{{"event", "progress"}, {"elapsed_s", to_seconds(elapsed)}};
  add_counts(object, counts);
  return format_object(format, object, " ");
}

std::string format_summary(Format format, Duration duration, const Statistics& statistics,
                           std::uint64_t verified_file_count) {
  const Counts& counts = statistics.counts;
  Json object{{"event", "summary"},
              {"duration_s", to_seconds(duration)},
              {"live_connection_count", statistics.live_connection_count},
              {"reopened_connection_count", counts.opened_connection_count}};
  add_counts(object, counts);
  object["committed_gbit_per_s"] =
      round_to_thousandths(counts.committed_bytes * 8e-9 / to_seconds(duration));
  object["verified_file_count"] = verified_file_count;
  add_quantiles(object, "join", statistics.join_seconds, "_ms", 1000);
  const auto add_if_measured = [&](const std::string& prefix, const Samples& samples,
                                   const std::string& suffix) {
    if (samples.get_count() > 0) add_quantiles(object, prefix, samples, suffix, 1);
  };
  add_if_measured("commit_gap", statistics.commit_gap_seconds, "_s");
  add_if_measured("resume", statistics.resume_seconds, "_s");
  for (std::size_t index = 0; index < kSizeClassNames.size(); ++index) {
    const std::string name = kSizeClassNames[index];
    const Samples& seconds = statistics.saved_seconds[index];
    if (seconds.get_count() > 0) object[name + "_file_count"] = seconds.get_count();
    add_if_measured(name + "_saved", seconds, "_s");
    add_if_measured(name + "_saved_over_ideal", statistics.saved_ratios[index], "");
  }
  return format_object(format, object, "\n");
}

}  // namespace haul::load
