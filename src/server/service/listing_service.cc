#include "server/service/listing_service.h"

#include <spdlog/spdlog.h>

namespace haul::server {
namespace {

constexpr std::size_t kMaxUnsavedBytes = 8 * kMebibyte;
constexpr std::size_t kMaxUnsavedCountPerTruck = 2;
constexpr std::size_t kListingOverheadSize = 2 * kKibibyte;

Expected<fleet::StoredListing> select_latest_listing(
    const std::string& truck, std::vector<std::optional<fleet::StoredListing>> answers,
    std::int64_t now_ms) {
  const std::size_t missing_count = std::erase(answers, std::nullopt);
  const auto latest = std::ranges::max_element(answers, [&](const auto& left, const auto& right) {
    return fleet::supersedes_report(right->get_rank(), left->get_rank(), now_ms);
  });
  if (latest != answers.end() && (*latest)->report_time_ms != 0) return std::move(**latest);
  if (answers.size() <= missing_count) {
    return make_error(ErrorCause::kUnavailable,
                      "{} servers that may have the listing of truck {:?} cannot read it now",
                      missing_count, truck);
  }
  return make_error(
      ErrorCause::kNotFound,
      "truck {:?} has reported no listing of its spool, or was then silent for 29 days", truck);
}

}  // namespace

bool ListingService::accept_document(const std::string& truck, upload::TruckDocument document) {
  if (document.id.kind != upload::DocumentKind::kSpoolListing) return true;
  fleet::StoredListing listing{.truck = truck,
                               .report_time_ms = trucks_.read_time_ms(),
                               .frame = std::move(document.content),
                               .stamp = document.stamp};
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
  file_pool_.submit([this, size, entry, listing = std::move(listing)]() mutable {
    merge_listing(std::move(listing), /*is_arrival=*/true);
    const std::lock_guard worker_lock(mutex_);
    unsaved_bytes_ -= size;
    unsaved_trucks_.erase(entry);
  });
  return true;
}

void ListingService::merge_listing(fleet::StoredListing listing, bool is_arrival) {
  const fleet::ReportRank known_rank = load_header(listing.truck).get_rank();
  const std::int64_t now_ms = trucks_.read_time_ms();
  if (is_arrival) listing.report_time_ms = date_arrival(listing.get_rank(), known_rank, now_ms);
  const bool is_later = supersedes_report(listing.get_rank(), known_rank, now_ms);
  listing.superseded_stamp =
      std::max(listing.get_rank().get_highest_stamp(), known_rank.get_highest_stamp());
  trucks_.record_listing_stamp(listing.truck, listing.superseded_stamp);
  if (!is_later) return;
  const Expected<> result = fleet::save_listing(directory_, listing);
  if (!std::exchange(has_save_failed_, !result) && !result) {
    spdlog::warn("cannot save a spool listing: {}", result.error().message);
  }
}

fleet::StoredListing ListingService::load_header(const std::string& truck) const {
  fleet::StoredListing listing =
      fleet::load_listing(directory_, truck).value_or(fleet::StoredListing{truck});
  listing.frame = {};
  return listing;
}

void ListingService::start_name_expiry() {
  file_pool_.submit([this] {
    trucks_.expire_names();
    expire_listings();
  });
}

// A truck in contact sends a listing only when its spool changes.
void ListingService::expire_listings() {
  const tls::UnixTime min_time =
      trucks_.read_time_ms() / 1000 - TruckRegistry::kNameRetentionSeconds;
  for (const std::string& truck : fleet::list_listed_trucks(directory_)) {
    const admin::TruckPage page = trucks_.find_truck(truck);
    if ((!page.trucks.empty() && page.trucks.front().last_contact_time >= min_time) ||
        load_header(truck).report_time_ms / 1000 >= min_time)
      continue;
    if (const Expected<> result = fleet::delete_listing(directory_, truck); !result)
      return spdlog::warn("a spool listing stays after its expiry: {}", result.error().message);
  }
}

void ListingService::copy_listing(const std::string& server, const std::string& truck,
                                  std::function<void(bool has_answer)> callback) {
  auto handle_answers = [=, this,
                         callback = std::move(callback)](const cluster::QueryAnswers& answers) {
    auto listing = decode_answer<fleet::StoredListing>(answers, server);
    if (!listing || listing->report_time_ms == 0) return callback(!answers.empty());
    file_pool_.submit(
        loop_,
        [this, listing = std::move(*listing)] { merge_listing(listing, /*is_arrival=*/false); },
        [callback] { callback(true); });
  };
  file_pool_.submit(
      loop_, [this, truck] { return load_header(truck); },
      [this, server, handle_answers = std::move(handle_answers)](fleet::StoredListing known) {
        peers_.send_query(
            {server},
            encode_tagged(PeerQuery(ListingQuery{std::move(known), /*is_comparison=*/true})),
            handle_answers);
      });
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
        start_load(truck, [=, this](const Expected<fleet::StoredListing>& local) {
          std::vector listings{local ? std::optional(*local) : std::nullopt};
          for (const std::string& server : servers) {
            listings.push_back(decode_answer<fleet::StoredListing>(answers, server));
          }
          callback(select_latest_listing(truck, std::move(listings), trucks_.read_time_ms()));
        });
      });
}

void ListingService::answer_query(ListingQuery query, QueryResponder respond) {
  if (query.listing.report_time_ms != 0 && !query.is_comparison) {
    start_save(std::move(query.listing));
    return respond({});
  }
  start_load(query.listing.truck, [this, query, respond = std::move(respond)](
                                      const Expected<fleet::StoredListing>& listing) {
    if (query.is_comparison &&
        (!listing || !supersedes_report(listing->get_rank(), query.listing.get_rank(),
                                        trucks_.read_time_ms()))) {
      return respond(encode_tagged(fleet::StoredListing{}));
    }
    if (listing) respond(encode_tagged(*listing));
  });
}

}  // namespace haul::server
