#include "tools/simulation/simulated_server.h"

#include <fmt/core.h>

#include <algorithm>

#include "server/cluster/quorum/append_batcher.h"
#include "transport/tls/authority/authority.h"
#include "transport/tls/context.h"

namespace haul::simulation {
namespace {

void visit_stored_records(storage::RecordStore& store, std::optional<upload::VersionKey> after,
                          const std::function<void(const storage::UploadRecord&)>& visitor) {
  store.scan_records({.after = std::move(after)},
                     [&store, visitor](const Expected<storage::ScanPage>& page) {
                       if (!page) return;
                       std::ranges::for_each(page->records, visitor);
                       if (page->next) visit_stored_records(store, page->next, visitor);
                     });
}

constexpr std::uint16_t kListenPort = 4433;
constexpr std::size_t kMaxQueuedPacketCount = 4096;

}  // namespace

SocketAddress get_listen_address(std::size_t server_index, emulator::IpVersion version) {
  return {emulator::get_server_address(server_index, version), kListenPort};
}

std::string get_server_name(std::size_t server_index) {
  return fmt::format("server-{}", server_index);
}

struct SimulatedServer::Process {
  Process(const mptcp::EndpointConfig& config, RandomSource& random) : endpoint(config, random) {}

  std::unique_ptr<storage::Store> store;
  std::unique_ptr<cluster::Node> node;
  std::unique_ptr<exporter::Target> target;
  std::unique_ptr<exporter::EventSender> event_sender;
  std::unique_ptr<exporter::Exporter> exporter;
  mptcp::Endpoint endpoint;
  std::optional<cluster::AppendBatcher> batcher;
  std::optional<upload::Server> server;
  std::deque<std::function<void(cluster::Node&)>> actions;
  std::deque<std::function<void()>> packet_deliveries;
  std::map<ingest::WriterId, CommitReport> writers;
  std::map<ingest::WriterId, Reservation> reservations;
  std::map<ingest::WriterId, std::size_t> content_indexes;  // See FileLibrary::extend_stream().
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
  config_.node.name = get_server_name(config_.index);
  config_.node.is_single = !config_.peer_sink;
  config_.node.has_webhook = config_.webhook != nullptr;
  config_.listen.addresses = {get_listen_address(config_.index)};
  if (config_.has_ipv6_address) {
    config_.listen.addresses.push_back(get_listen_address(config_.index, emulator::IpVersion::kV6));
  }
  for (const SocketAddress& address : config_.listen.addresses) {
    world_.attach_server(address.ip, [this](std::size_t path_index, Bytes packet) {
      cross_input_link(path_index, packet);
    });
  }
}

SimulatedServer::~SimulatedServer() { kill_process(); }

Expected<> SimulatedServer::start_process() {
  if (process_) return {};
  const TimePoint now = world_.get_time();
  auto store = storage::Store::open(config_.store, disk_, random_, now,
                                    std::bind_front(&SimulatedClocks::read_unix_seconds, &clocks_),
                                    std::bind_front(&SimulatedClocks::read_raw_clock, &clocks_));
  HAUL_TRY(store);
  if (std::exchange(is_on_old_host_, false)) {
    store_position_ = {(*store)->get_store_id(), (*store)->get_change_sequence()};
  }
  config_.node.may_be_restored = !store_position_ ||
                                 store_position_->first != (*store)->get_store_id() ||
                                 store_position_->second > (*store)->get_change_sequence();
  store_position_.reset();
  auto node = cluster::Node::create(config_.node, **store, random_, now, config_.peer_sink);
  HAUL_TRY(node);
  process_id_ = random_.draw_u64();
  process_ = std::make_unique<Process>(config_.endpoint, random_);
  process_->store = std::move(*store);
  process_->node = std::move(*node);
  process_->node->set_reply_sink([this](ingest::IngestReply reply) {
    inspect_reply(reply);
    process_->batcher->observe_reply(reply);
    process_->server->handle_reply(std::move(reply));
  });
  if (config_.handle_drop) process_->store->add_drop_observer(config_.handle_drop);
  if (config_.handle_record) process_->store->add_observer(config_.handle_record);
  if (config_.handle_stored_record)
    visit_stored_records(*process_->store, std::nullopt, config_.handle_stored_record);
  start_exporter();
  config_.upload.tls_context = std::make_shared<tls::Context>(
      tls::create_simulated_context(tls::Role::kServer, get_server_name(config_.index), random_));
  process_->batcher.emplace(config_.upload.max_unreleased_bytes / 2, 1,
                            [this](ingest::IngestRequest request) {
                              charge_cpu(config_.costs.per_request, 0);
                              process_->node->handle_request(std::move(request));
                            });
  process_->server.emplace(
      config_.upload,
      [this](ingest::IngestRequest request) {
        inspect_request(request);
        process_->batcher->handle_request(world_.get_time(), std::move(request));
      },
      upload::ServerHooks{.find_route =
                              std::bind_front(&cluster::Node::find_route, process_->node.get())});
  process_->endpoint.listen(config_.listen, [this](TimePoint time, mptcp::StreamPtr stream) {
    process_->server->accept_stream(time, std::move(stream));
  });
  task_.wake();
  return {};
}

void SimulatedServer::start_exporter() {
  if (!config_.archive && !config_.webhook) return;
  const ProcessExecutor executor = [this, process_id = process_id_](std::function<void()> action) {
    if (process_id == process_id_) post_action([action = std::move(action)](auto&) { action(); });
  };
  if (config_.archive) process_->target = config_.archive->create_target(process_id_, executor);
  if (config_.webhook) process_->event_sender = config_.webhook->create_sender(executor);
  process_->exporter = exporter::Exporter::create(
      config_.exporter,
      {*process_->store, *process_->node, disk_, random_, process_->target.get(),
       process_->event_sender.get(), config_.node.export_delay, config_.node.is_single},
      world_.get_time());
  process_->node->set_archive(process_->exporter.get());
}

void SimulatedServer::reboot_host() {
  kill_process();
  store_position_.reset();
}

void SimulatedServer::kill_process() {
  if (process_ && !process_->node->may_lack_history()) {
    store_position_ = {process_->store->get_store_id(), process_->store->get_change_sequence()};
  }
  process_.reset();
  disk_.kill_process();
  is_paused_ = false;
}

void SimulatedServer::set_paused(bool is_paused) {
  is_paused_ = is_paused && process_;
  task_.wake();
}

void SimulatedServer::set_cpu_slowdown(int factor) {
  const TimePoint now = world_.get_time();
  const Duration remaining = std::max(idle_time_ - now, Duration());
  idle_time_ = now + remaining * factor / std::exchange(cpu_slowdown_, factor);
  task_.wake();
}

void SimulatedServer::post_action(std::function<void(cluster::Node&)> action) {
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

cluster::Node* SimulatedServer::get_node() const {
  return process_ ? process_->node.get() : nullptr;
}

storage::Store* SimulatedServer::get_store() const {
  return process_ ? process_->store.get() : nullptr;
}

void SimulatedServer::process(TimePoint now) {
  if (!process_ || is_paused_) return;
  has_deferred_turn_ = now < idle_time_;
  if (has_deferred_turn_) return;
  auto& deliveries = process_->packet_deliveries;
  for (; !deliveries.empty() && turn_cost_ <= config_.costs.packet_limit; deliveries.pop_front()) {
    deliveries.front()();
  }
  has_deferred_turn_ = !deliveries.empty();
  for (const auto& action : std::exchange(process_->actions, {})) action(*process_->node);
  process_->endpoint.dispatch_events(now);
  disk_.process(now);
  process_->store->process(now);
  process_->node->process(now);
  if (process_->exporter) process_->exporter->process(now);
  if (const auto delay = process_->endpoint.take_input_delay()) {
    process_->server->record_input_delay(*delay);
  }
  if (const auto sample = process_->endpoint.take_input_sample()) {
    process_->server->record_input_sample(*sample);
  }
  process_->server->process(now);
  process_->batcher->set_overloaded(process_->server->is_overloaded());
  process_->batcher->process(now);
  process_->endpoint.transmit(now, sink_);
  cpu_time_ += turn_cost_;
  process_->node->add_busy_time(turn_cost_);
  idle_time_ = now + std::exchange(turn_cost_, {});
}

void SimulatedServer::charge_cpu(Duration cost, std::size_t byte_count) {
  const Duration byte_cost = config_.costs.per_mebibyte * byte_count / kMebibyte;
  turn_cost_ += (cost + byte_cost) * cpu_slowdown_;
}

void SimulatedServer::charge_peer_frame(const cluster::PeerFrame& frame, std::size_t byte_count) {
  charge_cpu(config_.costs.per_peer_message * (1 + frame.messages.size()), byte_count);
}

TimePoint SimulatedServer::get_next_deadline() const {
  if (!process_ || is_paused_) return kNever;
  if (has_deferred_turn_) return idle_time_;
  return std::min({process_->endpoint.get_next_deadline(), disk_.get_next_deadline(),
                   process_->store->get_next_deadline(), process_->node->get_next_deadline(),
                   process_->exporter ? process_->exporter->get_next_deadline() : kNever,
                   process_->server->get_next_deadline(), process_->batcher->get_next_deadline()});
}

void SimulatedServer::set_input_link(const emulator::QueueConfig& queue, double loss_probability) {
  input_queue_.emplace(queue);
  input_loss_probability_ = loss_probability;
}

void SimulatedServer::cross_input_link(std::size_t path_index, Bytes packet) {
  if (!input_queue_) return handle_packet(path_index, packet);
  if (random_.draw_bool(input_loss_probability_)) return;
  const std::optional<Duration> departure_time =
      input_queue_->enqueue_packet(world_.get_time().time_since_epoch(), packet.size());
  if (!departure_time) return;
  world_.get_scheduler().call_at(TimePoint(*departure_time),
                                 [this, path_index, copy = Buffer(packet.begin(), packet.end())] {
                                   handle_packet(path_index, copy);
                                 });
}

void SimulatedServer::handle_packet(std::size_t path_index, Bytes packet) {
  if (!process_) return;
  Route route;
  store_big_endian(route.link_address.data(), static_cast<std::uint32_t>(path_index));
  if (!is_paused_ && config_.costs.packet_limit == Duration()) {
    process_->endpoint.handle_packet(world_.get_time(), route, packet);
  } else if (process_->packet_deliveries.size() < kMaxQueuedPacketCount) {
    process_->packet_deliveries.emplace_back([this, route, arrival_time = world_.get_time(),
                                              copy = Buffer(packet.begin(), packet.end())] {
      if (config_.costs.packet_limit > Duration()) {
        process_->endpoint.record_input_delay(world_.get_time() - arrival_time);
      }
      charge_cpu(config_.costs.per_packet, copy.size());
      process_->endpoint.handle_packet(world_.get_time(), route, copy);
    });
  }
  task_.wake();
}

StreamObserver* SimulatedServer::find_observer(const upload::VersionKey& key) const {
  const auto found = config_.stream_observers.find(key.truck);
  if (found == config_.stream_observers.end() || world_.get_files().find_file(key)) return nullptr;
  return found->second;
}

void SimulatedServer::inspect_request(const ingest::IngestRequest& request) {
  if (const auto* open = std::get_if<ingest::OpenRequest>(&request.body)) {
    process_->writers[request.writer_id] = {open->key, open->ordinal, world_.get_time()};
    if (config_.handle_open) config_.handle_open(open->key, open->ordinal);
    if (StreamObserver* observer = find_observer(open->key)) return observer->handle_open(*open);
    const SeededFile* file = world_.get_files().find_file(open->key);
    if (file != nullptr && open->expected_size == 0 && config_.handle_delivery)
      config_.handle_delivery(*file, 0);
    if (file == nullptr) {
      world_.report_violation(
          fmt::format("P1: the server opened {}, which no truck sent", describe_key(open->key)));
    }
  } else if (const auto* reserve = std::get_if<ingest::ReserveRequest>(&request.body)) {
    process_->reservations[request.writer_id] = {
        {reserve->truck, reserve->name, reserve->upload_id}, world_.get_time()};
  } else if (const auto* append = std::get_if<ingest::AppendRequest>(&request.body)) {
    inspect_append(request.writer_id, *append);
  } else if (const auto* seal = std::get_if<ingest::SealRequest>(&request.body)) {
    const CommitReport& attempt = process_->writers.at(request.writer_id);
    if (config_.handle_arrival)
      config_.handle_arrival({.key = attempt.key, .ordinal = attempt.ordinal, .seal = seal->seal});
    if (auto* observer = find_observer(attempt.key)) observer->handle_seal(attempt, seal->seal);
  }
}

void SimulatedServer::inspect_append(ingest::WriterId writer_id,
                                     const ingest::AppendRequest& append) {
  const upload::VersionKey& key = process_->writers.at(writer_id).key;
  if (config_.handle_arrival)
    config_.handle_arrival({.key = key, .offset = append.offset + append.data.size()});
  FileLibrary& files = world_.get_files();
  if (StreamObserver* observer = find_observer(key)) {
    std::size_t& content_index = process_->content_indexes[writer_id];
    content_index = files.extend_stream(key, content_index, append.offset, append.data.view);
    if (content_index > 0) observer->handle_fork(key);
  } else if (!files.has_bytes(key, append.offset, append.data.view)) {
    world_.report_violation(fmt::format("P1: the server read wrong bytes at offset={} size={}",
                                        append.offset, append.data.size()));
  } else if (config_.handle_delivery) {
    config_.handle_delivery(*files.find_file(key), append.offset + append.data.size());
  }
}

void SimulatedServer::inspect_opening(ingest::WriterId writer_id,
                                      const ingest::OpenedReply& opened) {
  const upload::VersionKey& key = process_->writers.at(writer_id).key;
  if (find_observer(key) == nullptr || !opened.resume_state) return;
  if (const auto content_index = world_.get_files().find_content(key, *opened.resume_state)) {
    process_->content_indexes.try_emplace(writer_id, *content_index);
  } else {
    world_.report_violation(fmt::format("the first {} bytes of {} mix two contents",
                                        opened.resume_offset, describe_key(key)));
  }
}

void SimulatedServer::inspect_reply(const ingest::IngestReply& reply) {
  if (const auto* reserved = std::get_if<ingest::ReservedReply>(&reply.body)) {
    Reservation& reservation = process_->reservations.at(reply.writer_id);
    reservation.ordinal = reserved->ordinal;
    if (config_.handle_reservation) config_.handle_reservation(reservation);
  }
  const auto writer = process_->writers.find(reply.writer_id);
  if (writer == process_->writers.end() || !config_.handle_commit) return;
  CommitReport& report = writer->second;
  if (const auto* opened = std::get_if<ingest::OpenedReply>(&reply.body)) {
    report.offset = opened->committed_offset;
    inspect_opening(reply.writer_id, *opened);
  } else if (const auto* committed = std::get_if<ingest::CommittedReply>(&reply.body)) {
    report.offset = committed->committed_offset;
  } else if (const auto* completed = std::get_if<ingest::CompletedReply>(&reply.body)) {
    report.offset = completed->seal.size;
    report.seal = completed->seal;
    if (StreamObserver* observer = find_observer(report.key)) observer->handle_completion(report);
  } else {
    return;
  }
  config_.handle_commit(report);
}

}  // namespace haul::simulation
