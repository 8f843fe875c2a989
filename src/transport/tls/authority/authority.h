// The fleet's certificate authority (CA).
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/error.h"
#include "base/random.h"
#include "transport/tls/context.h"
#include "transport/tls/credentials.h"
#include "transport/tls/identity.h"

namespace haul::tls {

inline constexpr std::string_view kAuthorityKeyFileName = "ca-key.pem";

struct Validity {
  UnixTime not_before = 0;
  UnixTime not_after = 0;
};

// The wall time of a simulation, at which create_test_credentials() certificates are valid.
inline constexpr WallTime kSimulatedWallTime{.seconds = 1'900'000'000};

// Keys are Ed25519, so every certificate and signature has a fixed size.
class Authority {
 public:
  // Keys and serial numbers come from `random`: SecureRandom, except in tests and simulations.
  static Authority generate(RandomSource& random, Validity validity);
  // Takes PEM text, and selects the one of `certificates` that belongs to `key`.
  static Expected<Authority> parse(const std::string& certificates, const std::string& key);

  [[nodiscard]] std::string get_certificate_pem() const;
  [[nodiscard]] std::string get_key_pem() const;
  [[nodiscard]] UnixTime get_expiry_time() const;
  [[nodiscard]] bool is_issuer_of(const Identity& identity) const;

  // Generates a key and its certificate. It expires no later than the authority.
  [[nodiscard]] Expected<CredentialFiles> issue(RandomSource& random, Role role,
                                                const std::string& name, Validity validity) const;
  // A new certificate for the key, the role and the name of `certificate`, which is PEM text.
  [[nodiscard]] Expected<std::string> renew(RandomSource& random, const std::string& certificate,
                                            Validity validity) const;
  // A certificate for the key of `request`, a PKCS #10 request in PEM text that must name `name`.
  [[nodiscard]] Expected<std::string> sign_request(RandomSource& random, const std::string& request,
                                                   Role role, const std::string& name,
                                                   Validity validity) const;
  // A PEM revocation list of the certificates with these serial numbers.
  [[nodiscard]] std::string sign_revocations(const std::set<std::string>& serials,
                                             UnixTime now) const;

 private:
  struct Material;
  explicit Authority(std::shared_ptr<const Material> material) : material_(std::move(material)) {}

  std::shared_ptr<const Material> material_;
};

// Credentials of one fixed, publicly known authority, valid from 2020 to 2100, for tests and
// simulations. The result depends only on the arguments and is cached. Thread-safe.
CredentialsPtr create_test_credentials(Role role, const std::string& name);

// A context for a simulation: create_test_credentials() at kSimulatedWallTime.
Context create_simulated_context(Role role, const std::string& name, RandomSource& random);

}  // namespace haul::tls
