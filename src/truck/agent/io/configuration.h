// The settings and credentials in effect: the truck's own files, and what the servers have sent.
#pragma once

#include "transport/tls/credentials.h"
#include "truck/agent/io/settings.h"

namespace haul::agent {

// As read at the start or at the last reload, so that a server's document applies no unfinished
// edit.
struct LocalFiles {
  std::string settings_text;
  tls::CredentialFiles credentials;
};

struct Configuration {
  LocalFiles files;
  control::RemoteSettings remote;
  Settings settings;
  tls::CredentialsPtr credentials;
};

// Reads the files, and uses them alone.
Expected<Configuration> load_configuration(const SettingsSource& source);
// A certificate in `remote` must have the key, name and role of the truck's, and be no older.
Expected<Configuration> combine_configuration(const SettingsSource& source, LocalFiles files,
                                              const control::RemoteSettings& remote);
// Blocks. Replaces the certificate in `directory`, under the same conditions.
Expected<> install_certificate(const std::filesystem::path& directory,
                               const std::string& certificate);

}  // namespace haul::agent
