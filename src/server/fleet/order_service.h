// Creates, reads and ends the orders of operators to trucks.
#pragma once

#include "server/api/fleet_requests.h"
#include "server/api/protocol.h"
#include "server/fleet/document_replicator.h"
#include "server/fleet/order_documents.h"
#include "transport/tls/credentials.h"

namespace haul::fleet {

using catalog::Callback;

// Passes `value` to `callback` after a success.
template <typename Value>
ResultCallback bind_value(Callback<Value> callback, Value value) {
  return [callback = std::move(callback), value = std::move(value)](const Expected<>& result) {
    callback(result.map([&] { return value; }));
  };
}

// Sans-I/O. A success is durable on a majority of the servers, and a read has every order that
// succeeded before it. An order that failed with a temporary error may still take effect. A
// callback may run inside the call.
class OrderService {
 public:
  struct ClockReading {
    absl::Time time;
    bool has_majority = false;  // See cluster::ClusterTime. Requests are unavailable without it.
  };
  using WallClock = std::function<ClockReading()>;

  // The arguments must outlive the service.
  OrderService(const DocumentTable& table, DocumentReplicator& replicator, RandomSource& random,
               WallClock read_clock)
      : table_(table),
        replicator_(replicator),
        random_(random),
        read_clock_(std::move(read_clock)) {}

  // Assigns the id and the times.
  void create_request(admin::RequestRecord record, Callback<admin::RequestRecord> callback);
  // One write for distinct trucks. A truck at its limit does not stop the others.
  void create_requests(std::vector<admin::RequestRecord> records,
                       Callback<std::vector<Expected<admin::RequestRecord>>> callback);
  void find_request(const admin::RequestKey& key, Callback<admin::RequestRecord> callback);
  void cancel_request(const admin::RequestKey& key, Callback<admin::RequestRecord> callback);
  void list_requests(const admin::RequestsQuery& query, Callback<admin::RequestPage> callback);
  // Records what each truck has reported about its own open requests.
  void record_progress(const std::vector<admin::TruckStatus>& trucks);

  // `truck` is empty for the fleet. Precondition: `text` is valid.
  // The version exceeds `reported_version`, which a truck may have from before a restore.
  void set_configuration(const std::string& truck, const std::string& text,
                         std::uint64_t reported_version, Callback<admin::Configuration> callback);
  void find_configuration(const std::string& truck, Callback<admin::Configuration> callback);
  // Precondition: each is valid, and for another truck.
  void deliver_certificates(const std::vector<tls::VerifiedCertificate>& certificates,
                            Callback<admin::CertificateDelivery> callback);
  // The version exceeds `reported_version`, as in set_configuration().
  void order_listing(const std::string& truck, std::uint64_t reported_version,
                     Callback<admin::ListingOrder> callback);

  // Its version is the time, which a write raises above the known version.
  [[nodiscard]] Document make_document(std::string key, Bytes content) const;
  // Fails with kLimitExceeded if the orders would take more than their share of the table.
  void write_orders(std::vector<Document> documents, ResultCallback callback);

 private:
  // The time that creates and expires requests.
  [[nodiscard]] Expected<absl::Time> read_agreed_time() const;
  // Passes that time, once the table has every request with `key_prefix`.
  void read_requests(const std::string& key_prefix, Callback<absl::Time> callback);
  [[nodiscard]] admin::RequestPage read_request_page(const admin::RequestsQuery& query,
                                                     absl::Time now) const;
  [[nodiscard]] Document make_order(const OrderKey& key, const std::string& content,
                                    absl::Time time) const;

  const DocumentTable& table_;
  DocumentReplicator& replicator_;
  RandomSource& random_;
  WallClock read_clock_;
};

}  // namespace haul::fleet
