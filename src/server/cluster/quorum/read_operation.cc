#include "server/cluster/quorum/read_operation.h"

#include "server/cluster/quorum/chunk_read.h"

namespace haul::cluster {
namespace {

// After these delays the next source is asked too, and the first data to arrive is used. A source
// that acknowledges frames is probably busy, and a duplicate read would add to the congestion.
constexpr Duration kSilentHedgeDelay = 400ms;
constexpr Duration kBusyHedgeDelay = 2s;

class ReadOperation final : public Operation {
 public:
  ReadOperation(Context& context, ReadRequest request, ReadPurpose purpose, UploadState state,
                Callback<ReadResult> callback, std::optional<SourceSelection> selection)
      : Operation(context),
        request_(std::move(request)),
        purpose_(purpose),
        selection_(selection),
        state_(std::move(state)),
        callback_(std::move(callback)),
        expiry_time_(context.now + context.config.operation_timeout) {}

  void send_requests() override {
    std::vector<ServerId> servers =
        context_.placement->get_replicas(request_.key.truck).list_sources();
    const auto add_server = [&](ServerId server) {
      if (!context_.is_silent(server) && std::ranges::count(servers, server) == 0) {
        servers.push_back(server);
      }
    };
    const auto offers =
        context_.offering_servers.find(context_.placement->get_partition(request_.key.truck));
    if (offers != context_.offering_servers.end()) {
      std::ranges::for_each(offers->second, add_server);
    }
    for (const storage::FormerHolder& holder : state_.former_holders) {
      if (context_.placement->find_server(holder.server_id) != nullptr)
        add_server(holder.server_id);
    }
    const bool is_source = std::erase(servers, context_.self) > 0;
    if (servers.size() >= 2 && context_.random.draw_bool(0.5)) std::swap(servers[0], servers[1]);
    if (is_source && purpose_ != ReadPurpose::kRepair)
      servers.insert(servers.begin(), context_.self);
    std::ranges::stable_partition(servers, [&](ServerId id) { return !context_.is_silent(id); });
    sources_.clear();
    for (const ServerId server : servers) sources_.push_back({server});
    start_timer(kSilentHedgeDelay);
    advance_read();
  }

  void resend_request(ServerId peer) override {
    const auto source = std::ranges::find(sources_, peer, &Source::server);
    if (source != sources_.end() && source->is_awaited) ask_server(*source);
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    auto* reply = std::get_if<ReadReply>(&body);
    const auto source = std::ranges::find(sources_, sender, &Source::server);
    if (reply == nullptr || source == sources_.end()) return;
    if (reply->data.size() > 0) return handle_data(*source, std::move(*reply));
    state_ = merge_states(state_, reply->state);
    if (is_confirming_loss_ && archive_.failure) {
      const storage::ExportRecord* object = find_object();
      if (object == nullptr || object->key != object_.key) archive_ = {};
    }
    source->is_awaited = false;
    source->provenance = reply->provenance;
    source->failure = reply->failure.value_or(Failure{ErrorCause::kUnavailable}).to_error();
    advance_read();
  }

  void handle_timeout() override {
    if (context_.now >= expiry_time_ && !archive_.is_awaited && select_candidate() == nullptr &&
        std::ranges::none_of(sources_,
                             [&](const Source& source) { return is_transferring(source); })) {
      return end_read(make_unexpected(context_.make_unavailable_error(describe_failure().message)));
    }
    start_timer(kSilentHedgeDelay);
    for (Source& source : sources_) {
      if (purpose_ != ReadPurpose::kRepair && source.failure && source.failure->is_temporary() &&
          !source.is_awaited) {
        ask_server(source);
      }
    }
    advance_read();
  }

 private:
  struct Source {
    ServerId server = 0;
    TimePoint request_time = kNever;
    bool is_awaited = false;
    std::optional<Error> failure;
    std::optional<ReadReply> candidate;  // Bytes that await the comparison with other sources.
    storage::Provenance provenance = storage::Provenance::kConfirmed;
  };

