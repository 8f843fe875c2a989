#include "server/exporter/io/s3_locks.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <deque>
#include <pugixml.hpp>
#include <set>

#include "server/exporter/core/operation.h"
#include "server/exporter/io/s3_versions.h"

namespace haul::exporter {
namespace {

using catalog::LockStatus;

// A removal waits this long for its tombstone while a bucket without locks does not answer.
constexpr Duration kConfigurationTimeout = 5s;
constexpr long kForbidden = 403;

// By the server's own clock, which decides whether it deletes.
bool is_retained(const HttpResponse& response) {
  absl::Time now;
  if (!absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", response.get_header("date"), &now, nullptr)) {
    now = absl::Now();
  }
  absl::Time end;
  return absl::ParseTime(absl::RFC3339_full, find_xml_value(response.body, "RetainUntilDate"), &end,
                         nullptr) &&
         end > now + absl::Seconds(1);
}

// Of a response to GetObjectLockConfiguration.
bool has_default_retention(const HttpResponse& response) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  return !document.document_element().child("Rule").child("DefaultRetention").empty();
}

bool denies_any_lock(const HttpResponse& response) {
  // Amazon S3 and MinIO answer InvalidRequest for a bucket without Object Lock.
  static const std::set<std::string> kCodes = {
      "InvalidRequest",        "NoSuchKey",
      "NoSuchObjectLegalHold", "NoSuchObjectLockConfiguration",
      "NoSuchVersion",         "ObjectLockConfigurationNotFoundError"};
  return kCodes.contains(find_xml_value(response.body, "Code"));
}

// Of a response to GetObjectRetention or GetObjectLegalHold.
LockStatus parse_lock(const HttpResponse& response) {
  const std::string root_name = find_xml_root_name(response.body);
  if (!response.is_success() ||
      !(root_name.ends_with("Retention") || root_name.ends_with("LegalHold")))
    return denies_any_lock(response) ? LockStatus::kUnlocked : LockStatus::kUnknown;
  return find_xml_value(response.body, "Status") == "ON" || is_retained(response)
             ? LockStatus::kLocked
             : LockStatus::kUnlocked;
}

// Of a response to GetObjectLockConfiguration. A reverse proxy may send any status by itself.
bool describes_configuration(const HttpResponse& response) {
  if (response.is_success()) return find_xml_root_name(response.body) == "ObjectLockConfiguration";
  if (response.status == 404) return denies_any_lock(response);
  return response.status > 404 && !find_xml_value(response.body, "Code").empty();
}

}  // namespace

class S3LockReader::Check final : public Operation<LockStatus> {
 public:
  Check(S3LockReader& reader, std::string key, ResultCallback callback)
      : Operation(std::move(callback)), reader_(reader), key_(std::move(key)) {}

  void start() {
    reader_.client_.send_removal_request(
        {.query = {{"object-lock", ""}},
         .http = {.method = "GET", .timeout = kConfigurationTimeout},
         .accepted_statuses = {400, kForbidden, 404, 405, 501}},
        bind_step(
            [this](const Expected<HttpResponse>& response) { handle_configuration(response); }));
  }

 private:
  void handle_configuration(const Expected<HttpResponse>& response) {
    if (!response) {
      return reader_.lacks_locks_ ? finish(LockStatus::kUnsupported)
                                  : finish(make_unexpected(response.error()));
    }
    if (!describes_configuration(*response)) return check_versioning();
    reader_.lacks_locks_ = find_xml_value(response->body, "ObjectLockEnabled") != "Enabled";
    if (reader_.lacks_locks_) return finish(LockStatus::kUnsupported);
    if (!key_.empty()) return list_versions();
    finish(has_default_retention(*response) ? LockStatus::kLocked : LockStatus::kUnlocked);
  }

  void check_versioning() {
    if (key_.empty())
      return finish(reader_.lacks_locks_ ? LockStatus::kUnsupported : LockStatus::kUnknown);
    reader_.client_.send_removal_request(make_version_probe(key_),
                                         bind_success_step([this](const HttpResponse& response) {
                                           if (!reports_unversioned_object(response))
                                             return list_versions();
                                           finish(LockStatus::kUnsupported);
                                         }));
  }

  void list_versions() {
    list_object_versions(reader_.client_, key_,
                         bind_step([this](const Expected<VersionList>& list) {
                           if (!list && list.error().is_temporary())
                             return finish(make_unexpected(list.error()));
                           if (!list || list->is_truncated) status_ = LockStatus::kUnknown;
                           for (const std::string& id : list.value_or(VersionList{}).object_ids) {
                             for (const char* resource : {"retention", "legal-hold"}) {
                               queries_.push_back({{resource, ""}, {"versionId", id}});
                             }
                           }
                           // SeaweedFS lists nothing below a directory named "*.versions".
                           if (queries_.empty() && key_.find(".versions/") != std::string::npos)
                             queries_ = {{{"retention", ""}}, {{"legal-hold", ""}}};
                           send_next_query();
                         }));
  }

  void send_next_query() {
    if (queries_.empty() || status_ == LockStatus::kLocked) return finish(status_);
    reader_.client_.send_removal_request({.key = key_,
                                          .query = queries_.front(),
                                          .http = {.method = "GET"},
                                          .accepted_statuses = {400, kForbidden, 404, 405, 501}},
                                         bind_success_step([this](const HttpResponse& response) {
                                           status_ = std::max(status_, parse_lock(response));
                                           queries_.pop_front();
                                           send_next_query();
                                         }));
  }

  S3LockReader& reader_;
  const std::string key_;
  LockStatus status_ = LockStatus::kUnlocked;
  std::deque<std::map<std::string, std::string>> queries_;
};

void S3LockReader::check_lock(std::string key, Callback<LockStatus> callback) {
  start_operation<Check>(*this, std::move(key), std::move(callback));
}

void S3LockReader::note_write(const HttpResponse& response) {
  lacks_locks_ = !reports_versioning(response);
}

}  // namespace haul::exporter
