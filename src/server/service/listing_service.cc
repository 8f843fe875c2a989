#include "server/service/listing_service.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

namespace haul::server {
namespace {

constexpr std::size_t kMaxUnsavedBytes = 8 * kMebibyte;
constexpr std::size_t kMaxUnsavedCountPerTruck = 2;
constexpr std::size_t kListingOverheadSize = 2 * kKibibyte;

Expected<fleet::StoredListing> select_latest_listing(
    const std::string& truck, std::vector<std::optional<fleet::StoredListing>> answers) {
  const std::size_t missing_count = std::erase(answers, std::nullopt);
  const auto latest = std::ranges::max_element(answers, {}, &fleet::StoredListing::report_time_ms);
  if (latest != answers.end() && (*latest)->report_time_ms != 0) return std::move(**latest);
  if (answers.size() <= missing_count) {
    return make_error(ErrorCause::kUnavailable,
                      "{} servers that may have the listing of truck {:?} cannot read it now",
                      missing_count, truck);
  }
  return make_error(ErrorCause::kNotFound, "truck {:?} has reported no listing of its spool",
                    truck);
}

}  // namespace

bool ListingService::accept_document(const std::string& truck, upload::TruckDocument document) {
  if (document.id.kind != upload::DocumentKind::kSpoolListing) return true;
  fleet::StoredListing listing{truck, absl::ToUnixMillis(absl::Now()), std::move(document.content)};
  if (!start_save(listing)) return false;
  loop_.post([this, truck, query = encode_tagged(PeerQuery(ListingQuery{std::move(listing)}))] {
    peers_.send_query(peers_.list_replicas(truck), query, [](const cluster::QueryAnswers&) {});
  });
  return true;
}

bool ListingService::start_save(fleet::StoredListing listing) {
  const std::lock_guard lock(mutex_);
  if (unsaved_bytes_ >= kMaxUnsavedBytes ||
      unsaved_trucks_.count(listing.truck) >= kMaxUnsavedCountPerTruck) {
    return false;
  }
  const auto entry = unsaved_trucks_.insert(listing.truck);
  const std::size_t size = listing.frame.size() + kListingOverheadSize;
  unsaved_bytes_ += size;
  file_pool_.submit([this, size, entry, listing = std::move(listing)] {
    const Expected<> result = fleet::save_listing(directory_, listing);
    if (!std::exchange(has_save_failed_, !result) && !result) {
      spdlog::warn("cannot save a spool listing: {}", result.error().message);
    }
    const std::lock_guard worker_lock(mutex_);
    unsaved_bytes_ -= size;
    unsaved_trucks_.erase(entry);
  });
  return true;
}

void ListingService::start_load(const std::string& truck, ListingCallback callback) {
  file_pool_.submit(
      loop_, [this, truck] { return fleet::load_listing(directory_, truck); }, std::move(callback));
}

void ListingService::find_listing(const std::string& truck, ListingCallback callback) {
  const std::vector<std::string> servers = peers_.list_replicas(truck);
  peers_.send_query(
      servers, encode_tagged(PeerQuery(ListingQuery{{truck}})),
      [this, truck, servers, callback = std::move(callback)](const cluster::QueryAnswers& answers) {
        start_load(truck, [=](const Expected<fleet::StoredListing>& local) {
          std::vector listings{local ? std::optional(*local) : std::nullopt};
          for (const std::string& server : servers) {
            listings.push_back(decode_answer<fleet::StoredListing>(answers, server));
          }
          callback(select_latest_listing(truck, std::move(listings)));
        });
      });
}

void ListingService::answer_query(ListingQuery query, QueryResponder respond) {
  if (query.listing.report_time_ms != 0) {
    start_save(std::move(query.listing));
    return respond({});
  }
  start_load(query.listing.truck,
             [respond = std::move(respond)](const Expected<fleet::StoredListing>& listing) {
               if (listing) respond(encode_tagged(*listing));
             });
}

}  // namespace haul::server
