#include "server/exporter/io/s3_target.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <pugixml.hpp>
#include <sstream>

#include "server/exporter/io/progress_relay.h"
#include "server/exporter/io/s3_batches.h"
#include "server/exporter/io/s3_client.h"
#include "server/exporter/io/s3_deletion.h"
#include "server/exporter/io/s3_locks.h"
#include "server/exporter/io/s3_uploads.h"

namespace haul::exporter {
namespace {

// A server may assemble the parts for minutes, without sending a byte.
constexpr Duration kCompletionTimeout = 30min;
constexpr const char* kChecksumHeader = "x-amz-checksum-sha256";

std::string encode_checksum(const Sha256Digest& digest) {
  return absl::Base64Escape(std::string(to_string_view(digest)));
}

tl::unexpected<Error> make_response_error(const std::string& key, std::string_view field) {
  return make_error(ErrorCause::kUnavailable, "the S3 response for '{}' has no valid {}", key,
                    field);
}

void set_body(S3Request& request, Payload payload, const std::string& content_type) {
  request.http.headers.push_back("Content-Type: " + content_type);
  request.http.body = std::move(payload.chunks);
  request.http.preemption = std::move(payload.preemption);
  request.body_sha256 = payload.sha256;
}

// A bucket with Object Lock refuses a PUT without a checksum header.
S3Request make_put_request(const ObjectHeader& header, Payload payload) {
  S3Request request{.key = header.key, .http = {.method = "PUT", .is_urgent = header.is_urgent}};
  request.http.headers.push_back(
      fmt::format("{}: {}", kChecksumHeader, encode_checksum(payload.sha256)));
  set_body(request, std::move(payload), header.content_type);
  return request;
}

void add_metadata(S3Request& request, const ObjectHeader& header) {
  for (const auto& [name, value] : header.metadata) {
    request.http.headers.push_back(fmt::format("x-amz-meta-{}: {}", name, value));
  }
}

void add_condition(S3Request& request, const ObjectHeader& header) {
  if (header.replaced_tag.empty()) request.http.headers.emplace_back("If-None-Match: *");
  request.matched_tag = header.replaced_tag;
}

Expected<WriteReceipt> parse_put_response(const HttpResponse& response, const std::string& key,
                                          const Sha256Digest& sha256) {
  const std::string tag = response.get_header("etag");
  if (!response.is_success() || tag.empty()) return make_response_error(key, "ETag");
  return WriteReceipt{tag, response.get_header(kChecksumHeader) == encode_checksum(sha256)};
}

Payload encode_part_list(const std::vector<UploadedPart>& parts) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("CompleteMultipartUpload");
  for (std::size_t index = 0; index < parts.size(); ++index) {
    pugi::xml_node part = root.append_child("Part");
    part.append_child("PartNumber").text() = index + 1;
    part.append_child("ETag").text() = parts[index].receipt.tag.c_str();
    if (parts[index].receipt.is_verified) {
      part.append_child("ChecksumSHA256").text() = encode_checksum(parts[index].sha256).c_str();
    }
  }
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return Payload::create({text.view().begin(), text.view().end()});
}

// The checksum of a multipart object is the SHA-256 of its parts' digests, followed by "-COUNT".
Expected<WriteResult> parse_completion(const HttpResponse& response, const std::string& key,
                                       const std::vector<UploadedPart>& parts) {
  if (!response.is_success()) return WriteResult();
  const std::string tag = find_xml_value(response.body, "ETag");
  if (tag.empty()) return make_response_error(key, "ETag");
  Sha256State composite;
  for (const UploadedPart& part : parts) composite.update(part.sha256);
  const std::string checksum = find_xml_value(response.body, "ChecksumSHA256");
  return WriteReceipt{
      tag, checksum.substr(0, checksum.find('-')) == encode_checksum(composite.compute_digest())};
}

// See HeadObject in the Amazon S3 API Reference.
bool is_in_cold_storage(const HttpResponse& response) {
  const std::string storage_class = response.get_header("x-amz-storage-class");
  return (storage_class == "GLACIER" || storage_class == "DEEP_ARCHIVE" ||
          !response.get_header("x-amz-archive-status").empty()) &&
         !response.get_header("x-amz-restore").starts_with(R"(ongoing-request="false")");
}

Expected<ObjectInfo> parse_object_info(const HttpResponse& response, const std::string& key) {
  ObjectInfo info{.tag = response.get_header("etag")};
  if (!response.is_success() || info.tag.empty()) return make_response_error(key, "ETag");
  const std::string header = response.status == 206 ? "content-range" : "content-length";
  const std::string value = response.get_header(header);
  if (!absl::SimpleAtoi(value.substr(value.rfind('/') + 1), &info.size)) {
    return make_response_error(key, header);
  }
  info.is_cold = is_in_cold_storage(response);
  return info;
}

Expected<ObjectRange> parse_range(HttpResponse response, const std::string& key,
                                  std::uint64_t offset, std::size_t length) {
  const Expected<ObjectInfo> info = parse_object_info(response, key);
  HAUL_TRY(info);
  if (offset >= info->size) {
    return make_error(ErrorCause::kDamaged, "object '{}' has no byte at offset {}", key, offset);
  }
  length = std::min(length, info->size - offset);
  // RFC 9110 section 14.2: a server may ignore the range and send the whole object.
  const bool is_partial = response.status == 206;
  const std::uint64_t skipped_size = is_partial ? 0 : offset;
  if (response.body.size() < skipped_size + length ||
      (is_partial &&
       !response.get_header("content-range").starts_with(fmt::format("bytes {}-", offset)))) {
    return make_response_error(key, "range");
  }
  return ObjectRange{*info,
                     SharedBytes::take(std::move(response.body)).slice(skipped_size, length)};
}

Expected<KeyPage> parse_listing(const HttpResponse& response, const std::string& bucket_prefix,
                                const std::string& prefix, const std::string& after) {
  pugi::xml_document document;
  const bool is_well_formed = document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node result = document.child("ListBucketResult");
  if (!is_well_formed || !result) return make_response_error(prefix, "ListBucketResult");
  KeyPage page{.is_truncated = result.child("IsTruncated").text().as_bool()};
  const bool needs_order = prefix.find(".haul/") != std::string::npos;
  for (const pugi::xml_node object : result.children("Contents")) {
    const std::string key = object.child_value("Key");
    // SeaweedFS lists the `start-after` key of a versioned bucket.
    if (!after.empty() && key == bucket_prefix + after && (page.keys.empty() || !needs_order)) {
      page = {.is_truncated = page.is_truncated};
      continue;
    }
    if (!key.starts_with(bucket_prefix + prefix) ||
        (needs_order && key <= bucket_prefix + (page.keys.empty() ? after : page.keys.back()))) {
      return make_response_error(prefix, "order of keys");
    }
    page.keys.push_back(key.substr(bucket_prefix.size()));
    page.infos.push_back({object.child("Size").text().as_ullong(), object.child_value("ETag")});
  }
  return page;
}

class S3Target final : public Target {
 public:
  S3Target(runtime::EventLoop& loop, const S3Config& config) : loop_(loop), client_(loop, config) {}

