// Keeps S3 credentials, and loads them again before they expire.
#pragma once

#include "os/runtime/event_loop.h"
#include "os/runtime/worker_pool.h"
#include "server/exporter/core/target.h"
#include "server/exporter/io/credential_sources.h"

namespace haul::exporter {

class CredentialCache {
 public:
  CredentialCache(runtime::EventLoop& loop, CredentialSource source)
      : loop_(loop), source_(std::move(source)) {}

  // Calls `callback` at once while the cached credentials are valid, also during a refresh. An
  // error never arrives inside this call.
  void get_credentials(Callback<S3Credentials> callback);
  // Reports that the endpoint has rejected `credentials`. Returns true if others may follow.
  bool invalidate_credentials(const S3Credentials& credentials);

 private:
  void start_loading();
  void finish_loading(const Expected<LoadedCredentials>& loaded);

  runtime::EventLoop& loop_;
  CredentialSource source_;
  Expected<S3Credentials> cached_;
  TimePoint load_time_;
  TimePoint refresh_time_;
  TimePoint expiry_time_;  // Of `cached_`, which may be an error.
  bool is_loading_ = false;
  std::vector<Callback<S3Credentials>> waiting_callbacks_;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
  runtime::WorkerPool worker_{1, "haul-s3-keys"};
};

}  // namespace haul::exporter
