// Deletes an S3 object so that none of its bytes remain, also in a versioned bucket.
#pragma once

#include "server/exporter/io/s3_client.h"

namespace haul::exporter {

// As Target::delete_object().
void delete_all_versions(S3Client& client, const std::string& key, const Callback<>& callback);

}  // namespace haul::exporter
