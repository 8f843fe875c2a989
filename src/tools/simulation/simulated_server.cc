#include "tools/simulation/simulated_server.h"

#include <fmt/core.h>

#include <algorithm>

#include "transport/tls/authority/authority.h"
#include "transport/tls/context.h"

namespace haul::simulation {
namespace {

constexpr std::uint16_t kListenPort = 4433;
constexpr std::size_t kMaxPausedPacketCount = 4096;

class StoreBackend final : public IngestBackend {
 public:
  StoreBackend(storage::Store& store, storage::IngestReplySink reply_sink) : store_(store) {
    store.set_reply_sink(std::move(reply_sink));
  }
  void handle_request(storage::IngestRequest request) override {
    store_.handle_request(std::move(request));
  }
  storage::Catalog& get_catalog() override { return store_; }
  void process(TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_next_deadline() const override { return kNever; }

 private:
  storage::Store& store_;
};

}  // namespace

SocketAddress get_listen_address(std::size_t server_index, emulator::IpVersion version) {
  return {emulator::get_server_address(server_index, version), kListenPort};
}

std::string get_server_name(std::size_t server_index) {
  return fmt::format("server-{}", server_index);
}

struct SimulatedServer::Process {
  explicit Process(RandomSource& random) : endpoint({}, random) {}

