#include "server/fleet/clock_history.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/tagged_codec.h"

namespace haul::fleet {
namespace {

constexpr std::size_t kMaxStepCount = 64;
// Each server dates by its own clock while that is within a minute of the median.
constexpr Duration kDateTolerance = 2min;

struct BootRecord {
  // Both by the clock's present setting.
  std::int64_t boot_date_ns = 0;
  std::int64_t first_date_ns = 0;
  std::vector<ClockStep> steps;
  // The number of records that the server knew before this one, which orders its boots.
  std::uint64_t boot_index = 0;
  // A setting that no majority of the clocks has given may be one server's error, so the step that
  // ends it is in `minority_steps`, and corrects only its own dates.
  bool is_minority_setting = false;
  std::vector<ClockStep> minority_steps;
  HAUL_FIELDS(boot_date_ns, first_date_ns, steps, boot_index, is_minority_setting, minority_steps)
};

void append_step(BootRecord& record, const ClockStep& step) {
  for (std::vector<ClockStep>* steps : {&record.steps, &record.minority_steps}) {
    for (ClockStep& earlier_step : *steps) earlier_step.size_ns += step.size_ns;
  }
  std::vector<ClockStep>& steps = record.is_minority_setting ? record.minority_steps : record.steps;
  steps.push_back(step);
  if (steps.size() <= kMaxStepCount) return;
  steps[1] = {std::min(steps[0].start_ns, steps[1].start_ns),
              std::max(steps[0].end_ns, steps[1].end_ns),
              std::max(steps[0].size_ns, steps[1].size_ns)};
  steps.erase(steps.begin());
}

// True if the clock later returned to a setting from before that of `steps[index]`.
bool is_setting_reverted(std::span<const ClockStep> steps, std::size_t index) {
  return std::ranges::any_of(steps.first(index), [&](const ClockStep& earlier_step) {
    const auto is_same_setting = [&](std::int64_t size_ns) {
      return std::chrono::abs(Duration(size_ns - earlier_step.size_ns)) < kMinClockStepSize;
    };
    return is_same_setting(0) ||
           std::ranges::any_of(steps.subspan(index + 1), is_same_setting, &ClockStep::size_ns);
  });
}

// An earlier boot may have had any of the settings, since the first may be an error of this boot.
// A reverted one applies only to the dates that no earlier step covers.
void extend_to_earlier_boots(std::vector<ClockStep>& steps) {
  std::int64_t covered_end_ns = 0;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    ClockStep& step = steps[index];
    step.start_ns = std::min(step.start_ns, is_setting_reverted(steps, index) ? covered_end_ns : 0);
    covered_end_ns = std::max(covered_end_ns, step.end_ns);
  }
}

// The correction that `later_steps` apply to the last setting of the clock in `record`.
std::int64_t find_later_correction_ns(const BootRecord& record,
                                      std::span<const ClockStep> later_steps) {
  const Duration date = Duration(record.first_date_ns) + kDateTolerance;
  std::int64_t correction_ns = 0;
  for (const ClockStep& step : later_steps) {
    // With the tolerance, a peer's record of the same step could match.
    if (date >= Duration(step.start_ns) && date <= Duration(step.end_ns) - kDateTolerance)
      correction_ns = std::max(correction_ns, step.size_ns);
  }
  return correction_ns;
}

}  // namespace

ClockHistory::ClockHistory(const std::string& server_name, const std::string& boot_id,
                           Duration start_uptime)
    : key_(fmt::format("{}{}/{}", kClockHistoryPrefix, server_name, boot_id)),
      is_same_boot_(!boot_id.empty()),
      previous_uptime_(start_uptime) {
  absl::StripTrailingAsciiWhitespace(&key_);
}

std::optional<Document> ClockHistory::record_reading(const DocumentTable& table, Duration date,
                                                     Duration uptime, bool has_majority) {
  const DocumentPtr document = table.find_document(key_);
  const std::optional<BootRecord> stored =
      document ? decode_tagged<BootRecord>(Bytes(document->content)) : std::nullopt;
  const Duration boot_date = date - uptime;
  const Duration first_date = boot_date + std::exchange(previous_uptime_, uptime) - kDateTolerance;
  BootRecord record =
      stored ? *stored : BootRecord{.boot_index = table.list_documents(kClockHistoryPrefix).size()};
  const bool is_same_boot = std::exchange(is_same_boot_, true) && stored;
  const std::optional<ClockStep> step =
      is_same_boot
          ? detect_clock_step(Duration(record.boot_date_ns), boot_date, uptime + kDateTolerance)
          : std::nullopt;
  if (step) append_step(record, {record.first_date_ns, step->end_ns, step->size_ns});
  if (step || !is_same_boot) {
    record.boot_date_ns = boot_date.count();
    record.first_date_ns = first_date.count();
  } else if (!record.is_minority_setting || !has_majority) {
    return std::nullopt;
  }
  record.is_minority_setting = !has_majority;
  return Document{key_, document ? document->version + 1 : 1, encode_tagged(record)};
}

std::vector<ClockStep> list_clock_steps(const DocumentTable& table) {
  std::vector<BootRecord> records;
  for (const DocumentPtr& document : table.list_documents(kClockHistoryPrefix)) {
    auto record = decode_tagged<BootRecord>(Bytes(document->content));
    if (record && !(record->steps.empty() && record->minority_steps.empty()))
      records.push_back(std::move(*record));
  }
  std::ranges::stable_sort(records, std::greater(), &BootRecord::boot_index);
  std::vector<ClockStep> steps;
  for (BootRecord& record : records) {
    const std::int64_t later_correction_ns = find_later_correction_ns(record, steps);
    extend_to_earlier_boots(record.steps);
    std::ranges::copy(record.minority_steps, std::back_inserter(record.steps));
    for (ClockStep& step : record.steps) {
      step.size_ns += later_correction_ns;
      if (Duration(step.size_ns) >= kMinClockStepSize) steps.push_back(step);
    }
  }
  return steps;
}

}  // namespace haul::fleet
