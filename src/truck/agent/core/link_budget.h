// Which links are metered, what each has carried this month, and which a policy may therefore use.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/codec.h"
#include "transport/mptcp/stream.h"
#include "truck/agent/core/link_identities.h"
#include "truck/agent/core/rules.h"

namespace haul::agent {

struct LinkSettings {
  bool is_metered = false;
  std::optional<std::uint64_t> monthly_quota;  // Sent and received IP bytes.
  unsigned reset_day = 1;                      // The billing month starts on this day, in UTC.
  std::uint64_t reserve = 0;  // The last bytes of the quota, which only kMaxPriority may use.
  std::optional<std::uint64_t> rate_limit;  // Sent IP bytes per second.
};

// By link; see bind_links().
using LinkSettingsMap = std::map<std::string, LinkSettings>;

struct DailyUsage {
  std::int64_t day = 0;  // Since 1970, in UTC.
  std::uint64_t byte_count = 0;

  HAUL_FIELDS(day, byte_count)
  bool operator==(const DailyUsage&) const = default;
};

// The bytes of one link in one billing month.
struct LinkUsage {
  std::string link;
  std::int64_t month = 0;  // Since January of the year 0.
  std::uint64_t byte_count = 0;
  // What the link may carry before the next write. It counts as used if there is none.
  std::uint64_t allowance_bytes = 0;
  // The part of `byte_count` that is dated, so that it is valid for any reset day. Release 0.2
  // stored none.
  std::vector<DailyUsage> days;

  HAUL_FIELDS(link, month, byte_count, allowance_bytes, days)
  bool operator==(const LinkUsage&) const = default;
};

// Performs no I/O and reads no clock.
class LinkBudget {
 public:
  explicit LinkBudget(const std::vector<LinkUsage>& usage, std::vector<LinkBinding> bindings = {});

  // Once any link is metered, so is a modem or a tunnel without settings.
  void set_settings(LinkSettingsMap settings);
  void set_devices(std::vector<LinkDevice> devices);
  // Bytes that are dated later count too, until a new billing month starts before their date.
  void set_time(std::int64_t unix_seconds);
  // The time is now a server's. The first call moves the bytes of this run to the present day.
  void confirm_time();
  void add_bytes(const std::string& link, std::uint64_t byte_count);
  // Takes back the bytes that were added last.
  void subtract_bytes(const std::string& link, std::uint64_t byte_count);

  [[nodiscard]] std::string get_link(const std::string& interface_name) const;
  [[nodiscard]] const std::vector<LinkBinding>& get_bindings() const { return bindings_; }
  [[nodiscard]] LinkSettings get_settings(const std::string& link) const;
  [[nodiscard]] std::uint64_t get_used_bytes(const std::string& link) const;
  [[nodiscard]] std::uint64_t get_previous_month_bytes(const std::string& link) const;
  [[nodiscard]] bool is_exhausted(const std::string& link) const;
  // Only its reserve is left.
  [[nodiscard]] bool is_in_reserve(const std::string& link) const;
  [[nodiscard]] bool has_link_in_reserve() const;
  // The link is exhausted or in its reserve, and `unix_seconds` lies in a later billing month.
  [[nodiscard]] bool is_reset_due(const std::string& link, std::int64_t unix_seconds) const;
  // Disables every interface that it does not list, so a new one carries nothing until it is known.
  [[nodiscard]] mptcp::InterfacePolicy make_policy(LinkPolicy link_policy,
                                                   const std::vector<NetworkInterface>& interfaces,
                                                   bool uses_reserve = false) const;
  // The links with settings, and those that have carried bytes in this month or the previous one.
  [[nodiscard]] std::set<std::string> list_links() const;

  // A billed link is about to exceed its stored allowance.
  [[nodiscard]] bool needs_saving() const;
  [[nodiscard]] bool has_unsaved_bytes() const;
  // The counts to store, which are then regarded as saved. If `is_final`, they have no allowance.
  // `expected_bytes` is what each link may be about to carry, whatever its recent rate.
  std::vector<LinkUsage> take_snapshot(
      bool is_final, const std::map<std::string, std::uint64_t>& expected_bytes = {});

 private:
  struct Counts {
    std::map<std::int64_t, std::uint64_t> daily_bytes;
    std::map<std::int64_t, std::uint64_t> undated_bytes;  // By billing month.
  };

  void add_to_latest_day(const std::string& link, std::uint64_t byte_count);
  [[nodiscard]] bool is_billed(const std::string& link) const;
  std::uint64_t compute_allowance(const std::string& link, std::uint64_t expected_bytes);
  [[nodiscard]] std::int64_t get_month(const std::string& link, std::int64_t day) const;

  LinkSettingsMap settings_;
  std::vector<LinkDevice> devices_;
  std::vector<LinkBinding> bindings_;
  std::map<std::string, std::string> links_;  // By interface name.
  std::map<std::string, Counts> counts_;
  // Of this run; empty once the time is confirmed.
  std::optional<std::map<std::string, std::uint64_t>> unconfirmed_bytes_{std::in_place};
  std::map<std::string, std::uint64_t> unsaved_bytes_;
  std::map<std::string, std::uint64_t> allowances_;  // Of the billed links.
  std::int64_t day_ = 0;                             // 0 until the time is set.
};

}  // namespace haul::agent