  void handle_data(Source& source, ReadReply reply) {
    if (!selection_) return return_reply(reply, reply.provenance);
    for (const Source& other : sources_) {
      if (&other == &source || !other.candidate || !confirm_each_other(*other.candidate, reply))
        continue;
      return return_reply(
          other.candidate->data.size() < reply.data.size() ? *other.candidate : reply,
          storage::Provenance::kConfirmed);
    }
    const auto voter_count = std::ranges::count_if(
        sources_, [&](const Source& other) { return !context_.is_silent(other.server); });
    if (!selection_->may_replace_lost_bytes && voter_count <= 2 &&
        reply.stored_size >= selection_->sufficient_size) {
      return return_reply(reply, reply.provenance);
    }
    source.is_awaited = false;
    source.provenance = reply.provenance;
    source.candidate = std::move(reply);
    advance_read();
  }

  // Of the candidates that the most others agree with, the one from the longest copy.
  [[nodiscard]] const ReadReply* select_candidate() const {
    const auto get_rank = [&](const ReadReply& reply) {
      return std::pair(std::ranges::count_if(sources_,
                                             [&](const Source& source) {
                                               return source.candidate &&
                                                      have_same_prefix(source.candidate->data,
                                                                       reply.data);
                                             }),
                       reply.stored_size);
    };
    const ReadReply* best = nullptr;
    for (const Source& source : sources_) {
      if (source.candidate && (best == nullptr || get_rank(*source.candidate) > get_rank(*best))) {
        best = &*source.candidate;
      }
    }
    return best;
  }

  [[nodiscard]] storage::Provenance compare_sources(const ReadReply& selected) const {
    using storage::Provenance;
    if (!selection_->may_replace_lost_bytes) return selected.provenance;
    Provenance provenance = Provenance::kConfirmed;
    for (const Source& source : sources_) {
      if (source.provenance == Provenance::kDisputed ||
          (source.candidate && !have_same_prefix(source.candidate->data, selected.data))) {
        return Provenance::kDisputed;
      }
      const bool lacks_bytes = source.failure && source.failure->cause == ErrorCause::kNotFound &&
                               find_object() == nullptr;
      if (!source.candidate && !lacks_bytes) provenance = Provenance::kUnconfirmed;
    }
    return provenance;
  }

  void use_unconfirmed_candidate(const ReadReply& candidate) {
    const auto slow = std::ranges::find_if(sources_, [&](const Source& source) {
      return source.is_awaited && !context_.is_silent(source.server);
    });
    if (slow == sources_.end() || !selection_->requires_slow_sources)
      return return_reply(candidate, compare_sources(candidate));
    end_read(make_error(ErrorCause::kUnavailable, "{} has not sent its bytes of {} at offset {}",
                        context_.get_server_name(slow->server),
                        storage::describe_upload(request_.key), request_.offset));
  }

  void return_reply(const ReadReply& reply, storage::Provenance provenance) {
    end_read(ReadResult{{reply.data, reply.end_digest, provenance}, std::nullopt, reply.owner});
  }

  void ask_server(Source& source) {
    source.request_time = context_.now;
    source.is_awaited = true;
    context_.send_message(source.server, get_id(), request_);
  }

  // The reply, or one before it, is arriving over a slow link, which also delays acknowledgements.
  [[nodiscard]] bool is_transferring(const Source& source) const {
    const PeerLink* link = context_.links.find_link(source.server);
    return source.is_awaited && link != nullptr &&
           link->get_transfer_time() > context_.now - context_.config.operation_timeout;
  }

  [[nodiscard]] bool is_expected_soon(const Source& source) const {
    const Duration delay = source.server == context_.self ? kSilentHedgeDelay : kBusyHedgeDelay;
    return source.is_awaited && !source.failure && !context_.is_silent(source.server) &&
           context_.now - source.request_time < delay;
  }

