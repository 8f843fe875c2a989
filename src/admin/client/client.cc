#include "admin/client/client.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/client/json_fields.h"
#include "base/text.h"
#include "os/curl/easy_handle.h"
#include "server/api/responses.h"

namespace haul::admin {
namespace {

constexpr long kConnectTimeoutSeconds = 5;
constexpr long kSilenceTimeoutSeconds = 15;
// Above a full page of the longest names, and above a range of a download.
constexpr std::size_t kMaxResponseSize = 64 * kMebibyte;
constexpr long kHttpOk = 200;
constexpr long kHttpPartialContent = 206;

Expected<> read_entry(const Json& upload, catalog::CatalogEntry& entry) {
  const auto upload_id = parse_upload_id(upload.at("upload_id").get<std::string>());
  HAUL_TRY(upload_id);
  entry.key = {upload.at("truck"), upload.at("name"), *upload_id};
  if (upload.contains("name_hex")) {
    entry.key.name = absl::HexStringToBytes(upload.at("name_hex").get<std::string>());
  }
  const auto read_time = [&](const char* name) {
    if (!upload.contains(name) || upload.at(name).is_null()) return absl::UnixEpoch();
    return parse_time(upload.at(name).get<std::string>()).value_or(absl::UnixEpoch());
  };
  entry.modification_time_ns = absl::ToUnixNanos(read_time("modification_time"));
  entry.highest_end_ns = absl::ToUnixNanos(read_time("highest_modification_time"));
  if (upload.contains("recording_start_known")) {
    entry.recording_start_ns = absl::ToUnixNanos(read_time("recording_start_time"));
  }
  entry.completion_unix_seconds = absl::ToUnixSeconds(read_time("completion_time"));
  entry.append_unix_seconds = absl::ToUnixSeconds(read_time("append_time"));
  entry.proven_age = std::chrono::milliseconds(upload.value("proven_age_ms", std::int64_t{0}));
  entry.is_removed = upload.contains("removed");
  if (!upload.at("sha256").is_null()) {
    const auto sha256 = parse_sha256(upload.at("sha256").get<std::string>());
    HAUL_TRY(sha256);
    entry.sha256 = *sha256;
  }
  entry.attempt_ordinal.value =
      upload.value("attempt_sequence", upload.value("sequence", std::uint64_t{0}));
  entry.is_replicated = upload.value("replicated", true);
  if (!entry.is_replicated) return {};
  entry.size = upload.at("size");
  entry.committed_offset = upload.at("committed_offset");
  entry.generation = upload.at("generation");
  entry.completion_sequence = upload.at("completion_sequence");
  entry.ordinal.value = upload.at("sequence");
  if (!upload.at("export_key").is_null()) entry.export_key = upload.at("export_key");
  return {};
}

Expected<catalog::RemoveResult> read_removal(const Expected<std::string>& response) {
  catalog::RemoveResult result;
  HAUL_TRY(Client::read_json(response, [&](const Json& removal) -> Expected<> {
    removal.at("kept_export_keys").get_to(result.kept_keys);
    if (removal.contains("max_attempt_sequence"))
      result.max_attempt_sequence = removal.at("max_attempt_sequence").get<std::uint64_t>();
    return {};
  }));
  return result;
}

}  // namespace

class Client::Connection {
 public:
  Connection(std::string address, tls::CredentialsPtr credentials)
      : address_(std::move(address)), credentials_(std::move(credentials)) {
    handle_.set_option(CURLOPT_PROXY, "");
    handle_.set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    handle_.set_option(CURLOPT_LOW_SPEED_LIMIT, 1L);
    handle_.set_option(CURLOPT_LOW_SPEED_TIME, kSilenceTimeoutSeconds);
    handle_.set_option(CURLOPT_BUFFERSIZE, static_cast<long>(512 * kKibibyte));
    handle_.set_option(CURLOPT_WRITEFUNCTION, append_response);
    handle_.set_option(CURLOPT_WRITEDATA, this);
    // configure_tls() replaces libcurl's verification with the fleet's: the CA and the role.
    handle_.set_option(CURLOPT_SSL_VERIFYPEER, 0L);
    handle_.set_option(CURLOPT_SSL_VERIFYHOST, 0L);
    handle_.set_option(CURLOPT_CAINFO, nullptr);
    handle_.set_option(CURLOPT_CAPATH, nullptr);
    handle_.set_option(CURLOPT_SSL_CTX_FUNCTION, configure_tls);
    handle_.set_option(CURLOPT_SSL_CTX_DATA, this);
  }

