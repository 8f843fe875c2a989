#include "server/cluster/messages.h"

namespace haul::cluster {

Buffer encode_peer_message(const PeerMessage& message) { return encode(message); }

Expected<PeerMessage> decode_peer_message(const SharedBytes& input) {
  if (input.size() > 0 && input.view[0] != kPeerFormatVersion) {
    return make_error(ErrorCause::kFailed, "peer message has format_version={}; expected {}",
                      input.view[0], kPeerFormatVersion);
  }
  std::optional<PeerMessage> message = decode<PeerMessage>(input);
  if (!message) {
    return make_error(ErrorCause::kFailed, "peer message of {} bytes is malformed", input.size());
  }
  return std::move(*message);
}

}  // namespace haul::cluster
