#include "server/cluster/replica/read_service.h"

namespace haul::cluster {
namespace {

using storage::UploadRecord;

// Well below the queue of a peer connection, which also carries appends.
constexpr std::uint64_t kMaxPeerReadBytes = 32 * kMebibyte;
// The buffers for reads are this fraction of those for appends.
constexpr std::uint64_t kReadBufferDivisor = 8;
constexpr std::size_t kMaxWaitingReadCount = 1024;  // Of each peer.

bool can_serve_read(const UploadRecord& record, const ReadRequest& request) {
  if (record.copy.is_mismatched() || record.copy.get_stored_size() <= request.offset) return false;
  if (request.removed_attempt.is_set() && record.find_copy_owner() <= request.removed_attempt)
    return false;
  if (!request.seal) return true;
  const auto* damaged = std::get_if<storage::DamagedCopy>(&record.copy.state);
  return damaged != nullptr ? damaged->content == request.seal
                            : record.copy.is_verified() && record.state.seal == request.seal;
}

}  // namespace

void ReadService::handle_request(const Requester& requester, const ReadRequest& request) {
  if (requester.server == context_.self) {
    return read_copy(request, [this, requester](ReadReply reply) {
      context_.send_reply(requester, std::move(reply));
    });
  }
  Peer& peer = peers_[requester.server];
  const RequestId id(requester.incarnation, requester.operation_id, requester.map_version);
  // A failure would pass for a missing copy, so a request beyond the limit gets no reply.
  if (peer.unanswered_ids.contains(id) || peer.waiting_requests.size() >= kMaxWaitingReadCount)
    return;
  peer.unanswered_ids.insert(id);
  peer.waiting_requests.emplace_back(requester, request);
}

// A peer without a charge needs no share of the total, so a stalled one stops no other.
void ReadService::start_waiting_reads() {
  std::uint64_t total_bytes = 0;
  std::erase_if(peers_, [](auto& entry) {
    return entry.second.charges.empty() && entry.second.unanswered_ids.empty();
  });
  for (auto& [server, peer] : peers_) {
    peer.charges.remove_if(
        [](const Charge& charge) { return charge.reply && charge.reply->expired(); });
    peer.charged_bytes = 0;
    for (const Charge& charge : peer.charges) peer.charged_bytes += charge.byte_count;
    total_bytes += peer.charged_bytes;
  }
  const std::uint64_t max_bytes = context_.config.max_replica_buffered_bytes / kReadBufferDivisor;
  for (bool has_started = true; std::exchange(has_started, false);) {
    for (auto& [server, peer] : peers_) {
      const bool has_room = peer.charged_bytes + storage::kMaxReadSize <= kMaxPeerReadBytes &&
                            total_bytes + storage::kMaxReadSize <= max_bytes;
      if (peer.waiting_requests.empty() || !(has_room || peer.charges.empty())) continue;
      start_peer_read(peer);
      total_bytes += storage::kMaxReadSize;
      has_started = true;
    }
  }
}

void ReadService::start_peer_read(Peer& peer) {
  const auto [requester, request] = std::move(peer.waiting_requests.front());
  peer.waiting_requests.pop_front();
  Charge& charge = peer.charges.emplace_back(Charge{storage::kMaxReadSize});
  peer.charged_bytes += charge.byte_count;
  read_copy(request, [this, &peer, &charge, requester = requester](ReadReply reply) {
    peer.unanswered_ids.erase(
        {requester.incarnation, requester.operation_id, requester.map_version});
    reply.data.owner = std::make_shared<SharedBytes>(reply.data);
    charge = {reply.data.size(), reply.data.owner};
    const Channel channel = reply.failure ? Channel::kControl : Channel::kBulk;
    context_.send_reply(requester, std::move(reply), channel);
  });
}

void ReadService::read_copy(const ReadRequest& request, std::function<void(ReadReply)> callback) {
  const auto send_data = [callback = std::move(callback)](const UploadRecord& record,
                                                          Expected<storage::CopyRange> data) {
    ReadReply reply{.stored_size = record.copy.get_stored_size(), .provenance = record.provenance};
    if (data) {
      reply.data = std::move(data->data);
      reply.end_digest = data->end_digest;
      reply.owner = record.find_copy_owner();
    } else {
      reply.failure = Failure::from_error(data.error());
      reply.state = record.state;
    }
    callback(std::move(reply));
  };
  auto handle_record = [this, request, send_data](const Expected<UploadRecord>& record) {
    if (!record) return send_data({}, make_error(ErrorCause::kIo, "{}", record.error().message));
    if (!can_serve_read(*record, request)) {
      return send_data(*record, make_unexpected(Error{ErrorCause::kNotFound}));
    }
    context_.store.read_copy_range(request.key, request.offset, storage::kMaxReadSize,
                                   context_.defer_callback(std::bind_front(send_data, *record)));
  };
  context_.store.find_record(request.key, context_.defer_callback(std::move(handle_record)));
}

}  // namespace haul::cluster
