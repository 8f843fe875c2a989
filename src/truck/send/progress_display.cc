#include "truck/send/progress_display.h"

#include <algorithm>

#include "base/text.h"

namespace haul::send {
namespace {

constexpr Duration kRateWindow = 2s;
constexpr std::size_t kBarWidth = 16;

std::string format_rate(double bytes_per_second) {
  return fmt::format("{:.1f} Mbit/s", bytes_per_second * 8e-6);
}

std::string format_eta(std::uint64_t remaining_bytes, double rate) {
  if (rate < 1) return "--:--";
  const auto seconds = static_cast<std::uint64_t>(static_cast<double>(remaining_bytes) / rate);
  return fmt::format("{}:{:02}", seconds / 60, seconds % 60);
}

std::string describe_link(const upload::LinkStatus& link) {
  if (link.kind == upload::LinkKind::kUnusable) return link.cause;
  return fmt::format("limit: {}{}{}", upload::to_string(link.limit), link.cause.empty() ? "" : "; ",
                     link.cause);
}

}  // namespace

void ProgressDisplay::record_completion(std::uint64_t size) {
  ++completed_count_;
  completed_bytes_ += size;
}

void ProgressDisplay::record_failure(std::uint64_t size) {
  total_bytes_ -= std::min(total_bytes_, size);
}

std::vector<std::string> ProgressDisplay::format_lines(
    TimePoint now, const upload::ClientStatus& status,
    const std::vector<NetworkInterface>& interfaces) {
  Sample& sample = samples_.emplace_back(Sample{now});
  for (const upload::LinkStatus& path : status.paths) {
    sample.delivered_bytes[path.interface_id] = path.delivered_bytes;
  }
  while (samples_.size() > 2 && samples_.front().time < now - kRateWindow) samples_.pop_front();

  std::vector<std::string> lines(1);
  double total_rate = 0;
  for (const upload::LinkStatus& path : status.paths) {
    const auto interface = std::ranges::find(interfaces, path.interface_id, &NetworkInterface::id);
    if (interface == interfaces.end()) continue;
    const double rate = compute_rate(path.interface_id);
    total_rate += rate;
    lines.push_back(fmt::format("  {:<12} {:<8} {:>14} {:>6.0f} ms {:>9}  {}",
                                escape_unprintable(interface->name), upload::to_string(path.kind),
                                format_rate(rate), 1000 * to_seconds(path.smoothed_rtt),
                                format_byte_count(static_cast<double>(path.delivered_bytes)),
                                escape_unprintable(describe_link(path))));
  }
  const upload::ClientCounters& counters = status.counters;
  const bool is_compressed = counters.encoded_bytes < counters.payload_bytes;
  const double expansion =
      is_compressed ? static_cast<double>(counters.payload_bytes) / counters.encoded_bytes : 1;
  lines.front() = format_total(status, total_rate * expansion);
  if (is_compressed) {
    lines.push_back(fmt::format("  {} of files compressed to {} on the links",
                                format_byte_count(counters.payload_bytes),
                                format_byte_count(counters.encoded_bytes)));
  }
  if (!status.last_error.empty()) {
    lines.push_back("  retrying: " + escape_unprintable(status.last_error));
  }
  return lines;
}

double ProgressDisplay::compute_rate(InterfaceId id) const {
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const auto entry = first.delivered_bytes.find(id);
  const std::uint64_t first_bytes = entry == first.delivered_bytes.end() ? 0 : entry->second;
  const std::uint64_t last_bytes = last.delivered_bytes.at(id);
  if (last.time <= first.time || last_bytes < first_bytes) return 0;
  return static_cast<double>(last_bytes - first_bytes) / to_seconds(last.time - first.time);
}

std::string ProgressDisplay::format_total(const upload::ClientStatus& status, double rate) const {
  const std::uint64_t saved_bytes = completed_bytes_ + status.committed_bytes;
  const std::uint64_t sent_bytes = std::max(completed_bytes_ + status.sent_bytes, saved_bytes);
  const std::uint64_t total_bytes = std::max(total_bytes_, sent_bytes);
  const auto scale = [&](std::uint64_t bytes) {
    return total_bytes == 0 ? 0 : kBarWidth * bytes / total_bytes;
  };
  std::string bar(scale(saved_bytes), '#');
  bar.resize(scale(sent_bytes), '=');
  bar.resize(kBarWidth, ' ');
  return fmt::format("[{}] saved {}, sent {} of {}, {}/{} files, ETA {}", bar,
                     format_byte_count(static_cast<double>(saved_bytes)),
                     format_byte_count(static_cast<double>(sent_bytes)),
                     format_byte_count(static_cast<double>(total_bytes)), completed_count_,
                     file_count_, format_eta(total_bytes - saved_bytes, rate));
}

}  // namespace haul::send