  void advance_read() {
    for (Source& source : sources_) {
      if (source.request_time == kNever) ask_server(source);
      if (is_expected_soon(source)) return;
    }
    if (const ReadReply* candidate = select_candidate()) {
      return use_unconfirmed_candidate(*candidate);
    }
    if (archive_.request_time == kNever) ask_archive();
    if (archive_.is_awaited || std::ranges::any_of(sources_, [&](const Source& source) {
          return (source.is_awaited && !context_.is_silent(source.server)) ||
                 is_transferring(source);
        })) {
      return;
    }
    Error error = describe_failure();
    if (error.cause == ErrorCause::kDamaged && archive_.failure &&
        purpose_ != ReadPurpose::kRepair && !is_confirming_loss_) {
      return confirm_loss();
    }
    // A silent replica decides between the bytes and a permanent error, and may just have returned.
    const bool is_archive_final =
        archive_.failure &&
        (archive_.failure->is_temporary() || std::ranges::none_of(sources_, &Source::is_awaited));
    if (!error.is_temporary() || purpose_ == ReadPurpose::kRepair || is_archive_final) {
      end_read(make_unexpected(std::move(error)));
    }
  }

  // The replies may be older than a removal that has deleted the object. Its tombstone was
  // committed first, so new replies have it.
  void confirm_loss() {
    is_confirming_loss_ = true;
    expiry_time_ = context_.now + context_.config.operation_timeout;
    for (Source& source : sources_) {
      source.failure.reset();
      ask_server(source);
    }
  }

  // A query also tries a lost object, which an operator may have restored. The object of a
  // removed attempt has the same bytes, and a handoff may have relied on it before the removal.
  [[nodiscard]] const storage::ExportRecord* find_object() const {
    const storage::ExportRecord* verified = state_.find_object();
    if (verified != nullptr && verified->size > request_.offset) return verified;
    const auto other =
        std::ranges::find_if(state_.exports, [&](const storage::ExportRecord& object) {
          const bool has_sealed_bytes = state_.is_complete() &&
                                        object.sha256 == state_.seal->sha256 &&
                                        object.status != storage::ObjectStatus::kDeleted;
          return object.size > request_.offset &&
                 (!state_.is_covered(object.attempt) || has_sealed_bytes) &&
                 (purpose_ != ReadPurpose::kRepair ||
                  object.status == storage::ObjectStatus::kVerified);
        });
    return other != state_.exports.end() ? &*other : nullptr;
  }

  void ask_archive() {
    const storage::ExportRecord* object = find_object();
    if (object == nullptr) return ask_chunks();
    archive_.request_time = context_.now;
    if (context_.archive == nullptr) {
      archive_.failure = {ErrorCause::kUnavailable, "no export target is configured"};
      return;
    }
    archive_.is_awaited = true;
    object_ = *object;
    context_.archive->read_object(
        request_.key, *object, request_.offset, purpose_ == ReadPurpose::kSealComparedQuery,
        context_.defer_callback([&context = context_, id = get_id()](Expected<SharedBytes> data) {
          if (auto* operation = context.find_operation<ReadOperation>(id)) {
            operation->handle_archive_data(std::move(data));
          }
        }));
  }

  void ask_chunks() {
    const auto handle_range = [&context = context_, id = get_id()](Expected<ReadResult> result) {
      auto* operation = context.find_operation<ReadOperation>(id);
      if (operation == nullptr) return;
      result ? operation->end_read(std::move(result))
             : operation->handle_archive_data(make_unexpected(result.error()));
    };
    if (!try_read_chunks(context_, request_, state_, handle_range)) return;
    archive_.request_time = context_.now;
    archive_.is_awaited = has_asked_chunks_ = true;
  }

  void handle_archive_data(Expected<SharedBytes> data) {
    if (data) {
      const storage::Attempt owner = state_.find_owner(object_.size);
      return end_read(ReadResult{{std::move(*data)}, std::move(object_), owner});
    }
    archive_.is_awaited = false;
    // The chunks outlive the export by a moment, or for good if its object is lost meanwhile.
    if (!data.error().is_temporary() && !has_asked_chunks_) ask_chunks();
    if (archive_.is_awaited) return;
    archive_.failure = data.error();
    // Refused credentials say nothing about the object.
    if (purpose_ == ReadPurpose::kRepair && data.error().cause == ErrorCause::kPermissionDenied) {
      archive_.failure->cause = ErrorCause::kUnavailable;
    }
    advance_read();
  }

