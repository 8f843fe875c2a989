// A blocking client of one server's admin API.
#pragma once

#include <functional>
#include <memory>

#include "server/api/protocol.h"
#include "transport/tls/credentials.h"

namespace haul::admin {

// Keeps its connection between calls. A server that is unreachable, or silent for 15 s, is
// ErrorCause::kUnavailable; a refused certificate is kPermanent. Not thread-safe.
class Client {
 public:
  Client(const SocketAddress& address, tls::CredentialsPtr credentials);
  ~Client();

  template <typename Call>
  Expected<typename Call::Response> call(const Call& request) {
    using Response = typename Call::Response;
    auto body = post(Call::kPath, encode(request));
    HAUL_TRY(body);
    if constexpr (std::is_void_v<Response>) {
      return {};
    } else if constexpr (std::is_same_v<Response, SharedBytes>) {
      return SharedBytes::take(std::move(*body));
    } else {
      if (auto response = decode<Response>(Bytes(*body))) return std::move(*response);
      return make_error(ErrorCause::kFailed, "the response to {} is malformed", Call::kPath);
    }
  }

  // Passes the selected version to `consume` in order, while further connections fetch the next
  // blocks. If the version has all of its bytes and they miss its SHA-256, the last is withheld.
  Expected<> download(const storage::VersionQuery& query,
                      const std::function<Expected<>(Bytes)>& consume);

 private:
  Expected<Buffer> post(std::string_view path, Bytes body);
  Expected<std::vector<SharedBytes>> fetch_range(const storage::CatalogEntry& entry,
                                                 std::uint64_t offset);
  // `hash` is the state after the last byte that download() has fetched.
  Expected<> verify_download(const storage::UploadIdentity& identity, Sha256State hash);

  class Connection;
  SocketAddress address_;
  tls::CredentialsPtr credentials_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace haul::admin
