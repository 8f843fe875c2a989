// The truck's agent without its I/O: uploads the files of a spool, and deletes each once it is
// saved.
#pragma once

#include "truck/agent/config/agent_config.h"
#include "truck/agent/core/status.h"
#include "truck/agent/state/handover.h"

namespace haul::agent {

// Performs I/O only in jobs, and reads no monotonic clock. It can be destroyed at any time, which
// is equivalent to a crash.
class Agent : public Task {
 public:
  // Blocks while it reads the state. Fails only for the state of a later release.
  static Expected<std::unique_ptr<Agent>> open(TimePoint now, AgentEnvironment environment,
                                               AgentConfig config, const Handover& handover = {});
  // For the next agent of this process.
  [[nodiscard]] virtual Handover make_handover() const = 0;
  [[nodiscard]] virtual std::vector<OpenLog> list_open_logs() const = 0;
  [[nodiscard]] virtual const AgentState& get_state() const = 0;

  // Running uploads resume at their committed offsets.
  virtual void set_config(TimePoint now, AgentConfig config) = 0;
  // Passes the certificate and the configurations that servers have sent to
  // AgentEnvironment::apply_settings. Call it before process(), and after the truck's files change.
  // A configuration that conflicts with those files fails a reload or a single run, without an
  // effect. Otherwise no file is uploaded or deleted until the conflict ends.
  virtual Expected<> apply_stored_settings(TimePoint now, bool is_reload) = 0;
  // Replaces AgentConfig::client.servers.
  virtual void set_servers(std::vector<SocketAddress> servers) = 0;
  // The learned servers, the configured ones, and then the aliases.
  [[nodiscard]] virtual std::vector<SocketAddress> list_servers() const = 0;
  virtual void set_paused(bool is_paused) = 0;
  // Sets only the fields of the reply that concern the spool's files. `respond` may run later.
  virtual void handle_local_request(
      TimePoint now, const control::LocalRequest& request,
      std::function<void(const Expected<control::LocalReply>&)> respond) = 0;
  // Calls `handler` once the pause flag, the link counts and the records are durable.
  virtual void save_state(std::function<void(const Expected<>&)> handler) = 0;
  // From now on process() only captures the last bytes of the logs, and writes the state with the
  // exact link counts. The caller stops the uploads.
  virtual void prepare_stop() = 0;
  [[nodiscard]] virtual bool has_flushed_captures() const = 0;

  // `path` was created, closed after writing, renamed or deleted, or its attributes changed. Calls
  // may be late, spurious or missing; scans find the rest.
  virtual void handle_change(const std::string& path, bool is_directory) = 0;
  // One of `old_paths` for each rename. If `has_lost_events`, any other file may have been renamed.
  virtual void handle_renames(const std::vector<std::string>& old_paths, bool has_lost_events) = 0;
  virtual void request_scan() = 0;
  // A program has written or truncated the followed log with that inode number.
  virtual void handle_write(std::uint64_t inode) = 0;

  // Call it after each change of the endpoint's interfaces.
  virtual void set_link_devices(std::vector<LinkDevice> devices) = 0;
  // The IP bytes that an interface has carried since the previous call.
  virtual void add_link_bytes(const std::string& interface_name, std::uint64_t sent_bytes,
                              std::uint64_t received_bytes) = 0;
  // The kernel has dropped sent bytes that were already added.
  virtual void subtract_link_bytes(const std::string& interface_name, std::uint64_t byte_count) = 0;
  // The kernel has just refused to send a packet.
  virtual void handle_send_error(const std::string& interface_name, const std::string& message) = 0;

  // Everything but `truck` and `waiting_backup_count`.
  [[nodiscard]] virtual AgentStatus get_status() const = 0;
  // Of every client.
  [[nodiscard]] virtual std::vector<upload::LinkStatus> list_paths() const = 0;
  // The time against which a server's certificate is checked.
  [[nodiscard]] virtual tls::WallTime get_certificate_time(TimePoint now) const = 0;

  // These serve AgentConfig::runs_once. True when the requested scans have ended and nothing more
  // can be saved soon.
  virtual bool poll_drained(TimePoint now) = 0;
  // Warns about skipped files, and fails if any other file is left.
  [[nodiscard]] virtual Expected<> report_outcome() const = 0;
};

}  // namespace haul::agent
