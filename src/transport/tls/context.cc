#include "transport/tls/context.h"

namespace haul::tls {

Context::Context(CredentialsPtr credentials, ContextOptions options)
    : credentials_(std::move(credentials)), options_(std::move(options)) {}

void Context::set_credentials(CredentialsPtr credentials) {
  credentials_ = std::move(credentials);
  tickets_.clear();  // A resumed session would present the old certificate.
}

Expected<> Context::check_peer(const Identity& peer) const {
  if (peer.role == Role::kTruck && revoked_trucks_.contains(peer.name)) {
    return make_error(ErrorCause::kFailed, "truck '{}' is revoked", peer.name);
  }
  return credentials_->check_peer(peer, options_.wall_clock());
}

}  // namespace haul::tls