  void set_user(const std::string& user) {
    const std::string header = fmt::format("{}: {}", kUserHeader, user);
    handle_.set_headers({&header, user.empty() ? 0U : 1U});
  }

  // With `range`, such as "0-99", also returns the start of a response that ends early.
  Expected<std::string> send_request(const char* method, std::string_view path,
                                     const QueryParameters& parameters, const char* range,
                                     const std::string& body = "") {
    handle_.set_option(
        CURLOPT_URL,
        fmt::format("https://{}{}?{}", address_, path, server::format_query(parameters)).c_str());
    handle_.set_option(CURLOPT_POSTFIELDSIZE, static_cast<long>(body.size()));
    handle_.set_option(CURLOPT_POSTFIELDS, body.data());
    if (body.empty()) handle_.set_option(CURLOPT_HTTPGET, 1L);
    handle_.set_option(CURLOPT_CUSTOMREQUEST, method);
    handle_.set_option(CURLOPT_RANGE, range);
    response_.clear();
    const CURLcode code = curl_easy_perform(handle_.get());
    const long status = handle_.get_status();
    const bool has_result = range == nullptr ? status == kHttpOk && code == CURLE_OK
                                             : status == kHttpPartialContent && !response_.empty();
    if (has_result) return std::move(response_);
    if (code != CURLE_OK) return describe_failure(code);
    return make_unexpected(parse_error_response(status, response_));
  }

 private:
  static CURLcode configure_tls(CURL* /*handle*/, void* context, void* connection) {
    static_cast<Connection*>(connection)
        ->credentials_->configure_ssl_context(*static_cast<ssl_ctx_st*>(context),
                                              {tls::Role::kServer});
    return CURLE_OK;
  }

  static std::size_t append_response(char* data, std::size_t /*one*/, std::size_t size,
                                     void* connection) {
    auto& self = *static_cast<Connection*>(connection);
    if (self.response_.size() + size > kMaxResponseSize) return 0;
    self.response_.reserve(std::min(self.handle_.get_announced_size(), kMaxResponseSize));
    self.response_.append(data, size);
    return size;
  }

  [[nodiscard]] tl::unexpected<Error> describe_failure(CURLcode code) const {
    const std::string_view detail = handle_.describe_error(code);
    if (code == CURLE_PEER_FAILED_VERIFICATION) {
      return make_error(ErrorCause::kPermissionDenied,
                        "{} has no valid server certificate from a CA in ca.pem ({})", address_,
                        detail);
    }
    // libcurl reports a TLS alert only as text.
    if (detail.find(" alert ") != std::string_view::npos) {
      return make_error(ErrorCause::kPermissionDenied, "{} refused the operator certificate ({})",
                        address_, detail);
    }
    return make_error(ErrorCause::kUnavailable, "cannot reach the admin API at {}: {}", address_,
                      detail);
  }

