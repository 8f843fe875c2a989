// The holder's side of an enrolment: a key that never leaves this host, and a request to certify
// it.
#pragma once

#include <filesystem>
#include <string>

#include "base/error.h"

namespace haul::tls {

// Creates `directory` and its key unless they exist, and returns a PKCS #10 request as PEM text.
Expected<std::string> create_signing_request(const std::filesystem::path& directory,
                                             const std::string& name);

}  // namespace haul::tls