  void put_object(ObjectHeader header, Payload payload, Callback<WriteResult> callback) override {
    const Sha256Digest sha256 = payload.sha256;
    S3Request request = make_put_request(header, std::move(payload));
    add_metadata(request, header);
    add_condition(request, header);
    send_request(
        std::move(request), std::move(callback),
        [this, key = header.key, sha256](const HttpResponse& response) -> Expected<WriteResult> {
          if (!response.is_success()) return WriteResult();
          locks_.note_write(response);
          batches_.note_write(response);
          return parse_put_response(response, key, sha256);
        });
  }

  void start_multipart(ObjectHeader header, Callback<std::string> callback) override {
    S3Request request{header.key,
                      {{"uploads", ""}},
                      {.method = "POST", .headers = {"x-amz-checksum-algorithm: SHA256"}}};
    set_body(request, Payload::create({}), header.content_type);
    add_metadata(request, header);
    send_request(std::move(request), std::move(callback),
                 [key = header.key](const HttpResponse& response) -> Expected<std::string> {
                   std::string id = find_xml_value(response.body, "UploadId");
                   if (id.empty()) return make_response_error(key, "UploadId");
                   return id;
                 });
  }

  void put_part(MultipartUpload upload, std::size_t part_index, Payload payload,
                Callback<WriteReceipt> callback) override {
    const Sha256Digest sha256 = payload.sha256;
    S3Request request = make_put_request(upload.header, std::move(payload));
    request.query = {{"partNumber", std::to_string(part_index + 1)}, {"uploadId", upload.id}};
    send_request(std::move(request), std::move(callback),
                 [key = upload.header.key, sha256](const HttpResponse& response) {
                   return parse_put_response(response, key, sha256);
                 });
  }

  void complete_multipart(MultipartUpload upload, std::vector<UploadedPart> parts,
                          Callback<WriteResult> callback) override {
    S3Request request{upload.header.key,
                      {{"uploadId", upload.id}},
                      {.method = "POST", .stall_timeout = kCompletionTimeout}};
    set_body(request, encode_part_list(parts), "application/xml");
    add_condition(request, upload.header);
    send_request(std::move(request), std::move(callback),
                 [key = upload.header.key, parts = std::move(parts)](const HttpResponse& response) {
                   return parse_completion(response, key, parts);
                 });
  }

  void abort_multipart(MultipartUpload upload, Callback<> callback) override {
    send_request({upload.header.key, {{"uploadId", upload.id}}, {.method = "DELETE"}},
                 std::move(callback), [](const HttpResponse&) { return Expected<>(); });
  }