  std::unique_ptr<storage::Store> store;
  std::unique_ptr<IngestBackend> backend;
  mptcp::Endpoint endpoint;
  std::optional<upload::Server> server;
  std::deque<std::function<void(IngestBackend&)>> actions;
  std::map<storage::WriterId, const SeededFile*> writer_files;
};

SimulatedServer::SimulatedServer(World& world, SimulatedServerConfig config)
    : world_(world),
      config_(std::move(config)),
      random_(world.draw_seed()),
      // The link address of a route holds the index of the path that the peer's packet came by.
      sink_([this](const Route& route, Bytes packet) {
        world_.send_from_server(load_big_endian<std::uint32_t>(route.link_address.data()), packet);
      }),
      disk_(world.draw_seed()),
      task_(world.get_scheduler(), *this) {
  config_.listen.addresses = {get_listen_address(config_.index)};
  if (config_.has_ipv6_address) {
    config_.listen.addresses.push_back(get_listen_address(config_.index, emulator::IpVersion::kV6));
  }
  for (const SocketAddress& address : config_.listen.addresses) {
    world_.attach_server(address.ip, [this](std::size_t path_index, Bytes packet) {
      handle_packet(path_index, packet);
    });
  }
  if (!config_.create_backend) {
    config_.create_backend = [](storage::Store& store, storage::IngestReplySink reply_sink) {
      return std::make_unique<StoreBackend>(store, std::move(reply_sink));
    };
  }
}

SimulatedServer::~SimulatedServer() { kill_process(); }

Expected<> SimulatedServer::start_process() {
  if (process_) return {};
  const TimePoint now = world_.get_time();
  const std::int64_t unix_seconds =
      tls::kSimulatedWallTime.seconds + (now.time_since_epoch() + wall_clock_offset_) / 1s;
  auto store = storage::Store::open(config_.store, disk_, random_, now, unix_seconds);
  HAUL_TRY(store);
  auto backend = config_.create_backend(**store, [this](storage::IngestReply reply) {
    inspect_reply(reply);
    process_->server->handle_reply(std::move(reply));
  });
  HAUL_TRY(backend);
  process_ = std::make_unique<Process>(random_);
  process_->store = std::move(*store);
  process_->backend = std::move(*backend);
  process_->server.emplace(
      upload::ServerConfig{.tls_context =
                               std::make_shared<tls::Context>(tls::create_simulated_context(
                                   tls::Role::kServer, get_server_name(config_.index), random_))},
      [this](storage::IngestRequest request) {
        inspect_request(request);
        process_->backend->handle_request(std::move(request));
      },
      process_->backend->create_hooks());
  process_->endpoint.listen(config_.listen, [this](TimePoint time, mptcp::StreamPtr stream) {
    process_->server->accept_stream(time, std::move(stream));
  });
  task_.wake();
  return {};
}

void SimulatedServer::kill_process() {
  process_.reset();
  disk_.kill_process();
  is_paused_ = false;
}

void SimulatedServer::set_paused(bool is_paused) {
  is_paused_ = is_paused && process_;
  task_.wake();
}

void SimulatedServer::post_action(std::function<void(IngestBackend&)> action) {
  if (!process_) return;
  process_->actions.push_back(std::move(action));
  task_.wake();
}

storage::SimulatedDisk& SimulatedServer::get_disk() {
  task_.wake();
  return disk_;
}

const mptcp::Endpoint* SimulatedServer::get_endpoint() const {
  return process_ ? &process_->endpoint : nullptr;
}

const upload::Server* SimulatedServer::get_upload_server() const {
  return process_ ? &*process_->server : nullptr;
}

IngestBackend* SimulatedServer::get_backend() const {
  return process_ ? process_->backend.get() : nullptr;
}

void SimulatedServer::process(TimePoint now) {
  if (!process_ || is_paused_) return;
  for (const auto& action : std::exchange(process_->actions, {})) action(*process_->backend);
  process_->endpoint.dispatch_events(now);
  disk_.process(now);
  process_->store->process(now);
  process_->backend->process(now);
  process_->server->process(now);
  process_->endpoint.transmit(now, sink_);
}

TimePoint SimulatedServer::get_next_deadline() const {
  if (!process_ || is_paused_) return kNever;
  return std::min({process_->endpoint.get_next_deadline(), disk_.get_next_deadline(),
                   process_->store->get_next_deadline(), process_->backend->get_next_deadline(),
                   process_->server->get_next_deadline()});
}

void SimulatedServer::handle_packet(std::size_t path_index, Bytes packet) {
  if (!process_) return;
  Route route;
  store_big_endian(route.link_address.data(), static_cast<std::uint32_t>(path_index));
  if (!is_paused_) {
    process_->endpoint.handle_packet(world_.get_time(), route, packet);
    task_.wake();
  } else if (process_->actions.size() < kMaxPausedPacketCount) {
    post_action([this, route, copy = Buffer(packet.begin(), packet.end())](IngestBackend&) {
      process_->endpoint.handle_packet(world_.get_time(), route, copy);
    });
  }
}

void SimulatedServer::inspect_request(const storage::IngestRequest& request) {
  const SeededFile*& file = process_->writer_files[request.writer_id];
  if (const auto* open = std::get_if<storage::OpenRequest>(&request.body)) {
    file = world_.get_files().find_file(open->identity);
    if (!file) {
      world_.report_violation(
          fmt::format("P1: the server opened name={} size={}, which no truck sent",
                      open->identity.name, open->identity.size));
    }
  } else if (const auto* append = std::get_if<storage::AppendRequest>(&request.body)) {
    if (!file || !file->has_bytes(append->offset, append->data.view)) {
      world_.report_violation(fmt::format("P1: the server read wrong bytes at offset={} size={}",
                                          append->offset, append->data.size()));
    } else if (config_.handle_delivery) {
      config_.handle_delivery(*file, append->offset + append->data.size());
    }
  }
}

void SimulatedServer::inspect_reply(const storage::IngestReply& reply) {
  const SeededFile* file = process_->writer_files[reply.writer_id];
  if (!file || !config_.handle_commit) return;
  if (const auto* opened = std::get_if<storage::OpenedReply>(&reply.body)) {
    config_.handle_commit(*file, opened->committed_offset, false);
  } else if (const auto* committed = std::get_if<storage::CommittedReply>(&reply.body)) {
    config_.handle_commit(*file, committed->committed_offset, false);
  } else if (std::holds_alternative<storage::CompletedReply>(reply.body)) {
    config_.handle_commit(*file, file->get_identity().size, true);
  }
}

}  // namespace haul::simulation
