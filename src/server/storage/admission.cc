#include "server/storage/admission.h"

namespace haul::storage {
namespace {

constexpr Duration kMaxSpaceAge = 1s;
// One truck's reservations are at most this size, and at most this fraction of the disk.
constexpr std::uint64_t kMaxTruckReservation = 128 * kMebibyte;
constexpr std::uint64_t kReservationShareDivisor = 16;
// One truck's records, which eviction does not free, take at most this fraction of the disk.
constexpr std::uint64_t kIndexShareDivisor = 4;

}  // namespace

Expected<> Admission::check_limits(const upload::VersionKey& key, std::uint64_t size) const {
  if (key.truck.size() > kMaxTruckLength || key.name.size() > kMaxNameLength) {
    return make_error(ErrorCause::kLimitExceeded,
                      "a truck name of {} bytes or a file name of {} bytes exceeds the limits of "
                      "{} and {}",
                      key.truck.size(), key.name.size(), kMaxTruckLength, kMaxNameLength);
  }
  if (size > config_.max_upload_bytes) {
    return make_error(ErrorCause::kLimitExceeded, "{} has {} bytes, above max_upload_size={}",
                      describe_upload(key), size, config_.max_upload_bytes);
  }
  return {};
}

Expected<> Admission::check_opening(const StoredRecord& stored, const SpaceClaim& claim,
                                    std::uint64_t expected_size) const {
  const upload::VersionKey& key = stored.record.key;
  if (!stored.is_member(RecordSet::kAll)) {
    const std::uint64_t index_bytes = records_.get_truck_usage(key.truck).index_bytes;
    if (const std::uint64_t limit = space_.capacity_bytes / kIndexShareDivisor;
        index_bytes > limit) {
      return make_error(ErrorCause::kQuotaExceeded,
                        "{} is refused: the truck's records take {} bytes of the index, above the "
                        "limit of {} for this disk",
                        describe_upload(key), index_bytes, limit);
    }
  }
  const Copy& copy = stored.record.copy;
  if (copy.is_absent()) expected_size = std::max(expected_size, estimate_index_bytes(key));
  const std::uint64_t held_size = copy.get_stored_size() + claim.unsynced_bytes;
  if (expected_size <= held_size) return {};
  HAUL_TRY(check_space(key, expected_size - held_size,
                       total_claim_.reserved_bytes - claim.reserved_bytes));
  return check_quota(key, expected_size - held_size,
                     get_truck_claim(key.truck).reserved_bytes - claim.reserved_bytes);
}

Expected<> Admission::check_append(const upload::VersionKey& key, std::uint64_t byte_count) const {
  HAUL_TRY(check_space(key, byte_count, 0));
  return check_quota(key, byte_count, 0);
}

Expected<> Admission::check_space(const upload::VersionKey& key, std::uint64_t byte_count,
                                  std::uint64_t reserved_bytes) const {
  reserved_bytes += total_claim_.unsynced_bytes + index_.get_merge_bytes() +
                    std::min(config_.minimum_free_bytes, space_.capacity_bytes / 20);
  if (byte_count <= space_.free_bytes && reserved_bytes <= space_.free_bytes - byte_count)
    return {};
  return make_error(ErrorCause::kNoSpace,
                    "the server's disk is full: {} needs {} bytes, and of {} free bytes {} are "
                    "reserved (no space left)",
                    describe_upload(key), byte_count, space_.free_bytes, reserved_bytes);
}

Expected<> Admission::check_quota(const upload::VersionKey& key, std::uint64_t byte_count,
                                  std::uint64_t reserved_bytes) const {
  if (config_.truck_quota_bytes == 0) return {};
  const std::uint64_t used_bytes = records_.get_truck_usage(key.truck).copy_bytes +
                                   get_truck_claim(key.truck).unsynced_bytes + reserved_bytes;
  if (used_bytes + byte_count <= config_.truck_quota_bytes) return {};
  return make_error(ErrorCause::kQuotaExceeded,
                    "the truck's quota is exceeded: {} needs {} bytes, and {} of truck_quota={} "
                    "are in use",
                    describe_upload(key), byte_count, used_bytes, config_.truck_quota_bytes);
}

SpaceClaim Admission::get_truck_claim(const std::string& truck) const {
  const auto entry = truck_claims_.find(truck);
  return entry == truck_claims_.end() ? SpaceClaim() : entry->second;
}

void Admission::update_claim(const std::string& truck, SpaceClaim& claim, SpaceClaim requested) {
  if (claim.unsynced_bytes == requested.unsynced_bytes &&
      claim.reserved_bytes == requested.reserved_bytes) {
    return;
  }
  SpaceClaim& truck_claim = truck_claims_[truck];
  const std::uint64_t share =
      std::min(kMaxTruckReservation, space_.capacity_bytes / kReservationShareDivisor);
  const std::uint64_t other_bytes = truck_claim.reserved_bytes - claim.reserved_bytes;
  requested.reserved_bytes =
      std::min(requested.reserved_bytes, share - std::min(share, other_bytes));
  for (SpaceClaim* sum : {&total_claim_, &truck_claim}) {
    sum->unsynced_bytes += requested.unsynced_bytes - claim.unsynced_bytes;
    sum->reserved_bytes += requested.reserved_bytes - claim.reserved_bytes;
  }
  claim = requested;
}

void Admission::set_space(DiskSpace space) {
  space_ = space;
  space_time_ = jobs_.get_time();
}

bool Admission::is_space_current() const { return jobs_.get_time() - space_time_ <= kMaxSpaceAge; }

void Admission::measure_space(std::function<void()> callback) {
  if (callback) space_callbacks_.push_back(std::move(callback));
  if (std::exchange(is_measuring_, true)) return;
  jobs_.submit([&file_system = file_system_] { return file_system.get_space(); },
               [this](const Expected<DiskSpace>& space) {
                 is_measuring_ = false;
                 if (space) set_space(*space);
                 for (const auto& waiting : std::exchange(space_callbacks_, {})) waiting();
               });
}

}  // namespace haul::storage
