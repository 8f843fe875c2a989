#include "server/exporter/io/s3_versions.h"

#include <algorithm>
#include <pugixml.hpp>

namespace haul::exporter {
namespace {

Expected<VersionList> parse_versions(const HttpResponse& response, const std::string& full_key) {
  pugi::xml_document document;
  const bool is_well_formed = document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node result = document.child("ListVersionsResult");
  if (!is_well_formed || !result) {
    // A server may ignore the parameter, and list the current objects.
    const bool is_unsupported = !find_xml_value(response.body, "IsTruncated").empty();
    return make_error(is_unsupported ? ErrorCause::kFailed : ErrorCause::kUnavailable,
                      "the S3 response for '{}' has no valid ListVersionsResult", full_key);
  }
  VersionList list;
  for (const auto& [element, ids] :
       {std::pair("Version", &list.object_ids), {"DeleteMarker", &list.marker_ids}}) {
    for (const pugi::xml_node version : result.children(element)) {
      if (version.child_value("Key") == full_key)
        ids->emplace_back(version.child_value("VersionId"));
    }
  }
  std::ranges::reverse(list.object_ids);
  list.is_truncated = result.child("IsTruncated").text().as_bool();
  if (list.is_truncated && list.object_ids.empty() && list.marker_ids.empty()) {
    return make_error(ErrorCause::kUnavailable, "the S3 listing of versions ends before '{}'",
                      full_key);
  }
  return list;
}

}  // namespace

// Only the keys of the same file's other attempts start with the key, so one page has its versions.
void list_object_versions(S3Client& client, const std::string& key,
                          Callback<VersionList> callback) {
  const std::string full_key = client.get_prefix() + key;
  client.send_removal_request(
      {.query = {{"prefix", full_key}, {"versions", ""}}, .http = {.method = "GET"}},
      [full_key, callback = std::move(callback)](const Expected<HttpResponse>& response) {
        callback(response.and_then(
            [&](const HttpResponse& page) { return parse_versions(page, full_key); }));
      });
}

S3Request make_version_probe(const std::string& key) {
  return {.key = key, .http = {.method = "HEAD"}, .accepted_statuses = {404}};
}

bool reports_versioning(const HttpResponse& response) {
  return response.get_header("x-amz-delete-marker") == "true" ||
         !response.get_header("x-amz-version-id").empty();
}

bool reports_unversioned_object(const HttpResponse& response) {
  return response.is_success() && !response.get_header("etag").empty() &&
         !reports_versioning(response);
}

}  // namespace haul::exporter
