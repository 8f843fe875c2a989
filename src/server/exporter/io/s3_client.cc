#include "server/exporter/io/s3_client.h"

#include <fmt/format.h>

#include <pugixml.hpp>
#include <set>

#include "base/text.h"
#include "server/exporter/core/keys.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxRunningRemovalCount = 128;

constexpr std::size_t kMaxErrorTextLength = 500;

bool is_credential_error(const std::string& code) {
  static const std::set<std::string> kCodes = {"ExpiredToken",          "InvalidAccessKeyId",
                                               "InvalidToken",          "InvalidTokenId",
                                               "SignatureDoesNotMatch", "TokenRefreshRequired"};
  return kCodes.contains(code);
}

// `code` is from "Error responses" in the Amazon S3 API Reference.
ErrorCause classify_error(const HttpResponse& response, const std::string& code,
                          const std::string& method) {
  static const std::map<std::string, ErrorCause> kCauses = {
      {"BadDigest", ErrorCause::kIo},
      {"ConditionalRequestConflict", ErrorCause::kUnavailable},
      {"IncompleteBody", ErrorCause::kIo},
      {"InvalidObjectState", ErrorCause::kFailed},  // It needs a restore from cold storage.
      {"InvalidRange", ErrorCause::kDamaged},
      {"NoSuchKey", ErrorCause::kNotFound},
      {"NoSuchUpload", ErrorCause::kNotFound},
      {"NoSuchVersion", ErrorCause::kNotFound},
      {"OperationAborted", ErrorCause::kUnavailable},
      {"QuotaExceeded", ErrorCause::kNoSpace},  // Ceph
      {"RequestLimitExceeded", ErrorCause::kOverloaded},
      {"RequestTimeout", ErrorCause::kTimeout},
      {"SlowDown", ErrorCause::kOverloaded},
      {"SlowDownRead", ErrorCause::kOverloaded},  // MinIO
      {"SlowDownWrite", ErrorCause::kOverloaded},
      {"Throttling", ErrorCause::kOverloaded},
      {"XAmzContentChecksumMismatch", ErrorCause::kIo},
      {"XAmzContentSHA256Mismatch", ErrorCause::kIo},
      {"XMinioAdminBucketQuotaExceeded", ErrorCause::kNoSpace},
      {"XMinioStorageFull", ErrorCause::kNoSpace}};
  if (const auto cause = kCauses.find(code); cause != kCauses.end()) return cause->second;
  if (response.status == 429) return ErrorCause::kOverloaded;
  // A reverse proxy without a backend. The response to HEAD has no body in any case.
  if (response.status == 404 && code.empty() && method != "HEAD") return ErrorCause::kUnavailable;
  if (response.is_success() || response.is_temporary_failure()) return ErrorCause::kUnavailable;
  return response.status == 403 ? ErrorCause::kPermissionDenied : ErrorCause::kFailed;
}

// What the operator can change after an error. Empty, or starts with "; ".
std::string suggest_correction(const HttpResponse& response, const std::string& code) {
  static const std::map<std::string, std::string_view> kSubjects = {
      {"AccessDenied", "the permissions of the credentials, `bucket` and `prefix`"},
      {"AuthorizationHeaderMalformed", "`region`"},
      {"ExpiredToken", "`session_token`, or the source of the credentials"},
      {"IllegalLocationConstraintException", "`region` and `endpoint`"},
      {"InvalidAccessKeyId", "`access_key_id`"},
      {"InvalidBucketName", "`bucket`"},
      {"InvalidRegion", "`region`"},
      {"InvalidToken", "`session_token`"},
      {"InvalidTokenId", "`session_token`"},
      {"NoSuchBucket", "`bucket` and `endpoint`"},
      {"RequestTimeTooSkewed", "this host's clock"},
      {"SignatureDoesNotMatch", "`secret_access_key` and `region`"}};
  if (const auto subject = kSubjects.find(code); subject != kSubjects.end()) {
    return fmt::format("; check {}", subject->second);
  }
  return response.status / 100 == 3 ? "; check `endpoint` and `region`" : "";
}

