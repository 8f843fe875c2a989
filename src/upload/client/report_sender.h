// Decides when a client sends its TruckReport, and fills in what the client itself knows.
#pragma once

#include <functional>
#include <optional>

#include "upload/client/client.h"
#include "upload/client/connection.h"

namespace haul::upload {

std::vector<FallbackReport> report_fallbacks(const mptcp::Endpoint& endpoint,
                                             const ClientCounters& counters);

class ReportSender {
 public:
  // `endpoint` must outlive this object.
  ReportSender(const mptcp::Endpoint& endpoint, std::function<ClientStatus()> get_status)
      : endpoint_(endpoint), get_status_(std::move(get_status)) {}

  // Replaces the client's queue as the reported backlog. Returns false if no report becomes due:
  // without a backlog, a change of the byte counters alone causes none.
  bool set_truck_report(TruckReport report);
  void mark_stale() { is_stale_ = true; }
  // Sends a report on `connection`, which may be null, if one is due.
  void send_report(TimePoint now, PoolId pool_id, Connection* connection, bool is_queue_empty);
  void cancel_timer() { deadline_ = kNever; }
  [[nodiscard]] TimePoint get_next_deadline() const { return deadline_; }

 private:
  [[nodiscard]] TruckReport build_report() const;

  const mptcp::Endpoint& endpoint_;
  std::function<ClientStatus()> get_status_;
  std::optional<TruckReport> truck_report_;
  PoolId reported_pool_id_ = 0;
  TimePoint next_report_time_;
  TimePoint deadline_ = kNever;
  bool is_stale_ = false;
  bool has_reported_backlog_ = false;
};

}  // namespace haul::upload
