#include "server/exporter/io/s3_deletion.h"

#include <deque>

#include "server/exporter/io/s3_uploads.h"
#include "server/exporter/io/s3_versions.h"

namespace haul::exporter {
namespace {

class ObjectDeletion : public std::enable_shared_from_this<ObjectDeletion> {
 public:
  ObjectDeletion(S3Client& client, std::string key, Callback<> callback)
      : client_(client), key_(std::move(key)), callback_(std::move(callback)) {}

  // In a versioned bucket, a DELETE without a version id would hide a locked object behind a
  // marker.
  void inspect_object() {
    client_.send_removal_request(
        make_version_probe(key_),
        [this, self = shared_from_this()](const Expected<HttpResponse>& response) {
          if (!response && response.error().is_temporary()) {
            return callback_(make_unexpected(response.error()));
          }
          needs_list_ = !response || reports_versioning(*response);
          const std::string id = response ? response->get_header("x-amz-version-id") : "";
          if (std::exchange(current_id_, id) == id && !id.empty()) {
            return callback_(make_error(ErrorCause::kUnavailable,
                                        "version {} of '{}' remains after its deletion", id, key_));
          }
          response&& reports_unversioned_object(*response) ? delete_unversioned_object()
                                                           : list_versions();
        });
  }

 private:
  // Not every server reports versioning while it is suspended, so the versions are listed anyway.
  void delete_unversioned_object() {
    client_.send_removal_request(
        {.key = key_, .http = {.method = "DELETE"}},
        [this, self = shared_from_this()](const Expected<HttpResponse>& response) {
          if (!response && response.error().cause != ErrorCause::kNotFound) {
            return callback_(make_unexpected(response.error()));
          }
          needs_list_ = response && reports_versioning(*response);
          list_versions();
        });
  }

  void list_versions() {
    list_object_versions(client_, key_,
                         std::bind_front(&ObjectDeletion::handle_versions, shared_from_this()));
  }

  // The newest version and the markers are last, so a refusal leaves what readers see unchanged.
  void handle_versions(Expected<VersionList> list) {
    // A bucket without versioning needs neither the permission nor the operation.
    if (!list && !needs_list_ && !list.error().is_temporary()) return callback_({});
    if (!list) return callback_(make_unexpected(list.error()));
    // SeaweedFS lists nothing below a directory whose name ends with ".versions".
    is_unlisted_ = !current_id_.empty() && list->object_ids.empty() && list->marker_ids.empty();
    if (is_unlisted_) {
      list->object_ids = {current_id_};
    } else {
      current_id_.clear();
    }
    may_have_more_versions_ = list->is_truncated;
    version_ids_.assign(list->object_ids.begin(), list->object_ids.end());
    if (may_have_more_versions_ && version_ids_.size() > 1) {
      version_ids_.pop_back();
    } else {
      version_ids_.insert(version_ids_.end(), list->marker_ids.begin(), list->marker_ids.end());
    }
    delete_next_version();
  }

  void delete_next_version() {
    if (version_ids_.empty() && std::exchange(is_unlisted_, false)) return inspect_object();
    if (version_ids_.empty()) return may_have_more_versions_ ? list_versions() : callback_({});
    client_.send_removal_request(
        {key_, {{"versionId", version_ids_.front()}}, {.method = "DELETE"}},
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
  std::string current_id_;  // By the latest HEAD request, until a listing has had the key.
  bool is_unlisted_ = false;
  bool needs_list_ = false;
  bool may_have_more_versions_ = false;
};

// Aborts one multipart upload of `key` at a time. A killed server leaves their parts behind.
void abort_uploads(S3Client& client, const std::string& key, const Callback<>& callback) {
  const auto handle_list = [&client, key, callback](const Expected<HttpResponse>& response) {
    if (!response) return callback(make_unexpected(response.error()));
    const auto ids = parse_upload_ids(*response, client.get_prefix() + key);
    if (!ids) return callback(make_unexpected(ids.error()));
    if (ids->empty()) return callback({});
    client.send_removal_request({key, {{"uploadId", ids->front()}}, {.method = "DELETE"}},
                                [&client, key, callback](const Expected<HttpResponse>& aborted) {
                                  if (aborted) return abort_uploads(client, key, callback);
                                  // After kNotFound it may have been completed, so the whole
                                  // deletion must be repeated.
                                  Error error = aborted.error();
                                  if (error.cause == ErrorCause::kNotFound)
                                    error.cause = ErrorCause::kUnavailable;
                                  callback(make_unexpected(std::move(error)));
                                });
  };
  client.send_removal_request(make_upload_listing(client, key), handle_list);
}

}  // namespace

void delete_all_versions(S3Client& client, const std::string& key, const Callback<>& callback) {
  const auto delete_parts = [&client, key, callback](const Expected<>& result) {
    result ? abort_uploads(client, key, callback) : callback(result);
  };
  std::make_shared<ObjectDeletion>(client, key, delete_parts)->inspect_object();
}

}  // namespace haul::exporter
