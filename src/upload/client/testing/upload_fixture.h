// One truck and some servers on an emulated network, in virtual time.
#pragma once

#include <gmock/gmock.h>

#include <memory>
#include <vector>

#include "tools/emulator/network.h"
#include "transport/tls/context.h"
#include "upload/client/client.h"
#include "upload/client/testing/memory_ingest.h"
#include "upload/server/server.h"

namespace haul::upload {

emulator::PathConfig make_path(double rate_mbit, Duration rtt,
                               std::vector<emulator::MiddleboxConfig> middleboxes = {});

class UploadFixture : public testing::Test, private emulator::PacketReceiver {
 protected:
  struct ServerHost {
    SocketAddress address;
    std::unique_ptr<MemoryIngest> ingest;
    std::unique_ptr<mptcp::Endpoint> endpoint;  // Null while the server is stopped.
    std::unique_ptr<Server> server;
  };
  struct TimedEvent : UploadEvent {
    Duration time{};
  };

  UploadFixture();

  // Uses the members below as they are now. Path N is the truck's interface N.
  void start_hosts(std::vector<emulator::PathConfig> paths, std::size_t server_count = 1);
  void start_server(std::size_t index);
  // The server vanishes without a packet.
  void kill_server(std::size_t index);
  UploadId enqueue_file(const std::string& name, std::size_t size, Priority priority = 0);
  UploadId enqueue_source(std::shared_ptr<Source> source, Priority priority = 0);

  // Returns the last value of `is_done`.
  bool run_until(Duration time_limit, const std::function<bool()>& is_done);
  void run_until(Duration time) {
    run_until(time, [] { return false; });
  }
  // Until every enqueued file has completed or failed.
  void run_to_end();
  // Also checks that a server holds each file.
  void expect_all_saved();

  [[nodiscard]] Duration get_time() const { return now_.time_since_epoch(); }
  [[nodiscard]] std::vector<TimedEvent> find_events(EventKind kind) const;
  // The longest time without a commit, after the first one.
  [[nodiscard]] Duration find_longest_commit_gap() const;
  [[nodiscard]] std::uint64_t get_sent_bytes(InterfaceId id) const;

  TimePoint now_;
  SeededRandom random_{1};
  ClientConfig client_config_;
  ServerConfig server_config_;
  ServerHooks server_hooks_;
  std::unique_ptr<emulator::Network> network_;
  std::vector<ServerHost> servers_;
  mptcp::Endpoint endpoint_{{}, random_};
  ClientDriver driver_{endpoint_, random_};
  std::unique_ptr<Client> client_;
  std::vector<TimedEvent> events_;
  std::uint64_t client_packet_count_ = 0;

 private:
  void deliver_to_client(TimePoint time, std::size_t path_index, Bytes packet) override;
  void deliver_to_server(TimePoint time, std::size_t path_index, Bytes packet) override;
  void run_turn();
  [[nodiscard]] TimePoint find_next_deadline() const;

  std::vector<SourceDescription> files_;
  std::size_t finished_count_ = 0;
  TimePoint next_sync_time_;
};

}  // namespace haul::upload
