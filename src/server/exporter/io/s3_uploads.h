// The unfinished multipart uploads of a key.
#pragma once

#include "server/exporter/io/s3_client.h"

namespace haul::exporter {

S3Request make_upload_listing(const S3Client& client, const std::string& key);
// Returns the ids in the response to make_upload_listing().
Expected<std::vector<std::string>> parse_upload_ids(const HttpResponse& response,
                                                    const std::string& full_key);

// By the Server header of a response: the store is known to end an upload with its completion. A
// reverse proxy may replace the header, so any other store counts for Target::may_share_parts().
bool has_atomic_completion(std::string_view server);

}  // namespace haul::exporter
