#include "server/service/listing_service.h"

#include <spdlog/spdlog.h>

#include "server/fleet/truck_registry.h"

namespace haul::server {
namespace {

constexpr std::size_t kMaxUnsavedBytes = 8 * kMebibyte;
constexpr std::size_t kMaxUnsavedCountPerTruck = 2;
constexpr std::size_t kListingOverheadSize = 2 * kKibibyte;

// A listing from a clock that was far ahead would hide every later one.
std::pair<bool, std::int64_t> rank_report_time(std::int64_t time_ms, std::int64_t now_ms) {
  return {time_ms != 0 && !is_far_ahead(time_ms / 1000, now_ms / 1000), time_ms};
}

bool is_later_listing(const fleet::StoredListing& left, const fleet::StoredListing& right,
                      std::int64_t now_ms) {
  return is_later_sequence(left.sequence, right.sequence)
      .value_or(rank_report_time(left.report_time_ms, now_ms) >
                rank_report_time(right.report_time_ms, now_ms));
}

// No session starts after an arrival that is far ahead of `now_ms`, so it would hide every rewind.
bool is_listing_delayed(const fleet::StoredListing& listing, const fleet::StoredListing& stored,
                        std::int64_t now_ms) {
  return listing.sequence && stored.sequence &&
         is_sequence_behind(*listing.sequence, *stored.sequence) &&
         !is_sequence_rewound(*listing.sequence, *stored.sequence) &&
         !is_far_ahead(stored.sequence->arrival_time_ms / 1000, now_ms / 1000);
}

Expected<fleet::StoredListing> select_latest_listing(
    const std::string& truck, std::vector<std::optional<fleet::StoredListing>> answers,
    std::int64_t now_ms) {
  const std::size_t missing_count = std::erase(answers, std::nullopt);
  const auto latest = std::ranges::max_element(answers, {}, [&](const auto& listing) {
    const bool is_current = std::ranges::none_of(answers, [&](const auto& other) {
      return is_later_sequence(other->sequence, listing->sequence).value_or(false);
    });
    const bool has_listing = listing->report_time_ms != 0;
    return std::tuple(has_listing, is_current, rank_report_time(listing->report_time_ms, now_ms));
  });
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
  fleet::StoredListing listing{truck, clock_.read_time_ms(), std::move(document.content),
                               document.sequence};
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
    if (!is_listing_delayed(listing, load_header(listing.truck), clock_.read_time_ms()))
      save_listing(listing);
    const std::lock_guard worker_lock(mutex_);
    unsaved_bytes_ -= size;
    unsaved_trucks_.erase(entry);
  });
  return true;
}

void ListingService::save_listing(const fleet::StoredListing& listing) {
  const Expected<> result = fleet::save_listing(directory_, listing);
  if (!std::exchange(has_save_failed_, !result) && !result) {
    spdlog::warn("cannot save a spool listing: {}", result.error().message);
  }
}

fleet::StoredListing ListingService::load_header(const std::string& truck) const {
  const Expected<fleet::StoredListing> listing = fleet::load_listing(directory_, truck);
  if (!listing) return {truck};
  return {truck, listing->report_time_ms, {}, listing->sequence};
}

void ListingService::copy_listing(const std::string& server, const std::string& truck,
                                  std::function<void(bool has_answer)> callback) {
  auto handle_answers = [=, this,
                         callback = std::move(callback)](const cluster::QueryAnswers& answers) {
    auto listing = decode_answer<fleet::StoredListing>(answers, server);
    if (!listing || listing->report_time_ms == 0) return callback(!answers.empty());
    file_pool_.submit(
        loop_,
        [this, truck, listing = std::move(*listing)] {
          if (is_later_listing(listing, load_header(truck), clock_.read_time_ms()))
            save_listing(listing);
        },
        [callback] { callback(true); });
  };
  file_pool_.submit(
      loop_, [this, truck] { return load_header(truck); },
      [this, server, truck,
       handle_answers = std::move(handle_answers)](fleet::StoredListing known) {
        const std::int64_t time_ms = std::exchange(known.report_time_ms, 0);
        peers_.send_query({server},
                          encode_tagged(PeerQuery(ListingQuery{std::move(known), time_ms})),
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
          callback(select_latest_listing(truck, std::move(listings), clock_.read_time_ms()));
        });
      });
}

void ListingService::answer_query(ListingQuery query, QueryResponder respond) {
  const std::int64_t now_ms = clock_.read_time_ms();
  if (query.listing.report_time_ms != 0) {
    // It has just arrived, and would otherwise rank below every earlier one.
    if (is_far_ahead(query.listing.report_time_ms / 1000, now_ms / 1000))
      query.listing.report_time_ms = now_ms;
    start_save(std::move(query.listing));
    return respond({});
  }
  query.listing.report_time_ms = query.known_time_ms.value_or(0);
  start_load(query.listing.truck, [now_ms, query, respond = std::move(respond)](
                                      const Expected<fleet::StoredListing>& listing) {
    if (query.known_time_ms && (!listing || !is_later_listing(*listing, query.listing, now_ms))) {
      return respond(encode_tagged(fleet::StoredListing{}));
    }
    if (listing) respond(encode_tagged(*listing));
  });
}

}  // namespace haul::server
