#include "upload/server/server_upload.h"

#include <algorithm>

namespace haul::upload {
namespace {

auto make_append_sink(ServerUpload::Requests& requests) {
  return [&requests](std::uint64_t offset, SharedBytes data) {
    requests.emplace_back(ingest::AppendRequest{offset, std::move(data)});
  };
}

// Only an agent stores ids, and it checks the order until it has accepted an Opened.
ingest::IdOrigin find_id_origin(const Open& open) {
  if (open.sends_unchecked_data) return ingest::IdOrigin::kNew;
  // An agent of 0.2.1 may have accepted, and forgotten, the Seal of an empty version.
  if (open.staging == StagingSupport::kUnknown && !open.should_reserve &&
      open.known_committed_offset == 0) {
    return ingest::IdOrigin::kStored;
  }
  return open.checks_order && !open.has_own_id ? ingest::IdOrigin::kStored : ingest::IdOrigin::kOwn;
}

}  // namespace

Expected<> ServerUpload::handle_open(const std::string& truck, const Open& open,
                                     Requests& requests) {
  HAUL_TRY(validate_upload_name(open.name));
  HAUL_TRY(validate_labels(open.labels));
  if (open.upload_id == VersionId{}) {
    return make_error(ErrorCause::kInvalidArgument, "the upload id is all zeros");
  }
  if (std::exchange(is_epoch_reservation_, false)) {
    expected_size_ = open.expected_size;
    may_skip_prefix_ = !open.sends_unchecked_data;
    open_request_ = std::make_unique<ingest::OpenRequest>(
        ingest::OpenRequest{.key = {truck, open.name, open.upload_id},
                            .priority = open.priority,
                            .expected_size = open.expected_size,
                            .modification_time_ns = open.modification_time_ns,
                            .known_committed_offset = open.known_committed_offset,
                            .checks_order = open.checks_order,
                            .recording_start_ns = open.recording_start_ns,
                            .labels = open.labels,
                            .id_origin = find_id_origin(open),
                            .staging = open.staging});
    is_reserving_ = open.should_reserve && !open.ordinal.is_assigned();
    if (is_reserving_)
      requests.emplace_back(ingest::ReserveRequest{truck, open.name, 0, open.upload_id});
  }
  if (open.seal) HAUL_TRY(set_seal({*open.seal, open.modification_time_ns}, requests));
  assign_ordinal(open.ordinal, requests);
  return {};
}

void ServerUpload::assign_ordinal(Ordinal ordinal, Requests& requests) {
  if (!ordinal.is_assigned()) return;
  if (open_request_) start_attempt(ordinal, requests);
  is_ordinal_confirmed_ |= ordinal == ordinal_;
  forward_seal(requests);
}

void ServerUpload::start_attempt(Ordinal ordinal, Requests& requests) {
  state_ = State::kOpening;
  is_reserving_ = false;
  open_request_->ordinal = ordinal_ = ordinal;
  if (seal_) open_request_->expected_sha256 = seal_->seal.sha256;
  requests.emplace_back(std::move(*std::exchange(open_request_, nullptr)));
  // Bytes after a guessed prefix wait until the coordinator has confirmed it.
  if (get_window().prefix_size == 0) reassembler_.start_delivery(make_append_sink(requests));
}

Expected<> ServerUpload::set_seal(const ingest::SealRequest& seal, Requests& requests) {
  if (seal_ && seal_->seal != seal.seal) {
    return make_error(ErrorCause::kProtocolViolation,
                      "a Seal of size={} differs from the handle's first, of size={}",
                      seal.seal.size, seal_->seal.size);
  }
  seal_ = seal;
  expected_size_ = seal.seal.size;
  forward_seal(requests);
  return {};
}

Expected<bool> ServerUpload::add_range(std::uint64_t offset, const SharedBytes& data,
                                       Requests& requests) {
  if (seal_ && offset + data.size() > seal_->seal.size) {
    return make_error(ErrorCause::kProtocolViolation,
                      "Data offset={} size={} exceeds the sealed size={}", offset, data.size(),
                      seal_->seal.size);
  }
  const bool is_kept = reassembler_.add_range(offset, data, make_append_sink(requests));
  forward_seal(requests);
  return is_kept;
}

void ServerUpload::forward_seal(Requests& requests) {
  if (seal_ && is_ordinal_confirmed_ && reassembler_.is_delivering() &&
      get_window().prefix_size >= seal_->seal.size && !std::exchange(is_seal_forwarded_, true)) {
    requests.emplace_back(*seal_);
  }
}

UploadReply ServerUpload::handle_reply(const ingest::IngestReply& reply, Requests& requests) {
  const Handle handle = get_window().handle;
  const auto skip_to = [&](std::uint64_t offset) {
    reassembler_.skip_to(offset, make_append_sink(requests));
    forward_seal(requests);
  };
  if (const auto* reserved = std::get_if<ingest::ReservedReply>(&reply.body)) {
    is_reserving_ = false;
    ordinal_ = reserved->ordinal;
    // The truck may have abandoned this Open. Its attempt could then undo a removal, unless every
    // other attempt is higher. See journal/first-ordinal.md.
    if (open_request_) {
      reserved->is_first ? start_attempt(ordinal_, requests) : skip_to(reserved->stored_size);
    }
    return Reserved{handle, ordinal_};
  }
  if (const auto* opened = std::get_if<ingest::OpenedReply>(&reply.body)) {
    if (!reassembler_.is_delivering() && opened->resume_offset < get_window().prefix_size) {
      return Failed{handle, ErrorCause::kUnavailable, "the resume offset is below the stored size",
                    true};
    }
    const std::uint64_t own_size = reassembler_.is_delivering() ? get_window().prefix_size : 0;
    if (opened->resume_offset > own_size && !may_skip_prefix_) {
      return Failed{handle, ErrorCause::kUnavailable,
                    "the truck must first check the stored prefix", true};
    }
    reassembler_.start_delivery(make_append_sink(requests));
    state_ = State::kOpen;
    committed_offset_ = opened->committed_offset;
    opened_ = {.handle = handle,
               .reassembler_id = get_window().reassembler_id,
               .committed_offset = committed_offset_,
               .resume_offset = opened->resume_offset,
               .resume_state = opened->resume_offset > 0 ? opened->resume_state : std::nullopt,
               .seal = opened->seal,
               .generation = opened->generation,
               .superseding_epoch = opened->superseding_epoch,
               .may_restore_prefix = opened->may_restore_prefix};
    skip_to(opened->resume_offset);
    return opened_;
  }
  if (const auto* committed = std::get_if<ingest::CommittedReply>(&reply.body)) {
    // Another writer may have supplied the bytes.
    committed_offset_ = committed->committed_offset;
    skip_to(committed_offset_);
    return Committed{handle, committed_offset_};
  }
  if (const auto* completed = std::get_if<ingest::CompletedReply>(&reply.body)) {
    return Completed{handle, completed->seal};
  }
  const auto& failed = std::get<ingest::FailedReply>(reply.body);
  return Failed::from_error(handle, failed.error, failed.should_reopen);
}

void ServerUpload::raise_credit(bool is_striped) {
  const std::uint64_t prefix_size = get_window().prefix_size;
  // An upload that has outgrown its expected size may grow by as much again.
  const std::uint64_t remaining_size =
      prefix_size < expected_size_ ? expected_size_ - prefix_size
      : seal_                      ? 0
                                   : std::max(kMaxSpeculativeSize, prefix_size - expected_size_);
  if (!reassembler_.is_delivering()) {
    reassembler_.raise_credit(std::min(remaining_size, kMaxSpeculativeSize));
  } else if (is_striped) {
    reassembler_.raise_credit(remaining_size);
  }
}

std::vector<UploadReply> ServerUpload::list_past_replies(bool includes_opening) const {
  const Handle handle = get_window().handle;
  std::vector<UploadReply> replies;
  if (!is_ordinal_confirmed_ && ordinal_.is_assigned()) {
    replies.emplace_back(Reserved{handle, ordinal_});
  }
  if (state_ == State::kOpen && includes_opening) replies.emplace_back(opened_);
  if (committed_offset_ > opened_.committed_offset) {
    replies.emplace_back(Committed{handle, committed_offset_});
  }
  return replies;
}

bool ServerUpload::is_final(const UploadReply& reply) const {
  return is_epoch_reservation_ || std::holds_alternative<Completed>(reply) ||
         std::holds_alternative<Failed>(reply);
}

bool ServerUpload::is_waiting_for_storage() const {
  return is_reserving_ || state_ == State::kOpening || is_seal_forwarded_ ||
         (state_ == State::kOpen &&
          get_window().prefix_size > std::max(committed_offset_, staged_offset_));
}

}  // namespace haul::upload
