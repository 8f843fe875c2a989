#include "server/cluster/quorum/compared_read.h"

#include "server/cluster/quorum/chunk_read.h"

namespace haul::cluster {
namespace {

constexpr Duration kComparisonPollInterval = 400ms;

class ComparedRead final : public Operation {
 public:
  ComparedRead(Context& context, ReadRequest request, Callback<ReadResult> callback)
      : Operation(context),
        request_(std::move(request)),
        callback_(std::move(callback)),
        start_time_(context.now) {}

  void send_requests() override {
    std::vector<ServerId> servers =
        context_.placement->get_replicas(request_.key.truck).list_sources();
    std::ranges::stable_sort(servers, {}, [&](ServerId server) {
      return std::pair(context_.is_silent(server), server != context_.self);
    });
    sources_.clear();
    for (const ServerId server : servers) sources_.push_back({server});
    ask_sources(2);
    start_timer(kComparisonPollInterval);
  }

  void resend_request(ServerId peer) override {
    const auto source = std::ranges::find(sources_, peer, &Source::server);
    if (source != sources_.end() && source->is_asked && !source->reply) {
      context_.send_message(peer, get_id(), request_);
    }
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    auto* reply = std::get_if<ReadReply>(&body);
    const auto source = std::ranges::find(sources_, sender, &Source::server);
    if (reply == nullptr || source == sources_.end() || source->reply) return;
    const bool is_first_copy = reply->data.size() > 0 && list_copies().empty();
    for (const ReadReply* other : list_copies()) {
      if (!confirm_each_other(*reply, *other)) continue;
      return return_copy(other->data.size() < reply->data.size() ? *other : *reply);
    }
    state_ = merge_states(state_, reply->state);
    source->reply = std::move(*reply);
    if (!is_first_copy) ask_sources(sources_.size());
    select_fallback();
  }

  void handle_timeout() override {
    // A source that acknowledges frames may need long for a range, as on a slow link.
    const int timeout_factor = is_reply_expected() ? 4 : 1;
    if (!is_reading_object_ &&
        context_.now - start_time_ >= timeout_factor * context_.config.operation_timeout) {
      return end_read(make_unexpected(context_.make_unavailable_error(
          fmt::format("no two replicas return the same bytes of {} at offset {}",
                      storage::describe_upload(request_.key), request_.offset))));
    }
    start_timer(kComparisonPollInterval);
    ask_sources(sources_.size());
    select_fallback();
  }

 private:
  struct Source {
    ServerId server = 0;
    bool is_asked = false;
    std::optional<ReadReply> reply;
  };

  void ask_sources(std::size_t count) {
    for (Source& source : std::span(sources_).first(std::min(count, sources_.size()))) {
      if (std::exchange(source.is_asked, true)) continue;
      context_.send_message(source.server, get_id(), request_);
    }
  }

  [[nodiscard]] std::vector<const ReadReply*> list_copies() const {
    std::vector<const ReadReply*> copies;
    for (const Source& source : sources_) {
      if (source.reply && source.reply->data.size() > 0) copies.push_back(&*source.reply);
    }
    return copies;
  }

  [[nodiscard]] bool is_reply_expected() const {
    return std::ranges::any_of(sources_, [&](const Source& source) {
      // A transfer over a slow link also delays acknowledgements.
      const PeerLink* link = context_.links.find_link(source.server);
      return !source.reply &&
             (!context_.is_silent(source.server) ||
              link->get_transfer_time() > context_.now - context_.config.operation_timeout);
    });
  }

