// Signed requests to one S3 bucket, with path-style addresses, and the causes of their errors.
#pragma once

#include <deque>
#include <set>

#include "server/exporter/io/credential_cache.h"
#include "server/exporter/io/http_client.h"

namespace haul::exporter {

struct S3Request {
  std::string key;  // Below the configured prefix. Empty for a request on the bucket.
  std::map<std::string, std::string> query;
  HttpRequest http;  // Without the URL, the signer and the CA file.
  Sha256Digest body_sha256 = compute_sha256({});
  std::set<long> accepted_statuses;  // No errors either, unless the credentials have expired.
  std::string matched_tag;           // For If-Match, unless empty.
};

class S3Client {
 public:
  S3Client(runtime::EventLoop& loop, S3Config config);

  // A status other than 2xx and 412 (Precondition Failed) is an error.
  void send_request(S3Request request, Callback<HttpResponse> callback);
  // The same for the requests of removals, of which a few run at once. Retention starts thousands,
  // which would take every connection from the exports.
  void send_removal_request(S3Request request, Callback<HttpResponse> callback);
  // Empty, or ends with "/".
  [[nodiscard]] const std::string& get_prefix() const { return config_.prefix; }
  // The Server header of the latest successful response.
  [[nodiscard]] const std::string& get_server_name() const { return server_name_; }

 private:
  void start_removal_requests();
  void send_attempt(S3Request request, Callback<HttpResponse> callback);
  [[nodiscard]] HttpRequest sign_request(S3Request request, const S3Credentials& credentials) const;
  Expected<> check_response(const HttpResponse& response, const S3Request& request,
                            const S3Credentials& credentials);

  S3Config config_;
  CredentialCache credentials_;
  HttpClient http_;
  std::deque<std::pair<S3Request, Callback<HttpResponse>>> waiting_removal_requests_;
  std::size_t running_removal_count_ = 0;
  std::string server_name_;
};

// The start of the keys that requests with the configured `prefix` reach: empty, or ending with
// "/".
std::string normalize_prefix(std::string prefix);

// The text of `name`, a child of the root element; empty if absent.
std::string find_xml_value(Bytes xml, const char* name);
// Empty unless `xml` is well-formed.
std::string find_xml_root_name(Bytes xml);

}  // namespace haul::exporter
