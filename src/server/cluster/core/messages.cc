#include "server/cluster/core/messages.h"

namespace haul::cluster {
namespace {

// The first fields of a PeerFrame in every protocol version.
struct ProtocolRange {
  std::uint32_t min_version = 0;
  std::uint32_t max_version = 0;
  HAUL_FIELDS(min_version, max_version)
};

constexpr std::size_t kEntrySize = 160;

template <typename Body>
std::size_t estimate_content_size(const Body& /*body*/) {
  return 0;
}

std::size_t estimate_content_size(const WriteRequest& request) {
  std::size_t size = request.opening ? estimate_size(request.opening->key, {}) : 0;
  for (const SharedBytes& chunk : request.chunks) size += chunk.size() + 8;
  return size + (request.base_state ? kEntrySize : 0) + (request.chunk_record ? kEntrySize : 0);
}

std::size_t estimate_content_size(const SyncRequest& request) {
  return estimate_size(request.key, request.state);
}

std::size_t estimate_content_size(const SyncReply& reply) {
  return reply.copy ? estimate_size({}, reply.copy->state) : 0;
}

std::size_t estimate_content_size(const ChangesRequest& request) {
  return 12 * request.selected_digests.size();
}

std::size_t estimate_content_size(const ChangesReply& reply) {
  std::size_t size = 24 * (reply.manifest_cursors.size() + reply.digests.size());
  for (const Change& change : reply.changes) size += estimate_size(change.key, change.state);
  return size;
}

std::size_t estimate_content_size(const ListReply& reply) {
  std::size_t size = 4 * reply.current_partitions.size() + 24 * reply.incarnations.size();
  for (const ListedCopy& entry : reply.copies) size += estimate_size(entry.key, entry.copy.state);
  return size;
}

std::size_t estimate_content_size(const ReadReply& reply) {
  return reply.data.size() + estimate_size({}, reply.state);
}

std::size_t estimate_content_size(const EpochsReply& reply) {
  std::size_t size = 0;
  for (const TruckEpoch& grant : reply.grants) size += grant.truck.size() + 8;
  return size;
}

std::size_t estimate_content_size(const DeleteRequest& request) {
  std::size_t size = 0;
  for (const DeleteTarget& target : request.targets) size += estimate_size(target.key, {});
  return size;
}

std::size_t estimate_content_size(const DeleteReply& reply) {
  std::size_t size = 0;
  for (const DeleteOutcome& outcome : reply.outcomes) {
    size += 8 + (outcome.failure ? outcome.failure->message.size() : 0);
    for (const std::string& key : outcome.kept_keys) size += 4 + key.size();
  }
  return size;
}

std::size_t estimate_content_size(const QueryRequest& request) { return request.payload.size(); }
std::size_t estimate_content_size(const QueryReply& reply) { return reply.payload.size(); }

}  // namespace

Incarnation find_incarnation(const std::vector<KnownIncarnation>& known, ServerId server) {
  const auto entry = std::ranges::lower_bound(known, server, {}, &KnownIncarnation::server);
  return entry != known.end() && entry->server == server ? entry->incarnation : 0;
}

std::size_t estimate_size(const VersionKey& key, const UploadState& state) {
  std::size_t size =
      kEntrySize + key.truck.size() + key.name.size() + state.policy.content.size() +
      32 * (state.completions.size() + state.synced_prefixes.size() + state.former_holders.size());
  for (const storage::ExportRecord& object : state.exports) {
    size += kEntrySize + object.key.size() + object.tag.size();
  }
  return size;
}

std::size_t estimate_size(const MessageBody& body) {
  return kEntrySize +
         std::visit([](const auto& content) { return estimate_content_size(content); }, body);
}

std::size_t estimate_size(const PeerFrame& frame) {
  std::size_t size = kEntrySize;
  for (const PeerMessage& message : frame.messages) size += estimate_size(message.body);
  return size;
}

Buffer encode_peer_frame(const PeerFrame& frame) {
  Buffer output;
  output.reserve(estimate_size(frame));
  append_peer_frame(output, frame);
  return output;
}

void append_peer_frame(Buffer& output, const PeerFrame& frame) { append_tagged(output, frame); }

Expected<PeerFrame> decode_peer_frame(const SharedBytes& input) {
  std::optional<PeerFrame> frame = decode_tagged<PeerFrame>(input);
  // The other fields of a refused protocol may have other types.
  const std::optional<ProtocolRange> range =
      frame ? ProtocolRange{frame->min_protocol_version, frame->max_protocol_version}
            : decode_tagged<ProtocolRange>(input);
  if (range && range->max_version != 0 &&
      (range->min_version > kMaxPeerProtocolVersion ||
       range->max_version < kMinPeerProtocolVersion)) {
    return make_error(ErrorCause::kUnsupportedVersion,
                      "the peer speaks protocol versions {} to {}, and this server {} to {}; stop "
                      "all servers, install the same release on each, and start all",
                      range->min_version, range->max_version, kMinPeerProtocolVersion,
                      kMaxPeerProtocolVersion);
  }
  if (!frame || frame->max_protocol_version == 0 || frame->channel > Channel::kBulk ||
      frame->incarnation == 0) {
    return make_error(ErrorCause::kProtocolViolation, "peer frame of {} bytes is malformed",
                      input.size());
  }
  return std::move(*frame);
}

}  // namespace haul::cluster
