// Reads S3 Object Lock: the bucket's configuration, and each version's retention and legal hold.
#pragma once

#include "server/exporter/io/s3_client.h"

namespace haul::exporter {

class S3LockReader {
 public:
  explicit S3LockReader(S3Client& client) : client_(client) {}

  // As Target::check_lock().
  void check_lock(std::string key, Callback<catalog::LockStatus> callback);
  // Object Lock needs versioning, which the response to each write reports.
  void note_write(const HttpResponse& response);

 private:
  class Check;

  S3Client& client_;
  bool lacks_locks_ =
      false;  // By the latest response. It decides while the bucket does not answer.
};

}  // namespace haul::exporter
