#include "server/fleet/order_documents.h"

#include <algorithm>

#include "base/sha256.h"
#include "base/tagged_codec.h"

namespace haul::fleet {
namespace {

using upload::DocumentKind;
using KindPrefix = std::pair<DocumentKind, std::string_view>;

constexpr std::array kKindPrefixes{
    KindPrefix{DocumentKind::kFleetConfiguration, "fleet-configuration/"},
    KindPrefix{DocumentKind::kTruckConfiguration, "configuration/"},
    KindPrefix{DocumentKind::kCertificate, "certificate/"},
    KindPrefix{DocumentKind::kListingOrder, "listing-order/"}};
constexpr std::string_view kRequestPrefix = "request/";
// The lower bits of a request's version count the changes within one state.
constexpr int kRequestStateShift = 48;
constexpr std::int64_t kSecondsPerDay = 86'400;
// After a request's expiry. Whole days, since servers differ while only some have deleted one.
constexpr std::int64_t kRequestRetentionDayCount = 7;

}  // namespace

std::string format_order_key(const OrderKey& key) {
  const auto* prefix = std::ranges::find(kKindPrefixes, key.kind, &KindPrefix::first);
  HAUL_CHECK(prefix != kKindPrefixes.end());
  return std::string(prefix->second) + key.truck;
}

std::optional<OrderKey> parse_order_key(std::string_view key) {
  for (const auto& [kind, prefix] : kKindPrefixes) {
    if (key.starts_with(prefix)) return OrderKey{kind, std::string(key.substr(prefix.size()))};
  }
  return std::nullopt;
}

// A name may contain "/", so in plain text it could be the prefix of another truck's keys.
std::string make_request_prefix(const std::string& truck) {
  return std::string(kRequestPrefix) + (truck.empty() ? "" : to_hex(to_bytes(truck)) + "/");
}

std::string make_request_key(const std::string& truck, std::uint64_t id) {
  return fmt::format("{}{:016x}", make_request_prefix(truck), id);
}

Document make_request_document(const admin::RequestRecord& record) {
  const std::int64_t last_day =
      record.expiry_unix_seconds / kSecondsPerDay + kRequestRetentionDayCount;
  return {make_request_key(record.truck, record.request.id),
          static_cast<std::uint64_t>(record.state) << kRequestStateShift, encode_tagged(record),
          (last_day + 1) * kSecondsPerDay};
}

std::optional<admin::RequestRecord> parse_request_document(const Document& document) {
  if (!document.key.starts_with(kRequestPrefix)) return std::nullopt;
  return decode_tagged<admin::RequestRecord>(Bytes(document.content));
}

}  // namespace haul::fleet
