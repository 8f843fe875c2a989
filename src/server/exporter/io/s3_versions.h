// The versions of one key in a bucket that has, or has had, versioning.
#pragma once

#include "server/exporter/io/s3_client.h"

namespace haul::exporter {

struct VersionList {
  std::vector<std::string> object_ids;  // The oldest first.
  std::vector<std::string> marker_ids;
  bool is_truncated = false;  // It may lack the oldest ones.
};

// A permanent error means that the server lacks the operation, or denies it.
void list_object_versions(S3Client& client, const std::string& key, Callback<VersionList> callback);

// A HEAD request whose status 404 is no error.
S3Request make_version_probe(const std::string& key);
// Without versioning, a response about an object has neither a version id nor a delete marker.
bool reports_versioning(const HttpResponse& response);
// Of the response to make_version_probe().
bool reports_unversioned_object(const HttpResponse& response);

}  // namespace haul::exporter
