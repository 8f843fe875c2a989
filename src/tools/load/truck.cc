#include "tools/load/truck.h"

#include <algorithm>
#include <limits>

#include "transport/tls/context.h"

namespace haul::load {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// A busy truck queues two files, or more small ones, so that it never waits for a completion.
constexpr std::size_t kMinBusyFileCount = 2;
constexpr std::size_t kMaxBusyFileCount = 32;
constexpr std::uint64_t kBusyQueueBytes = 4 * kMebibyte;

}  // namespace

Truck::Truck(TruckContext& context, TruckHost& host, const upload::ClientConfig& config,
             std::uint64_t seed)
    : context_(context),
      random_(seed),
      name_(config.tls_context->get_credentials()->get_identity().name),
      client_(host.get_driver(), config, std::bind_front(&Truck::handle_event, this)) {
  const Options& options = context.options;
  if (options.subscribes || options.file_rate > 0)
    subscriber_ = &host.add_subscriber(config, options.subscribes);
  // As an idle agent does, and on its connection: a reservation would make the pool busy.
  if (options.file_rate > 0)
    subscriber_->reserve_epoch(epoch_, std::bind_front(&Truck::set_epoch, this));
}

void Truck::reserve_epoch() {
  ordinal_.value = {};
  client_.reserve_ordinal("", epoch_, [this](TimePoint, const Expected<upload::Ordinal>& ordinal) {
    if (ordinal) set_epoch(*ordinal);
  });
}

void Truck::set_epoch(upload::Ordinal ordinal) {
  has_requested_epoch_ = true;
  epoch_ = ordinal.get_epoch();
  ordinal_.value = upload::Ordinal::create(epoch_, 1).value_or(upload::Ordinal{});
  for (const auto& entry : std::exchange(ordinal_.ready_handlers, {})) entry.second();
}

// With two of its replicas down, a truck's files commit only under a new epoch.
void Truck::restart_files() {
  for (const File& file : files_) client_.cancel_upload(file.id);
  reserve_epoch();
  for (File& file : files_) file.id = client_.enqueue_upload(file.source);
}

Truck::File& Truck::enqueue_file(TimePoint arrival_time) {
  const Options& options = context_.options;
  const std::uint64_t size = options.file_size.value_or(
      static_cast<std::uint64_t>(draw_file_size(random_) * options.size_scale));
  auto source = context_.content.create_source(
      random_, fmt::format("{}{}", context_.file_name_prefix, context_.file_count++), size,
      ordinal_);
  if (!std::exchange(has_requested_epoch_, true)) reserve_epoch();
  if (files_.empty() && !is_busy_)
    last_progress_server_ = get_status().server.value_or(SocketAddress{});
  if (files_.empty()) last_progress_time_ = arrival_time;
  return files_.emplace_back(
      File{.id = client_.enqueue_upload(source), .source = source, .arrival_time = arrival_time});
}

void Truck::enqueue_scheduled_file(TimePoint arrival_time) {
  const Options& options = context_.options;
  File& file = enqueue_file(arrival_time);
  file.is_scheduled = true;
  ++context_.scheduled_file_count;
  if (options.truck_bytes_per_second == 0) return;
  const auto size = static_cast<double>(file.source->get_available_size());
  ideal_idle_time_ = std::max(ideal_idle_time_, arrival_time) +
                     from_seconds(size / options.truck_bytes_per_second);
  file.ideal_duration = ideal_idle_time_ - arrival_time + options.round_trip_time;
}

void Truck::start_busy_files(TimePoint now) {
  refill_busy_files(now);
  is_busy_ = true;
}

void Truck::refill_busy_files(TimePoint now) {
  std::uint64_t queued_bytes = 0;
  for (const File& file : files_) queued_bytes += file.source->get_available_size();
  while (files_.size() < kMinBusyFileCount ||
         (files_.size() < kMaxBusyFileCount && queued_bytes < kBusyQueueBytes)) {
    queued_bytes += enqueue_file(now).source->get_available_size();
  }
}

void Truck::stop_busy_files(TimePoint now) {
  if (!std::exchange(is_busy_, false)) return;
  record_progress(now);
  for (const File& file : files_) client_.cancel_upload(file.id);
  files_.clear();
}

void Truck::reset_connection(TimePoint now) {
  if (mptcp::Stream* stream = get_stream()) stream->abort();
  if (is_busy_) reset_time_ = now;
}

void Truck::handle_event(TimePoint now, const upload::UploadEvent& event) {
  Statistics& statistics = context_.statistics;
  const auto file = std::ranges::find(files_, event.id, &File::id);
  const bool is_in_interval = now < context_.end_time;
  if (event.committed_offset > file->committed_offset) {
    const std::uint64_t byte_count = event.committed_offset - file->committed_offset;
    if (is_in_interval) statistics.counts.committed_bytes += byte_count;
    file->committed_offset = event.committed_offset;
    record_progress(now);
    last_progress_server_ = event.server;
  }
  if (event.kind == upload::EventKind::kOpened && reset_time_) {
    statistics.resume_seconds.add(to_seconds(now - *std::exchange(reset_time_, std::nullopt)));
  } else if (event.kind == upload::EventKind::kFailed) {
    // As on a real truck, a temporary failure leads to another attempt.
    ++statistics.counts.failed_file_count;
    if (statistics.first_error.empty()) statistics.first_error = event.error.message;
    if (event.error.is_temporary()) return restart_files();
    record_time_to_saved(*file, kInfinity);
    files_.erase(file);
  } else if (event.kind == upload::EventKind::kCompleted) {
    record_progress(now);
    statistics.counts.saved_file_count += is_in_interval ? 1 : 0;
    statistics.saved_files.push_back(
        {name_, event.description.name, event.description.expected_size, event.seal->sha256});
    record_time_to_saved(*file, to_seconds(now - file->arrival_time));
    files_.erase(file);
    if (is_busy_) refill_busy_files(now);
  }
}

void Truck::record_progress(TimePoint now) {
  const Duration gap = now - last_progress_time_;
  longest_commit_gap_ = std::max(longest_commit_gap_.value_or(0s), gap);
  if (gap > kMinRecordedGap) {
    context_.statistics.gap_records.push_back(
        {name_, to_seconds(last_progress_time_ - context_.start_time), to_seconds(gap),
         last_progress_server_});
  }
  last_progress_time_ = now;
}

void Truck::record_time_to_saved(const File& file, double seconds) {
  if (!file.is_scheduled) return;
  --context_.scheduled_file_count;
  const std::uint64_t size = file.source->get_available_size();
  context_.statistics.file_records.push_back({name_, file.source->get_description().name, size,
                                              file.committed_offset,
                                              to_seconds(file.arrival_time - context_.start_time),
                                              seconds, to_seconds(file.ideal_duration)});
  const std::size_t size_class = get_size_class(size);
  context_.statistics.saved_seconds[size_class].add(seconds);
  if (file.ideal_duration > 0s) {
    context_.statistics.saved_ratios[size_class].add(seconds / to_seconds(file.ideal_duration));
  }
}

void Truck::finish_measurement(TimePoint now) {
  if (!files_.empty()) record_progress(now);
  for (const File& file : files_) record_time_to_saved(file, kInfinity);
  if (reset_time_) context_.statistics.resume_seconds.add(kInfinity);
  if (longest_commit_gap_) {
    context_.statistics.commit_gap_seconds.add(to_seconds(*longest_commit_gap_));
  }
}

}  // namespace haul::load