  [[nodiscard]] bool may_share_parts() const override {
    return !has_atomic_completion(client_.get_server_name());
  }

  void list_uploads(const std::string& key,
                    const Callback<std::vector<std::string>>& callback) override {
    send_request(make_upload_listing(client_, key), callback,
                 [full_key = client_.get_prefix() + key](const HttpResponse& response) {
                   return parse_upload_ids(response, full_key);
                 });
  }

  void head_object(std::string key, Callback<ObjectInfo> callback) override {
    client_.send_request(
        {.key = key, .http = {.method = "HEAD"}},
        [this, key, callback = std::move(callback)](const Expected<HttpResponse>& response) {
          if (response) return callback(parse_object_info(*response, key));
          if (response.error().is_temporary()) return callback(make_unexpected(response.error()));
          // Only a body tells a missing key from a missing bucket, or names an expired token.
          get_object(key, 0, 1, [callback](const Expected<ObjectRange>& range) {
            callback(range.map(&ObjectRange::info));
          });
        });
  }

  void get_observed_object(std::string key, std::uint64_t offset, std::size_t length,
                           const ProgressObserver& observer,
                           Callback<ObjectRange> callback) override {
    HttpRequest request{.method = "GET",
                        .headers = {fmt::format("Range: bytes={}-{}", offset, offset + length - 1)},
                        .expected_response_size = length,
                        .observer = relay_progress(loop_, observer, callback)};
    send_request({.key = key, .http = std::move(request)}, std::move(callback),
                 [key, offset, length](HttpResponse response) {
                   return parse_range(std::move(response), key, offset, length);
                 });
  }

  void delete_object(std::string key, Callback<> callback) override {
    delete_all_versions(client_, key, callback);
  }

  void delete_small_object(std::string key, Callback<> callback) override {
    batches_.delete_small_object(std::move(key), std::move(callback));
  }

  void list_rare_objects(std::string prefix, Callback<KeyPage> callback) override {
    batches_.list_rare_objects(std::move(prefix), std::move(callback));
  }

  [[nodiscard]] bool may_have_locks() const override { return true; }

  void check_lock(const std::string& key, const Callback<catalog::LockStatus>& callback) override {
    locks_.check_lock(key, callback);
  }

  void list_objects(std::string prefix, std::string after, Callback<KeyPage> callback) override {
    list_page(prefix, after, "", /*is_single_key=*/false, callback);
  }

  void list_first_object(std::string prefix, std::string after,
                         Callback<KeyPage> callback) override {
    list_page(prefix, after, "", /*is_single_key=*/true, callback);
  }

  void check_external(Callback<> callback) override {
    loop_.post([token = std::weak_ptr(lifetime_token_), callback = std::move(callback)] {
      if (!token.expired()) callback({});
    });
  }

  [[nodiscard]] bool has_reliable_tags() const override { return true; }

 private:
  template <typename Value, typename Parser>
  void send_request(S3Request&& request, Callback<Value> callback, Parser parser) {
    client_.send_request(
        std::move(request),
        [callback = std::move(callback), parser = std::move(parser)](
            Expected<HttpResponse> response) { callback(std::move(response).and_then(parser)); });
  }

  // S3 may send a truncated page without keys, when it has passed many delete markers.
  void list_page(const std::string& prefix, const std::string& after, const std::string& token,
                 bool is_single_key, const Callback<KeyPage>& callback) {
    S3Request request{.query = {{"list-type", "2"}, {"prefix", client_.get_prefix() + prefix}},
                      .http = {.method = "GET"}};
    if (!after.empty()) request.query["start-after"] = client_.get_prefix() + after;
    if (is_single_key) request.query.emplace("max-keys", "1");
    if (!token.empty()) request.query["continuation-token"] = token;
    client_.send_request(std::move(request), [=, this](const Expected<HttpResponse>& response) {
      if (!response) return callback(make_unexpected(response.error()));
      Expected<KeyPage> page = parse_listing(*response, client_.get_prefix(), prefix, after);
      if (!page || !page->is_truncated || !page->keys.empty()) return callback(std::move(page));
      const std::string next_token = find_xml_value(response->body, "NextContinuationToken");
      if (next_token.empty() || next_token == token) {
        return callback(make_response_error(prefix, "NextContinuationToken"));
      }
      list_page(prefix, after, next_token, /*is_single_key=*/false, callback);
    });
  }

  runtime::EventLoop& loop_;
  S3Client client_;
  S3LockReader locks_{client_};
  S3Batches batches_{loop_, client_, std::bind_front(&S3Target::list_objects, this)};
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace

std::unique_ptr<Target> make_s3_target(runtime::EventLoop& loop, const S3Config& config) {
  return std::make_unique<S3Target>(loop, config);
}

}  // namespace haul::exporter
