#include "tools/emulator/workload_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "base/bytes.h"
#include "base/file.h"
#include "tools/emulator/rate.h"
#include "tools/emulator/workload_fields.h"

namespace haul::emulator {
namespace {

constexpr std::size_t kMaxFileSize = 64 * kMebibyte;
constexpr std::size_t kMaxFilePathCount = 64;
constexpr std::size_t kMaxNameSize = 255;
constexpr std::size_t kMaxStepCount = 100'000;
constexpr std::size_t kMaxOutageCount = 1000;
constexpr std::size_t kMaxMiddleboxCount = 32;
constexpr std::size_t kMaxCompetingFlowCount = 1000;
constexpr std::size_t kMaxQueueSize = 2 * kGibibyte;
constexpr std::uint64_t kMaxUploadSize = 1'000'000'000'000;
constexpr std::int64_t kMaxTraceMilliseconds = 86'400'000;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

template <typename Parser>
auto load_file(std::string_view role, const std::filesystem::path& path, Parser parse) {
  return read_file(path, kMaxFileSize)
      .map_error([&](const Error& error) {
        return Error{ErrorCause::kInvalidArgument, fmt::format("{}: {}", role, error.message)};
      })
      .and_then([&](const std::string& text) {
        return parse(text).map_error([&](const Error& error) {
          return Error{error.cause, fmt::format("{} '{}': {}", role, path.string(), error.message)};
        });
      });
}

void read_name(ObjectReader& reader, std::string& name) {
  reader.require_field("name");
  reader.read_text("name", name);
  if (name.empty() || name.size() > kMaxNameSize ||
      std::ranges::any_of(name, absl::ascii_iscntrl)) {
    reader.report_error(
        "name", fmt::format("expected 1 to {} bytes without control characters", kMaxNameSize));
  }
}

template <typename Named>
std::vector<std::string_view> list_names(const std::vector<Named>& items) {
  std::vector<std::string_view> names;
  names.reserve(items.size());
  for (const Named& item : items) names.emplace_back(item.name);
  return names;
}

template <typename Step, typename ValueReader>
void read_steps(ObjectReader& reader, std::string_view field, std::vector<Step>& steps,
                ValueReader read_value) {
  reader.visit_list(field, kMaxStepCount, [&](ObjectReader& step_reader) {
    step_reader.require_field("at_s");
    read_duration(step_reader, "at_s", steps.emplace_back().at);
    read_value(step_reader, steps.back());
  });
  std::ranges::stable_sort(steps, {}, &Step::at);
}

Outage read_outage(ObjectReader& reader) {
  Outage outage;
  reader.require_field("at_s");
  read_duration(reader, "at_s", outage.begin);
  Duration length = Duration::max();
  read_duration(reader, "for_s", length);
  if (length != Duration::max()) outage.end = outage.begin + length;
  read_directions(reader, outage.directions);
  return outage;
}

HostPauses read_host_pauses(ObjectReader& reader) {
  HostPauses pauses;
  read_duration(reader, "mean_interval_ms", pauses.mean_interval);
  read_duration(reader, "max_duration_ms", pauses.max_duration);
  if (pauses.mean_interval < 1ms) reader.report_error("mean_interval_ms", "expected at least 1");
  return pauses;
}

class WorkloadReader {
 public:
  explicit WorkloadReader(const TraceLoader& load_trace) : load_trace_(load_trace) {}

  Workload read_workload(ObjectReader& reader) {
    read_name(reader, workload_.name);
    reader.read_text("description", workload_.description);
    reader.read_unsigned("seed", UINT64_MAX, workload_.seed);
    reader.read_unsigned("upload_bytes", kMaxUploadSize, workload_.upload_bytes);
    read_duration(reader, "upload_delay_s", workload_.upload_delay);
    read_duration(reader, "timeout_s", workload_.timeout);
    reader.read_choice("expect", {"complete", "fail_explicitly"}, workload_.expectation);
    reader.visit_object("host_pauses", [this](ObjectReader& pause_reader) {
      workload_.host_pauses = read_host_pauses(pause_reader);
    });
    reader.visit_members("bottlenecks", kMaxFilePathCount,
                         [this](const std::string& name, ObjectReader& queue_reader) {
                           workload_.bottlenecks.push_back({name, read_queue(queue_reader)});
                         });
    reader.require_field("paths");
    reader.visit_list("paths", kMaxFilePathCount, [this](ObjectReader& path_reader) {
      workload_.paths.push_back(read_path(path_reader));
    });
    if (workload_.paths.empty()) reader.report_error("paths", "expected at least one path");
    reader.visit_list("competing_flows", kMaxCompetingFlowCount, [this](ObjectReader& flow_reader) {
      workload_.competing_flows.push_back(read_competing_flow(flow_reader));
    });
    return std::move(workload_);
  }

