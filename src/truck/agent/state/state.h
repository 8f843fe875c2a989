// What the agent remembers across restarts. The spool alone decides what is uploaded, so the loss
// of this state loses no file. Fields are only appended; see base/tagged_codec.h.
#pragma once

#include <map>
#include <optional>

#include "base/tagged_codec.h"
#include "truck/agent/core/link_budget.h"
#include "truck/agent/core/spool_file_system.h"
#include "truck/agent/core/truck_clock.h"
#include "truck/control/local_messages.h"
#include "truck/control/request_table.h"
#include "truck/control/settings_trial.h"
#include "upload/protocol/protocol.h"

namespace haul::agent {

// One instance of a file, from the start of its upload until it has durably left the spool.
struct FileRecord {
  std::uint64_t number = 0;  // Ascends in order of appearance.
  std::string name;          // Of the upload: the path that the file first had.
  std::string path;          // For a log, that of its capture if it has one.
  std::optional<upload::VersionId> upload_id;
  upload::Ordinal ordinal;
  FileStat stat;  // Without the fields that do not survive a remount.
  // While the file has `stat`, it has the hashed bytes.
  bool is_stat_proof = false;
  // Every byte that may have been sent under `upload_id` lies within this state.
  std::optional<Sha256State> hashed_state;
  // At or below the committed offset. With a proving stat, hashing resumes here.
  std::optional<Sha256State> resume_state;
  std::optional<upload::Seal> seal;  // May have been sent.
  bool is_complete = false;
  bool is_followed = false;
  ReservedField former_head;
  // Only from release 0.2: the followed file has lost the hashed bytes.
  bool is_truncated = false;
  // A later instance of the name may have completed, so this one takes no further ordinal.
  bool is_superseded = false;
  // No attempt under the name is higher, unless this state is older than the last one.
  upload::Ordinal highest_name_ordinal;
  std::array<ReservedField, 4> unused;
  std::string moved_path;  // Only from release 0.2; see CaptureHeader::moved_path.
  ReservedField former_nonzero_end_offset;
  // Instead of `hashed_state`, the capture at `path` has every byte that may have been sent, while
  // it has the change time of `stat`.
  bool relies_on_capture = false;
  // Of a saved log that stays in the spool: its former capture, which may outlast a failed removal.
  std::uint64_t capture_id = 0;

  HAUL_FIELDS(number, name, path, upload_id, ordinal, stat, is_stat_proof, hashed_state,
              resume_state, seal, is_complete, is_followed, former_head, is_truncated,
              is_superseded, highest_name_ordinal, unused[0], unused[1], unused[2], unused[3],
              moved_path, former_nonzero_end_offset, relies_on_capture, capture_id)
  bool operator==(const FileRecord&) const = default;
};

// When the agent first saw a file whose modification time does not tell its age.
struct FirstObservation {
  std::string path;
  std::int64_t modification_time_ns = 0;
  std::int64_t run_time_ms = 0;
  std::optional<std::int64_t> unix_seconds;
  // A server has shown the clock that dated the file to be slow, so the date never tells its age.
  bool has_slow_date = false;
  std::optional<std::int64_t> expiry_start_ms;  // In run time; see compute_observed_age().
  // Of the file that `expiry_start_ms` concerns. FAT changes its inode numbers at every mount.
  std::uint64_t size = 0;
  std::int64_t birth_time_ns = 0;
  std::optional<std::int64_t> expiry_start_unix_seconds;  // By a server's clock.
  std::int64_t discovery_time_ns = 0;                     // See find_discovery_time_ns().

  HAUL_FIELDS(path, modification_time_ns, run_time_ms, unix_seconds, has_slow_date, expiry_start_ms,
              size, birth_time_ns, expiry_start_unix_seconds, discovery_time_ns)
  bool operator==(const FirstObservation&) const = default;
};

// What the agent knows of the rotated copies of one followed log outside the spool.
struct CopyCoverage {
  std::string log_name;
  std::int64_t covered_time_ns = 0;  // No unread copy has a modification time up to this one.
  // The log has been absent or empty since then, so no captured byte would show a rotation.
  bool may_miss_copies = false;

  HAUL_FIELDS(log_name, covered_time_ns, may_miss_copies)
  bool operator==(const CopyCoverage&) const = default;
};

// See VolumeTable.
struct Volume {
  std::string directory;
  VolumeIdentity identity;
  bool has_had_file = false;
  std::optional<std::int64_t> absence_start_ms;  // In run time; empty while it is present.
  std::vector<std::uint64_t> record_numbers;     // Of its files, while it is absent. Ascending.

