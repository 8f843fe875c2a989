// What an Agent is told, and what it is given.
#pragma once

#include "base/disk.h"
#include "transport/tls/identity.h"
#include "truck/agent/config/ignore_list.h"
#include "truck/agent/core/capture_file_system.h"
#include "truck/agent/core/link_budget.h"
#include "truck/agent/core/rules.h"
#include "truck/agent/state/handover.h"
#include "truck/control/settings_trial.h"
#include "upload/client/client.h"

namespace haul::agent {

inline constexpr std::size_t kMaxBacklogFileCount = 2'000'000;

struct SpoolPolicy {
  RuleSet rules;
  IgnoreList ignore_list;
  // A file with such a name counts as finished only after kLongSettleTime.
  std::vector<PathPattern> temporary_patterns{"*.tmp", "*.part"};
  Duration rescan_interval = 60s;
  std::size_t max_file_count = kMaxBacklogFileCount;
  bool detects_writers = true;
  std::uint64_t min_free_bytes = 0;  // Kept by deleting the files of expendable rules.
  std::optional<Duration> empty_directory_timeout;
};

// A reload replaces all of it.
struct AgentConfig {
  std::shared_ptr<SpoolFileSystem> file_system;
  std::shared_ptr<CaptureFileSystem> capture_file_system;
  SpoolPolicy spool;
  LinkSettingsMap links;
  upload::ClientConfig client;            // With the congestion group that all connections share.
  std::vector<std::string> server_names;  // As configured, before their resolution.
  tls::Identity identity;                 // Its validity bounds the plausible wall times.
  // Blocks. Makes a confirmed certificate the truck's own, for other programs and a lost state.
  std::function<Expected<>(const std::string& certificate)> install_certificate;
  // Blocks, before the first scan. Opens the logs that have left the spool, and returns their
  // backups to it. `records` are of the unsaved logs without a capture. May be null.
  std::function<std::vector<OpenLog>(std::vector<LogLocation> locations,
                                     const std::vector<FileRecord>& records)>
      recover_logs;
  CopyFinder find_copies;  // May be null.
  // Blocks. Deletes `source`, whose bytes are all saved or durably captured, if it is a backup in
  // the state directory, or a log below the spool's mount. May be null.
  std::function<void(SpoolFile& source)> remove_redundant_backup;
  // For --once: a failed file is not tried again, and only an on_request rule causes a control
  // connection.
  bool runs_once = false;
  std::uint64_t descriptor_limit = UINT64_MAX;  // Of the process.
  bool has_udp_headers = false;                 // On the udp network.
};

// The references must outlive the agent.
struct AgentEnvironment {
  upload::ClientDriver& driver;
  // Runs the jobs that use the spool. A job that blocks must not hold up later ones.
  Executor& spool_executor;
  Disk& state_disk;
  // The time since 1970 on the clock that dates the spool's files.
  std::function<Duration()> read_system_time;
  upload::EventHandler event_observer;  // May be null.
  // Combines `settings` with the truck's own and calls Agent::set_config(), or fails without an
  // effect. Without `may_restart`, it must not replace the agent, which could not store its state.
  std::function<Expected<>(const control::RemoteSettings& settings, bool may_restart)>
      apply_settings;
  // For how long the machine has been suspended since its boot. May be null.
  std::function<Duration()> read_suspended_time;
  std::string boot_id;  // Empty if unknown.
};

}  // namespace haul::agent
