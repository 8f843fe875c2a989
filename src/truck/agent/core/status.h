// What `haul agent status` shows.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "upload/protocol/truck_report.h"

namespace haul::agent {

struct LinkStatus {
  std::string name;
  std::string state;  // A mptcp::PathState, "idle", "absent", "reserve_only" or "over_quota".
  bool is_metered = false;
  std::uint64_t month_bytes = 0;
  std::optional<std::uint64_t> monthly_quota;
  std::string kind;   // An upload::LinkKind; empty without a connection attempt.
  std::string cause;  // Why it is not a subflow, or the send error.
  std::string limit;  // An upload::SendLimit, "quota", "rate_limit" or "send_error".
  std::uint64_t bytes_per_second = 0;
  std::uint64_t rtt_ms = 0;
  std::uint64_t loss_per_million = 0;  // Of the recently sent bytes.
  std::uint64_t repeated_bytes = 0;    // Since the start or the last reload.
  std::uint64_t previous_month_bytes = 0;

  HAUL_FIELDS(name, state, is_metered, month_bytes, monthly_quota, kind, cause, limit,
              bytes_per_second, rtt_ms, loss_per_million, repeated_bytes, previous_month_bytes)
};

struct ClassStatus {
  std::uint8_t priority = 0;
  std::string links;
  std::string state;   // See docs/agent.md.
  std::string server;  // Empty without a connection.
  std::uint64_t file_count = 0;
  std::uint64_t connection_count = 0;
  std::uint64_t committed_bytes = 0;  // Of the unfinished files.
  std::string error;

  HAUL_FIELDS(priority, links, state, server, file_count, connection_count, committed_bytes, error)
};

struct AgentStatus {
  std::string truck;
  bool is_paused = false;
  std::uint64_t backlog_file_count = 0;
  std::uint64_t backlog_bytes = 0;
  std::uint64_t settling_file_count = 0;
  std::uint64_t failed_file_count = 0;
  std::uint64_t retained_file_count = 0;
  // Since the start or the last reload.
  std::uint64_t saved_file_count = 0;
  std::uint64_t saved_bytes = 0;
  std::string last_error;
  std::uint64_t last_error_age_seconds = 0;
  std::vector<ClassStatus> classes;
  std::vector<LinkStatus> links;
  // Since the state was created; see TruckState.
  std::uint64_t dropped_file_count = 0;
  std::uint64_t dropped_bytes = 0;
  std::uint64_t on_request_file_count = 0;  // Not part of the backlog.
  std::string control_server;               // Empty without a control connection.
  std::vector<upload::DocumentReport> documents;
  std::uint64_t pending_bytes = 0;         // Uncommitted, of the files in ClassStatus::file_count.
  std::uint64_t waiting_backup_count = 0;  // In the state directory, without space in the spool.
  std::string blocked_by;                  // See TruckReport.

  HAUL_FIELDS(truck, is_paused, backlog_file_count, backlog_bytes, settling_file_count,
              failed_file_count, retained_file_count, saved_file_count, saved_bytes, last_error,
              last_error_age_seconds, classes, links, dropped_file_count, dropped_bytes,
              on_request_file_count, control_server, documents, pending_bytes, waiting_backup_count,
              blocked_by)
};

}  // namespace haul::agent