  // No two confirmed copies agree so far. A replica whose disk hangs must not delay the archive.
  void select_fallback() {
    const auto reply_count = static_cast<std::size_t>(std::ranges::count_if(
        sources_, [](const Source& source) { return source.reply.has_value(); }));
    if (is_reading_object_ || reply_count < (is_reply_expected() ? 2U : 1U)) return;
    const std::vector<const ReadReply*> copies = list_copies();
    const storage::ExportRecord* object = state_.find_object();
    if (object != nullptr && object->size > request_.offset && context_.archive != nullptr &&
        !object_failure_) {
      return read_object(*object);
    }
    if (object_failure_ && object_failure_->is_temporary()) {
      return is_reply_expected() ? void() : end_read(make_unexpected(*object_failure_));
    }
    // The entry server of a version that commits through chunks has its only copy.
    if (!copies.empty() && !has_asked_chunks_ && try_read_chunks()) return;
    if (copies.empty()) {
      finish();
      return read_from_replicas(context_, request_, ReadPurpose::kQuery, std::move(state_),
                                std::move(callback_));
    }
    if (reply_count < sources_.size()) return;
    const ReadReply& shortest = **std::ranges::min_element(
        copies, {}, [](const ReadReply* reply) { return reply->data.size(); });
    if (std::ranges::any_of(sources_, [&](const Source& source) {
          return source.reply->provenance == storage::Provenance::kDisputed ||
                 !have_same_prefix(source.reply->data, shortest.data);
        })) {
      return end_read(make_error(ErrorCause::kDamaged, "{} has different bytes on two replicas",
                                 storage::describe_upload(request_.key)));
    }
    // A shorter or unreadable copy may be that of the commit, and have another content.
    const auto is_unconfirmed = [](const Source& source) {
      return source.reply->provenance != storage::Provenance::kConfirmed;
    };
    const auto is_uncompared = [&](const Source& source) {
      return source.reply->data.size() == 0 && (source.reply->stored_size > 0 || object != nullptr);
    };
    if (std::ranges::any_of(sources_, is_unconfirmed) &&
        std::ranges::any_of(sources_, is_uncompared)) {
      return end_read(make_unexpected(context_.make_unavailable_error(
          fmt::format("a repaired copy of {} cannot be compared with every replica at offset {}",
                      storage::describe_upload(request_.key), request_.offset))));
    }
    return_copy(shortest);
  }

  bool try_read_chunks() {
    auto handle_result = [&context = context_, id = get_id()](Expected<ReadResult> result) {
      auto* operation = context.find_operation<ComparedRead>(id);
      if (operation == nullptr) return;
      if (result) return operation->end_read(std::move(result));
      operation->is_reading_object_ = false;
      operation->select_fallback();
    };
    return is_reading_object_ = has_asked_chunks_ =
               cluster::try_read_chunks(context_, request_, state_, handle_result);
  }

  void read_object(const storage::ExportRecord& object) {
    is_reading_object_ = true;
    auto handle_data = [&context = context_, id = get_id(), object](Expected<SharedBytes> data) {
      auto* operation = context.find_operation<ComparedRead>(id);
      if (operation == nullptr) return;
      if (data) return operation->end_read(ReadResult{{std::move(*data)}, object});
      operation->is_reading_object_ = false;
      operation->object_failure_ = data.error();
      operation->select_fallback();
    };
    context_.archive->read_object(request_.key, object, request_.offset, /*is_seal_compared=*/false,
                                  context_.defer_callback(std::move(handle_data)));
  }

  void return_copy(const ReadReply& reply) { end_read(ReadResult{{reply.data, reply.end_digest}}); }

  void end_read(Expected<ReadResult> result) {
    finish();
    context_.defer_callback(std::move(callback_))(std::move(result));
  }

  const ReadRequest request_;
  Callback<ReadResult> callback_;
  const TimePoint start_time_;
  std::vector<Source> sources_;
  UploadState state_;  // From the replies without data.
  bool is_reading_object_ = false;
  bool has_asked_chunks_ = false;
  std::optional<Error> object_failure_;
};

}  // namespace

void read_compared_range(Context& context, ReadRequest request, Callback<ReadResult> callback) {
  context.start_operation(
      std::make_unique<ComparedRead>(context, std::move(request), std::move(callback)));
}

}  // namespace haul::cluster
