// The operator's requests for files, and their progress.
#pragma once

#include "base/path_pattern.h"
#include "base/tagged_codec.h"
#include "base/time.h"
#include "truck/control/file_selection.h"
#include "upload/protocol/truck_report.h"

namespace haul::control {

// In run time: how long a request waits for a volume that is not mounted.
inline constexpr Duration kMountTimeout = 10min;

struct Clocks {
  Duration system_time{};  // Since 1970, on the clock that dates the files. It may jump.
  Duration run_time{};     // Monotonic, and summed over all runs.
  std::optional<Duration> server_time;  // Since 1970, to the second.
};

// A directory with files that the agent cannot see, and its effect on a request that may match
// them.
struct UnreadDirectory {
  std::string path;
  bool counts_as_file = true;  // The request ends with one more unsaved file.
  bool is_awaited = false;     // The request does not end.
  // The run time at which its volume left. An earlier request that misses a file does not end.
  std::optional<Duration> absence_start_time;
  std::uint64_t volume_id = 0;  // Of an absent volume.
};

// The most files that a request has matched on one volume, less those that it has saved since.
struct VolumeProgress {
  std::uint64_t volume_id = 0;
  std::uint64_t unsaved_file_count = 0;

  HAUL_FIELDS(volume_id, unsaved_file_count)
  bool operator==(const VolumeProgress&) const = default;
};

struct FileIdentity {
  std::uint64_t inode = 0;
  std::int64_t birth_time_ns = 0;

  HAUL_FIELDS(inode, birth_time_ns)
  bool operator==(const FileIdentity&) const = default;
};

// The upload of a followed log that a request has matched.
struct SelectedLog {
  std::uint64_t number = 0;  // See SpoolFileView::log_number.
  ReservedField former_first_file;
  std::uint64_t target_size = 0;
  bool is_target_fixed = false;  // By the first size that was read after the request.
  bool has_reached_target = false;

  HAUL_FIELDS(number, former_first_file, target_size, is_target_fixed, has_reached_target)
  bool operator==(const SelectedLog&) const = default;
};

// Neither stored nor compared.
struct PatternCache {
  PathPattern pattern;

  bool operator==(const PatternCache& /*other*/) const { return true; }
};

struct RequestRecord {
  upload::FileRequest request;
  std::int64_t arrival_system_time_ns = 0;
  std::int64_t arrival_run_time_ns = 0;
  bool is_listed = true;  // In the latest RequestList.
  bool is_done = false;
  std::uint64_t saved_file_count = 0;
  std::uint64_t saved_bytes = 0;
  // Neither ever falls, so a file that vanishes unsaved stays counted.
  std::uint64_t matched_file_count = 0;
  std::uint64_t matched_bytes = 0;
  // At the arrival, the later of the system time and a server's; empty if that was unknown.
  std::optional<std::int64_t> arrival_bound_ns;
  // Both stay matched, whatever their dates become.
  std::vector<SelectedLog> logs;  // Ordered by number.
  std::vector<FileIdentity> open_files;
  // Logs that have ended below their target, and files that were overwritten before their upload.
  std::uint64_t lost_file_count = 0;
  // Keeps the files of another card from replacing those of an absent one in the counts.
  std::vector<VolumeProgress> volumes;
  bool has_named_file = false;  // It has matched a file whose path is the text of its pattern.
  bool is_inherited = false;    // Its first counts are those that another state has reported.
  FileSelection selection;
  mutable PatternCache pattern_cache;

  // Matches nothing if the request is from release 0.2, and its pattern is now refused.
  [[nodiscard]] const PathPattern& get_pattern() const;
  [[nodiscard]] bool is_open() const { return is_listed && !is_done; }

  HAUL_FIELDS(request, arrival_system_time_ns, arrival_run_time_ns, is_listed, is_done,
              saved_file_count, saved_bytes, matched_file_count, matched_bytes, arrival_bound_ns,
              logs, open_files, lost_file_count, volumes, has_named_file, is_inherited, selection)
  bool operator==(const RequestRecord&) const = default;
};

struct RequestState {
  std::uint64_t list_version = 0;
  std::vector<RequestRecord> records;  // In order of arrival.

  HAUL_FIELDS(list_version, records)
  bool operator==(const RequestState&) const = default;
};

// A request only selects among the files that the agent has found, so no pattern can reach outside
// the spool. It covers the files that existed when it arrived: a camera that keeps recording cannot
// keep it open. Performs no I/O and reads no clock.
class RequestTable {
 public:
  explicit RequestTable(RequestState state);

  // While it is set, and until no request is open, another state of this truck may have received
  // the requests without having reported them.
  void set_may_have_predecessor(bool is_possible) { may_have_predecessor_ = is_possible; }
  // Fails if `document` is not a valid RequestList.
  Expected<> set_requests(const upload::TruckDocument& document, const Clocks& clocks);
  [[nodiscard]] bool is_requested(const SpoolFileView& file, const Clocks& clocks) const;
  // Returns true if a request counts the file. An unlisted one does too, since it may return.
  bool record_saved_file(const SpoolFileView& file, const Clocks& clocks);
  // The log continues under another record.
  void replace_log_number(std::uint64_t old_number, std::uint64_t new_number);
  // Counts the waiting files. If `is_complete`, `walker` visits every file that existed when the
  // last request arrived, and a request without a waiting file ends. Returns true if one has ended.
  // With `is_scanned`, a scan since then has ended, but some changes may be unobserved.
  bool update_progress(const SpoolWalker& walker, bool is_complete, const Clocks& clocks,
                       const std::vector<UnreadDirectory>& unread_directories = {},
                       bool is_scanned = false);

  [[nodiscard]] bool has_open_request() const;
  [[nodiscard]] bool has_open_request_with_since() const;
  [[nodiscard]] const RequestState& get_state() const { return state_; }
  [[nodiscard]] std::vector<upload::RequestReport> list_reports() const;

 private:
  RequestState state_;
  bool may_have_predecessor_ = false;
};

}  // namespace haul::control
