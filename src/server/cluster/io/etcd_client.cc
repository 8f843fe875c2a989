#include "server/cluster/io/etcd_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "os/curl/easy_handle.h"

namespace haul::cluster_runtime {
namespace {

using Json = nlohmann::json;

constexpr long kConnectTimeoutMilliseconds = 1000;
constexpr long kRequestTimeoutMilliseconds = 2000;
constexpr std::size_t kMaxResponseSize = 16 * kMebibyte;
constexpr std::size_t kMaxPasswordFileSize = 4 * kKibibyte;

std::size_t append_response(char* data, std::size_t /*item_size*/, std::size_t size, void* output) {
  auto& response = *static_cast<std::string*>(output);
  if (response.size() + size > kMaxResponseSize) return 0;
  response.append(data, size);
  return size;
}

// The gateway writes 64-bit integers as strings, and omits every field that is zero or empty.
std::int64_t get_integer(const Json& object, const char* key) {
  return std::stoll(object.value(key, "0"));
}

std::string get_bytes(const Json& object, const char* key) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(key, ""), &bytes)) {
    throw std::invalid_argument(fmt::format("field {} is not base64", key));
  }
  return bytes;
}

// Classifies a response by its HTTP status and by the error texts of etcd's rpctypes package.
Error classify_failure(long status, const std::string& body) {
  const auto has_text = [&](const char* text) { return absl::StrContains(body, text); };
  const Json object = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  const std::string detail =
      (object.contains("message") ? object["message"].get<std::string>() : body).substr(0, 200);
  if (has_text("database space exceeded")) {
    return {ErrorCause::kNoSpace,
            "etcd has raised its NOSPACE alarm; compact and defragment it, then run `etcdctl alarm "
            "disarm`"};
  }
  if (status == 404 && !object.is_object()) {
    return {ErrorCause::kInvalidArgument,
            "the v3 JSON gateway is disabled, or this is not etcd's client URL; set "
            "enable-grpc-gateway to true"};
  }
  if (has_text("CommonName of client")) {
    return {ErrorCause::kPermissionDenied,
            "with authentication on, etcd's gateway needs a client certificate without a common "
            "name, and a user with a password"};
  }
  if (has_text("user name is empty")) {
    return {ErrorCause::kPermissionDenied,
            "etcd's authentication is on; set etcd_user and etcd_password_file, or --etcd-user and "
            "--etcd-password-file"};
  }
  const bool is_refused = status == 401 || status == 403 || has_text("authentication failed") ||
                          has_text("revision of auth store is old");
  return {is_refused ? ErrorCause::kPermissionDenied : ErrorCause::kUnavailable,
          fmt::format("HTTP status {}: {:?}", status, detail)};
}

Expected<std::string> read_password(const std::string& path) {
  const auto content = read_file(path, kMaxPasswordFileSize);
  if (!content) {
    return make_error(ErrorCause::kInvalidArgument, "an etcd user needs a password file: {}",
                      content.error().message);
  }
  return std::string(absl::StripAsciiWhitespace(absl::StripPrefix(*content, "\xEF\xBB\xBF")));
}

}  // namespace

class EtcdClient::Connection {
 public:
  explicit Connection(EtcdConfig config) : config_(std::move(config)) {
    HAUL_CHECK(!config_.endpoints.empty());
    for (std::string& endpoint : config_.endpoints) {
      while (endpoint.ends_with('/')) endpoint.pop_back();
    }
    handle_.set_option(CURLOPT_PROXY, "");
    handle_.set_option(CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMilliseconds);
    handle_.set_option(CURLOPT_TIMEOUT_MS, kRequestTimeoutMilliseconds);
    handle_.set_option(CURLOPT_WRITEFUNCTION, append_response);
    handle_.set_authority_file(config_.authority_file);
    set_path_option(CURLOPT_SSLCERT, config_.certificate_file);
    set_path_option(CURLOPT_SSLKEY, config_.key_file);
  }

  // Returns convert(response) from the first endpoint that answers.
  template <typename Converter>
  auto call_method(std::string_view path, const Json& request, Converter convert)
      -> Expected<decltype(convert(request))> {
    const std::string body = request.dump();
    std::optional<Error> failure;
    // A specific cause at one endpoint is worth more than another endpoint's silence.
    const auto record_failure = [&](const std::string& endpoint, const Error& error) {
      if (failure && failure->cause != ErrorCause::kUnavailable) return;
      failure = {error.cause,
                 fmt::format("etcd request {} failed at {}: {}", path, endpoint, error.message)};
    };
    for (std::size_t attempt = 0; attempt < config_.endpoints.size(); ++attempt) {
      const std::string& endpoint = config_.endpoints[endpoint_index_];
      try {
        const Expected<std::string> response = post_authenticated(endpoint, path, body);
        if (response) return convert(Json::parse(*response));
        record_failure(endpoint, response.error());
      } catch (const std::exception& error) {
        record_failure(endpoint, {ErrorCause::kUnavailable,
                                  fmt::format("unexpected response: {}", error.what())});
      }
      endpoint_index_ = (endpoint_index_ + 1) % config_.endpoints.size();
    }
    return make_unexpected(*failure);
  }

