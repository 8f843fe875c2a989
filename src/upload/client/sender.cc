#include "upload/client/sender.h"

#include <algorithm>

namespace haul::upload {
namespace {

// Opens run this far ahead of the payload: enough for two round trips, and no further, because each
// holds credit and disk space on the server.
constexpr Duration kOpenAheadTime = 2s;
constexpr double kMaxOpenAheadBytes = 16 * kMebibyte;
constexpr std::size_t kMaxOpenAheadCount = 64;
constexpr std::uint64_t kUnorderedSpeculativeSize = 2 * kKibibyte;
constexpr std::uint64_t kUnadmittedSpeculativeSize = 8 * kKibibyte;
constexpr std::size_t kPrefetchCount = 16;
constexpr std::uint64_t kPrefetchBytes = kMebibyte;
// After this long without a reply, the first upload's requests are repeated on every connection.
constexpr Duration kReplyTimeout = 300ms;
constexpr Duration kReopenDelayStep = 50ms;
constexpr Duration kMaxReopenDelay = 1s;

}  // namespace

std::pair<Opening*, Upload*> Sender::find_opening(Handle handle) {
  const auto entry = openings_.find(handle);
  Upload* upload =
      entry == openings_.end() ? nullptr : queue_.find_upload(entry->second.get_upload_id());
  return {upload == nullptr ? nullptr : &entry->second, upload};
}

void Sender::handle_message(TimePoint now, const ReceivedMessage& message) {
  if (pool_.find_connection(message.connection_id) == nullptr) return;
  update_time_ = now;
  if (const auto* receipt = std::get_if<Receipt>(&message.body)) {
    handle_receipt(now, message.connection_id, *receipt);
  } else if (const auto* reply = std::get_if<UploadReply>(&message.body)) {
    handle_reply(now, *reply);
  } else if (const auto* rejected = std::get_if<Rejected>(&message.body)) {
    scheduler_.handle_rejection(message.connection_id, *rejected);
    if (Opening* opening = find_opening(rejected->handle).first) opening->stop_speculation();
  } else if (const auto* checked = std::get_if<Checked>(&message.body)) {
    const auto [opening, upload] = find_opening(checked->handle);
    if (opening == nullptr) return;
    if (opening->record_check(now, checked->checked_size))
      upload->rewind_check(checked->checked_size);
    queue_.record_check(now, *upload, checked->checked_size);
  } else if (const auto* staged = std::get_if<Staged>(&message.body)) {
    const auto [opening, upload] = find_opening(staged->handle);
    if (opening == nullptr) return;
    opening->record_activity(now);
    queue_.record_staging(now, *upload, staged->staged_offset);
  } else if (const auto* credit = std::get_if<OpenCredit>(&message.body)) {
    open_credit_ = std::clamp<std::size_t>(credit->handle_count, 1, kMaxOpenUploadCount);
  }
}

void Sender::handle_receipt(TimePoint now, ConnectionId id, const Receipt& receipt) {
  for (const Window& window : receipt.windows) {
    const auto [opening, upload] = find_opening(window.handle);
    if (opening == nullptr) continue;
    if (window.prefix_size > upload->received_offset) queue_.clear_overtaking(*upload);
    if (!opening->handle_window(window, *upload)) {
      close_handle(window.handle);
    } else if (opening->is_open()) {
      upload->source->release_before(opening->get_ranges().get_prefix_size());
    }
  }
  if (scheduler_.handle_receipt(now, id, receipt.processed_bytes)) return;
  pool_.find_connection(id)->fail(
      ConnectionFailure::Kind::kServer,
      {ErrorCause::kProtocolViolation,
       fmt::format("a receipt has processed_bytes={}, more than were sent",
                   receipt.processed_bytes)});
}

void Sender::handle_reply(TimePoint now, const UploadReply& reply) {
  const Handle handle = get_handle(reply);
  const auto [opening, upload] = find_opening(handle);
  if (opening == nullptr) return;
  opening->record_activity(now);
  if (const auto* reserved = std::get_if<Reserved>(&reply)) {
    if (!upload->ordinal.is_assigned()) upload->ordinal = reserved->ordinal;
  } else if (const auto* opened = std::get_if<Opened>(&reply)) {
    // Only a server that has the discarded bytes can continue, so the client waits for one.
    const std::uint64_t first_offset = upload->source->get_first_offset();
    if (opened->resume_offset < first_offset && opened->generation > upload->generation) {
      close_handle(handle);
      return queue_.fail_upload(
          *upload, pool_.get_server(),
          {ErrorCause::kRemoved,
           fmt::format("the upload was removed, with its bytes before offset={}", first_offset)});
    }
    if (opened->resume_offset < first_offset &&
        (pool_.get_server_count() > 1 || opened->may_restore_prefix)) {
      close_handle(handle);
      return delay_reopening(
          now, *upload,
          fmt::format("server {} needs offset={} again, but the committed bytes before offset={} "
                      "are no longer in memory",
                      pool_.get_server().to_string(), opened->resume_offset, first_offset));
    }
    if (!opening->handle_opened(*opened)) return close_handle(handle);
    has_opened_upload_ = true;
    is_admitted_ |= upload->get_size() > kMaxSpeculativeSize;
    check_opening(now, *opening, *upload);
  } else if (const auto* committed = std::get_if<Committed>(&reply)) {
    if (!opening->handle_commit(committed->committed_offset, *upload)) return close_handle(handle);
    reopen_cause_.clear();
    if (!check_opening(now, *opening, *upload) || !opening->is_open()) return;
    queue_.record_commit(now, *upload, pool_.get_server(), committed->committed_offset);
  } else {
    remove_opening(handle);
    if (const auto* failed = std::get_if<Failed>(&reply))
      return handle_failure(now, *upload, *failed);
    handle_completion(now, *upload, std::get<Completed>(reply).seal);
  }
}

void Sender::handle_completion(TimePoint now, Upload& upload, const Seal& seal) {
  const SocketAddress server = pool_.get_server();
  if (upload.seal != seal) {
    return queue_.fail_upload(
        upload, server,
        {ErrorCause::kContentMismatch,
         fmt::format("the upload was completed with another Seal: size={} sha256={}", seal.size,
                     to_hex(seal.sha256))});
  }
  queue_.record_commit(now, upload, server, seal.size);
  queue_.complete_upload(now, upload, server);
}

void Sender::handle_failure(TimePoint now, Upload& upload, const Failed& failed) {
  const SocketAddress server = pool_.get_server();
  const Error error{failed.cause, fmt::format("server {}: {}", server.to_string(), failed.message)};
  const bool is_single_pass = upload.source->get_description().is_single_pass;
  if (error.cause == ErrorCause::kRemoved) {
    // A single-pass source discards committed bytes. After a tombstone, a new attempt could only
    // take them from a replica that has missed it.
    if (is_single_pass && upload.committed_offset > 0 && !failed.should_reopen)
      return queue_.fail_upload(upload, server, error);
    return queue_.record_removal(upload, server, error, failed.should_reopen);
  }
  const bool must_wait = error.is_temporary() && is_single_pass;
  if (!failed.should_reopen && !must_wait) return queue_.fail_upload(upload, server, error);
  // The end of a time slice is no reason to try another server.
  if (error.cause == ErrorCause::kOverloaded && min_priority_ > 0) return;
  delay_reopening(now, upload, error.message);
}

void Sender::set_min_priority(std::uint32_t priority) {
  if (std::exchange(min_priority_, priority) != priority) update_time_ = TimePoint{};
}

// Growing delays make the pool try another server.
void Sender::delay_reopening(TimePoint now, Upload& upload, std::string cause) {
  reopen_cause_ = std::move(cause);
  const Duration delay = std::min(upload.reopen_count++ * kReopenDelayStep, kMaxReopenDelay);
  upload.reopen_time = now + delay;
  pool_.report_server_delay(now, upload.reopen_count * delay);
}

bool Sender::check_opening(TimePoint now, Opening& opening, Upload& upload) {
  const Expected<std::optional<Opened>> opened = opening.check_opening(now, upload);
  if (!opened) {
    queue_.fail_upload(upload, pool_.get_server(), opened.error());
  } else if (*opened) {
    queue_.record_opening(now, upload, pool_.get_server(), **opened);
  }
  return opened.has_value();
}

void Sender::send_uploads(TimePoint now, std::span<const ConnectionState> states) {
  if (std::exchange(pool_id_, pool_.get_pool_id()) != pool_.get_pool_id()) {
    while (!openings_.empty()) remove_opening(openings_.begin()->first);
    closed_handles_.clear();
    open_credit_ = kInitialOpenCredit;
    has_opened_upload_ = is_admitted_ = false;
    update_time_ = now;
  }
  scheduler_.update_connections(now, states);
  for (Connection* connection : pool_.get_connections()) {
    connection->limit_backlog(states.size() > 1 ||
                              scheduler_.has_unsent_bytes(connection->compute_full_backlog()));
    connection->update_progress(now, scheduler_);
  }
  if (std::exchange(connection_count_, states.size()) != states.size()) update_time_ = now;
  // The last range of an upload asks for another update, which may open the next ones.
  do {
    if (now >= update_time_ || queue_change_count_ != queue_.get_change_count())
      update_openings(now);
    scheduler_.assign_ranges(now, *this);
  } while (now >= update_time_);
}

void Sender::update_openings(TimePoint now) {
  is_admitted_ &= min_priority_ == 0 && !queue_.get_pending_uploads().empty();
  growing_upload_scheduler_.defer_uploads(now, queue_, openings_, open_credit_);
  const UploadId first_id = queue_.find_first_admitted_id();
  for (auto entry = openings_.begin(); entry != openings_.end();) {
    auto& [handle, opening] = *entry++;
    Upload* upload = queue_.find_upload(opening.get_upload_id());
    if (upload == nullptr || upload->is_deferred ||
        !update_opening(now, opening, *upload, upload->id == first_id))
      close_handle(handle);
  }
  open_uploads(now);
  queue_change_count_ = queue_.get_change_count();
  update_time_ = now + ConnectionPool::kTickInterval / 2;
}

bool Sender::update_opening(TimePoint now, Opening& opening, Upload& upload, bool is_first) {
  if (!check_opening(now, opening, upload)) return false;
  if (min_priority_ > 0 && opening.get_priority() != upload.rank.priority) return false;
  opening.update_connections(now, pool_, upload);
  opening.update_sendable_size(upload, get_speculative_size(upload), must_wait(upload));
  scheduler_.set_rank(upload.handle, upload.rank);
  // The server closes a pool's handles with its last connection.
  if (opening.get_connection_ids().empty() && !pool_.is_welcomed()) {
    queue_.clear_overtaking(upload);
    return false;
  }
  const Duration wait_duration = now - opening.get_activity_time();
  if (!upload.is_pending()) return wait_duration < kOpenAheadTime;

  const bool is_reachable = std::ranges::any_of(opening.get_connection_ids(), [&](ConnectionId id) {
    return !pool_.find_connection(id)->is_stalled(now);
  });
  if (!is_reachable) {
    opening.attach_connection(*pool_.find_connection(scheduler_.find_fastest_connection()), upload);
  }
  if (wait_duration >= kReplyTimeout && is_first) {
    for (Connection* connection : pool_.get_connections())
      opening.attach_connection(*connection, upload);
  }
  return true;
}

// The ordinal must follow whatever is sent before it, and the rate of a new pool is unknown. Each
// further attempt or connection adds bytes, since the earlier ones may have arrived.
std::uint64_t Sender::get_speculative_size(const Upload& upload) const {
  if (upload.ordinal.is_assigned() || has_opened_upload_) {
    // A server may tell a large upload to wait, and then rejects these bytes. One that has
    // reserved its ordinal has admitted it.
    const bool may_wait =
        (upload.source->get_description().supplies_ordinal || !upload.ordinal.is_assigned()) &&
        upload.get_size() > kMaxSpeculativeSize && upload.rank.get_link_priority() == 0 &&
        !is_admitted_;
    return may_wait ? kUnadmittedSpeculativeSize : kMaxSpeculativeSize;
  }
  return upload.is_pending() && &upload == queue_.get_pending_uploads().begin()->second
             ? kUnorderedSpeculativeSize *
                   (upload.open_count + std::max<std::size_t>(connection_count_, 1) - 1)
             : 0;
}

void Sender::open_uploads(TimePoint now) {
  Connection* connection = pool_.find_connection(scheduler_.find_fastest_connection());
  double rate = 0;
  for (const Connection* other : pool_.get_connections()) {
    rate += scheduler_.get_bytes_per_second(other->get_id());
  }
  const auto max_unsent_bytes = static_cast<std::uint64_t>(
      std::clamp<double>(rate * to_seconds(kOpenAheadTime), kPrefetchBytes, kMaxOpenAheadBytes));
  const auto send_closes = [&] {
    for (const Handle handle : std::exchange(closed_handles_, {}))
      connection->queue_message(Close{handle});
  };
  if (connection != nullptr) send_closes();

  std::uint64_t unsent_bytes = 0;
  std::size_t unsent_count = 0;
  std::uint64_t upcoming_bytes = 0;
  bool has_slow_check = false;
  for (const auto& [rank, upload] : queue_.get_pending_uploads()) {
    if (upload->is_deferred) continue;
    if (unsent_bytes >= max_unsent_bytes || unsent_count >= kMaxOpenAheadCount) {
      if (upload->handle == 0)
        upcoming_bytes +=
            upload->available_size - std::min(upload->available_size, upload->received_offset);
      if (++unsent_count >= 2 * kMaxOpenAheadCount) break;
      continue;
    }
    if (upload->handle == 0) {
      if (now < upload->reopen_time) continue;
      // It may be saved too, and the check of its object would compete with the running one.
      if (has_slow_check && upload->seal && upload->seal->size > kCheckBlockSize) continue;
      if (connection == nullptr) {
        if (upload->received_offset < upload->available_size)
          upload->source->prefetch(upload->received_offset);
        break;
      }
      if (!acquire_open_credit(*upload)) break;
      send_closes();
      const Handle handle = upload->handle = allocate_handle();
      ++upload->open_count;
      Opening& opening =
          openings_.try_emplace(handle, now, handle, *upload, scheduler_.add_stream(handle, rank))
              .first->second;
      opening.attach_connection(*connection, *upload);
      opening.update_sendable_size(*upload, get_speculative_size(*upload), must_wait(*upload));
    }
    const Opening& opening = openings_.at(upload->handle);
    const std::optional<Range> range = opening.get_ranges().find_unsent_range();
    if (range && unsent_count < kPrefetchCount && unsent_bytes < kPrefetchBytes) {
      upload->source->prefetch(range->begin);
    }
    has_slow_check |= opening.awaits_server_check() && opening.is_server_check_slow(now);
    // An upload that waits for its source or for the server's check delays no other.
    if (opening.is_checking() || opening.awaits_server_check() ||
        scheduler_.is_blocked(upload->handle))
      continue;
    const std::uint64_t byte_count = opening.count_unsent_bytes(*upload);
    unsent_bytes += byte_count;
    unsent_count += byte_count > 0 ? 1 : 0;
  }
  scheduler_.set_upcoming_bytes(upcoming_bytes);
}

bool Sender::acquire_open_credit(const Upload& upload) {
  const auto get_order = [this](const auto& entry) {
    const Upload& other = *queue_.find_upload(entry.second.get_upload_id());
    return std::pair(!other.is_pending(), other.rank);
  };
  const StreamRank last_equal_rank{upload.rank.priority, upload.rank.group, UINT64_MAX};
  while (openings_.size() >= open_credit_) {
    const auto last = std::ranges::max_element(openings_, {}, get_order);
    if (get_order(*last) < std::pair(false, last_equal_rank)) return false;
    close_handle(last->first);
  }
  return true;
}

bool Sender::is_waiting_locally(TimePoint now) const {
  const Upload* upload = queue_.find_upload(queue_.find_first_admitted_id());
  if (upload == nullptr || !pool_.is_working(now)) return false;
  const auto first = openings_.find(upload->handle);
  if (first != openings_.end() && first->second.is_checking()) return true;
  bool is_yielding = false;
  for (const Connection* connection : pool_.get_connections()) {
    const SendLimit limit = scheduler_.get_limit(connection->get_id());
    if (connection->is_stalled(now) || limit == SendLimit::kBackup) continue;
    if (limit != SendLimit::kPriority) return false;
    is_yielding = true;
  }
  return is_yielding;
}

void Sender::close_handle(Handle handle) {
  // On the attached connections, the Close follows the Open; on the fastest, it arrives first.
  const ConnectionId fastest_id = scheduler_.find_fastest_connection();
  for (const ConnectionId id : openings_.at(handle).get_connection_ids()) {
    Connection* connection = pool_.find_connection(id);
    if (connection != nullptr && id != fastest_id) connection->queue_message(Close{handle});
  }
  closed_handles_.push_back(handle);
  remove_opening(handle);
}

void Sender::remove_opening(Handle handle) {
  if (Upload* upload = find_opening(handle).second) {
    upload->handle = 0;
    upload->source->release_buffers();
  }
  openings_.erase(handle);
  scheduler_.remove_stream(handle);
}

RangeWriter::Result Sender::write_range(TimePoint now, ConnectionId id, Handle handle, Range range,
                                        bool is_bulk) {
  const auto [opening, upload] = find_opening(handle);
  if (opening == nullptr) return {};
  const Expected<Bytes> block = upload->source->read(range.begin);
  if (!block) queue_.fail_upload(*upload, {}, block.error());
  if (!block || block->empty()) return {};

  Connection& connection = *pool_.find_connection(id);
  const auto [size, codec, payload] = encode_range(
      now, connection, opening->get_encoder(), block->first(std::min(block->size(), range.size())));
  Data data{handle, range.begin, static_cast<std::uint32_t>(size), codec};
  if (codec != Codec::kNone) data.encoded_size = payload.size();
  data.is_bulk = is_bulk;
  opening->attach_connection(connection, *upload);
  connection.send_range(now, data, payload);
  opening->record_activity(now);
  payload_bytes_ += size;
  encoded_bytes_ += payload.size();
  upload->encoded_bytes += payload.size();
  const std::uint64_t end_offset = range.begin + size;
  upload->sent_offset = std::max(upload->sent_offset, end_offset);
  if (end_offset == upload->available_size) update_time_ = now;
  return {size, connection.get_stream().get_written_offset(), data.encoded_size,
          opening->get_encoder().get_expansion()};
}

EncodedRange Sender::encode_range(TimePoint now, const Connection& connection,
                                  RangeEncoder& encoder, Bytes input) {
  if (!read_clock_ || !encoder.is_attempt_due()) return encoder.encode_range(input, true);
  const bool may_compress = !compression_budget_.is_exhausted(now) || uses_metered_link(connection);
  const TimePoint start_time = read_clock_();
  const EncodedRange range = encoder.encode_range(input, may_compress);
  if (may_compress) compression_budget_.charge_time(now, read_clock_() - start_time);
  return range;
}

bool Sender::uses_metered_link(const Connection& connection) const {
  const auto is_regular = [&](const mptcp::PathStatus& path) {
    return path.state == mptcp::PathState::kActive &&
           mptcp::get_interface_use(connection.get_interface_policy(), path.interface_id) !=
               mptcp::InterfaceUse::kBackup;
  };
  const auto& paths = connection.get_status().paths;
  const bool uses_backup = std::ranges::none_of(paths, is_regular);
  return is_metered_ && std::ranges::any_of(paths, [&](const mptcp::PathStatus& path) {
           return (uses_backup || is_regular(path)) && is_metered_(path.interface_id);
         });
}

}  // namespace haul::upload
