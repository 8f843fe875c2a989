// S3-compatible storage as the export target, with path-style addresses.
#include <pugixml.hpp>
#include <sstream>

#include "server/exporter/io/http_client.h"
#include "server/exporter/keys.h"

namespace haul::exporter {
namespace {

// The text of `name`, a child of the root element; empty if absent.
std::string find_xml_value(const std::string& xml, const char* name) {
  pugi::xml_document document;
  document.load_buffer(xml.data(), xml.size());
  return document.document_element().child_value(name);
}

std::string encode_url_path(std::string_view path) { return escape_bytes(path, "-._~/"); }
std::string encode_url_value(std::string_view value) { return escape_bytes(value, "-._~"); }

class S3Target final : public Target {
 public:
  S3Target(S3Config config, CancelFlag cancel_flag)
      : config_(std::move(config)), cancel_flag_(std::move(cancel_flag)) {
    while (config_.endpoint.ends_with('/')) config_.endpoint.pop_back();
    config_.prefix.erase(0, config_.prefix.find_first_not_of('/'));
    if (!config_.prefix.empty() && !config_.prefix.ends_with('/')) config_.prefix += '/';
  }

  // libcurl 7.88 signs `query` as given, so it must be canonical: sorted, encoded, with every "=".
  // The signature covers the body's SHA-256, so the server refuses a body that was altered.
  Expected<HttpResponse> send_request(const std::string& key, const std::string& query,
                                      HttpRequest request) const {
    const std::string path = key.empty() ? "" : config_.prefix + key;
    request.url = fmt::format("{}/{}/{}{}{}", config_.endpoint, encode_url_value(config_.bucket),
                              encode_url_path(path), query.empty() ? "" : "?", query);
    request.headers.push_back("x-amz-content-sha256: " + to_hex(compute_sha256(request.body)));
    request.headers.emplace_back("Content-Type: application/octet-stream");
    request.signer = &config_;
    request.ca_file = config_.ca_file;
    request.cancel_flag = cancel_flag_;
    const std::string description =
        fmt::format("S3 {} of '{}' in bucket '{}' at {} failed", request.method, path,
                    config_.bucket, config_.endpoint);
    Expected<HttpResponse> response = send_http_request(request);
    if (!response) {
      return make_error(ErrorCause::kUnavailable, "{}: {}", description, response.error().message);
    }
    // CompleteMultipartUpload can report an error in the body of a 200 response.
    const std::string code = find_xml_value(response->body, "Code");
    if (response->is_success() && code.empty()) return response;
    return make_error(code == "NoSuchKey" ? ErrorCause::kNotFound : ErrorCause::kUnavailable,
                      "{}: HTTP {} {} {}", description, response->status, code,
                      find_xml_value(response->body, "Message"));
  }

  Expected<std::unique_ptr<ObjectWriter>> start_object(const std::string& key,
                                                       std::uint64_t size) override;

  Expected<> read_object(const std::string& key, std::uint64_t offset, std::uint64_t length,
                         const std::function<void(Bytes)>& consumer) override {
    HttpRequest request{.method = "GET", .consumer = [&](Bytes bytes) {
                          bytes = bytes.first(std::min<std::uint64_t>(bytes.size(), length));
                          length -= bytes.size();
                          consumer(bytes);
                        }};
    if (length != kWholeObject) {
      request.headers.push_back(fmt::format("Range: bytes={}-{}", offset, offset + length - 1));
    }
    const Expected<HttpResponse> response = send_request(key, "", std::move(request));
    HAUL_TRY(response);
    if (offset == 0 || response->status == 206) return {};
    return make_error(ErrorCause::kUnavailable, "{} ignored the Range header", config_.endpoint);
  }

  Expected<KeyPage> list_keys(const std::string& directory_key,
                              const std::string& continuation) override {
    const std::string token =
        continuation.empty() ? "" : "continuation-token=" + encode_url_value(continuation) + "&";
    const Expected<HttpResponse> response = send_request(
        "", token + "list-type=2&prefix=" + encode_url_value(config_.prefix + directory_key + "/"),
        {.method = "GET"});
    HAUL_TRY(response);
    pugi::xml_document document;
    document.load_buffer(response->body.data(), response->body.size());
    const pugi::xml_node result = document.child("ListBucketResult");
    if (!result) {
      return make_error(ErrorCause::kUnavailable, "{} sent a listing without ListBucketResult",
                        config_.endpoint);
    }
    KeyPage page;
    for (const pugi::xml_node object : result.children("Contents")) {
      const std::string key = object.child_value("Key");
      if (key.starts_with(config_.prefix) && !key.ends_with('/')) {
        page.keys.push_back(key.substr(config_.prefix.size()));
      }
    }
    if (result.child("IsTruncated").text().as_bool()) {
      page.continuation = result.child_value("NextContinuationToken");
      if (page.continuation.empty()) {
        return make_error(ErrorCause::kUnavailable,
                          "{} sent a truncated listing without NextContinuationToken",
                          config_.endpoint);
      }
    }
    return page;
  }

  [[nodiscard]] bool is_durable_when_visible() const override { return true; }
  Expected<> check_external() override { return {}; }

 private:
  S3Config config_;
  CancelFlag cancel_flag_;
};

// Sends an object of one part with PutObject, and any other as a multipart upload.
class S3Writer final : public ObjectWriter {
 public:
  S3Writer(const S3Target& target, std::string key, std::uint64_t size)
      : target_(target), key_(std::move(key)), size_(size) {}

  Expected<> write_part(Bytes data) override {
    if (data.size() == size_) {
      HAUL_TRY(target_.send_request(key_, "", {.method = "PUT", .body = data}));
      return {};
    }
    if (upload_query_.empty()) {
      const auto response = target_.send_request(key_, "uploads=", {.method = "POST"});
      HAUL_TRY(response);
      upload_query_ = "uploadId=" + encode_url_value(find_xml_value(response->body, "UploadId"));
    }
    const auto response = target_.send_request(
        key_, fmt::format("partNumber={}&{}", etags_.size() + 1, upload_query_),
        {.method = "PUT", .body = data});
    HAUL_TRY(response);
    etags_.push_back(response->etag);
    return {};
  }

  Expected<> finish() override {
    if (upload_query_.empty()) return {};
    pugi::xml_document document;
    pugi::xml_node root = document.append_child("CompleteMultipartUpload");
    for (std::size_t index = 0; index < etags_.size(); ++index) {
      pugi::xml_node part = root.append_child("Part");
      part.append_child("PartNumber").text() = index + 1;
      part.append_child("ETag").text() = etags_[index].c_str();
    }
    std::ostringstream body;
    document.save(body, "", pugi::format_raw);
    HAUL_TRY(target_.send_request(key_, upload_query_,
                                  {.method = "POST", .body = to_bytes(body.view())}));
    return {};
  }

  void abort() override {
    if (!upload_query_.empty()) target_.send_request(key_, upload_query_, {.method = "DELETE"});
  }

 private:
  const S3Target& target_;
  std::string key_;
  std::uint64_t size_;
  std::string upload_query_;
  std::vector<std::string> etags_;
};

Expected<std::unique_ptr<ObjectWriter>> S3Target::start_object(const std::string& key,
                                                               std::uint64_t size) {
  return std::make_unique<S3Writer>(*this, key, size);
}

}  // namespace

std::shared_ptr<Target> make_s3_target(const S3Config& config, CancelFlag cancel_flag) {
  return std::make_shared<S3Target>(config, std::move(cancel_flag));
}

}  // namespace haul::exporter