 private:
  void set_path_option(CURLoption option, const std::string& path) {
    if (!path.empty()) handle_.set_option(option, path.c_str());
  }

  // Authenticates only when refused, so it works before and after `etcdctl auth enable`, and when a
  // token has expired.
  Expected<std::string> post_authenticated(const std::string& endpoint, std::string_view path,
                                           const std::string& body) {
    Expected<std::string> response = post_body(endpoint, path, body);
    if (response || response.error().cause != ErrorCause::kPermissionDenied) return response;
    const bool had_token = handle_.has_headers();
    handle_.set_headers({});
    if (had_token) return post_authenticated(endpoint, path, body);
    if (config_.user.empty()) return response;
    const Expected<std::string> password = read_password(config_.password_file);
    HAUL_TRY(password);
    response = post_body(endpoint, "auth/authenticate",
                         Json{{"name", config_.user}, {"password", *password}}.dump());
    HAUL_TRY(response);
    const std::string header =
        "Authorization: " + Json::parse(*response).at("token").get<std::string>();
    handle_.set_headers({&header, 1});
    return post_body(endpoint, path, body);
  }

  Expected<std::string> post_body(const std::string& endpoint, std::string_view path,
                                  const std::string& body) {
    std::string response;
    handle_.set_option(CURLOPT_URL, fmt::format("{}/v3/{}", endpoint, path).c_str());
    handle_.set_option(CURLOPT_POSTFIELDS, body.c_str());
    handle_.set_option(CURLOPT_WRITEDATA, &response);
    const CURLcode result = curl_easy_perform(handle_.get());
    if (result != CURLE_OK)
      return make_error(ErrorCause::kUnavailable, "{}", handle_.describe_error(result));
    const long status = handle_.get_status();
    if (status == 200) return response;
    return make_unexpected(classify_failure(status, response));
  }

  EtcdConfig config_;
  curl::EasyHandle handle_;
  std::size_t endpoint_index_ = 0;
};

EtcdClient::EtcdClient(EtcdConfig config)
    : key_prefix_(config.key_prefix + '/'),
      connection_(std::make_shared<Connection>(std::move(config))) {}

std::string EtcdClient::encode_key(const std::string& key) const {
  return absl::Base64Escape(key_prefix_ + key);
}

Expected<std::vector<EtcdEntry>> EtcdClient::read_entries(const std::string& prefix) {
  return connection_->call_method(
      "kv/range", {{"key", encode_key(prefix)}, {"range_end", encode_key(prefix + '\xff')}},
      [&](const Json& response) {
        std::vector<EtcdEntry> entries;
        for (const Json& entry : response.value("kvs", Json::array())) {
          entries.push_back({get_bytes(entry, "key").substr(key_prefix_.size()),
                             get_bytes(entry, "value"), get_integer(entry, "mod_revision"),
                             get_integer(entry, "create_revision")});
        }
        return entries;
      });
}

Expected<std::int64_t> EtcdClient::read_revision(const std::string& key) {
  return connection_->call_method(
      "kv/range", {{"key", encode_key(key)}, {"keys_only", true}}, [](const Json& response) {
        return response.contains("kvs") ? get_integer(response["kvs"].at(0), "mod_revision") : 0;
      });
}

Expected<> EtcdClient::write_entry(const std::string& key, const std::string& value,
                                   LeaseId lease) {
  const Json request{{"key", encode_key(key)},
                     {"value", absl::Base64Escape(value)},
                     {"lease", std::to_string(lease)}};
  HAUL_TRY(connection_->call_method("kv/put", request,
                                    [](const Json& response) { return response.at("header"); }));
  return {};
}

Expected<bool> EtcdClient::replace_entry(const std::string& key, const std::string& value,
                                         std::int64_t revision) {
  const Json comparison{{"key", encode_key(key)},
                        {"target", "MOD"},
                        {"result", "EQUAL"},
                        {"mod_revision", std::to_string(revision)}};
  const Json put{{"request_put", {{"key", encode_key(key)}, {"value", absl::Base64Escape(value)}}}};
  return connection_->call_method(
      "kv/txn", {{"compare", Json::array({comparison})}, {"success", Json::array({put})}},
      [](const Json& response) { return response.value("succeeded", false); });
}

Expected<EtcdClient::LeaseId> EtcdClient::grant_lease(Duration lifetime) {
  return connection_->call_method(
      "lease/grant", {{"TTL", std::chrono::ceil<std::chrono::seconds>(lifetime).count()}},
      [](const Json& response) -> LeaseId {
        return std::stoll(response.at("ID").get<std::string>());
      });
}

Expected<bool> EtcdClient::renew_lease(LeaseId lease) {
  return connection_->call_method(
      "lease/keepalive", {{"ID", std::to_string(lease)}},
      [](const Json& response) { return get_integer(response.at("result"), "TTL") > 0; });
}

}  // namespace haul::cluster_runtime