 private:
  PathConfig read_path(ObjectReader& reader) {
    PathConfig path;
    read_name(reader, path.name);
    if (std::ranges::count(workload_.paths, path.name, &PathConfig::name) > 0) {
      reader.report_error("name", fmt::format("another path is also named '{}'", path.name));
    }
    path.uplink = read_queue(reader);
    path.bottleneck_index = reader.find_choice("bottleneck", list_names(workload_.bottlenecks));
    reader.read_number("down_rate_mbit", kRateRange, path.down_rate_mbit);
    read_duration(reader, "rtt_ms", path.rtt);
    read_steps(reader, "rtt_steps", path.rtt_steps, [](ObjectReader& step_reader, RttStep& step) {
      step_reader.require_field("rtt_ms");
      read_duration(step_reader, "rtt_ms", step.rtt);
    });
    read_duration(reader, "jitter_ms", path.jitter);
    read_duration(reader, "aggregation_ms", path.aggregation);
    reader.read_number("loss", kProbabilityRange, path.loss);
    reader.read_number("loss_burst_packets", {1, 1e6}, path.loss_burst_packets);
    reader.read_integer("mtu", {128, 65'535}, path.mtu);
    reader.visit_list("outages", kMaxOutageCount, [&path](ObjectReader& outage_reader) {
      path.outages.push_back(read_outage(outage_reader));
    });
    reader.visit_list("middleboxes", kMaxMiddleboxCount, [&path](ObjectReader& middlebox_reader) {
      path.middleboxes.push_back(read_middlebox(middlebox_reader));
    });
    return path;
  }

  QueueConfig read_queue(ObjectReader& reader) {
    QueueConfig queue;
    reader.read_number("rate_mbit", kRateRange, queue.rate_mbit);
    read_steps(reader, "rate_steps", queue.rate_steps,
               [](ObjectReader& step_reader, RateStep& step) {
                 step_reader.require_field("rate_mbit");
                 step_reader.read_number("rate_mbit", {0, kRateRange.maximum}, step.rate_mbit);
               });
    if (reader.has_field("trace")) queue.trace = read_trace(reader);
    read_duration(reader, "queue_ms", queue.max_delay);
    if (const std::size_t size = compute_queue_size(queue); size > kMaxQueueSize) {
      reader.report_error("queue_ms", fmt::format("a queue of {} bytes exceeds the limit of {}",
                                                  size, kMaxQueueSize));
    }
    reader.visit_object("policer", [&queue](ObjectReader& policer_reader) {
      read_fields(policer_reader, queue.policer.emplace());
    });
    return queue;
  }

  std::shared_ptr<const Trace> read_trace(ObjectReader& reader) {
    std::string trace_path;
    reader.read_text("trace", trace_path);
    std::shared_ptr<const Trace>& cached_trace = traces_[trace_path];
    if (cached_trace) return cached_trace;
    Expected<Trace> trace = load_trace_(trace_path);
    if (trace) {
      cached_trace = std::make_shared<const Trace>(std::move(*trace));
    } else {
      reader.report_error("trace", trace.error().message);
    }
    return cached_trace;
  }

  CompetingFlow read_competing_flow(ObjectReader& reader) const {
    CompetingFlow flow;
    reader.require_field("path");
    reader.read_choice("path", list_names(workload_.paths), flow.path_index);
    reader.read_choice("congestion_control", {"reno", "cubic", "bbr"}, flow.algorithm);
    return flow;
  }

  const TraceLoader& load_trace_;
  std::map<std::string, std::shared_ptr<const Trace>> traces_;
  Workload workload_;
};

}  // namespace

Expected<Workload> load_workload(const std::filesystem::path& path) {
  const TraceLoader load_trace = [&path](const std::string& trace_path) {
    return load_file("trace", path.parent_path() / trace_path, parse_trace);
  };
  return load_file("workload", path,
                   [&](std::string_view text) { return parse_workload(text, load_trace); });
}

Expected<Workload> parse_workload(std::string_view text, const TraceLoader& load_trace) {
  Workload workload;
  HAUL_TRY(ObjectReader::read_document(text, [&](ObjectReader& reader) {
    workload = WorkloadReader(load_trace).read_workload(reader);
  }));
  return workload;
}

Expected<Trace> parse_trace(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  Trace trace;
  std::int64_t previous_time = 0;
  std::size_t line_number = 0;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++line_number;
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    std::int64_t time = 0;
    if (!absl::SimpleAtoi(line, &time) || time < previous_time || time > kMaxTraceMilliseconds) {
      return make_error(ErrorCause::kInvalidArgument,
                        "line {}: expected an integer number of milliseconds from {} to {}",
                        line_number, previous_time, kMaxTraceMilliseconds);
    }
    trace.opportunities.emplace_back(std::chrono::milliseconds(time));
    previous_time = time;
  }
  if (previous_time == 0)
    return make_error(ErrorCause::kInvalidArgument, "no timestamp is greater than 0");
  return trace;
}

}  // namespace haul::emulator