  std::string address_;
  tls::CredentialsPtr credentials_;
  std::string response_;
  curl::EasyHandle handle_;
};

Expected<tls::CredentialsPtr> load_credentials(const std::filesystem::path& directory) {
  for (const tls::Role role : {tls::Role::kViewer, tls::Role::kDispatcher}) {
    if (auto credentials = tls::Credentials::load(directory, role)) return credentials;
  }
  return tls::Credentials::load(directory, tls::Role::kOperator);
}

catalog::VersionQuery make_exact_query(const upload::VersionKey& key) {
  return {.filter = {.truck = key.truck, .name = key.name, .upload_id = key.upload_id},
          .allow_partial = true};
}

Client::Client(std::string endpoint, tls::CredentialsPtr credentials,
               std::filesystem::path credentials_directory)
    : endpoint_(std::move(endpoint)),
      credentials_(std::move(credentials)),
      credentials_directory_(std::move(credentials_directory)),
      connection_(std::make_unique<Connection>(endpoint_, credentials_)) {}

Client::~Client() = default;

void Client::reload_credentials() {
  Expected<tls::CredentialFiles> files = tls::read_credential_files(credentials_directory_);
  if (!files || *files == reloaded_files_) return;
  const Expected<tls::CredentialsPtr> credentials = tls::Credentials::parse(*files);
  if (!credentials) return;
  const tls::Identity& identity = (*credentials)->get_identity();
  if (identity.name != get_identity().name || identity.role != get_identity().role) return;
  reloaded_files_ = std::move(*files);
  credentials_ = *credentials;
  connection_ = std::make_unique<Connection>(endpoint_, credentials_);
  connection_->set_user(user_);
}

void Client::set_user(const std::string& user) { connection_->set_user(user_ = user); }

Expected<std::string> Client::send_request(const char* method, std::string_view path,
                                           const QueryParameters& parameters,
                                           const std::string& body) {
  return connection_->send_request(method, path, parameters, nullptr, body);
}

std::vector<Expected<std::string>> Client::send_batch(const char* method, std::string_view path,
                                                      const QueryParameters& parameters,
                                                      std::size_t count) {
  std::vector<Expected<std::string>> responses;
  const Expected<> result =
      read_json(send_request(method, path, parameters), [&](const Json& batch) {
        for (std::size_t index = 0; index < count; ++index) {
          const Json& element = batch.at("results").at(index);
          responses.emplace_back(dump_json(element));
          if (element.contains("cause"))
            responses.back() = make_unexpected(parse_error_response(kHttpOk, *responses.back()));
        }
        return Expected<>();
      });
  if (!result) responses.assign(count, make_unexpected(result.error()));
  return responses;
}

Expected<> Client::read_json(const Expected<std::string>& response, const ResponseReader& read) {
  HAUL_TRY(response);
  try {
    return read(Json::parse(*response));
  } catch (const Json::exception& error) {
    return make_error(ErrorCause::kProtocolViolation, "the server's response is malformed: {}",
                      error.what());
  }
}

Expected<catalog::ListPage> Client::list_uploads(const ListRequest& request) {
  catalog::ListPage page;
  const auto read_page = [&](const Json& response) -> Expected<> {
    for (const Json& upload : response.at("uploads")) {
      HAUL_TRY(read_entry(upload, page.entries.emplace_back()));
    }
    page.missing_servers = response.value("missing_servers", std::vector<std::string>());
    if (response.contains("time")) page.unix_seconds = get_time_field(response, "time");
    const Json& cursor = response.at("next_cursor");
    if (cursor.is_null()) return {};
    return parse_cursor(cursor.get<std::string>()).map([&](auto key) { page.next = key; });
  };
  HAUL_TRY(read_json(send_request("GET", kUploadsPath, to_parameters(request)), read_page));
  return page;
}

Expected<catalog::CatalogEntry> Client::find_version(const catalog::VersionQuery& query) {
  catalog::CatalogEntry entry;
  HAUL_TRY(read_json(send_request("GET", kUploadPath, to_parameters(query)),
                     [&](const Json& upload) { return read_entry(upload, entry); }));
  return entry;
}

Expected<std::string> Client::read_range(const upload::VersionKey& key, server::ByteRange range,
                                         bool is_seal_compared) {
  const ContentRequest request{make_exact_query(key), is_seal_compared};
  auto bytes = connection_->send_request("GET", kContentPath, to_parameters(request),
                                         fmt::format("{}-{}", range.begin, range.end - 1).c_str());
  if (!bytes || bytes->size() <= range.end - range.begin) return bytes;
  return make_error(ErrorCause::kProtocolViolation,
                    "the server returned {} bytes for the range from {} to {}", bytes->size(),
                    range.begin, range.end);
}

Expected<catalog::LockReport> Client::check_locks(const upload::VersionKey& key) {
  catalog::LockReport report{catalog::LockStatus::kUnknown};
  const auto read_report = [&](const Json& response) -> Expected<> {
    const auto& names = catalog::kLockStatusNames;
    if (const auto* name = std::ranges::find(names, response.at("status").get<std::string>());
        name != names.end()) {
      report.status = static_cast<catalog::LockStatus>(name - names.begin());
    }
    response.at("locked_export_keys").get_to(report.locked_keys);
    return {};
  };
  HAUL_TRY(
      read_json(send_request("GET", kLockPath, to_parameters(make_exact_query(key))), read_report));
  return report;
}

Expected<catalog::RemoveResult> Client::remove_versions(const catalog::RemoveQuery& query) {
  return read_removal(send_request("DELETE", kUploadPath, to_parameters(query)));
}

std::vector<Expected<catalog::RemoveResult>> Client::remove_batch(
    std::span<const catalog::RemoveQuery> queries) {
  std::vector<Expected<catalog::RemoveResult>> results;
  std::ranges::transform(send_batch("DELETE", kUploadsPath, to_parameters(queries), queries.size()),
                         std::back_inserter(results), read_removal);
  return results;
}

Expected<> Client::check_readiness() {
  HAUL_TRY(send_request("GET", "/readyz", {}));
  return {};
}

}  // namespace haul::admin
