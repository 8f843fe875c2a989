#include <gmock/gmock.h>

#include "server/exporter/io/s3_batches.h"
#include "server/exporter/io/s3_signature.h"
#include "server/exporter/io/s3_uploads.h"

namespace haul::exporter {
namespace {

using ::testing::HasSubstr;

TEST(S3SignatureTest, SortsTheHeadersByNameAndOmitsEmptyOnes) {
  const HttpRequest request{.method = "PUT",
                            .url = "https://store.example:443/bucket/key",
                            .headers = {"x-amz-meta-a2: 1", "X-Amz-Meta-A: 1", "x-amz-meta-b: "},
                            .signer = RequestSigner{"region", "id", "secret"}};
  const std::vector<std::string> headers = sign_headers(request, absl::UnixEpoch());
  EXPECT_THAT(headers, ::testing::Contains("Host: store.example"));
  EXPECT_THAT(headers.back(),
              HasSubstr("Credential=id/19700101/region/s3/aws4_request, "
                        "SignedHeaders=host;x-amz-date;x-amz-meta-a;x-amz-meta-a2,"));
}

TEST(S3UploadsTest, OnlyKnownStoresCompleteAnUploadAtomically) {
  for (const char* server : {"AmazonS3", "MinIO", "SeaweedFS 30GB 4.48", "SeaweedFS 8000GB 5.01"})
    EXPECT_TRUE(has_atomic_completion(server)) << server;
  for (const char* server :
       {"SeaweedFS 30GB 4.47", "SeaweedFS 30GB 3.99", "SeaweedFS S3", "nginx", ""})
    EXPECT_FALSE(has_atomic_completion(server)) << server;
}

TEST(S3BatchesTest, KeysPrecedeOthersOnlyIfTheOrderOfDirectoriesAgrees) {
  EXPECT_TRUE(precedes_in_any_order("camera/1", "camera/2"));
  EXPECT_TRUE(precedes_in_any_order("audio/2", "camera/1"));
  EXPECT_TRUE(precedes_in_any_order("1/2", "10/1"));
  EXPECT_FALSE(precedes_in_any_order("camera/2", "camera/1"));
  EXPECT_FALSE(precedes_in_any_order("camera-rear/1", "camera/1"));
  EXPECT_FALSE(precedes_in_any_order("camera/1", "camera-rear/1"));
  EXPECT_FALSE(precedes_in_any_order("log@1", "log@1.2"));
}

}  // namespace
}  // namespace haul::exporter
