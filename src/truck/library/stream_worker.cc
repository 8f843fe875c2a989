#include "truck/library/stream_worker.h"

#include <algorithm>

#include "os/runtime/log.h"
#include "os/runtime/thread_attributes.h"
#include "transport/io/name_resolver.h"

namespace haul {
namespace {

constexpr std::size_t kQueueSize = 1 * kMebibyte;
constexpr std::size_t kMaxUnauthenticatedClientCount = 64;
// The time for which the endpoint retransmits the end of a released stream.
constexpr Duration kCloseTimeout = 5s;

}  // namespace

Expected<std::unique_ptr<StreamWorker>> StreamWorker::connect(const std::string& server,
                                                              const StreamOptions& options) {
  std::unique_ptr<StreamWorker> worker(new StreamWorker(options.progress_timeout));
  const auto addresses = runtime::parse_host_port(server).and_then(runtime::resolve_host);
  HAUL_TRY(addresses);
  const SocketAddress& address = addresses->front();
  const auto network = runtime::parse_network_kind(options.network);
  HAUL_TRY(network);
  HAUL_TRY(worker->load_credentials(options, tls::Role::kTruck));
  auto host =
      runtime::ClientHost::open(worker->client_loop_, {*network, options.interfaces, *addresses});
  HAUL_TRY(host);
  worker->client_host_ = std::move(*host);

  mptcp::Endpoint& endpoint = worker->client_host_->get_endpoint();
  endpoint.set_server_aliases(address, *addresses);
  const TimePoint now = runtime::read_clock();
  worker->add_connection(
      now,
      endpoint.connect(now,
                       {.server = address, .stream = {.idle_timeout = options.progress_timeout}}),
      address);
  worker->start_thread(worker->client_loop_, endpoint);
  return worker;
}

Expected<std::unique_ptr<StreamWorker>> StreamWorker::listen(const std::string& address,
                                                             const StreamOptions& options) {
  std::unique_ptr<StreamWorker> worker(new StreamWorker(options.progress_timeout));
  const auto local_address = parse_socket_address(address);
  HAUL_TRY(local_address);
  const auto network = runtime::parse_network_kind(options.network);
  HAUL_TRY(network);
  HAUL_TRY(worker->load_credentials(options, tls::Role::kServer));
  auto host =
      runtime::ServerHost::open({.network = *network,
                                 .listen = {.addresses = {*local_address},
                                            .stream = {.idle_timeout = options.progress_timeout}}});
  HAUL_TRY(host);
  worker->server_host_ = std::move(*host);

  worker->is_selecting_client_ = true;
  worker->server_host_->listen(0, [&self = *worker](TimePoint now, mptcp::StreamPtr stream) {
    if (!self.is_selecting_client_) return;
    if (self.connections_.size() == kMaxUnauthenticatedClientCount) self.connections_.pop_front();
    self.add_connection(now, std::move(stream), std::nullopt);
  });
  worker->start_thread(worker->server_host_->get_loop(0), worker->server_host_->get_endpoint(0));
  return worker;
}

StreamWorker::~StreamWorker() {
  if (thread_.joinable()) abort();
}

Expected<> StreamWorker::load_credentials(const StreamOptions& options, tls::Role role) {
  if (options.is_plaintext != options.credentials_directory.empty()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "exactly one of a credentials directory and plaintext is required");
  }
  if (options.is_plaintext) return {};
  auto credentials = tls::Credentials::load(options.credentials_directory, role);
  HAUL_TRY(credentials);
  tls_context_.emplace(std::move(*credentials),
                       tls::ContextOptions{.protocol = tls::Protocol::kStream});
  return {};
}

void StreamWorker::add_connection(TimePoint now, mptcp::StreamPtr stream,
                                  const std::optional<SocketAddress>& server) {
  connections_.emplace_back(now, std::move(stream), tls_context_ ? &*tls_context_ : nullptr, server,
                            progress_timeout_);
}

void StreamWorker::start_thread(runtime::EventLoop& loop, mptcp::Endpoint& endpoint) {
  loop_ = &loop;
  thread_ = std::jthread([this, &endpoint] {
    runtime::set_thread_name("haul-stream");
    {
      const auto registration = loop_->add_task(*this);
      loop_->run_until([this] { return connections_.empty() && !is_selecting_client_; });
    }
    loop_->run_until([&] { return endpoint.get_connection_count() == 0; },
                     runtime::read_clock() + kCloseTimeout);
  });
}

void StreamWorker::wake_thread() {
  loop_->post([] {});
}

Expected<> StreamWorker::wait_until_established() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return shared_.is_established || shared_.error; });
  if (shared_.is_established) return {};
  return make_unexpected(*shared_.error);
}

