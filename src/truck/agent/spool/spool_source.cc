#include "truck/agent/spool/spool_source.h"

#include <spdlog/spdlog.h>

namespace haul::agent {
namespace {

// Hashed before the client reads, so that a queued file holds little memory.
constexpr std::uint64_t kInitialHashSize = 256 * kKibibyte;
// Hashed ahead of the client. It lasts for the sync of a record on a slow card.
constexpr std::uint64_t kHashAheadSize = 8 * kMebibyte;
constexpr std::uint64_t kFollowedHashAheadSize = 2 * kMebibyte;
// Compressed, gigabytes of a sparse file fit in a connection, where other files would wait behind
// them.
constexpr std::uint64_t kMaxUncommittedSize = 64 * kMebibyte;
// Until this much is unread, the file can grow under its id even across a restart.
constexpr std::uint64_t kSealAheadSize = kMebibyte;
// Bounds how far the read offset is ahead of what the client has taken.
constexpr std::size_t kMaxReadSize = 64 * kKibibyte;

}  // namespace

SpoolSource::SpoolSource(SpoolContext& context, std::uint64_t record_number,
                         std::shared_ptr<SpoolFile> file, const FileCondition& condition,
                         const upload::BlockingExecutor& executor,
                         std::function<void()> change_handler)
    : context_(context),
      record_number_(record_number),
      file_(std::move(file)),
      condition_(condition),
      derives_id_(should_derive_id()),
      is_seal_irrevocable_(get_record().seal.has_value()),
      reader_(
          file_, get_record().name, executor, condition.version.stat.size,
          has_recorded_proof() ? get_record().resume_state.value_or(Sha256State{}) : Sha256State{},
          [this] { notify_handlers(); }),
      unconfirmed_state_(get_record().hashed_state),
      was_offered_(get_record().upload_id || derives_id_),
      change_handler_(std::move(change_handler)),
      jobs_(executor) {
  if (has_recorded_proof()) proof_ = condition.version;
  compare_hashes();
  set_condition(condition);
}

const FileRecord& SpoolSource::get_record() const {
  return context_.instances.get_record(record_number_);
}

upload::Ordinal SpoolSource::get_synced_ordinal() const {
  return synced_.ordinal == get_record().ordinal ? synced_.ordinal : upload::Ordinal{};
}

bool SpoolSource::has_recorded_proof() const {
  const FileTraits traits = file_->get_traits();
  return get_record().is_stat_proof && traits.has_persistent_inode && traits.has_reliable_times &&
         get_record().stat == make_persistent_stat(condition_.version.stat, traits);
}

bool SpoolSource::should_derive_id() const {
  const FileRecord& record = get_record();
  if (record.upload_id) return record.seal && record.upload_id == derive_upload_id(*record.seal);
  const auto format1_time = context_.store.get_state().truck.format1_change_time_ns;
  const bool is_from_format1 =
      format1_time && condition_.version.stat.change_time_ns <= *format1_time;
  return !record.is_followed && (is_from_format1 || !context_.store.is_writable());
}

void SpoolSource::set_condition(const FileCondition& condition) {
  const FileVersion old_version = std::exchange(condition_, condition).version;
  const FileStat& stat = condition.version.stat;
  needs_condition_ = false;
  if (const Expected<> result = upload::check_file_size(get_record().path, stat.size); !result) {
    return fail_reading(result.error());
  }
  if (stat.size < unconfirmed_state_.value_or(reader_.get_end_state()).byte_count) {
    return fail_with_mismatch("it is shorter than the hashed bytes");
  }
  const bool is_modified = !is_unmodified(stat, old_version.stat);
  if (is_modified && is_seal_irrevocable_) return fail_with_mismatch("it was already sealed");
  const bool is_longer = stat.size > old_version.stat.size;
  has_grown_ |= is_longer;
  description_.modification_time_ns = stat.modification_time_ns;
  if (get_record().is_followed) {
    // write() moves the modification time before the size, so an append can cause a needless pass.
    needs_verification_ |= is_modified && !is_longer;
  } else if (condition.version != old_version) {
    // A pass at each doubling reads a file that keeps growing a bounded number of times.
    needs_verification_ |=
        (is_modified && !is_longer) || reader_.get_hashed_size() >= 2 * verified_size_;
  }
  advance();
  if (ready_handler_ && synced_.has_seal) ready_handler_();
}

void SpoolSource::invalidate_condition() {
  if (get_record().is_followed && !condition_.is_stable) return;
  needs_condition_ = true;
  condition_.may_read = condition_.is_stable = condition_.is_finished = false;
}

void SpoolSource::set_committed_offset(std::uint64_t offset, upload::Ordinal ordinal) {
  if (std::exchange(committed_ordinal_, ordinal) != ordinal && ready_handler_) ready_handler_();
  committed_offset_ = std::max(committed_offset_, offset);
  advance();
}

void SpoolSource::advance() {
  if (failure_) return;
  // Without an ordinal the client connects, and reports an outage, but sends nothing of the file.
  if (context_.may_save_files) context_.instances.get_ordinal(record_number_);
  if (!ordinal_.is_assigned() && get_synced_ordinal().is_assigned()) {
    ordinal_ = get_synced_ordinal();
    notify_handlers();
  }
  const bool may_seal = context_.instances.may_seal(record_number_);
  if (std::exchange(may_seal_, may_seal) != may_seal) notify_handlers();
  if (!condition_.may_read) return;
  if (!is_hashing_) start_hashing();
  if (!is_syncing_ && !unconfirmed_state_ && !needs_verification_) update_record();
}

void SpoolSource::prepare_upload(upload::Rank rank, std::int64_t recording_start_ns,
                                 upload::Labels labels) {
  const FileRecord& record = get_record();
  ordinal_ = get_synced_ordinal();
  description_ = {.name = record.name,
                  .upload_id = record.upload_id.value(),
                  .expected_size = condition_.version.stat.size,
                  .modification_time_ns = condition_.version.stat.modification_time_ns,
                  .recording_start_ns = recording_start_ns,
                  .known_committed_offset = committed_offset_,
                  .is_resumed = std::exchange(was_offered_, true),
                  .supplies_ordinal = true,
                  .opens_at_once = record.is_followed,
                  .rank = rank,
                  .checks_order = true,
                  .labels = std::move(labels),
                  .has_drawn_id = context_.instances.has_drawn_id(record_number_)};
}

bool SpoolSource::check_order(std::uint64_t superseding_epoch) {
  return !failure_ && context_.instances.check_epoch(record_number_, superseding_epoch);
}

bool SpoolSource::is_proven() const {
  return !failure_ && condition_.is_finished && proof_ == condition_.version &&
         !unconfirmed_state_ && reader_.get_hashed_size() == condition_.version.stat.size;
}

bool SpoolSource::is_idle() const {
  return !needs_condition_ && committed_offset_ >= condition_.version.stat.size &&
         (!condition_.is_finished || !context_.instances.may_seal(record_number_));
}

// A sealed file that grows is uploaded again, so one that has grown is sealed as late as possible.
bool SpoolSource::is_ready_to_seal() const {
  const std::uint64_t size = condition_.version.stat.size;
  if (!condition_.is_finished || reader_.get_hashed_size() < size) return false;
  if (derives_id_ || is_seal_irrevocable_) return true;
  const bool waits_for_commit = has_grown_ && !has_stored_seal_;
  return context_.instances.may_seal(record_number_) &&
         (waits_for_commit ? committed_offset_ : read_offset_ + kSealAheadSize) >= size;
}

std::uint64_t SpoolSource::select_hash_target() const {
  const std::uint64_t size = condition_.version.stat.size;
  if (derives_id_) return size;
  if (read_offset_ == 0) return std::min(size, kInitialHashSize);
  const std::uint64_t window = get_record().is_followed ? kFollowedHashAheadSize : kHashAheadSize;
  // Each step costs a sync.
  const std::uint64_t target = std::min(size, reader_.get_hashed_size() + window / 4);
  return target <= std::min(read_offset_ + window, committed_offset_ + kMaxUncommittedSize) ? target
                                                                                            : 0;
}

void SpoolSource::start_hashing() {
  const std::uint64_t hashed_size = reader_.get_hashed_size();
  if (hashed_size == 0 && condition_.is_stable && !condition_.has_unknown_writers) {
    proof_ = condition_.version;
  }
  if (unconfirmed_state_) {
    const std::uint64_t end_offset = unconfirmed_state_->byte_count;
    return hash_bytes(reader_, end_offset, end_offset <= kInitialHashSize);
  }
  if (!needs_verification_ && verifier_proof_ != condition_.version) verifier_.reset();
  const bool needs_proof = is_ready_to_seal() && !is_proven() && condition_.is_stable;
  if (!verifier_ && (needs_verification_ || needs_proof)) {
    verifier_ = std::make_unique<upload::HashingReader>(
        file_, get_record().name, jobs_.get_executor(), hashed_size, Sha256State{}, nullptr);
    verifier_proof_ = condition_.is_stable ? std::optional(condition_.version) : std::nullopt;
  }
  if (verifier_) return hash_bytes(*verifier_, hashed_size, false);
  if (resume_offset_ > hashed_size) return hash_bytes(reader_, resume_offset_, false);
  const std::uint64_t target = select_hash_target();
  if (target > hashed_size && !is_seal_irrevocable_) {
    hash_bytes(reader_, target, !derives_id_ || target <= kInitialHashSize);
  }
}

void SpoolSource::hash_bytes(upload::HashingReader& reader, std::uint64_t end_offset,
                             bool caches_bytes) {
  is_hashing_ = true;
  reader.hash_bytes(end_offset, caches_bytes, [this](const Expected<FileStat>& stat) {
    is_hashing_ = false;
    if (failure_) return;
    if (!stat) return fail_reading(stat.error());
    if (*stat != condition_.version.stat) {
      proof_.reset();
      verifier_proof_.reset();
      invalidate_condition();
    }
    compare_hashes();
    const bool has_finished_pass = !verifier_ && reader_.get_hashed_size() == stat->size;
    if (has_finished_pass && !file_->get_traits().has_reliable_times) invalidate_condition();
    advance();
    notify_handlers();
  });
}

void SpoolSource::compare_hashes() {
  const Sha256State& state = reader_.get_end_state();
  if (unconfirmed_state_ && unconfirmed_state_->byte_count <= state.byte_count) {
    if (unconfirmed_state_ != state) return fail_with_mismatch("it lacks the recorded bytes");
    unconfirmed_state_.reset();
  }
  if (verifier_ && verifier_->get_hashed_size() == state.byte_count) {
    if (verifier_->get_end_state() != state) return fail_with_mismatch("it was rewritten");
    verifier_.reset();
    proof_ = verifier_proof_;
    needs_verification_ = false;
    verified_size_ = state.byte_count;
  }
  if (state.byte_count > condition_.version.stat.size) fail_with_mismatch("it was truncated");
}

void SpoolSource::update_record() {
  const FileRecord& record = get_record();
  const bool has_seal = is_seal_irrevocable_ || (is_ready_to_seal() && is_proven());
  const Permission permission{reader_.get_hashed_size(), has_seal, record.ordinal,
                              synced_.relies_on_capture || condition_.durable_size > 0};
  if (permission == synced_ || (derives_id_ && !has_seal)) return;
  const bool is_durable = permission.size <= condition_.durable_size;
  if (is_durable && permission == Permission{permission.size, synced_.has_seal, synced_.ordinal,
                                             synced_.relies_on_capture}) {
    synced_ = permission;
    return notify_handlers();
  }
  is_syncing_ = true;
  if (!record.is_followed && has_seal && !is_seal_irrevocable_ &&
      durable_version_ != condition_.version) {
    // Otherwise a power loss could leave a part of the saved file, which would become the latest.
    return sync_file([this, version = condition_.version] {
      durable_version_ = version;
      is_syncing_ = false;
      advance();
    });
  }
  if (!record.is_followed || is_durable || permission.size == synced_.size) {
    return write_record(permission, reader_.get_end_state());
  }
  // Otherwise each power loss would cut the log below the recorded state, and restart its upload.
  sync_file([this, permission, state = reader_.get_end_state()] {
    write_record({.size = permission.size,
                  .has_seal = is_seal_irrevocable_,
                  .ordinal = get_record().ordinal,
                  .relies_on_capture = permission.relies_on_capture},
                 state);
  });
}

// After a failure the page cache may hold the only copy, so the upload must not wait. Linux reports
// a write error once, so the success of another sync would prove nothing.
void SpoolSource::sync_file(std::function<void()> handler) {
  jobs_.submit_job([file = file_] { return file->sync(); },
                   [this, handler = std::move(handler)](const Expected<>& result) {
                     if (failure_) return;
                     if (!result && !std::exchange(has_sync_failed_, true))
                       spdlog::warn("uploading unsynced bytes: {}", result.error().message);
                     handler();
                   });
}

void SpoolSource::write_record(const Permission& permission, const Sha256State& state) {
  StateStore& store = context_.store;
  FileRecord& record = store.edit_record(record_number_);
  record.hashed_state = state;
  record.relies_on_capture |= permission.relies_on_capture;
  record.seal.reset();
  if (permission.has_seal) record.seal = {state.byte_count, state.compute_digest()};
  record.stat = make_persistent_stat(condition_.version.stat, file_->get_traits());
  record.is_stat_proof = proof_ == condition_.version && !condition_.has_unknown_writers;
  record.resume_state = reader_.get_block_state(
      std::clamp(committed_offset_, reader_.get_start_offset(), state.byte_count));
  if (derives_id_) {
    record.upload_id = derive_upload_id(record.seal.value());
    is_seal_irrevocable_ = true;
  } else if (!record.upload_id) {
    upload::VersionId upload_id{};
    context_.random.fill_bytes(upload_id);
    context_.instances.set_drawn_id(record_number_, upload_id);
    store.set_volatile(record_number_, !store.is_writable());
  }
  sync_request_ = store.request_sync([this, permission](const Expected<>& result) {
    is_syncing_ = false;
    // In these three cases no later run can send other bytes under the id.
    if (!result && !derives_id_ && !get_record().is_complete &&
        !context_.store.is_volatile(record_number_)) {
      return fail(SourceFailure::Kind::kUnrecorded, result.error());
    }
    synced_ = permission;
    advance();
    notify_handlers();
  });
}

Expected<std::optional<upload::Seal>> SpoolSource::poll_seal() {
  if (failure_) return std::nullopt;
  const bool is_synced = synced_.has_seal && !is_syncing_ && ordinal_.is_assigned() &&
                         get_synced_ordinal() == ordinal_;
  // A committed attempt is visible to InstanceTable::check_order() even if its Seal is late.
  if (get_record().is_followed && committed_ordinal_ != ordinal_) return std::nullopt;
  if (!is_synced || !context_.instances.may_seal(record_number_) ||
      (!is_seal_irrevocable_ && (read_offset_ < synced_.size || !is_proven())) ||
      (condition_.prepare_seal && !condition_.prepare_seal())) {
    return std::nullopt;
  }
  is_seal_irrevocable_ = true;
  return get_record().seal;
}

Expected<Bytes> SpoolSource::read(std::uint64_t offset) {
  if (failure_ || !check_reachable(offset)) return Bytes();
  const Expected<Bytes> bytes = reader_.read(offset);
  if (!bytes) {
    fail_reading(bytes.error());
    return Bytes();
  }
  const std::size_t size = std::min({bytes->size(), kMaxReadSize, synced_.size - offset});
  if (size > 0) raise_read_offset(offset + size);
  return bytes->first(size);
}

void SpoolSource::raise_read_offset(std::uint64_t offset) {
  if (offset <= read_offset_) return;
  const std::uint64_t size = condition_.version.stat.size;
  const bool nears_end = read_offset_ + kSealAheadSize < size && offset + kSealAheadSize >= size;
  read_offset_ = offset;
  // The last read may lie long back, and truncate() causes no notification.
  if (nears_end) invalidate_condition();
  advance();
  if (nears_end || offset == size) notify_handlers();
}

Expected<bool> SpoolSource::check_prefix(const Sha256State& state) {
  if (failure_ || !check_reachable(state.byte_count)) return false;
  if (state.byte_count <= condition_.version.stat.size) {
    // The server has more than the record only after the agent's state was restored.
    resume_offset_ = state.byte_count;
    advance();
    if (state.byte_count > synced_.size) return false;
    const auto local_state = reader_.compute_state(state.byte_count);
    if (!local_state) fail_reading(local_state.error());
    if (!local_state || !*local_state) return false;
    if (**local_state == state) {
      raise_read_offset(state.byte_count);
      return true;
    }
  }
  fail(SourceFailure::Kind::kForeignPrefix,
       {ErrorCause::kContentMismatch,
        fmt::format("the file does not start with the server's {} bytes", state.byte_count)});
  return false;
}

void SpoolSource::handle_stored_seal() {
  has_stored_seal_ = true;
  set_committed_offset(0, ordinal_);
}

bool SpoolSource::check_reachable(std::uint64_t offset) {
  if (offset >= reader_.get_start_offset()) return true;
  context_.store.edit_record(record_number_).resume_state.reset();
  fail(SourceFailure::Kind::kNeedsFullPass,
       {ErrorCause::kCancelled, "the server resumes below the recorded offset"});
  return false;
}

void SpoolSource::detach() {
  failure_.emplace();
  change_handler_ = [] {};
  sync_request_.reset();
}

void SpoolSource::fail(SourceFailure::Kind kind, Error error) {
  if (!failure_) failure_ = {kind, std::move(error)};
  change_handler_();
}

void SpoolSource::fail_reading(const Error& error) {
  fail(error.cause == ErrorCause::kContentMismatch ? SourceFailure::Kind::kRewritten
                                                   : SourceFailure::Kind::kUnreadable,
       error);
}

void SpoolSource::fail_with_mismatch(std::string_view detail) {
  fail_reading({ErrorCause::kContentMismatch,
                fmt::format("{:?} changed during its upload: {}", get_record().path, detail)});
}

void SpoolSource::notify_handlers() {
  change_handler_();
  if (ready_handler_) ready_handler_();
}

}  // namespace haul::agent