  [[nodiscard]] bool has_departed(ServerId server) const {
    const PeerLink* link = context_.links.find_link(server);
    return purpose_ == ReadPurpose::kRepair && link != nullptr &&
           link->get_silence(context_.now) >= kDepartedSilence &&
           context_.placement->get_replicas(request_.key.truck).is_departing(server);
  }

  [[nodiscard]] Error describe_failure() const {
    Error error{ErrorCause::kNotFound,
                fmt::format("no copy of {} can be read at offset {}",
                            storage::describe_upload(request_.key), request_.offset)};
    if (state_.is_removed()) return {ErrorCause::kRemoved, error.message + ": it was removed"};
    if (state_.has_pending_intent() && purpose_ != ReadPurpose::kRepair)
      return {ErrorCause::kUnavailable, error.message + ": it is being removed"};
    const auto add_failure = [&](std::string_view name, const Error& failure) {
      error.message += fmt::format("; {}: {}", name, failure.message);
      if (!error.is_temporary())
        error.cause = failure.is_temporary() ? ErrorCause::kIo : ErrorCause::kDamaged;
      if (failure.is_temporary() && failure.cause != ErrorCause::kIo)
        error.cause = ErrorCause::kUnavailable;
    };
    // Several silent servers suggest a partition, behind which all copies may be intact.
    const bool skips_departed = std::ranges::count_if(sources_, [&](const Source& source) {
                                  return has_departed(source.server);
                                }) == 1;
    for (const Source& source : sources_) {
      const Error failure = source.failure.value_or(Error{ErrorCause::kUnavailable, "no answer"});
      if (failure.cause != ErrorCause::kNotFound &&
          !(skips_departed && has_departed(source.server))) {
        add_failure(context_.get_server_name(source.server), failure);
      }
    }
    if (archive_.failure) add_failure("export target", *archive_.failure);
    // Silence never proves that the bytes are absent.
    for (const Source& source : sources_) {
      if (error.cause == ErrorCause::kNotFound && has_departed(source.server)) {
        add_failure(context_.get_server_name(source.server), {ErrorCause::kTimeout, "no answer"});
        error.cause = ErrorCause::kTimeout;
      }
    }
    return error;
  }

  // The callback never runs inside read_from_replicas().
  void end_read(Expected<ReadResult> data) {
    finish();
    context_.defer_callback(std::move(callback_))(std::move(data));
  }

  const ReadRequest request_;
  const ReadPurpose purpose_;
  const std::optional<SourceSelection> selection_;
  UploadState state_;
  Callback<ReadResult> callback_;
  TimePoint expiry_time_;
  bool is_confirming_loss_ = false;
  bool has_asked_chunks_ = false;
  std::vector<Source> sources_;
  Source archive_;
  storage::ExportRecord object_;  // The one that the archive was asked for.
};

}  // namespace

bool have_same_prefix(const SharedBytes& left, const SharedBytes& right) {
  const std::size_t size = std::min(left.size(), right.size());
  return std::ranges::equal(left.view.first(size), right.view.first(size));
}

bool confirm_each_other(const ReadReply& left, const ReadReply& right) {
  return left.data.size() > 0 && right.data.size() > 0 &&
         std::max(left.provenance, right.provenance) == storage::Provenance::kConfirmed &&
         have_same_prefix(left.data, right.data);
}

void read_from_replicas(Context& context, ReadRequest request, ReadPurpose purpose,
                        UploadState state, Callback<ReadResult> callback,
                        std::optional<SourceSelection> selection) {
  context.start_operation(std::make_unique<ReadOperation>(
      context, std::move(request), purpose, std::move(state), std::move(callback), selection));
}

}  // namespace haul::cluster
