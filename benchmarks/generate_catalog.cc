// Writes the catalog of a fleet's history into an export directory, for history_cost.py. It writes
// no object of a file. All files have the same content, so their segments are unusually small.
//
//     generate_catalog DIRECTORY CLUSTER_ID TRUCK_COUNT RECORD_COUNT_PER_TRUCK FIRST_UNIX_SECONDS
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "base/tagged_codec.h"
#include "server/exporter/segment/checkpoint.h"
#include "server/exporter/segment/segment_format.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kThreadCount = 4;
constexpr std::int64_t kDailyFileCount = 900;
constexpr std::int64_t kFileSeconds = 40;  // A day's files fill its first ten hours.
constexpr std::int64_t kDaySeconds = 86'400;

struct History {
  std::filesystem::path directory;
  KeyLayout layout;
  std::int64_t record_count = 0;
  std::int64_t first_unix_seconds = 0;
};

void write_object(const History& history, const std::string& key, const Payload& payload) {
  const std::filesystem::path path = history.directory / key;
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  std::ofstream file(path, std::ios::binary);
  for (const SharedBytes& chunk : payload.chunks) file << to_string_view(chunk.view);
  file.close();
  HAUL_CHECK(file.good());
}

SegmentEntry make_entry(const History& history, const std::string& truck, std::int64_t index) {
  const std::int64_t seconds =
      index / kDailyFileCount * kDaySeconds + index % kDailyFileCount * kFileSeconds;
  const std::int64_t end_seconds = history.first_unix_seconds + seconds + kFileSeconds;
  upload::VersionKey key{truck, fmt::format("camera-{}/{}.mp4", index % 3, end_seconds)};
  store_big_endian(key.upload_id.data(), static_cast<std::uint64_t>(index + 1));
  const storage::Attempt attempt{
      upload::Ordinal::create(1 + index / kDailyFileCount, 1 + index % kDailyFileCount).value()};
  const upload::Seal seal{9'000'000, {1}};
  return {.key = key,
          .state = {.latest_attempt = attempt,
                    .expected_size = seal.size,
                    .modification_time_ns = Duration(end_seconds * 1s).count(),
                    .seal = seal,
                    .completions = {{attempt, end_seconds + 1, true}},
                    .exports = {{.key = history.layout.make_content_key(key, seal.sha256),
                                 .is_copy = true,
                                 .attempt = attempt,
                                 .size = seal.size,
                                 .sha256 = seal.sha256,
                                 .tag = "1"}},
                    .archived_attempt = attempt,
                    .recording_start_ns = Duration((end_seconds - kFileSeconds) * 1s).count()},
          .save_time_ms = seconds * 1000,
          .root_number = 1};
}

storage::CatalogRoot write_truck(const History& history, const std::string& truck) {
  RootObject root{.truck = truck, .summary = {.number = 1}};
  SegmentEntries entries;
  for (std::int64_t index = 0; index < history.record_count; ++index) {
    const SegmentEntry& entry = entries.emplace_back(make_entry(history, truck, index));
    root.time_ms = entry.save_time_ms;
    root.summary.highest_ordinal = entry.state.latest_attempt.ordinal;
    if (entries.size() < kMaxSegmentEntryCount && index + 1 < history.record_count) continue;
    std::ranges::sort(entries, {}, &SegmentEntry::key);
    const EncodedSegment segment = encode_segment(entries, 1, /*is_anonymous=*/false);
    write_object(history, make_segment_key(history.layout, truck, segment.reference),
                 segment.payload);
    root.segments.push_back(segment.reference);
    entries.clear();
  }
  root.update_summary();
  write_object(history, make_root_object_key(history.layout, truck, 1),
               seal_content(encode_tagged(root)));
  return root.summary;
}

void write_catalog(const History& history, std::size_t truck_count) {
  Checkpoint checkpoint{.roots = std::vector<TruckRoot>(truck_count)};
  {
    std::vector<std::jthread> threads;
    for (std::size_t first_index = 0; first_index < kThreadCount; ++first_index) {
      threads.emplace_back([&, first_index] {
        for (std::size_t index = first_index; index < truck_count; index += kThreadCount) {
          const std::string truck = fmt::format("history-{:06}", index);
          checkpoint.roots[index] = {truck, write_truck(history, truck)};
        }
      });
    }
  }
  // Its number is so high that the servers' earlier checkpoints do not replace it.
  checkpoint.number = 1'000'000;
  write_object(
      history,
      fmt::format("{}{:016x}-0", history.layout.get_checkpoint_prefix(), checkpoint.number),
      seal_content(encode_tagged(checkpoint)));
}

}  // namespace
}  // namespace haul::exporter

int main(int argument_count, char** arguments) {
  const auto cluster_id =
      argument_count == 6 ? haul::exporter::parse_cluster_id(arguments[2]) : std::nullopt;
  if (!cluster_id) {
    fmt::print(stderr,
               "usage: generate_catalog DIRECTORY CLUSTER_ID TRUCK_COUNT RECORD_COUNT_PER_TRUCK "
               "FIRST_UNIX_SECONDS\n");
    return 2;
  }
  haul::exporter::write_catalog(
      {arguments[1], {*cluster_id}, std::stoll(arguments[4]), std::stoll(arguments[5])},
      std::stoull(arguments[3]));
}
