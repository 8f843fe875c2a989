// One ingest server: the production endpoint, TLS, upload server, coordinator, exporter and store.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "server/cluster/node.h"
#include "server/exporter/exporter.h"
#include "tools/emulator/drop_tail_queue.h"
#include "tools/simulated_disk/simulated_disk.h"
#include "tools/simulation/simulated_clocks.h"
#include "tools/simulation/simulated_webhook.h"
#include "transport/mptcp/endpoint.h"
#include "upload/server/server.h"

namespace haul::simulation {

struct Reservation {
  upload::VersionKey key;
  TimePoint requested_at;  // When the request reached the server.
  upload::Ordinal ordinal;
};

// An offset or a completion that a truck is about to be told.
struct CommitReport {
  upload::VersionKey key;
  upload::Ordinal ordinal;
  TimePoint opened_at;
  std::uint64_t offset = 0;
  std::optional<upload::Seal> seal;  // Only for a completion.
};

// Follows the attempts of a truck whose content is not known in advance.
class StreamObserver {
 public:
  virtual ~StreamObserver() = default;
  virtual void handle_open(const ingest::OpenRequest& open) = 0;
  virtual void handle_seal(const CommitReport& attempt, const upload::Seal& seal) = 0;
  virtual void handle_completion(const CommitReport& report) = 0;
  // The version has received other bytes than before.
  virtual void handle_fork(const upload::VersionKey& key) = 0;
};

// The CPU time of one turn delays the next.
struct ServerCosts {
  Duration per_packet{};
  Duration per_request{};       // That reaches the node.
  Duration per_peer_message{};  // Sent or received.
  Duration per_mebibyte{};      // Of packets and peer messages.
  // A turn takes packets until they have cost this much, as a packet thread does. Zero for all.
  Duration packet_limit{};
};

struct SimulatedServerConfig {
  std::size_t index = 0;  // Selects the name and the addresses.
  bool has_ipv6_address = false;
  mptcp::EndpointConfig endpoint;
  mptcp::ListenOptions listen;  // Without its addresses.
  ServerCosts costs;
  upload::ServerConfig upload;  // Without its TLS context.
  storage::StoreConfig store;
  cluster::NodeConfig node;     // Without what the other fields imply.
  cluster::PeerSink peer_sink;  // Null for a single server.
  exporter::ExportConfig exporter;
  SimulatedArchive* archive = nullptr;
  SimulatedWebhook* webhook = nullptr;
  std::map<std::string, StreamObserver*> stream_observers;  // By truck.
  // Called with each range that the upload server reads, after its bytes were verified.
  std::function<void(const SeededFile& file, std::uint64_t end_offset)> handle_delivery;
  std::function<void(const Reservation&)> handle_reservation;
  std::function<void(const upload::VersionKey& key, upload::Ordinal ordinal)> handle_open;
  // Called with the end offset of each append, and with each Seal, that the node is about to get.
  std::function<void(const CommitReport& report)> handle_arrival;
  // Called with each offset and completion just before the upload server learns of it.
  std::function<void(const CommitReport& report)> handle_commit;
  std::function<void(const storage::UploadRecord& record, storage::DropReason reason)> handle_drop;
  std::function<void(const storage::UploadRecord& record)> handle_record;  // The store's observer.
  // For each record after a start. The observer misses a write that a crash has followed at once.
  std::function<void(const storage::UploadRecord& record)> handle_stored_record;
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
  // Kills the process, and forgets what server::RestoreDetector keeps in shared memory.
  void reboot_host();
  // The next start finds the evidence of a plain restart, whatever its disk.
  void return_to_old_host() { is_on_old_host_ = true; }
  // SIGSTOP and SIGCONT. A paused process keeps its input in a bounded buffer.
  void set_paused(bool is_paused);
  SimulatedClocks& get_clocks() { return clocks_; }
  void set_wall_clock_offset(Duration offset) {
    clocks_.step_wall_clock(world_.get_time(), offset);
  }
  // Also applies to the rest of the running turn.
  void set_cpu_slowdown(int factor);
  // The packets of all trucks then share this queue, and are first lost with `loss_probability`.
  void set_input_link(const emulator::QueueConfig& queue, double loss_probability = 0);
  void charge_peer_frame(const cluster::PeerFrame& frame, std::size_t byte_count);
  // Runs `action` in the next turn of the current process, and never if there is none.
  void post_action(std::function<void(cluster::Node& node)> action);

  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  // Random for each process.
  [[nodiscard]] std::uint64_t get_process_id() const { return process_id_; }
  // Changes apply to the next process.
  SimulatedServerConfig& get_config() { return config_; }
  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // Schedules a turn, because the caller may change the disk's conditions.
  storage::SimulatedDisk& get_disk();
  [[nodiscard]] const storage::SimulatedDisk& get_disk() const { return disk_; }
  // Each is null while no process runs.
  [[nodiscard]] const mptcp::Endpoint* get_endpoint() const;
  [[nodiscard]] const upload::Server* get_upload_server() const;
  [[nodiscard]] cluster::Node* get_node() const;
  [[nodiscard]] storage::Store* get_store() const;

 private:
  struct Process;

  void start_exporter();
  void charge_cpu(Duration cost, std::size_t byte_count);
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  void cross_input_link(std::size_t path_index, Bytes packet);
  void handle_packet(std::size_t path_index, Bytes packet);
  [[nodiscard]] StreamObserver* find_observer(const upload::VersionKey& key) const;
  void inspect_request(const ingest::IngestRequest& request);
  void inspect_opening(ingest::WriterId writer_id, const ingest::OpenedReply& opened);
  void inspect_append(ingest::WriterId writer_id, const ingest::AppendRequest& append);
  void inspect_reply(const ingest::IngestReply& reply);

  World& world_;
  SimulatedServerConfig config_;
  SeededRandom random_;
  ForwardingSink sink_;
  storage::SimulatedDisk disk_;
  SimulatedClocks clocks_;
  std::optional<emulator::DropTailQueue> input_queue_;
  double input_loss_probability_ = 0;
  std::uint64_t process_id_ = 0;
  int cpu_slowdown_ = 1;
  Duration turn_cost_{};
  Duration cpu_time_{};
  TimePoint idle_time_;
  bool has_deferred_turn_ = false;
  bool is_paused_ = false;
  std::optional<std::pair<std::uint64_t, std::uint64_t>>
      store_position_;  // Id and change sequence.
  bool is_on_old_host_ = false;
  std::unique_ptr<Process> process_;
  ScheduledTask task_;
};

}  // namespace haul::simulation
