#include "tools/load/verification.h"

#include <algorithm>
#include <list>

#include "admin/client/download.h"

namespace haul::load {
namespace {

Expected<> verify_file(admin::Client& client, const SavedFile& file) {
  Sha256State state;
  HAUL_TRY(
      admin::download_version(client, {{file.truck, file.name}}, [&](Bytes data) -> Expected<> {
        state.update(data);
        return {};
      }));
  if (state.compute_digest() == file.sha256) return {};
  return make_error(ErrorCause::kFailed, "read {} bytes with sha256={}; expected {} with {}",
                    state.byte_count, to_hex(state.compute_digest()), file.size,
                    to_hex(file.sha256));
}

}  // namespace

Expected<std::uint64_t> verify_saved_files(const VerificationOptions& options,
                                           const std::vector<SavedFile>& files) {
  const auto credentials =
      tls::Credentials::load(options.credentials_directory, tls::Role::kOperator);
  HAUL_TRY(credentials);
  std::list<admin::Client> clients;
  for (const auto& address : options.admin_addresses)
    clients.emplace_back(address.to_string(), *credentials);

  const std::uint64_t sample_size = std::min<std::uint64_t>(options.max_file_count, files.size());
  for (std::uint64_t index = 0; index < sample_size; ++index) {
    const SavedFile& file = files[index * files.size() / sample_size];
    Expected<> result;
    for (std::size_t attempt = 0; attempt < clients.size(); ++attempt) {
      result = verify_file(clients.front(), file);
      if (result || !result.error().is_temporary()) break;
      clients.splice(clients.end(), clients, clients.begin());
    }
    if (result) continue;
    const bool is_temporary = result.error().is_temporary();
    return make_error(is_temporary ? ErrorCause::kUnavailable : ErrorCause::kFailed,
                      "cannot verify the saved file {:?} of truck {:?}: {}", file.name, file.truck,
                      result.error().message);
  }
  return sample_size;
}

}  // namespace haul::load
