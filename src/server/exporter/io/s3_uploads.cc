#include "server/exporter/io/s3_uploads.h"

#include <absl/strings/numbers.h>

#include <pugixml.hpp>

namespace haul::exporter {

S3Request make_upload_listing(const S3Client& client, const std::string& key) {
  return {.query = {{"prefix", client.get_prefix() + key}, {"uploads", ""}},
          .http = {.method = "GET"}};
}

Expected<std::vector<std::string>> parse_upload_ids(const HttpResponse& response,
                                                    const std::string& full_key) {
  pugi::xml_document document;
  const bool is_well_formed = document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node result = document.child("ListMultipartUploadsResult");
  std::vector<std::string> ids;
  for (const pugi::xml_node upload : result.children("Upload")) {
    if (upload.child_value("Key") == full_key) ids.emplace_back(upload.child_value("UploadId"));
  }
  if (!is_well_formed || !result || (ids.empty() && result.child("IsTruncated").text().as_bool())) {
    return make_error(ErrorCause::kUnavailable,
                      "the S3 response for '{}' has no complete ListMultipartUploadsResult",
                      full_key);
  }
  return ids;
}

bool has_atomic_completion(std::string_view server) {
  if (!server.starts_with("SeaweedFS ")) return server == "AmazonS3" || server == "MinIO";
  // Such as "SeaweedFS 30GB 4.48".
  const std::string version(server.substr(server.rfind(' ') + 1));
  const std::size_t dot = version.find('.');
  std::pair<int, int> release;
  return dot != std::string::npos && absl::SimpleAtoi(version.substr(0, dot), &release.first) &&
         absl::SimpleAtoi(version.substr(dot + 1), &release.second) && release >= std::pair(4, 48);
}

}  // namespace haul::exporter
