#include "truck/agent/io/configuration.h"

#include "base/file.h"

namespace haul::agent {
namespace {

Expected<tls::CredentialsPtr> replace_certificate(tls::CredentialFiles files,
                                                  const std::string& certificate) {
  auto local = tls::Credentials::parse(files);
  if (!local || certificate.empty()) return local;
  files.certificate = certificate;
  auto renewed = tls::Credentials::parse(files);
  HAUL_TRY(renewed);
  const tls::Identity& old_identity = (*local)->get_identity();
  const tls::Identity& identity = (*renewed)->get_identity();
  if (identity.name != old_identity.name || identity.role != old_identity.role) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the certificate is for the {} {:?}, expected the truck {:?}",
                      to_string(identity.role), identity.name, old_identity.name);
  }
  if (identity.not_before < old_identity.not_before) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the certificate has not_before={}, older than the truck's own",
                      tls::format_unix_time(identity.not_before));
  }
  return renewed;
}

}  // namespace

Expected<Configuration> load_configuration(const SettingsSource& source) {
  const Expected<std::string> text = read_settings_text(source);
  HAUL_TRY(text);
  const Expected<Settings> settings = load_settings(source, *text);
  HAUL_TRY(settings);
  const auto credentials =
      tls::Credentials::load(settings->credentials_directory, tls::Role::kTruck);
  HAUL_TRY(credentials);
  const auto credential_files = tls::read_credential_files(settings->credentials_directory);
  HAUL_TRY(credential_files);
  return Configuration{{*text, *credential_files}, {}, *settings, *credentials};
}

Expected<Configuration> combine_configuration(const SettingsSource& source, LocalFiles files,
                                              const control::RemoteSettings& remote) {
  const Expected<Settings> settings = load_settings(source, files.settings_text, remote);
  HAUL_TRY(settings);
  const auto credentials = replace_certificate(files.credentials, remote.certificate);
  HAUL_TRY(credentials);
  return Configuration{std::move(files), remote, *settings, *credentials};
}

Expected<> install_certificate(const std::filesystem::path& directory,
                               const std::string& certificate) {
  // An operator may have replaced the key since it was loaded.
  const auto files = tls::read_credential_files(directory);
  HAUL_TRY(files);
  if (files->certificate == certificate) return {};
  HAUL_TRY(replace_certificate(*files, certificate));
  return write_file_atomically(directory / tls::kCertificateFileName, certificate);
}

}  // namespace haul::agent
