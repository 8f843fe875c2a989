#include "upload/client/testing/upload_fixture.h"
#include "transport/tls/authority/authority.h"

namespace haul::upload {
namespace {

constexpr Duration kSyncInterval = 50ms;

class CallbackSink final : public PacketSink {
 public:
  explicit CallbackSink(std::function<void(InterfaceId, Bytes)> send) : send_(std::move(send)) {}
  MutableBytes reserve_packet(const Route& route, std::size_t size) override {
    interface_id_ = route.interface_id;
    packet_.resize(size);
    return packet_;
  }
  void commit_packet() override { send_(interface_id_, packet_); }

 private:
  std::function<void(InterfaceId, Bytes)> send_;
  InterfaceId interface_id_ = 0;
  Buffer packet_;
};

}  // namespace

emulator::PathConfig make_path(double rate_mbit, Duration rtt,
                               std::vector<emulator::MiddleboxConfig> middleboxes) {
  return {.uplink = {.rate_mbit = rate_mbit}, .rtt = rtt, .middleboxes = std::move(middleboxes)};
}

UploadFixture::UploadFixture() {
  client_config_.tls_context = std::make_shared<tls::Context>(
      tls::create_simulated_context(tls::Role::kTruck, "truck", random_));
  server_config_.tls_context = std::make_shared<tls::Context>(
      tls::create_simulated_context(tls::Role::kServer, "server", random_));
}

void UploadFixture::start_hosts(std::vector<emulator::PathConfig> paths, std::size_t server_count) {
  std::vector<NetworkInterface> interfaces;
  for (InterfaceId id = 0; id < paths.size(); ++id) {
    interfaces.push_back({id, fmt::format("link{}", id), emulator::get_client_address(id)});
  }
  endpoint_.set_interfaces(interfaces);
  network_ = std::make_unique<emulator::Network>(emulator::Workload{.paths = std::move(paths)},
                                                 static_cast<PacketReceiver&>(*this));
  network_->set_start_time(now_);
  const bool has_configured_servers = !client_config_.servers.empty();
  servers_.resize(server_count);
  for (std::size_t index = 0; index < server_count; ++index) {
    ServerHost& host = servers_[index];
    host.address = {emulator::get_server_address(index), 7443};
    host.ingest = std::make_unique<MemoryIngest>([&host](ingest::IngestReply reply) {
      if (host.server) host.server->handle_reply(std::move(reply));
    });
    start_server(index);
    if (!has_configured_servers) client_config_.servers.push_back(host.address);
  }
  client_ = std::make_unique<Client>(driver_, client_config_, [this](TimePoint, const auto& event) {
    events_.push_back({event, get_time()});
    finished_count_ += event.kind == EventKind::kCompleted || event.kind == EventKind::kFailed;
  });
}

void UploadFixture::start_server(std::size_t index) {
  ServerHost& host = servers_[index];
  host.endpoint = std::make_unique<mptcp::Endpoint>(mptcp::EndpointConfig{}, random_);
  host.server = std::make_unique<Server>(
      server_config_, [&host](const auto& request) { host.ingest->handle_request(request); },
      server_hooks_);
  host.endpoint->listen({.addresses = {host.address}},
                        [&host](TimePoint now, mptcp::StreamPtr stream) {
                          host.server->accept_stream(now, std::move(stream));
                        });
}

void UploadFixture::kill_server(std::size_t index) {
  servers_[index].server.reset();
  servers_[index].endpoint.reset();
  servers_[index].ingest->discard_unsynced_state();
}

UploadId UploadFixture::enqueue_file(const std::string& name, std::size_t size, Priority priority) {
  Buffer content(size);
  SeededRandom(size).fill_bytes(content);
  return enqueue_source(std::make_shared<MemorySource>(name, SharedBytes::take(std::move(content))),
                        priority);
}

UploadId UploadFixture::enqueue_source(std::shared_ptr<Source> source, Priority priority) {
  files_.push_back(source->get_description());
  return client_->enqueue_upload(std::move(source), priority);
}

void UploadFixture::deliver_to_client(TimePoint, std::size_t path_index, Bytes packet) {
  endpoint_.handle_packet(now_, {static_cast<InterfaceId>(path_index)}, packet);
}

void UploadFixture::deliver_to_server(TimePoint, std::size_t path_index, Bytes packet) {
  const IpAddress destination = IpAddress::from_bytes(packet.subspan(16, 4));
  for (ServerHost& host : servers_) {
    if (host.address.ip != destination || !host.endpoint) continue;
    host.endpoint->handle_packet(now_, {static_cast<InterfaceId>(path_index)}, packet);
  }
}

void UploadFixture::run_turn() {
  network_->process(now_);
  const bool is_sync_due = now_ >= next_sync_time_;
  if (is_sync_due) next_sync_time_ = now_ + kSyncInterval;
  CallbackSink server_sink(
      [this](InterfaceId id, Bytes packet) { network_->send_from_server(now_, id, packet); });
  for (ServerHost& host : servers_) {
    if (!host.endpoint) continue;
    if (is_sync_due) host.ingest->sync_contents();
    host.endpoint->dispatch_events(now_);
    host.server->process(now_);
    host.endpoint->transmit(now_, server_sink);
  }
  CallbackSink client_sink([this](InterfaceId id, Bytes packet) {
    ++client_packet_count_;
    network_->send_from_client(now_, id, packet);
  });
  endpoint_.dispatch_events(now_);
  driver_.process(now_);
  endpoint_.transmit(now_, client_sink);
}

TimePoint UploadFixture::find_next_deadline() const {
  TimePoint deadline = std::min({next_sync_time_, network_->get_next_deadline(),
                                 endpoint_.get_next_deadline(), driver_.get_next_deadline()});
  for (const ServerHost& host : servers_) {
    if (!host.endpoint) continue;
    deadline =
        std::min({deadline, host.endpoint->get_next_deadline(), host.server->get_next_deadline()});
  }
  return deadline;
}

bool UploadFixture::run_until(Duration time_limit, const std::function<bool()>& is_done) {
  int simultaneous_turn_count = 0;
  while (!is_done()) {
    const TimePoint deadline = find_next_deadline();
    if (deadline > TimePoint(time_limit)) {
      now_ = std::max(now_, TimePoint(time_limit));
      return false;
    }
    simultaneous_turn_count = deadline > now_ ? 0 : simultaneous_turn_count + 1;
    HAUL_CHECK(simultaneous_turn_count < 10'000);
    now_ = std::max(now_, deadline);
    run_turn();
  }
  return true;
}

void UploadFixture::run_to_end() {
  EXPECT_TRUE(run_until(get_time() + 300s, [this] { return finished_count_ == files_.size(); }));
}

void UploadFixture::expect_all_saved() {
  run_to_end();
  for (const TimedEvent& event : find_events(EventKind::kFailed)) {
    ADD_FAILURE() << event.description.name << ": " << event.error.message;
  }
  for (const SourceDescription& file : files_) {
    EXPECT_TRUE(std::ranges::any_of(servers_, [&](const ServerHost& host) {
      const auto content = host.ingest->contents.find({"truck", file.name, file.upload_id});
      return content != host.ingest->contents.end() && content->second.is_complete;
    })) << file.name;
  }
}

std::vector<UploadFixture::TimedEvent> UploadFixture::find_events(EventKind kind) const {
  std::vector<TimedEvent> events = events_;
  std::erase_if(events, [kind](const TimedEvent& event) { return event.kind != kind; });
  return events;
}

Duration UploadFixture::find_longest_commit_gap() const {
  const std::vector<TimedEvent> commits = find_events(EventKind::kCommitted);
  Duration longest{};
  for (std::size_t index = 1; index < commits.size(); ++index) {
    longest = std::max(longest, commits[index].time - commits[index - 1].time);
  }
  return longest;
}

std::uint64_t UploadFixture::get_sent_bytes(InterfaceId id) const {
  const ClientStatus status = client_->get_status();
  const auto path = std::ranges::find(status.paths, id, &mptcp::PathStatus::interface_id);
  return path == status.paths.end() ? 0 : path->sent_bytes;
}

}  // namespace haul::upload
