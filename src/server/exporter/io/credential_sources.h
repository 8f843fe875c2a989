// Reads S3 credentials from a file or a process. No error message quotes a secret.
#pragma once

#include "base/error.h"
#include "server/exporter/core/config.h"

namespace haul::exporter {

struct LoadedCredentials {
  S3Credentials credentials;
  std::optional<Duration> lifetime;  // Until they expire, if that is known.
};

// Blocks if `secret` has a file. Fails unless it is one word of printable ASCII.
Expected<std::string> load_secret(const Secret& secret);

// Blocks; a process is killed after `timeout`.
Expected<LoadedCredentials> load_credentials(const CredentialSource& source,
                                             Duration timeout = 30s);

// Fails if a key is missing, or if a value cannot be part of an HTTP header.
Expected<> validate_credentials(const S3Credentials& credentials);

}  // namespace haul::exporter
