// A blocking client of one server's admin API.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "server/api/protocol.h"
#include "server/api/requests.h"
#include "transport/tls/credentials.h"

namespace haul::admin {

using Json = nlohmann::ordered_json;

// Of the elements of a batch. With the other parameters, it is below the limit on a header.
inline constexpr std::size_t kMaxBatchQuerySize = 48 * kKibibyte;

// Keeps its connection between calls. A server that is unreachable, or silent for 15 s, is
// kUnavailable; a refused certificate is kPermissionDenied. Not thread-safe.
class Client {
 public:
  // May throw the exceptions of nlohmann::json, which mean that the response is malformed.
  using ResponseReader = std::function<Expected<>(const Json& response)>;

  // `endpoint` is "HOST:PORT", with a host name or an IP address.
  Client(std::string endpoint, tls::CredentialsPtr credentials,
         std::filesystem::path credentials_directory = {});
  // The copy has a connection of its own.
  Client(const Client& other)
      : Client(other.endpoint_, other.credentials_, other.credentials_directory_) {
    set_user(other.user_);
  }
  ~Client();

  // Replaces the connection if the files in `credentials_directory` have changed. Does nothing
  // while they are invalid, as during an installation, or have another name or role.
  void reload_credentials();

  // Later requests name this person in the access log, unless it is empty. It is printable.
  void set_user(const std::string& user);

  Expected<std::string> send_request(const char* method, std::string_view path,
                                     const QueryParameters& parameters,
                                     const std::string& body = "");
  // Returns the response to each of the `count` elements of a batch.
  std::vector<Expected<std::string>> send_batch(const char* method, std::string_view path,
                                                const QueryParameters& parameters,
                                                std::size_t count);
  // Passes the JSON of `response`, a result of send_request(), to `read`.
  static Expected<> read_json(const Expected<std::string>& response, const ResponseReader& read);

  [[nodiscard]] const std::string& get_endpoint() const { return endpoint_; }
  [[nodiscard]] const tls::Identity& get_identity() const { return credentials_->get_identity(); }

  Expected<catalog::ListPage> list_uploads(const ListRequest& request);
  Expected<catalog::ListPage> list_versions(const catalog::ListQuery& query) {
    return list_uploads({query});
  }
  Expected<catalog::CatalogEntry> find_version(const catalog::VersionQuery& query);
  // Returns the start of `range`: at least one byte. Precondition: `range` is committed.
  Expected<std::string> read_range(const upload::VersionKey& key, server::ByteRange range,
                                   bool is_seal_compared = false);
  Expected<catalog::LockReport> check_locks(const upload::VersionKey& key);
  Expected<catalog::RemoveResult> remove_versions(const catalog::RemoveQuery& query);
  // `queries` is as for to_parameters().
  std::vector<Expected<catalog::RemoveResult>> remove_batch(
      std::span<const catalog::RemoveQuery> queries);
  // Fails with the cause if the server is not ready.
  Expected<> check_readiness();

 private:
  class Connection;
  std::string endpoint_;
  tls::CredentialsPtr credentials_;
  std::filesystem::path credentials_directory_;
  tls::CredentialFiles reloaded_files_;  // Empty before the first reload.
  std::string user_;
  std::unique_ptr<Connection> connection_;
};

// Fails with kInvalidArgument unless they have the role operator, dispatcher or viewer.
Expected<tls::CredentialsPtr> load_credentials(const std::filesystem::path& directory);

// Selects the version with `key`, complete or not.
catalog::VersionQuery make_exact_query(const upload::VersionKey& key);

}  // namespace haul::admin
