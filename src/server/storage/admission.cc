#include "server/storage/admission.h"

namespace haul::storage {
namespace {

constexpr Duration kMaxSpaceAge = 1s;

}  // namespace

Expected<> Admission::check_identity(const UploadIdentity& identity) const {
  if (identity.truck.size() > kMaxTruckLength || identity.name.size() > kMaxNameLength) {
    return make_error(ErrorCause::kFailed,
                      "a truck name of {} bytes or a file name of {} bytes exceeds the limits of "
                      "{} and {}",
                      identity.truck.size(), identity.name.size(), kMaxTruckLength, kMaxNameLength);
  }
  if (identity.size > config_.max_upload_bytes) {
    return make_error(ErrorCause::kFailed, "{} has {} bytes, above max_upload_size={}",
                      describe_upload(identity), identity.size, config_.max_upload_bytes);
  }
  return {};
}

void Admission::reserve(const UploadIdentity& identity, std::uint64_t byte_count,
                        Callback<> callback) {
  if (jobs_.get_time() - space_time_ <= kMaxSpaceAge && try_reserve(identity, byte_count)) {
    return callback({});
  }
  waiting_requests_.emplace_back([this, identity, byte_count, callback = std::move(callback)] {
    callback(try_reserve(identity, byte_count));
  });
  measure_space();
}

Expected<> Admission::try_reserve(const UploadIdentity& identity, std::uint64_t byte_count) {
  const std::uint64_t margin =
      std::min(config_.minimum_free_bytes, space_.capacity_bytes / 20) + index_.get_merge_bytes();
  if (margin + reserved_bytes_ + byte_count > space_.free_bytes) {
    return make_error(ErrorCause::kUnavailable,
                      "the server's disk is full: {} needs {} bytes, and of {} free bytes {} are "
                      "reserved (no space left)",
                      describe_upload(identity), byte_count, space_.free_bytes,
                      margin + reserved_bytes_);
  }
  std::uint64_t& truck_reserved_bytes = truck_reserved_bytes_[identity.truck];
  const std::uint64_t used_bytes = records_.get_truck_bytes(identity.truck) + truck_reserved_bytes;
  if (config_.truck_quota_bytes > 0 && used_bytes + byte_count > config_.truck_quota_bytes) {
    return make_error(ErrorCause::kUnavailable,
                      "the truck's quota is exceeded: {} needs {} bytes, and {} of "
                      "truck_quota={} are in use",
                      describe_upload(identity), byte_count, used_bytes, config_.truck_quota_bytes);
  }
  truck_reserved_bytes += byte_count;
  reserved_bytes_ += byte_count;
  return {};
}

void Admission::release(const std::string& truck, std::uint64_t byte_count) {
  if (byte_count == 0) return;
  reserved_bytes_ -= byte_count;
  truck_reserved_bytes_[truck] -= byte_count;
}

void Admission::set_space(DiskSpace space) {
  space_ = space;
  space_time_ = jobs_.get_time();
}

void Admission::refresh_space() {
  if (jobs_.get_time() - space_time_ > kMaxSpaceAge) measure_space();
}

void Admission::measure_space() {
  if (std::exchange(is_refreshing_, true)) return;
  jobs_.submit([&file_system = file_system_] { return file_system.get_space(); },
               [this](const Expected<DiskSpace>& space) {
                 is_refreshing_ = false;
                 if (space) set_space(*space);
                 for (const auto& request : std::exchange(waiting_requests_, {})) request();
               });
}

}  // namespace haul::storage
