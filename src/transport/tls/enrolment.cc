#include "transport/tls/enrolment.h"

#include "base/file.h"
#include "transport/tls/credentials.h"
#include "transport/tls/openssl.h"

namespace haul::tls {
namespace {

Expected<KeyPtr> load_or_create_key(const std::filesystem::path& path) {
  const Expected<std::string> pem = read_file(path, kMaxCredentialFileSize);
  if (pem) return parse_key(*pem, path.native());
  if (pem.error().cause != ErrorCause::kNotFound) return make_unexpected(pem.error());
  SecureRandom random;
  KeyPtr key = generate_key(random);
  HAUL_TRY(write_file_atomically(path, to_pem(*key), 0600));
  return key;
}

}  // namespace

Expected<std::string> create_signing_request(const std::filesystem::path& directory,
                                             const std::string& name) {
  HAUL_TRY(validate_name(name));
  std::error_code error;
  if (std::filesystem::create_directories(directory, error); error) {
    return make_error(ErrorCause::kFailed, "cannot create the directory {}: {}", directory.string(),
                      error.message());
  }
  const auto lock = lock_directory(directory, "credentials", "haul enrol");
  HAUL_TRY(lock);
  const Expected<KeyPtr> key = load_or_create_key(directory / kKeyFileName);
  HAUL_TRY(key);
  const SigningRequestPtr request(X509_REQ_new());
  if (X509_NAME_add_entry_by_NID(X509_REQ_get_subject_name(request.get()), NID_commonName,
                                 MBSTRING_UTF8, to_bytes(name).data(),
                                 static_cast<int>(name.size()), -1, 0) != 1 ||
      X509_REQ_set_pubkey(request.get(), key->get()) != 1 ||
      X509_REQ_sign(request.get(), key->get(), nullptr) <= 0) {
    return make_error(ErrorCause::kFailed, "cannot sign with {}: {}", kKeyFileName,
                      take_openssl_error());
  }
  return to_pem(*request);
}

}  // namespace haul::tls
