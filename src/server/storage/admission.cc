#include "server/storage/admission.h"

namespace haul::storage {
namespace {

constexpr Duration kMaxSpaceAge = 1s;
// One truck reserves at most this fraction of the free space that the others have not reserved.
constexpr std::uint64_t kReservationShareDivisor = 2;
// One truck's records, which eviction does not free, take at most this fraction of the disk.
constexpr std::uint64_t kIndexShareDivisor = 4;
// Without a quota, a truck that holds half of the disk leaves this fraction of it to the others.
constexpr std::uint64_t kOtherTrucksShareDivisor = 8;
constexpr Duration kShortageDuration = 30min;

// Padding and index entries take space too, so an exact fit would fail on the way.
std::uint64_t add_overhead(std::uint64_t byte_count) {
  constexpr std::uint64_t kOverheadDivisor = 128;
  return byte_count + std::min(byte_count / kOverheadDivisor, UINT64_MAX - byte_count);
}

}  // namespace

Expected<> Admission::check_limits(const upload::VersionKey& key, std::uint64_t size,
                                   WriterPurpose purpose) const {
  if (key.truck.size() > kMaxTruckLength || key.name.size() > kMaxNameLength) {
    return make_error(ErrorCause::kLimitExceeded,
                      "a truck name of {} bytes or a file name of {} bytes exceeds the limits of "
                      "{} and {}",
                      key.truck.size(), key.name.size(), kMaxTruckLength, kMaxNameLength);
  }
  if (purpose != WriterPurpose::kRepair && size > config_.max_upload_bytes) {
    return make_error(ErrorCause::kLimitExceeded, "{} has {} bytes, above max_upload_size={}",
                      describe_upload(key), size, config_.max_upload_bytes);
  }
  return {};
}

Expected<> Admission::check_opening(const StoredRecord& stored, const SpaceClaim& claim,
                                    std::uint64_t expected_size, WriterPurpose purpose) const {
  const upload::VersionKey& key = stored.record.key;
  if (purpose != WriterPurpose::kRepair && !stored.is_member(RecordSet::kAll)) {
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
  const SpaceClaim truck_claim = get_truck_claim(key.truck);
  const std::uint64_t own_bytes = truck_claim.expected_bytes - claim.expected_bytes;
  HAUL_TRY(check_space(key, add_overhead(expected_size - held_size),
                       own_bytes + total_claim_.reserved_bytes - truck_claim.reserved_bytes));
  if (purpose == WriterPurpose::kRepair) return {};
  if (copy.is_absent()) HAUL_TRY(check_default_share(key, expected_size - held_size + own_bytes));
  return check_quota(key, expected_size - held_size, own_bytes);
}

Expected<> Admission::check_append(const upload::VersionKey& key, std::uint64_t byte_count,
                                   std::uint64_t remaining_size, WriterPurpose purpose) const {
  HAUL_TRY(check_space(key, add_overhead(remaining_size), 0));
  if (purpose == WriterPurpose::kRepair) return {};
  return check_quota(key, byte_count, 0);
}

Expected<> Admission::check_space(const upload::VersionKey& key, std::uint64_t byte_count,
                                  std::uint64_t reserved_bytes) const {
  reserved_bytes += total_claim_.unsynced_bytes + index_.get_merge_bytes() +
                    get_free_space_margin(config_, space_);
  if (byte_count <= space_.free_bytes && reserved_bytes <= space_.free_bytes - byte_count)
    return {};
  return make_error(ErrorCause::kNoSpace,
                    "the server's disk is full: {} needs {} bytes, and of {} free bytes {} are "
                    "reserved (no space left)",
                    describe_upload(key), byte_count, space_.free_bytes, reserved_bytes);
}

Expected<> Admission::check_default_share(const upload::VersionKey& key,
                                          std::uint64_t byte_count) const {
  const TruckUsage usage = records_.get_truck_usage(key.truck);
  const std::uint64_t used_bytes = usage.copy_bytes + usage.excess_padding_bytes;
  const std::uint64_t kept_bytes = space_.capacity_bytes / kOtherTrucksShareDivisor;
  if (config_.truck_quota_bytes > 0 || records_.get_truck_count() < 2 ||
      used_bytes <= space_.capacity_bytes / 2 || check_space(key, byte_count, kept_bytes)) {
    return {};
  }
  return make_error(ErrorCause::kQuotaExceeded,
                    "the server's disk is full for {}: the truck holds {} of its {} bytes, and the "
                    "last {} are for other trucks unless truck_quota is set",
                    describe_upload(key), used_bytes, space_.capacity_bytes, kept_bytes);
}

Expected<> Admission::check_quota(const upload::VersionKey& key, std::uint64_t byte_count,
                                  std::uint64_t reserved_bytes) const {
  if (config_.truck_quota_bytes == 0) return {};
  const TruckUsage usage = records_.get_truck_usage(key.truck);
  const std::uint64_t used_bytes = usage.copy_bytes + usage.excess_padding_bytes +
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

void Admission::update_claim(const std::string& truck, SpaceClaim& claim,
                             std::uint64_t unsynced_bytes, std::uint64_t expected_bytes) {
  if (claim.unsynced_bytes == unsynced_bytes && claim.expected_bytes == expected_bytes) return;
  SpaceClaim& truck_claim = truck_claims_[truck];
  const auto subtract_to_zero = [](std::uint64_t left, std::uint64_t right) {
    return left - std::min(left, right);
  };
  const std::uint64_t share = subtract_to_zero(space_.free_bytes, total_claim_.reserved_bytes -
                                                                      truck_claim.reserved_bytes) /
                              kReservationShareDivisor;
  const SpaceClaim requested{
      unsynced_bytes, expected_bytes,
      std::min(expected_bytes,
               subtract_to_zero(share, truck_claim.reserved_bytes - claim.reserved_bytes))};
  for (SpaceClaim* sum : {&total_claim_, &truck_claim}) {
    sum->unsynced_bytes += requested.unsynced_bytes - claim.unsynced_bytes;
    sum->expected_bytes += requested.expected_bytes - claim.expected_bytes;
    sum->reserved_bytes += requested.reserved_bytes - claim.reserved_bytes;
  }
  claim = requested;
}

void Admission::record_refusal(const std::string& truck, ErrorCause cause) {
  const TimePoint end_time = jobs_.get_time() + kShortageDuration;
  // On an emptier disk, the refusal only shows that the file is too large.
  if (cause == ErrorCause::kNoSpace && space_.free_bytes < space_.capacity_bytes / 2)
    shortage_end_time_ = end_time;
  // The condition bounds the map by the trucks in the index.
  if (cause == ErrorCause::kQuotaExceeded && records_.get_truck_usage(truck).copy_bytes > 0) {
    truck_shortage_end_times_[truck] = end_time;
  }
}

bool Admission::needs_space(const std::string& truck) const {
  const auto entry = truck_shortage_end_times_.find(truck);
  return jobs_.get_time() < shortage_end_time_ ||
         (entry != truck_shortage_end_times_.end() && jobs_.get_time() < entry->second);
}

void Admission::set_space(DiskSpace space) {
  space_ = space;
  space_time_ = jobs_.get_time();
}

bool Admission::is_space_current() const { return jobs_.get_time() - space_time_ <= kMaxSpaceAge; }

void Admission::measure_space(Callback<> callback) {
  if (callback) space_callbacks_.push_back(std::move(callback));
  if (std::exchange(is_measuring_, true)) return;
  jobs_.submit([&file_system = file_system_] { return file_system.get_space(); },
               [this](const Expected<DiskSpace>& space) {
                 is_measuring_ = false;
                 Expected<> result;
                 if (space) {
                   set_space(*space);
                 } else {
                   result =
                       make_error(ErrorCause::kIo, "the server cannot measure its free space: {}",
                                  space.error().message);
                 }
                 for (const auto& waiting : std::exchange(space_callbacks_, {})) waiting(result);
               });
}

}  // namespace haul::storage
