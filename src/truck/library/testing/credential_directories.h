// Temporary directories with the credentials of one authority.
#pragma once

#include <filesystem>
#include <fstream>

#include "transport/tls/authority/authority.h"

namespace haul::library {

class CredentialDirectories {
 public:
  ~CredentialDirectories() { std::filesystem::remove_all(root_); }

  std::string issue_credentials(tls::Role role) {
    const std::filesystem::path path = root_ / to_string(role);
    std::filesystem::create_directories(path);
    const tls::CredentialFiles files = authority_.issue(random_, role, "host", kValidity).value();
    std::ofstream(path / tls::kKeyFileName) << files.key;
    std::ofstream(path / tls::kCertificateFileName) << files.certificate;
    std::ofstream(path / tls::kAuthoritiesFileName) << files.authorities;
    return path;
  }

 private:
  static constexpr tls::Validity kValidity{0, 4'000'000'000};
  SecureRandom random_;
  std::filesystem::path root_ =
      std::filesystem::temp_directory_path() / std::to_string(random_.draw_u64());
  tls::Authority authority_ = tls::Authority::generate(random_, kValidity);
};

}  // namespace haul::library
