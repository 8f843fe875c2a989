#include "server/exporter/io/credential_cache.h"

namespace haul::exporter {
namespace {

constexpr Duration kMinLoadInterval = 1s;
constexpr Duration kRefreshInterval = 10s;  // For a file, and after a failed refresh.
constexpr Duration kRefreshMargin = 10min;

}  // namespace

void CredentialCache::get_credentials(Callback<S3Credentials> callback) {
  const TimePoint now = runtime::read_clock();
  if (now >= std::min(refresh_time_, expiry_time_) && !is_loading_) start_loading();
  if (now >= expiry_time_) return waiting_callbacks_.push_back(std::move(callback));
  if (cached_) return callback(cached_);
  loop_.post([token = std::weak_ptr(lifetime_token_), error = cached_, callback] {
    if (!token.expired()) callback(error);
  });
}

bool CredentialCache::invalidate_credentials(const S3Credentials& credentials) {
  if (std::holds_alternative<S3Credentials>(source_)) return false;
  if (cached_ == credentials) expiry_time_ = std::min(expiry_time_, load_time_ + kMinLoadInterval);
  return true;
}

void CredentialCache::start_loading() {
  is_loading_ = true;
  worker_.submit(
      loop_, [this] { return load_credentials(source_); },
      [this, token = std::weak_ptr(lifetime_token_)](const Expected<LoadedCredentials>& loaded) {
        if (!token.expired()) finish_loading(loaded);
      });
}

void CredentialCache::finish_loading(const Expected<LoadedCredentials>& loaded) {
  is_loading_ = false;
  load_time_ = runtime::read_clock();
  refresh_time_ = load_time_ + kRefreshInterval;
  if (loaded && loaded->lifetime) {
    const Duration lifetime = std::max(*loaded->lifetime, kMinLoadInterval);
    cached_ = loaded->credentials;
    expiry_time_ = load_time_ + lifetime;
    refresh_time_ =
        load_time_ + std::max({lifetime - kRefreshMargin, lifetime / 2, kMinLoadInterval});
  } else if (loaded) {
    cached_ = loaded->credentials;
    expiry_time_ = kNever;
    if (std::holds_alternative<S3Credentials>(source_) ||
        std::holds_alternative<CredentialProcess>(source_))
      refresh_time_ = kNever;
  } else if (load_time_ >= expiry_time_) {
    cached_ = make_unexpected(loaded.error());
    expiry_time_ = load_time_ + kMinLoadInterval;
  }
  for (const auto& callback : std::exchange(waiting_callbacks_, {})) callback(cached_);
}

}  // namespace haul::exporter