Expected<std::size_t> StreamWorker::read(MutableBytes buffer) {
  if (reading_offset_ == reading_.size()) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] {
      return !shared_.incoming.empty() || shared_.has_peer_finished || shared_.error;
    });
    if (shared_.incoming.empty() && !shared_.has_peer_finished) {
      return make_unexpected(*shared_.error);
    }
    reading_.clear();
    reading_.swap(shared_.incoming);
    reading_offset_ = 0;
    if (reading_.size() >= kQueueSize) wake_thread();
  }
  const std::size_t size = std::min(buffer.size(), reading_.size() - reading_offset_);
  std::copy_n(reading_.data() + reading_offset_, size, buffer.data());
  reading_offset_ += size;
  return size;
}

Expected<> StreamWorker::write(Bytes data) {
  std::unique_lock lock(mutex_);
  while (!data.empty()) {
    condition_.wait(lock, [this] { return shared_.outgoing.size() < kQueueSize || shared_.error; });
    if (shared_.error) return make_unexpected(*shared_.error);
    if (shared_.is_close_requested)
      return make_error(ErrorCause::kInvalidArgument, "write after close_write");
    const Bytes part = data.first(std::min(data.size(), kQueueSize - shared_.outgoing.size()));
    shared_.outgoing.insert(shared_.outgoing.end(), part.begin(), part.end());
    data = data.subspan(part.size());
    wake_thread();
  }
  return {};
}

void StreamWorker::close_write() {
  const std::lock_guard lock(mutex_);
  shared_.is_close_requested = true;
  wake_thread();
}

Expected<> StreamWorker::close() {
  std::unique_lock lock(mutex_);
  shared_.is_close_requested = shared_.is_discarding_input = true;
  wake_thread();
  condition_.wait(lock, [this] { return shared_.is_finished || shared_.error; });
  if (shared_.is_finished) return {};
  return make_unexpected(*shared_.error);
}

void StreamWorker::abort() {
  const std::lock_guard lock(mutex_);
  if (!shared_.error) shared_.error = Error{ErrorCause::kFailed, "the stream was aborted"};
  condition_.notify_all();
  loop_->post([this] {
    connections_.clear();
    is_selecting_client_ = false;
  });
}

void StreamWorker::process(TimePoint now) {
  if (is_selecting_client_) select_client(now);
  if (is_selecting_client_ || connections_.empty()) return;
  library::StreamConnection& connection = connections_.front();
  exchange_data(now, connection);
  if (connection.is_finished() || connection.get_error()) connections_.clear();
}

TimePoint StreamWorker::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& connection : connections_) {
    deadline = std::min(deadline, connection.get_next_deadline());
  }
  return deadline;
}

void StreamWorker::select_client(TimePoint now) {
  for (auto connection = connections_.begin(); connection != connections_.end();) {
    connection->process(now);
    if (connection->is_established()) {
      connections_.remove_if([&](const auto& other) { return &other != &*connection; });
      server_host_->get_endpoint(0).set_accepting(false);
      is_selecting_client_ = false;
      return;
    }
    if (const auto& error = connection->get_error()) {
      runtime::get_logger()->warn("refused a client: {}", error->message);
      connection = connections_.erase(connection);
    } else {
      ++connection;
    }
  }
}

void StreamWorker::exchange_data(TimePoint now, library::StreamConnection& connection) {
  const std::lock_guard lock(mutex_);
  if (!connection.is_established()) connection.process(now);
  while (const std::size_t capacity = connection.get_write_capacity()) {
    if (sending_offset_ == sending_.size()) {
      sending_.clear();
      sending_.swap(shared_.outgoing);
      sending_offset_ = 0;
      if (sending_.empty()) break;
    }
    // Whole records, since a few bytes of capacity would otherwise each cost a record's overhead.
    const std::size_t size =
        std::min(std::max(capacity, 16 * kKibibyte), sending_.size() - sending_offset_);
    connection.write(Bytes(sending_).subspan(sending_offset_, size));
    sending_offset_ += size;
  }
  if (shared_.is_close_requested && shared_.outgoing.empty() &&
      sending_offset_ == sending_.size()) {
    connection.close_write();
  }
  if (shared_.is_discarding_input) shared_.incoming.clear();
  if (connection.is_established()) {
    connection.read(shared_.incoming, kQueueSize - std::min(shared_.incoming.size(), kQueueSize));
  }
  if (shared_.is_discarding_input && !shared_.incoming.empty()) wake_thread();
  connection.process(now);

  shared_.is_established = connection.is_established();
  shared_.has_peer_finished = connection.has_peer_finished();
  shared_.is_finished = connection.is_finished();
  if (!shared_.error) shared_.error = connection.get_error();
  if (shared_.outgoing.size() < kQueueSize || !shared_.incoming.empty() ||
      shared_.has_peer_finished || shared_.error) {
    condition_.notify_all();
  }
}

}  // namespace haul
