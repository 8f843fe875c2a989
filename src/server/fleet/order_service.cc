#include "server/fleet/order_service.h"

namespace haul::fleet {
namespace {

using admin::RequestRecord;
using admin::RequestState;
using upload::DocumentKind;

constexpr std::int64_t kRequestLifetimeSeconds = 30 * 86'400;
// An id is the time in milliseconds and then this many random bits, so ids sort by creation.
constexpr int kRequestIdRandomBitCount = 20;
constexpr std::size_t kRequestPageSize = 1000;
// The rest of the table is left to revocations and to the progress of requests.
constexpr std::size_t kMaxOrderTableSize = kMaxDocumentTableSize / 4 * 3;
// So many of the largest requests stay below kMaxDocumentBatchSize.
constexpr std::size_t kProgressBatchCount = 1000;

OrderKey make_configuration_key(const std::string& truck) {
  return {truck.empty() ? DocumentKind::kFleetConfiguration : DocumentKind::kTruckConfiguration,
          truck};
}

// Its state is kExpired if its time has passed. Empty if `document` is null or no longer listed.
std::optional<RequestRecord> read_request(const DocumentPtr& document, absl::Time now) {
  if (!document || document->is_expired(absl::ToUnixSeconds(now))) return std::nullopt;
  std::optional<RequestRecord> record = parse_request_document(*document);
  if (record) record->state = record->get_state(absl::ToUnixSeconds(now));
  return record;
}

}  // namespace

Expected<absl::Time> OrderService::read_agreed_time() const {
  const ClockReading clock = read_clock_();
  if (clock.has_majority) return clock.time;
  return make_error(ErrorCause::kUnavailable,
                    "requests need a majority of the servers whose clocks agree within a minute; "
                    "start the servers that are down, or synchronize the clocks");
}

void OrderService::read_requests(const std::string& key_prefix, Callback<absl::Time> callback) {
  replicator_.read_documents(key_prefix,
                             [this, callback = std::move(callback)](const Expected<>& result) {
                               callback(result.and_then([this] { return read_agreed_time(); }));
                             });
}

void OrderService::create_request(RequestRecord record, Callback<RequestRecord> callback) {
  create_requests({std::move(record)}, [callback = std::move(callback)](const auto& results) {
    callback(results ? results->front() : make_unexpected(results.error()));
  });
}

void OrderService::create_requests(std::vector<RequestRecord> records,
                                   Callback<std::vector<Expected<RequestRecord>>> callback) {
  const Expected<absl::Time> time = read_agreed_time();
  if (!time) return callback(make_unexpected(time.error()));
  const absl::Time now = *time;
  std::vector<Expected<RequestRecord>> results;
  std::vector<Document> documents;
  for (RequestRecord& record : records) {
    record.creation_unix_seconds = absl::ToUnixSeconds(now);
    record.expiry_unix_seconds = record.creation_unix_seconds + kRequestLifetimeSeconds;
    record.request.id =
        (static_cast<std::uint64_t>(absl::ToUnixMillis(now)) << kRequestIdRandomBitCount) +
        random_.draw_below(1 << kRequestIdRandomBitCount);
    const std::size_t open_count = std::ranges::count_if(
        table_.list_documents(make_request_prefix(record.truck)), [&](const DocumentPtr& document) {
          const std::optional<RequestRecord> other = parse_request_document(*document);
          return other && other->is_open(record.creation_unix_seconds);
        });
    if (open_count >= upload::kMaxOpenRequestCount) {
      results.emplace_back(
          make_error(ErrorCause::kLimitExceeded,
                     "truck {:?} has {} open requests, which is the limit; cancel some",
                     record.truck, open_count));
      continue;
    }
    documents.push_back(make_request_document(record));
    results.emplace_back(std::move(record));
  }
  if (documents.empty()) return callback(std::move(results));
  write_orders(std::move(documents), bind_value(std::move(callback), std::move(results)));
}

void OrderService::find_request(const admin::RequestKey& key, Callback<RequestRecord> callback) {
  const std::string document_key = make_request_key(key.truck, key.id);
  read_requests(document_key, [this, key, document_key,
                               callback = std::move(callback)](const Expected<absl::Time>& now) {
    if (!now) return callback(make_unexpected(now.error()));
    if (const auto record = read_request(table_.find_document(document_key), *now))
      return callback(*record);
    callback(
        make_error(ErrorCause::kNotFound, "truck {:?} has no request {:016x}", key.truck, key.id));
  });
}

void OrderService::cancel_request(const admin::RequestKey& key, Callback<RequestRecord> callback) {
  find_request(key, [this, callback = std::move(callback)](Expected<RequestRecord> record) {
    if (!record) return callback(std::move(record));
    if (record->state <= RequestState::kUploading) record->state = RequestState::kCancelled;
    // An earlier cancellation may have reached only this server, so it is written again.
    replicator_.write_documents({make_request_document(*record)}, bind_value(callback, *record));
  });
}

void OrderService::list_requests(const admin::RequestsQuery& query,
                                 Callback<admin::RequestPage> callback) {
  read_requests(make_request_prefix(query.truck), [this, query, callback = std::move(callback)](
                                                      const Expected<absl::Time>& result) {
    callback(result.map([&](absl::Time now) { return read_request_page(query, now); }));
  });
}

admin::RequestPage OrderService::read_request_page(const admin::RequestsQuery& query,
                                                   absl::Time now) const {
  std::vector<DocumentPtr> documents = table_.list_documents(make_request_prefix(query.truck));
  std::erase_if(documents,
                [&](const DocumentPtr& document) { return document->key <= query.cursor; });
  const std::size_t count = std::min(documents.size(), kRequestPageSize);
  std::ranges::partial_sort(documents, documents.begin() + count, {}, &Document::key);
  admin::RequestPage page{.next = count < documents.size() ? documents[count - 1]->key : ""};
  for (const DocumentPtr& document : std::span(documents).first(count)) {
    if (auto record = read_request(document, now)) page.requests.push_back(std::move(*record));
  }
  return page;
}

void OrderService::record_progress(const std::vector<admin::TruckStatus>& trucks) {
  // A truck reports each change once, so none is dropped while the time is unknown.
  const absl::Time now = read_agreed_time().value_or(absl::UnixEpoch());
  std::vector<Document> documents;
  // After a failure, anti-entropy delivers the documents.
  const auto write_batch = [&] {
    replicator_.write_documents(std::exchange(documents, {}), [](const Expected<>&) {});
  };
  for (const admin::TruckStatus& truck : trucks) {
    for (const upload::RequestReport& progress : truck.report.requests) {
      auto record =
          read_request(table_.find_document(make_request_key(truck.name, progress.id)), now);
      if (!record || record->state > RequestState::kUploading || record->progress == progress)
        continue;
      record->progress = progress;
      record->state = progress.is_done ? RequestState::kDone : RequestState::kUploading;
      documents.push_back(make_request_document(*record));
      if (documents.size() == kProgressBatchCount) write_batch();
    }
  }
  if (!documents.empty()) write_batch();
}

void OrderService::set_configuration(const std::string& truck, const std::string& text,
                                     std::uint64_t reported_version,
                                     Callback<admin::Configuration> callback) {
  // The read makes the version higher than every earlier one, whatever the clocks say.
  find_configuration(truck, [this, truck, text, reported_version, callback = std::move(callback)](
                                const Expected<admin::Configuration>& previous) {
    if (!previous) return callback(previous);
    Document document = make_order(make_configuration_key(truck), text, read_clock_().time);
    // A truck would keep the first of two concurrent writes with one version, and servers either.
    // The version after the previous one is that of its translation.
    document.version = replicator_.select_unique_version(
        std::max({document.version, previous->version + 2, reported_version + 2}));
    write_orders({document},
                 bind_value(callback, admin::Configuration{truck, document.version, text}));
  });
}

void OrderService::find_configuration(const std::string& truck,
                                      Callback<admin::Configuration> callback) {
  const std::string key = format_order_key(make_configuration_key(truck));
  replicator_.read_documents(
      key, [this, truck, key, callback = std::move(callback)](const Expected<>& result) {
        callback(result.map([&]() -> admin::Configuration {
          const DocumentPtr document = table_.find_document(key);
          if (!document) return {truck};
          return {truck, document->version, std::string(to_string_view(document->content))};
        }));
      });
}

void OrderService::deliver_certificates(const std::vector<tls::VerifiedCertificate>& certificates,
                                        Callback<admin::CertificateDelivery> callback) {
  std::vector<Document> documents;
  documents.reserve(certificates.size());
  for (const auto& [identity, pem] : certificates) {
    // The authority's clock orders them, so no earlier version has to be read.
    documents.push_back(make_order({DocumentKind::kCertificate, identity.name}, pem,
                                   absl::FromUnixSeconds(identity.not_before)));
    const DocumentPtr previous = table_.find_document(documents.back().key);
    // No valid certificate starts in the future, so such a version is or follows a forged one.
    if (previous && previous->content != documents.back().content &&
        std::cmp_less_equal(previous->version / 1000, absl::ToUnixSeconds(read_clock_().time)) &&
        std::cmp_greater(previous->version / 1000, identity.not_before)) {
      return callback(make_error(
          ErrorCause::kInvalidArgument,
          "truck {:?} was given a newer certificate; the CA directory may be an old copy",
          identity.name));
    }
  }
  write_orders(std::move(documents),
               bind_value(std::move(callback), admin::CertificateDelivery{certificates.size()}));
}

void OrderService::order_listing(const std::string& truck, std::uint64_t reported_version,
                                 Callback<admin::ListingOrder> callback) {
  const OrderKey key{DocumentKind::kListingOrder, truck};
  replicator_.read_documents(
      format_order_key(key),
      [this, key, reported_version, callback = std::move(callback)](const Expected<>& result) {
        if (!result) return callback(make_unexpected(result.error()));
        Document document = make_order(key, "", read_clock_().time);
        document.version = std::max(document.version, reported_version + 1);
        write_orders({document}, bind_value(callback, admin::ListingOrder{document.version}));
      });
}

// A truck accepts only a higher version. The time provides one even after the loss of all disks.
Document OrderService::make_order(const OrderKey& key, const std::string& content,
                                  absl::Time time) const {
  Document document{.key = format_order_key(key), .content = {content.begin(), content.end()}};
  const DocumentPtr previous = table_.find_document(document.key);
  document.version =
      std::max<std::uint64_t>(absl::ToUnixMillis(time), previous ? previous->version + 1 : 1);
  return document;
}

Document OrderService::make_document(std::string key, Bytes content) const {
  return {
      std::move(key),
      static_cast<std::uint64_t>(std::max<std::int64_t>(absl::ToUnixMillis(read_clock_().time), 1)),
      {content.begin(), content.end()}};
}

void OrderService::write_orders(std::vector<Document> documents, ResultCallback callback) {
  std::size_t size = table_.get_size();
  for (const Document& document : documents) {
    const DocumentPtr previous = table_.find_document(document.key);
    size += document.get_size() - (previous ? previous->get_size() : 0);
  }
  if (size > std::max(kMaxOrderTableSize, table_.get_size())) {
    return callback(make_error(
        ErrorCause::kLimitExceeded,
        "requests, configurations, labels and certificates would take {} bytes; the limit is {}",
        size, kMaxOrderTableSize));
  }
  replicator_.write_documents(std::move(documents), std::move(callback));
}

}  // namespace haul::fleet