// Amazon S3 names these in an error for a bucket of another region. Empty, or starts with " ".
std::string describe_bucket_location(const HttpResponse& response, const std::string& region) {
  std::string actual_region = response.get_header("x-amz-bucket-region");
  if (actual_region.empty()) actual_region = find_xml_value(response.body, "Region");
  const std::string endpoint = find_xml_value(response.body, "Endpoint");
  std::string text;
  if (!actual_region.empty() && actual_region != region)
    text += fmt::format(" (the bucket's region is '{}')", actual_region);
  if (!endpoint.empty()) text += fmt::format(" (the bucket's host is '{}')", endpoint);
  return text;
}

std::string encode_url_value(std::string_view value) { return escape_bytes(value, "-._~"); }

// As libcurl does in the path of an object's URL (RFC 3986 section 5.2.4), but not in a query.
// `prefix` is empty or ends with "/". A ".." that leaves the bucket stays.
std::string remove_dot_segments(std::string_view prefix) {
  std::vector<std::string_view> segments;
  while (!prefix.empty()) {
    const std::string_view segment = prefix.substr(0, prefix.find('/') + 1);
    prefix.remove_prefix(segment.size());
    if (segment == "../" && !segments.empty() && segments.back() != segment) {
      segments.pop_back();
    } else if (segment != "./") {
      segments.push_back(segment);
    }
  }
  return fmt::format("{}", fmt::join(segments, ""));
}

}  // namespace

std::string normalize_prefix(std::string prefix) {
  prefix.erase(0, prefix.find_first_not_of('/'));
  if (!prefix.empty() && !prefix.ends_with('/')) prefix += '/';
  return remove_dot_segments(prefix);
}

std::string find_xml_value(Bytes xml, const char* name) {
  pugi::xml_document document;
  document.load_buffer(xml.data(), xml.size());
  return document.document_element().child_value(name);
}

std::string find_xml_root_name(Bytes xml) {
  pugi::xml_document document;
  return document.load_buffer(xml.data(), xml.size()) ? document.document_element().name() : "";
}

S3Client::S3Client(runtime::EventLoop& loop, S3Config config)
    : config_(std::move(config)), credentials_(loop, config_.credentials), http_(loop) {
  while (config_.endpoint.ends_with('/')) config_.endpoint.pop_back();
  config_.prefix = normalize_prefix(config_.prefix);
}

// RFC 9110 requires the quotes of a tag in If-Match, but Ceph 16 matches only a tag without them.
void S3Client::send_request(S3Request request, Callback<HttpResponse> callback) {
  const std::string& tag = request.matched_tag;
  if (tag.size() <= 2 || !tag.starts_with('"')) {
    return send_attempt(std::move(request), std::move(callback));
  }
  S3Request unquoted = request;
  unquoted.matched_tag = tag.substr(1, tag.size() - 2);
  send_attempt(std::move(request),
               [this, unquoted = std::move(unquoted),
                callback = std::move(callback)](Expected<HttpResponse> response) mutable {
                 if (response && response->status == 412) {
                   return send_attempt(std::move(unquoted), std::move(callback));
                 }
                 unquoted = {};  // Frees the body before the caller reads the next one.
                 callback(std::move(response));
               });
}

void S3Client::send_removal_request(S3Request request, Callback<HttpResponse> callback) {
  waiting_removal_requests_.emplace_back(std::move(request), std::move(callback));
  start_removal_requests();
}

