#include "server/cluster/replica/replica_writer.h"

#include <functional>

#include "base/prefetch.h"
#include "server/cluster/core/attempt_state.h"
#include "server/cluster/quorum/segment_reads.h"
#include "server/cluster/quorum/sync_operation.h"
#include "server/cluster/replica/highest_ordinal.h"
#include "server/storage/upload_table.h"
#include "upload/protocol/recording.h"

namespace haul::cluster {
namespace {

using storage::UploadRecord;

// Smaller releases are reported with the next commit, which a damaged copy may not reach soon.
constexpr std::uint64_t kMinReportedRelease = 256 * kKibibyte;
constexpr Duration kIdleWriterTime = 5s;

// The object counts only if a read that follows the commit of `attempt_state` shows that its own
// attempt is uncovered. Otherwise a `remove` that missed the new attempt may yet delete it. The
// new attempt then becomes its owner, since the tombstone of that `remove` may still commit.
void check_object_for_attempt(Context& context, const VersionKey& key,
                              const UploadState& attempt_state, const Callback<>& handle_quorum,
                              const catalog::ProgressObserver& observer,
                              const Callback<>& callback) {
  auto check = [&context, key, attempt = attempt_state.latest_attempt, handle_quorum, observer,
                callback](const UploadState& acknowledged,
                          const Expected<CommittedVersion, SyncFailure>& version) {
    if (!version) return callback(make_unexpected(version.error().error));
    const UploadState state = merge_states(acknowledged, version->state);
    const storage::ExportRecord* object = state.find_object();
    if (object == nullptr || object->is_partial || state.has_pending_intent() ||
        state.is_endangered(*object, state.latest_attempt)) {
      return callback(make_error(ErrorCause::kNotFound, "the version has no complete object"));
    }
    storage::ExportRecord owned = *object;
    owned.attempt = std::max(owned.attempt, attempt);
    commit_state(context, key, {.latest_attempt = owned.attempt, .exports = {owned}},
                 [&context, key, owned, handle_quorum, observer, callback](Expected<> result) {
                   handle_quorum(result);
                   if (!result) return callback(std::move(result));
                   context.archive->check_object(key, owned, observer, callback);
                 });
  };
  exchange_state(context, key, attempt_state, /*needs_current=*/true,
                 [&context, key, callback, check](const Expected<UploadState>& state) {
                   if (!state) return callback(make_unexpected(state.error()));
                   read_version(context, key, SyncGoal::kState, std::bind_front(check, *state));
                 });
}

// Only a committed Seal is exported, so no merge can make this copy the right one.
bool contradicts_exported_seal(const UploadRecord& record) {
  return record.copy.is_mismatched() &&
         !std::ranges::all_of(record.state.exports, &storage::ExportRecord::is_partial);
}

// A truck's speculative bytes leave a short copy of an evicted version.
bool may_use_object(const UploadRecord& record) {
  const storage::Copy& copy = record.copy;
  return copy.is_absent() ||
         (record.state.seal && copy.get_stored_size() < record.state.seal->size &&
          !copy.is_damaged() && !copy.is_mismatched());
}

// As that of a `send`, which is the same each time.
bool has_derived_id(const VersionKey& key, const UploadState& attempt_state) {
  return attempt_state.expected_sha256 &&
         key.upload_id == upload::derive_upload_id(
                              {attempt_state.expected_size, *attempt_state.expected_sha256});
}

// A stream declares no modification time, and has a random id.
bool is_file(const VersionKey& key, const UploadState& attempt_state) {
  return attempt_state.modification_time_ns != 0 || has_derived_id(key, attempt_state);
}

// Any other bytes would need an adoption, or a replica's copy, to count for `attempt`.
bool is_stageable(const UploadRecord& record, const storage::Attempt& attempt) {
  const UploadState& state = record.state;
  const auto is_foreign = [&](const auto& item) { return item.attempt != attempt; };
  if (state.seal || !state.exports.empty() || state.latest_attempt > attempt ||
      std::ranges::any_of(state.chunk_sets, is_foreign) ||
      std::ranges::any_of(state.synced_prefixes, is_foreign)) {
    return false;
  }
  return state.get_known_size() ==
             (state.chunk_sets.empty() ? 0 : state.chunk_sets[0].get_size()) &&
         !record.copy.is_damaged() &&
         (record.copy.is_absent() || record.find_copy_owner() == attempt);
}

// A lookup that finds no Seal also finds any tombstone of the state's latest attempt, and thus of
// every later one. See models/cataloged_tombstone.m.
bool may_lack_tombstone(const UploadState& state, const storage::Attempt& attempt,
                        const storage::CatalogRoot& root) {
  return attempt.ordinal <= root.highest_removed_ordinal &&
         (state.unsealed_root_number < root.number || attempt < state.latest_attempt);
}

bool would_drop_event(const UploadState& state, const storage::Attempt& attempt) {
  return state.completions.size() == storage::kMaxCompletionCount &&
         !state.completions.front().is_notified && state.find_completion(attempt) == nullptr;
}

}  // namespace

template <typename Handler>
auto ReplicaWriter::bind_callback(Handler handler) {
  auto& busy_writers = services_.busy_writers;
  const auto entry = busy_writers.insert(busy_writers.end(), shared_from_this());
  return context_.defer_callback([&busy_writers, entry, handler = std::move(handler)](auto result) {
    handler(std::move(result));
    busy_writers.erase(entry);
  });
}

ReplicaWriter::ReplicaWriter(Services& services, ServerId entry_server, OperationId operation_id,
                             const WriteOpening& opening)
    : services_(services),
      context_(services.context),
      entry_server_(entry_server),
      operation_id_(operation_id),
      partition_(context_.placement->get_partition(opening.key.truck)),
      attempt_state_(make_attempt_state(opening)),
      checks_order_(opening.checks_order),
      id_origin_(opening.id_origin),
      purpose_(opening.is_urgent ? storage::WriterPurpose::kUrgentUpload
                                 : storage::WriterPurpose::kUpload),
      role_(opening.role),
      record_{opening.key} {
  // Holds rely on this evidence, which the dates of later appends and of the completion lack.
  attempt_state_.is_start_estimated |=
      upload::follows_save(opening.modification_time_ns, context_.store.get_unix_seconds());
  if (opening.is_urgent) context_.backlog.add_urgent_version(opening.key);
}

ReplicaWriter::~ReplicaWriter() { services_.buffered_bytes -= early_bytes_; }

void ReplicaWriter::load_record() {
  context_.store.find_record(get_key(), bind_callback([this](const Expected<UploadRecord>& record) {
                               // The observer may have supplied a newer record meanwhile.
                               if (is_loaded_ || catalog_check_ != Step::kIdle) return;
                               record ? handle_record(*record) : fail_opening(record.error());
                             }));
}

void ReplicaWriter::fail_opening(const Error& error) {
  status_.request_number = early_requests_.back().request_number;
  refuse_writes(error);
}

bool ReplicaWriter::needs_id_check(const storage::CatalogRoot& root) const {
  return id_origin_ == ingest::IdOrigin::kStored && record_.state.may_lack_cataloged_seal(root);
}

bool ReplicaWriter::check_catalog() {
  if (catalog_check_ != Step::kIdle) return catalog_check_ == Step::kSucceeded;
  const std::optional<storage::AgedRoot> aged_root =
      context_.store.find_catalog_root(get_key().truck);
  if (!aged_root) return true;
  const storage::CatalogRoot& root = aged_root->root;
  if (attempt_state_.latest_attempt.ordinal > root.highest_ordinal) {
    if (id_origin_ == ingest::IdOrigin::kNew) {
      attempt_state_.unsealed_root_number = root.number;
      return true;
    }
    // An absent record has the ordinal 0.
    if (record_.state.get_lowest_ordinal() > root.highest_ordinal && !needs_id_check(root))
      return true;
  }
  catalog_check_ = Step::kRunning;
  find_cataloged_version(
      context_, get_key(), SegmentReader::kUpload,
      bind_callback(std::bind_front(&ReplicaWriter::handle_cataloged_version, this, root)));
  return false;
}

// Without the segments the truck only sends its bytes again, unless a tombstone may cover the
// attempt, or its id may have another Seal.
void ReplicaWriter::handle_cataloged_version(
    const storage::CatalogRoot& root,
    const Expected<std::optional<catalog::CatalogedVersion>>& found) {
  const upload::Ordinal ordinal = attempt_state_.latest_attempt.ordinal;
  if (!found) {
    const bool may_be_removed =
        may_lack_tombstone(record_.state, attempt_state_.latest_attempt, root);
    if (!may_be_removed && !needs_id_check(root)) return end_catalog_check({});
    // A new id would repeat a file whose completion the agent has missed.
    status_.is_id_unknown = !may_be_removed && !root.may_have_completion(ordinal) &&
                            record_.state == UploadState() &&
                            services_.copies.get_eligibility(partition_).is_current;
    return end_catalog_check(make_unexpected(found.error()));
  }
  const catalog::CatalogedVersion cataloged = found->value_or(catalog::CatalogedVersion());
  if (!cataloged.state.seal) attempt_state_.unsealed_root_number = root.number;
  if (includes_state(record_.state, cataloged.state)) return end_catalog_check({});
  context_.store.merge_state(get_key(), cataloged.state,
                             bind_callback([this](const Expected<UploadRecord>& record) {
                               if (record && !includes_state(record_.state, record->state))
                                 record_ = *record;
                               end_catalog_check(record.map([](const UploadRecord&) {}));
                             }));
  context_.store.merge_age(get_key(), storage::get_age_marker(cataloged.state), cataloged.age,
                           [](const auto&) {});
}

void ReplicaWriter::end_catalog_check(const Expected<>& result) {
  catalog_check_ = result ? Step::kSucceeded : Step::kFailed;
  result ? handle_record(UploadRecord(record_)) : fail_opening(result.error());
}

void ReplicaWriter::handle_record(const UploadRecord& record) {
  prefetch_object(*this);
  record_ = record;
  if (!is_loaded_ && !check_catalog()) return;
  if (!std::exchange(is_loaded_, true)) start_attempt();
  if (sealing_ == Step::kFailed && !status_.refusal) sealing_ = Step::kIdle;
  advance_attempt();
  mark_changed();
}

void ReplicaWriter::start_attempt() {
  status_.required_size = services_.copies.get_required_size(record_);
  if (record_.state.find_completion(attempt_state_.latest_attempt) == nullptr) {
    context_.recovery.record_opening(get_key(), attempt_state_.latest_attempt.ordinal);
  }
  if (!record_.state.is_stopped(attempt_state_.latest_attempt)) {
    // While it is open, the store evicts nothing.
    open_copy_writer();
    // Otherwise the attempt is stored with its first bytes.
    const bool is_empty = checks_order_ && attempt_state_.expected_size == 0;
    is_storing_attempt_ = (status_.required_size > 0 || is_empty) &&
                          record_.state.latest_attempt < attempt_state_.latest_attempt;
  }
  if (is_storing_attempt_) {
    context_.store.merge_state(get_key(), attempt_state_,
                               bind_callback([this](const Expected<UploadRecord>& record) {
                                 is_storing_attempt_ = false;
                                 if (!record) refuse_writes(record.error());
                                 mark_changed();
                               }));
  }
  if (checks_order_) find_superseding_epoch();
  services_.buffered_bytes -= std::exchange(early_bytes_, 0);
  for (WriteRequest& request : std::exchange(early_requests_, {})) apply_request(request);
}

// Only an agent that started before another one of its truck pays for the scan.
void ReplicaWriter::find_superseding_epoch() {
  const std::uint64_t epoch = attempt_state_.latest_attempt.ordinal.get_epoch();
  if (context_.store.get_highest_epoch(get_key().truck) <= epoch) return;
  is_reading_name_ = true;
  find_highest_ordinal(context_, get_key(), /*max_bound=*/std::nullopt,
                       bind_callback([this, epoch](const Expected<upload::Ordinal>& highest) {
                         is_reading_name_ = false;
                         if (!highest) return refuse_writes(highest.error());
                         if (highest->get_epoch() > epoch)
                           status_.superseding_epoch = highest->get_epoch();
                         mark_changed();
                       }));
}

// The entry server repeats discarded chunks after the first status.
void ReplicaWriter::keep_early_request(WriteRequest request) {
  if (is_buffer_full()) {
    context_.counters.discarded_append_count += request.chunks.size();
    request.chunks.clear();
  }
  for (const SharedBytes& chunk : request.chunks) {
    early_bytes_ += chunk.size();
    services_.buffered_bytes += chunk.size();
  }
  early_requests_.push_back(std::move(request));
}

bool ReplicaWriter::is_buffer_full() const {
  return services_.buffered_bytes >= context_.config.max_replica_buffered_bytes;
}

void ReplicaWriter::handle_request(WriteRequest request) {
  if (request.opening) role_ = request.opening->role;
  if (!is_loaded_) return keep_early_request(std::move(request));
  if (request.opening) {
    status_.refusal.reset();
    if (sealing_ == Step::kFailed) sealing_ = Step::kIdle;
    if (!writer_) open_copy_writer();
    mark_changed();
  }
  apply_request(request);
  advance_attempt();
}

void ReplicaWriter::apply_request(WriteRequest& request) {
  if (writer_) writer_->set_staging(role_ == WriteRole::kStager);
  if (request.chunk_record) store_chunk_record(*request.chunk_record);
  status_.request_number = request.request_number;
  status_.sent_offset = request.sent_offset;
  needs_hash_state_ = request.needs_hash_state;
  std::uint64_t offset = request.sent_offset;
  for (const SharedBytes& chunk : request.chunks) offset -= chunk.size();
  for (SharedBytes& chunk : request.chunks) {
    const std::uint64_t size = chunk.size();
    append_chunk(offset, std::move(chunk), std::exchange(request.base_state, {}));
    offset += size;
  }
  if (writer_ && request.should_flush) writer_->flush_data();
  if (request.repair_size > 0) {
    repair_size_ = request.repair_size;
    is_repair_urgent_ = request.is_repair_urgent;
    is_repair_awaited_ = !request.is_last;
    status_.is_repairing = true;
  }
  if (request.seal && !seal_) seal_ = request.seal;
}

void ReplicaWriter::take_over_staging(ReplicaWriter& other) {
  if (role_ != WriteRole::kWitness || other.role_ != WriteRole::kStager ||
      attempt_state_.latest_attempt != other.attempt_state_.latest_attempt) {
    return;
  }
  needs_chunk_ = other.needs_chunk_ = true;
  other.mark_changed();
}

void ReplicaWriter::store_chunk_record(const ChunkRecord& record) {
  const storage::Attempt& attempt = attempt_state_.latest_attempt;
  if (record_.state.is_stopped(attempt) || !is_stageable(record_, attempt)) return;
  UploadState state = attempt_state_;
  state.chunk_sets = {{attempt, record.hash_state}};
  state.last_append = {attempt, record.hash_state.byte_count, record.unix_seconds};
  if (state.last_append.size == 0) state.last_append = {};
  context_.store.merge_state(get_key(), std::move(state),
                             bind_callback([this](const Expected<UploadRecord>& merged) {
                               if (!merged) refuse_writes(merged.error());
                             }));
}

// Bytes that are held go to the store too, which advances the base state over them.
void ReplicaWriter::append_chunk(std::uint64_t offset, SharedBytes chunk,
                                 const std::optional<Sha256State>& base_state) {
  const std::uint64_t accepted_size = get_accepted_size();
  const bool has_all_bytes = record_.state.seal && accepted_size >= record_.state.seal->size;
  if (has_all_bytes && offset + chunk.size() <= accepted_size) return;
  const bool is_full = is_buffer_full();
  context_.counters.discarded_append_count += is_full ? 1 : 0;
  // Until the truck has compared its file with the chunks, its bytes may be of another content.
  const storage::ChunkSet* chunks = needs_hash_state_ ? record_.state.find_chunks() : nullptr;
  if (is_full || offset > accepted_size || status_.refusal ||
      (chunks != nullptr && chunks->get_size() > accepted_size) ||
      record_.state.is_stopped(attempt_state_.latest_attempt)) {
    return mark_changed();
  }
  if (!writer_) open_copy_writer();
  has_started_copy_ |= offset == 0 && accepted_size == 0 && record_.copy.is_absent();
  appended_size_ = std::max(appended_size_, offset + chunk.size());
  append_time_ = context_.now;
  unreleased_bytes_ += chunk.size();
  services_.buffered_bytes += chunk.size();
  writer_->append_data(offset, std::move(chunk), base_state);
}

void ReplicaWriter::open_copy_writer() {
  if (role_ == WriteRole::kWitness) return;
  is_writer_opening_ = true;
  auto handle_event = [&services = services_, writer = weak_from_this(),
                       number = ++writer_number_](storage::WriterEvent event) {
    if (const auto* released = std::get_if<storage::BytesReleased>(&event)) {
      HAUL_CHECK(released->byte_count <= services.buffered_bytes);
      services.buffered_bytes -= released->byte_count;
    }
    services.context.post_event([writer, number, event = std::move(event)] {
      const auto self = writer.lock();
      if (self && self->writer_ && self->writer_number_ == number) self->handle_writer_event(event);
    });
  };
  writer_ =
      context_.store.open_writer(get_key(), attempt_state_, std::move(handle_event), purpose_);
  writer_->set_staging(role_ == WriteRole::kStager);
}

void ReplicaWriter::handle_writer_event(const storage::WriterEvent& event) {
  if (const auto* released = std::get_if<storage::BytesReleased>(&event)) {
    unreleased_bytes_ -= released->byte_count;
    if (released->end_state) status_.appended_state = released->end_state;
    const std::uint64_t min_size = record_.copy.is_damaged() ? 1 : kMinReportedRelease;
    if (appended_size_ < status_.released_size + unreleased_bytes_ + min_size) return;
    return mark_changed();
  }
  is_writer_opening_ = false;
  if (const auto* opened = std::get_if<storage::WriterOpened>(&event)) {
    appended_size_ = std::max(appended_size_, opened->append_offset);
  } else {
    writer_.reset();
    appended_size_ = unreleased_bytes_ = 0;
    // After these two causes, the record tells where to continue.
    const Error& error = std::get<storage::WriterFailed>(event).error;
    if (error.cause != ErrorCause::kCancelled && error.cause != ErrorCause::kRemoved) {
      refuse_writes(error);
    }
  }
  advance_attempt();
  mark_changed();
}

void ReplicaWriter::refuse_writes(Error error) {
  // A fault of this disk says nothing about the file.
  if (error.cause == ErrorCause::kContentMismatch && contradicts_exported_seal(record_) &&
      !has_started_copy_)
    return;
  if (error.cause == ErrorCause::kDamaged) error.cause = ErrorCause::kUnavailable;
  if (!status_.refusal) status_.refusal = Failure::from_error(error);
  mark_changed();
}

void ReplicaWriter::advance_attempt() {
  if (record_.state.is_stopped(attempt_state_.latest_attempt)) return;
  if (contradicts_exported_seal(record_)) drop_mismatched_copy();
  if (needs_adoption()) return adopt_copy();
  if (object_check_ == Step::kIdle && role_ == WriteRole::kReplica && may_use_object(record_))
    check_object();
  if (object_check_ == Step::kRunning) return;
  if (repair_size_ > 0) start_repair();
  // The writer's admission is the quota check of an empty file.
  if (seal_ && sealing_ == Step::kIdle && !contradicts_exported_seal(record_) &&
      has_sealed_bytes(seal_->seal) &&
      (seal_->seal.size > 0 || (!is_writer_opening_ && !status_.refusal))) {
    seal_version();
  }
}

// A witness has them in the chunks, which its entry server has listed before it sent the Seal.
bool ReplicaWriter::has_sealed_bytes(const upload::Seal& seal) const {
  if (role_ != WriteRole::kWitness) return get_accepted_size() >= seal.size;
  const storage::ChunkSet* chunks = record_.state.find_chunks();
  return chunks != nullptr && chunks->attempt == attempt_state_.latest_attempt &&
         chunks->matches_seal(seal);
}

// An adoption also promotes staged bytes.
bool ReplicaWriter::needs_adoption() const {
  const std::uint64_t size = record_.copy.get_stored_size();
  return role_ == WriteRole::kReplica && size > 0 &&
         record_.state.find_owner(size) < attempt_state_.latest_attempt &&
         !record_.state.is_stopped(attempt_state_.latest_attempt);
}

// Either the replies have the tombstone of a removal, or that removal's replies have this attempt
// and it fails. See models/resume.m.
void ReplicaWriter::adopt_copy() {
  if (status_.refusal || std::exchange(is_adopting_, true)) return;
  auto handle_record = [this](const Expected<UploadRecord>& record) {
    is_adopting_ = false;
    record ? advance_attempt() : refuse_writes(record.error());
    mark_changed();
  };
  // A truck that has the bytes would otherwise send them again, so its upload need not wait.
  const bool needs_current = !is_file(get_key(), attempt_state_);
  if (services_.copies.get_eligibility(partition_).may_commit)
    context_.send_message(entry_server_, operation_id_, AdoptionNotice{});
  exchange_state(context_, get_key(), attempt_state_, needs_current,
                 [this, writer = weak_from_this(), handle_record](Expected<UploadState> state) {
                   if (writer.expired()) return;
                   if (!state) {
                     is_adopting_ = false;
                     return advance_attempt();
                   }
                   context_.store.adopt_copy(get_key(), std::move(*state),
                                             attempt_state_.latest_attempt,
                                             bind_callback(handle_record));
                 });
}

// The truck then supplies the bytes again, also if no replica or object can.
void ReplicaWriter::drop_mismatched_copy() {
  if (std::exchange(is_dropping_copy_, true)) return;
  context_.store.drop_copy(record_, storage::DropReason::kMismatched,
                           bind_callback([this](const Expected<UploadRecord>& record) {
                             is_dropping_copy_ = false;
                             if (record) advance_attempt();
                           }));
}

void ReplicaWriter::check_object() {
  const storage::ExportRecord* object = services_.copies.find_archived_copy(record_.state);
  if (object == nullptr || object->is_partial || context_.archive == nullptr) return;
  object_check_ = Step::kRunning;
  auto report_progress = context_.defer_callback(
      [&context = context_, subscriber = get_subscriber()](std::uint64_t checked_size) {
        context.send_message(subscriber.first, subscriber.second, CheckProgress{checked_size});
      });
  status_.awaits_quorum = true;
  auto handle_quorum = [this](const Expected<>&) {
    status_.awaits_quorum = false;
    mark_changed();
  };
  check_object_for_attempt(context_, get_key(), attempt_state_, handle_quorum, report_progress,
                           bind_callback([this](const Expected<>& result) {
                             object_check_ = result ? Step::kSucceeded : Step::kFailed;
                             status_.awaits_quorum = false;
                             // The bytes need no space.
                             if (result) status_.refusal.reset();
                             advance_attempt();
                             mark_changed();
                           }));
}

void ReplicaWriter::start_repair() {
  const std::uint64_t size = std::exchange(repair_size_, 0);
  auto report_result = [writer = weak_from_this()](const Expected<>& result) {
    const auto self = writer.lock();
    if (!self) return;
    self->status_.is_unrepairable = !result && !result.error().is_temporary();
    self->status_.is_repairing = false;
    self->mark_changed();
  };
  if (object_check_ == Step::kSucceeded) return report_result({});
  using enum RepairQueue::Priority;
  const auto priority = is_repair_urgent_ ? kUrgent : (is_repair_awaited_ ? kDelayed : kThirdCopy);
  context_.store.merge_state(
      get_key(), attempt_state_,
      bind_callback([this, size, priority, report_result](const Expected<UploadRecord>& record) {
        if (!record) return report_result(make_unexpected(record.error()));
        services_.repairs.request_repair(get_key(), priority, size, report_result);
      }));
}

void ReplicaWriter::seal_version() {
  const WriteSeal seal = seal_.value_or(WriteSeal{});
  sealing_ = Step::kFailed;
  if (record_.state.seal && record_.state.seal != seal.seal) {
    return refuse_writes(
        {ErrorCause::kContentMismatch,
         fmt::format("{} is already sealed with sha256={}", storage::describe_upload(get_key()),
                     to_hex(record_.state.seal->sha256))});
  }
  if (context_.config.has_webhook &&
      would_drop_event(record_.state, attempt_state_.latest_attempt)) {
    return refuse_writes(
        {ErrorCause::kOverloaded,
         fmt::format("{} completions of {} await the webhook", storage::kMaxCompletionCount,
                     storage::describe_upload(get_key()))});
  }
  sealing_ = Step::kRunning;
  UploadState state = add_completion(attempt_state_, seal);
  auto handle_result = bind_callback([this](const Expected<UploadRecord>& record) {
    sealing_ = record ? Step::kSucceeded : Step::kFailed;
    if (!record && record.error().cause != ErrorCause::kCancelled) refuse_writes(record.error());
    mark_changed();
  });
  if (object_check_ == Step::kSucceeded || role_ == WriteRole::kWitness) {
    context_.store.merge_state(get_key(), std::move(state), std::move(handle_result));
  } else {
    context_.store.seal_copy(get_key(), std::move(state), std::move(handle_result));
  }
}

void ReplicaWriter::mark_changed() {
  if (!std::exchange(is_changed_, true)) services_.changed_writers.push_back(weak_from_this());
}

bool ReplicaWriter::is_receiving() const {
  return !record_.copy.is_damaged() &&
         (unreleased_bytes_ > 0 || context_.now - append_time_ < kIdleWriterTime);
}

std::uint64_t ReplicaWriter::get_accepted_size() const {
  if (object_check_ == Step::kSucceeded && record_.state.seal) return record_.state.seal->size;
  return std::max(appended_size_, get_usable_size(record_.copy));
}

void ReplicaWriter::describe_prefix(WriteStatus& status) const {
  const UploadState& state = record_.state;
  if (state.latest_attempt < attempt_state_.latest_attempt || record_.copy.is_mismatched() ||
      needs_adoption() || role_ == WriteRole::kWitness)
    return;
  if (state.seal && (record_.copy.is_verified() || object_check_ == Step::kSucceeded)) {
    status.held_size = state.seal->size;
    status.prefix_digest = storage::to_prefix_digest(state.seal->sha256);
  } else if (const std::optional<Sha256State> hash_state = record_.copy.get_hash_state();
             hash_state && hash_state->byte_count > 0) {
    status.held_size = hash_state->byte_count;
    status.prefix_digest = storage::to_prefix_digest(hash_state->compute_digest());
    if (needs_hash_state_ || role_ == WriteRole::kStager) status.hash_state = hash_state;
  }
}

void ReplicaWriter::describe_chunks(WriteStatus& status) {
  status.needs_chunk = needs_chunk_ && record_.has_staged_bytes();
  needs_chunk_ = status.needs_chunk && role_ == WriteRole::kWitness;
  status.is_stageable = is_loaded_ && is_stageable(record_, attempt_state_.latest_attempt);
  if (status.is_stageable && status.phase == AttemptPhase::kOpen &&
      !record_.state.chunk_sets.empty()) {
    status.chunk_state = record_.state.chunk_sets[0].hash_state.value_or(Sha256State());
  }
}

bool ReplicaWriter::send_status() {
  is_changed_ = false;
  // Each of these ends with another change.
  if (is_writer_opening_ || is_storing_attempt_ || is_reading_name_ ||
      (needs_adoption() && !status_.refusal) ||
      (object_check_ == Step::kRunning && status_.refusal) ||
      (sealing_ == Step::kRunning && (record_.copy.is_absent() || record_.copy.is_verified()))) {
    return false;
  }
  status_.accepted_size = get_accepted_size();
  status_.released_size =
      status_.accepted_size - std::min(status_.accepted_size, unreleased_bytes_);
  WriteStatus status = status_;
  status_.appended_state.reset();
  if (is_loaded_) {
    status.eligibility = services_.copies.get_eligibility(partition_, get_key().truck,
                                                          attempt_state_.latest_attempt.ordinal);
  }
  if (sealing_ == Step::kSucceeded) status.phase = AttemptPhase::kCompleted;
  if (record_.state.is_stopped(attempt_state_.latest_attempt)) {
    status.phase = AttemptPhase::kRemoved;
    status.is_only_fenced = !record_.state.is_covered(attempt_state_.latest_attempt);
  }
  if (status.phase != AttemptPhase::kOpen) {
    status.refusal.reset();
    status.appended_state.reset();
  }
  if (!seal_ || record_.state.seal != seal_->seal) status.seal = record_.state.seal;
  status.removal_count = record_.state.removal_count;
  status.is_damaged = record_.copy.is_damaged();
  describe_prefix(status);
  if (role_ != WriteRole::kReplica) describe_chunks(status);
  const bool is_last = status.phase != AttemptPhase::kOpen || !is_loaded_;
  context_.send_message(entry_server_, operation_id_, std::move(status));
  return is_last;
}

}  // namespace haul::cluster
