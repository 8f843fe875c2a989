#include "tls/context.h"

#include "tls/authority.h"

namespace haul::tls {

Context::Context(CredentialsPtr credentials, ContextOptions options)
    : credentials_(std::move(credentials)), options_(std::move(options)) {}

void Context::set_credentials(CredentialsPtr credentials) {
  credentials_ = std::move(credentials);
  tickets_.clear();  // A resumed session would present the old certificate.
}

Expected<> Context::check_peer(const Identity& peer) const {
  if (peer.role == Role::kTruck && revoked_trucks_.contains(peer.name)) {
    return make_error(ErrorKind::kPermanent, "truck '{}' is revoked", peer.name);
  }
  return credentials_->check_peer(peer, options_.wall_clock());
}

Context create_simulated_context(Role role, const std::string& name, RandomSource& random) {
  return Context(create_test_credentials(role, name),
                 {.wall_clock = [] { return kSimulatedWallTime; }, .simulated_random = &random});
}

}  // namespace haul::tls