void S3Client::start_removal_requests() {
  while (running_removal_count_ < kMaxRunningRemovalCount && !waiting_removal_requests_.empty()) {
    auto [request, callback] = std::move(waiting_removal_requests_.front());
    waiting_removal_requests_.pop_front();
    ++running_removal_count_;
    send_request(std::move(request), [this, callback = std::move(callback)](
                                         Expected<HttpResponse> response) {
      --running_removal_count_;
      // Each of the others would wait for a timeout of its own.
      if (!response && response.error().cause == ErrorCause::kTimeout) {
        for (const auto& waiting : std::exchange(waiting_removal_requests_, {})) {
          waiting.second(make_error(ErrorCause::kTimeout, "an earlier request has failed: {}",
                                    response.error().message));
        }
      }
      start_removal_requests();
      callback(std::move(response));
    });
  }
}

void S3Client::send_attempt(S3Request request, Callback<HttpResponse> callback) {
  auto finish = [this, method = request.http.method, key = request.key,
                 callback = std::move(callback)](Expected<HttpResponse> response) {
    if (response) return callback(std::move(response));
    callback(make_error(response.error().cause, "S3 {} of '{}{}' in bucket '{}' at {} failed: {}",
                        method, config_.prefix, key, config_.bucket, config_.endpoint,
                        response.error().message));
  };
  credentials_.get_credentials([this, request = std::move(request), finish = std::move(finish)](
                                   const Expected<S3Credentials>& credentials) mutable {
    if (!credentials) return finish(make_unexpected(credentials.error()));
    S3Request summary{.key = request.key,
                      .http = {.method = request.http.method},
                      .accepted_statuses = std::move(request.accepted_statuses)};
    http_.send_request(sign_request(std::move(request), *credentials),
                       [this, summary = std::move(summary), credentials,
                        finish = std::move(finish)](Expected<HttpResponse> response) {
                         const Expected<> result =
                             response ? check_response(*response, summary, *credentials)
                                      : Expected<>();
                         finish(result ? std::move(response) : make_unexpected(result.error()));
                       });
  });
}

HttpRequest S3Client::sign_request(S3Request request, const S3Credentials& credentials) const {
  HttpRequest http = std::move(request.http);
  const std::string path = request.key.empty() ? "" : config_.prefix + request.key;
  http.url = fmt::format("{}/{}/{}", config_.endpoint, encode_url_value(config_.bucket),
                         escape_bytes(path, "-._~/"));
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    http.url +=
        fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_url_value(value));
  }
  if (!request.matched_tag.empty()) http.headers.push_back("If-Match: " + request.matched_tag);
  http.headers.push_back("x-amz-content-sha256: " + to_hex(request.body_sha256));
  if (!credentials.session_token.empty()) {
    http.headers.push_back("x-amz-security-token: " + credentials.session_token);
  }
  http.signer = {config_.region, credentials.access_key_id, credentials.secret_access_key};
  http.ca_file = config_.ca_file;
  return http;
}

Expected<> S3Client::check_response(const HttpResponse& response, const S3Request& request,
                                    const S3Credentials& credentials) {
  if (response.is_success()) server_name_ = response.get_header("server");
  // CompleteMultipartUpload, a POST, can report an error in the body of a 200 response.
  if (response.status == 412 || (response.is_success() && request.http.method != "POST")) return {};
  const std::string code = find_xml_value(response.body, "Code");
  if (response.is_success() && code.empty()) return {};
  const bool may_refresh =
      is_credential_error(code) && credentials_.invalidate_credentials(credentials);
  if (!may_refresh && request.accepted_statuses.contains(response.status)) return {};
  if (request.key.empty() && code == "NoSuchKey") {
    return make_error(
        ErrorCause::kFailed,
        "HTTP {} NoSuchKey for the bucket itself; `endpoint` must not contain a bucket's name",
        response.status);
  }
  const std::string text = code + " " + find_xml_value(response.body, "Message") +
                           describe_bucket_location(response, config_.region);
  return make_error(
      may_refresh ? ErrorCause::kUnavailable : classify_error(response, code, request.http.method),
      "HTTP {} {}{}", response.status, escape_unprintable(text.substr(0, kMaxErrorTextLength)),
      suggest_correction(response, code));
}

}  // namespace haul::exporter