  HAUL_FIELDS(directory, identity, has_had_file, absence_start_ms, record_numbers)
  bool operator==(const Volume&) const = default;
};

struct TruckState {
  bool is_paused = false;
  std::int64_t time_lower_bound = 0;
  std::vector<LinkUsage> link_usage;
  std::vector<LinkBinding> link_bindings;
  std::uint64_t epoch = 0;
  std::int64_t run_time_ms = 0;  // The sum over all runs.
  std::vector<SocketAddress> learned_servers;
  std::vector<std::string> server_names;  // The configured ones that led to `learned_servers`.
  // Files with a change time up to this one may have a partial upload of format 1.
  std::optional<std::int64_t> format1_change_time_ns;
  // Unsaved files that were deleted to keep the minimum of free space, or for their age.
  std::uint64_t dropped_file_count = 0;
  std::uint64_t dropped_bytes = 0;
  std::string last_error;
  std::int64_t last_error_unix_seconds = 0;
  std::vector<std::string> reported_exhausted_links;   // A server knows that their quota is used.
  std::vector<upload::ServerAliases> learned_aliases;  // For each of `learned_servers`.
  // 0 from a drop until the next report.
  std::int64_t last_drop_unix_seconds = 0;
  std::int64_t exhaustion_report_unix_seconds = 0;
  bool has_subscribed = false;  // A server has sent its documents to this state.
  std::optional<std::int64_t> confirmed_unix_seconds;  // See TruckClock::find_confirmed_time().
  std::vector<ClockStep> clock_steps;                  // The latest, in their order.
  std::string boot_id;
  std::optional<std::int64_t> boot_date_ns;  // Of that boot; see TruckClock::get_boot_date().
  ReservedField confirmed_boot_unix_seconds;
  // Of the last control connection, if it needed the long connect timeout.
  std::string slow_control_link;
  SocketAddress slow_control_server;
  ReservedField previous_boot_id;
  std::vector<Volume> volumes;
  std::uint64_t gap_count = 0;           // Saved gap records.
  std::int64_t latest_file_time_ns = 0;  // Of the expendable files; see find_discovery_time_ns().

  HAUL_FIELDS(is_paused, time_lower_bound, link_usage, link_bindings, epoch, run_time_ms,
              learned_servers, server_names, format1_change_time_ns, dropped_file_count,
              dropped_bytes, last_error, last_error_unix_seconds, reported_exhausted_links,
              learned_aliases, last_drop_unix_seconds, exhaustion_report_unix_seconds,
              has_subscribed, confirmed_unix_seconds, clock_steps, boot_id, boot_date_ns,
              confirmed_boot_unix_seconds, slow_control_link, slow_control_server, previous_boot_id,
              volumes, gap_count, latest_file_time_ns)
  bool operator==(const TruckState&) const = default;
};

struct DocumentState {
  std::vector<control::SettingsSlot> settings;
  std::uint64_t listing_order_version = 0;
  std::string truck_name;  // To which the documents and the requests were sent; empty if unknown.

  HAUL_FIELDS(settings, listing_order_version, truck_name)
  bool operator==(const DocumentState&) const = default;
};

struct AgentState {
  TruckState truck;
  std::map<std::uint64_t, FileRecord> records;                 // By number.
  std::map<std::string, FirstObservation> first_observations;  // By path.
  DocumentState documents;
  control::RequestState requests;
  std::map<std::string, control::Submission> submissions;  // By path.
  std::map<std::string, CopyCoverage> copy_coverages;      // By the name of the log.

  bool operator==(const AgentState&) const = default;
};

// One atomic change of an AgentState.
struct StateUpdate {
  TruckState truck;
  std::vector<FileRecord> records;
  std::vector<std::uint64_t> erased_records;
  std::vector<FirstObservation> first_observations;
  std::vector<std::string> erased_first_observations;
  std::optional<DocumentState> documents;
  std::optional<control::RequestState> requests;
  std::vector<control::Submission> submissions;
  std::vector<std::string> erased_submissions;
  std::vector<CopyCoverage> copy_coverages;
  std::vector<std::string> erased_copy_coverages;

  HAUL_FIELDS(truck, records, erased_records, first_observations, erased_first_observations,
              documents, requests, submissions, erased_submissions, copy_coverages,
              erased_copy_coverages)
};

}  // namespace haul::agent
