#include "server/exporter/io/s3_deletion.h"

#include <deque>
#include <pugixml.hpp>

namespace haul::exporter {
namespace {

class ObjectDeletion : public std::enable_shared_from_this<ObjectDeletion> {
 public:
  ObjectDeletion(S3Client& client, std::string key, Callback<> callback)
      : client_(client), key_(std::move(key)), callback_(std::move(callback)) {}

  // In a versioned bucket this only adds a delete marker. Not every server reports that while
  // versioning is suspended, so the versions are listed in any case.
  void delete_current_version() {
    client_.send_request({.key = key_, .http = {.method = "DELETE"}},
                         [this, self = shared_from_this()](const Expected<HttpResponse>& response) {
                           if (!response && response.error().cause != ErrorCause::kNotFound) {
                             return callback_(make_unexpected(response.error()));
                           }
                           is_versioned_ = response && reports_versioning(*response);
                           list_versions();
                         });
  }

 private:
  static bool reports_versioning(const HttpResponse& response) {
    return response.get_header("x-amz-delete-marker") == "true" ||
           !response.get_header("x-amz-version-id").empty();
  }

  // The key sorts before all others that start with it, so its versions begin the first page.
  void list_versions() {
    client_.send_request({.query = {{"prefix", client_.get_prefix() + key_}, {"versions", ""}},
                          .http = {.method = "GET"}},
                         [this, self = shared_from_this()](const Expected<HttpResponse>& response) {
                           handle_versions(response);
                         });
  }

  // A bucket without versioning needs neither the permission nor the operation.
  void handle_versions(const Expected<HttpResponse>& response) {
    const Expected<> result =
        response.and_then([this](const HttpResponse& page) { return parse_versions(page); });
    if (result) return delete_next_version();
    // A server may also ignore the parameter, and list the current objects.
    const bool is_unsupported = response ? !find_xml_value(response->body, "IsTruncated").empty()
                                         : !result.error().is_temporary();
    callback_(is_unsupported && !is_versioned_ ? Expected<>() : result);
  }

  // Puts the delete markers last, so that a locked version does not become current again.
  Expected<> parse_versions(const HttpResponse& response) {
    pugi::xml_document document;
    const bool is_well_formed = document.load_buffer(response.body.data(), response.body.size());
    const pugi::xml_node result = document.child("ListVersionsResult");
    if (!is_well_formed || !result) {
      return make_error(ErrorCause::kUnavailable,
                        "the S3 response for '{}' has no valid ListVersionsResult", key_);
    }
    for (const char* element : {"Version", "DeleteMarker"}) {
      for (const pugi::xml_node version : result.children(element)) {
        if (version.child_value("Key") != client_.get_prefix() + key_) continue;
        version_ids_.emplace_back(version.child_value("VersionId"));
      }
    }
    may_have_more_versions_ = !version_ids_.empty() && result.child("IsTruncated").text().as_bool();
    return {};
  }

  void delete_next_version() {
    if (version_ids_.empty()) return may_have_more_versions_ ? list_versions() : callback_({});
    client_.send_request({key_, {{"versionId", version_ids_.front()}}, {.method = "DELETE"}},
                         [this, self = shared_from_this()](const Expected<HttpResponse>& response) {
                           version_ids_.pop_front();
                           if (response || response.error().cause == ErrorCause::kNotFound) {
                             return delete_next_version();
                           }
                           // For a locked version, Amazon S3 answers 403 and MinIO 400.
                           Error error = response.error();
                           if (!error.is_temporary()) error.cause = ErrorCause::kPermissionDenied;
                           callback_(make_unexpected(std::move(error)));
                         });
  }

  S3Client& client_;
  std::string key_;
  Callback<> callback_;
  std::deque<std::string> version_ids_;
  bool is_versioned_ = false;
  bool may_have_more_versions_ = false;
};

// Aborts one multipart upload of `key` at a time. A killed server leaves their parts behind.
void abort_uploads(S3Client& client, const std::string& key, const Callback<>& callback) {
  const auto handle_list = [&client, key, callback](const Expected<HttpResponse>& response) {
    if (!response) return callback(make_unexpected(response.error()));
    pugi::xml_document document;
    const bool is_well_formed = document.load_buffer(response->body.data(), response->body.size());
    const pugi::xml_node result = document.child("ListMultipartUploadsResult");
    if (!is_well_formed || !result) {
      return callback(make_error(ErrorCause::kUnavailable,
                                 "the S3 response for '{}' has no valid ListMultipartUploadsResult",
                                 key));
    }
    const pugi::xml_node upload = result.child("Upload");
    if (upload.child_value("Key") != client.get_prefix() + key) return callback({});
    client.send_request({key, {{"uploadId", upload.child_value("UploadId")}}, {.method = "DELETE"}},
                        [&client, key, callback](const Expected<HttpResponse>& aborted) {
                          if (aborted) return abort_uploads(client, key, callback);
                          // After kNotFound it may have been completed, so the whole deletion must
                          // be repeated.
                          Error error = aborted.error();
                          if (error.cause == ErrorCause::kNotFound)
                            error.cause = ErrorCause::kUnavailable;
                          callback(make_unexpected(std::move(error)));
                        });
  };
  client.send_request({.query = {{"prefix", client.get_prefix() + key}, {"uploads", ""}},
                       .http = {.method = "GET"}},
                      handle_list);
}

}  // namespace

void delete_all_versions(S3Client& client, const std::string& key, const Callback<>& callback) {
  const auto delete_parts = [&client, key, callback](const Expected<>& result) {
    result ? abort_uploads(client, key, callback) : callback(result);
  };
  std::make_shared<ObjectDeletion>(client, key, delete_parts)->delete_current_version();
}

}  // namespace haul::exporter
