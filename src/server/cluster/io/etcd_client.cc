#include "server/cluster/io/etcd_client.h"

#include <absl/strings/escaping.h>
#include <curl/curl.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"

namespace haul::cluster_runtime {
namespace {

using Json = nlohmann::json;

constexpr long kConnectTimeoutMilliseconds = 1000;
constexpr long kRequestTimeoutMilliseconds = 2000;
constexpr std::size_t kMaxResponseSize = 16 * kMebibyte;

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

}  // namespace

class EtcdClient::Connection {
 public:
  explicit Connection(EtcdConfig config) : config_(std::move(config)) {
    HAUL_CHECK(handle_ && !config_.endpoints.empty());
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_PROTOCOLS_STR, "http,https");
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMilliseconds);
    set_option(CURLOPT_TIMEOUT_MS, kRequestTimeoutMilliseconds);
    set_option(CURLOPT_WRITEFUNCTION, append_response);
    set_path_option(CURLOPT_CAINFO, config_.authority_file);
    set_path_option(CURLOPT_SSLCERT, config_.certificate_file);
    set_path_option(CURLOPT_SSLKEY, config_.key_file);
  }

  // Returns convert(response) from the first endpoint that answers.
  template <typename Converter>
  auto call_method(std::string_view path, const Json& request, Converter convert)
      -> Expected<decltype(convert(request))> {
    const std::string body = request.dump();
    std::string failure;
    for (std::size_t attempt = 0; attempt < config_.endpoints.size(); ++attempt) {
      const std::string& endpoint = config_.endpoints[endpoint_index_];
      try {
        const Expected<std::string> response =
            post_body(fmt::format("{}/v3/{}", endpoint, path), body);
        if (response) return convert(Json::parse(*response));
        failure = fmt::format("{}: {}", endpoint, response.error().message);
      } catch (const std::exception& error) {
        failure = fmt::format("{}: unexpected response: {}", endpoint, error.what());
      }
      endpoint_index_ = (endpoint_index_ + 1) % config_.endpoints.size();
    }
    return make_error(ErrorCause::kUnavailable, "etcd request {} failed at {}", path, failure);
  }

 private:
  template <typename Value>
  void set_option(CURLoption option, Value value) {
    curl_easy_setopt(handle_.get(), option, value);
  }

  void set_path_option(CURLoption option, const std::string& path) {
    if (!path.empty()) set_option(option, path.c_str());
  }

  Expected<std::string> post_body(const std::string& url, const std::string& body) {
    std::string response;
    set_option(CURLOPT_URL, url.c_str());
    set_option(CURLOPT_POSTFIELDS, body.c_str());
    set_option(CURLOPT_WRITEDATA, &response);
    const CURLcode result = curl_easy_perform(handle_.get());
    if (result != CURLE_OK)
      return make_error(ErrorCause::kUnavailable, "{}", curl_easy_strerror(result));
    long status = 0;
    curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
    if (status == 200) return response;
    return make_error(ErrorCause::kUnavailable, "HTTP status {}: {:?}", status,
                      response.substr(0, 200));
  }

  EtcdConfig config_;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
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
