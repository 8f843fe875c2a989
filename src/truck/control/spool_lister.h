// Builds the listing of the spool, and decides when it is sent.
#pragma once

#include "truck/control/spool_file.h"
#include "truck/control/update_limiter.h"
#include "upload/protocol/documents.h"

namespace haul::control {

// Bounds the truck's memory. Files that wait for a request are kept first, and then the newest.
inline constexpr std::size_t kMaxListedFileCount = 20'000;

// A listing is due after the start, after an order, and within an UpdateLimiter after a change of
// the spool. Performs no I/O and reads no clock.
class SpoolLister {
 public:
  // `order_version` is a result of get_order_version() from an earlier run, or 0.
  explicit SpoolLister(std::uint64_t order_version) : order_version_(order_version) {}

  void handle_order(std::uint64_t version);
  void handle_receipt(std::uint64_t version);
  // The servers may not show the last listing, so it is repeated like a change of the spool.
  void repeat_listing() { spool_hash_.reset(); }
  // Returns the listing if it is due. `hash` is SpoolSummary::hash, and `version` is not 0.
  std::optional<upload::TruckDocument> poll_listing(TimePoint now, const SpoolWalker& walker,
                                                    std::uint64_t hash, bool is_metered,
                                                    std::uint64_t version,
                                                    bool has_udp_headers = false);
  [[nodiscard]] std::uint64_t get_order_version() const { return order_version_; }

 private:
  std::uint64_t order_version_;
  std::uint64_t lower_order_version_ = 0;  // The last order below `order_version_`.
  bool is_due_ = true;                     // Whatever the limiter says.
  std::uint64_t unconfirmed_version_ = 0;  // 0 once a server has accepted the last listing.
  std::uint32_t unconfirmed_count_ = 0;
  TimePoint change_time_;  // No change is sent before it.
  TimePoint resend_time_;
  std::optional<std::uint64_t> spool_hash_;  // At the last listing.
  UpdateLimiter limiter_;
};

}  // namespace haul::control
