// One ingest server: the production endpoint, TLS, upload server and store on a simulated disk.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "server/storage/store.h"
#include "tools/simulated_disk/simulated_disk.h"
#include "tools/simulation/world.h"
#include "transport/mptcp/endpoint.h"
#include "upload/server/server.h"

namespace haul::simulation {

// What commits the uploads of one server process: its store, or a replication layer above it.
class IngestBackend : public Task {
 public:
  virtual void handle_request(storage::IngestRequest request) = 0;
  virtual storage::Catalog& get_catalog() = 0;
  virtual upload::ServerHooks create_hooks() { return {}; }
};

using BackendFactory = std::function<Expected<std::unique_ptr<IngestBackend>>(
    storage::Store& store, storage::IngestReplySink reply_sink)>;

struct SimulatedServerConfig {
  std::size_t index = 0;  // Selects the name and the addresses.
  bool has_ipv6_address = false;
  mptcp::ListenOptions listen;  // Without its addresses.
  storage::StoreConfig store;
  BackendFactory create_backend;  // Null selects the store itself.
  // Called with each range that the upload server reads, after its bytes were verified.
  std::function<void(const SeededFile& file, std::uint64_t end_offset)> handle_delivery;
  // Called with each offset and completion just before the upload server learns of it.
  std::function<void(const SeededFile& file, std::uint64_t offset, bool is_complete)> handle_commit;
};

SocketAddress get_listen_address(std::size_t server_index,
                                 emulator::IpVersion version = emulator::IpVersion::kV4);
std::string get_server_name(std::size_t server_index);

// Reports a violation of P1 if the upload server reads a byte that its truck did not send.
class SimulatedServer final : private Task {
 public:
  SimulatedServer(World& world, SimulatedServerConfig config);
  ~SimulatedServer() override;

  // Does nothing while a process runs. Fails if the store cannot be opened.
  Expected<> start_process();
  // SIGKILL. Follow it with get_disk().lose_power(), wipe() or restore_snapshot() if needed.
  void kill_process();
  // SIGSTOP and SIGCONT. A paused process keeps its input in a bounded buffer.
  void set_paused(bool is_paused);
  // The wall clock of the next process differs from the true time by `offset`.
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }
  // Runs `action` in the next turn of the current process, and never if there is none.
  void post_action(std::function<void(IngestBackend& backend)> action);

  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // Schedules a turn, because the caller may change the disk's conditions.
  storage::SimulatedDisk& get_disk();
  [[nodiscard]] const storage::SimulatedDisk& get_disk() const { return disk_; }
  // Each is null while no process runs.
  [[nodiscard]] const mptcp::Endpoint* get_endpoint() const;
  [[nodiscard]] const upload::Server* get_upload_server() const;
  [[nodiscard]] IngestBackend* get_backend() const;

 private:
  struct Process;

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  void handle_packet(std::size_t path_index, Bytes packet);
  void inspect_request(const storage::IngestRequest& request);
  void inspect_reply(const storage::IngestReply& reply);

  World& world_;
  SimulatedServerConfig config_;
  SeededRandom random_;
  ForwardingSink sink_;
  storage::SimulatedDisk disk_;
  Duration wall_clock_offset_{};
  bool is_paused_ = false;
  std::unique_ptr<Process> process_;
  ScheduledTask task_;
};

}  // namespace haul::simulation
