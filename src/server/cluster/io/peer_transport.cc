#include "server/cluster/io/peer_transport.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <list>
#include <set>
#include <thread>

#include "os/runtime/channel.h"
#include "os/runtime/socket.h"
#include "os/runtime/thread_attributes.h"
#include "server/cluster/io/peer_connection.h"
#include "server/cluster/io/peer_resolver.h"

namespace haul::cluster_runtime {
namespace {

using cluster::PeerFrame;
using cluster::ServerId;

constexpr Duration kHealthInterval = 500ms;
constexpr Duration kReconnectDelay = 100ms;
constexpr Duration kWarningInterval = 30s;
constexpr std::size_t kMaxAcceptedCount = 4 * cluster::kMaxServerCount;  // Per thread.

struct OutgoingFrame {
  ServerId recipient = 0;
  std::string name;  // For the log; empty if the map does not list the recipient.
  SocketAddress address;
  PeerFrame frame;
  bool is_in_other_zone = false;
  std::string host_name;  // If set, `address` has only the port.
};

struct IncomingMessage {
  ServerId sender = 0;
  std::variant<SocketAddress, PeerFrame, Error> content;
};

}  // namespace

// One thread and its connections. The public functions are called on the owner's thread.
class PeerTransport::Worker final : private Task {
 public:
  Worker(PeerTransport& owner, const tls::CredentialsPtr& credentials, const FrameHandler& handler)
      : own_address_(owner.address_),
        outgoing_(owner.loop_, loop_, [this](OutgoingFrame item) { forward_frame(item); }),
        incoming_(loop_, owner.loop_,
                  [&owner, handler](IncomingMessage item) {
                    if (auto* message = std::get_if<PeerFrame>(&item.content)) {
                      owner.refusals_.erase(item.sender);
                      handler(item.sender, std::move(*message));
                    } else if (const auto* error = std::get_if<Error>(&item.content)) {
                      owner.refusals_[item.sender] = {owner.loop_.get_time(), error->message};
                    } else {
                      owner.announced_addresses_[item.sender] =
                          std::get<SocketAddress>(item.content);
                    }
                  }),
        handlers_{[this](ServerId sender, const SocketAddress& address) {
                    incoming_.send({sender, address});
                  },
                  [this](ServerId sender, PeerFrame frame) {
                    incoming_.send({sender, std::move(frame)});
                  },
                  [this](ServerId sender, const Error& error) {
                    incoming_.send({sender, error});
                  }},
        tls_context_(credentials),
        registration_(loop_.add_task(*this, runtime::TaskPhase::kOutput)),
        health_timer_(
            loop_.add_timer(kHealthInterval, [this](TimePoint) { check_connections(); })) {
    thread_ = std::jthread([this] {
      runtime::set_thread_name("haul-peer");
      runtime::request_short_time_slice();
      loop_.run();
    });
  }
  ~Worker() override { loop_.stop(); }

  void send_frame(OutgoingFrame frame) { outgoing_.send(std::move(frame)); }

  void set_credentials(const tls::CredentialsPtr& credentials) {
    loop_.post([this, credentials] { tls_context_.set_credentials(credentials); });
  }

  void set_delayed_acks(bool delays_acks) {
    loop_.post([this, delays_acks] { handlers_.delays_acks = delays_acks; });
  }

  void add_socket(FileDescriptor socket, const SocketAddress& address) {
    loop_.post([this, socket = std::move(socket), address]() mutable {
      if (receivers_.size() == kMaxAcceptedCount) return;
      receivers_.emplace_back(loop_, tls_context_, std::move(socket), address, handlers_);
    });
  }

  std::atomic<std::uint64_t> dropped_frame_count = 0;
  std::atomic<std::uint64_t> same_zone_byte_count = 0;
  std::atomic<std::uint64_t> other_zone_byte_count = 0;

 private:
  void process(TimePoint /*now*/) override {
    for (const auto* connection : std::exchange(written_senders_, {})) (*connection)->send_frames();
  }
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return written_senders_.empty() &&
                   std::ranges::none_of(receivers_, &PeerConnection::has_backlog)
               ? kNever
               : TimePoint{};
  }

  void forward_frame(OutgoingFrame& item) {
    std::unique_ptr<PeerConnection>& connection = senders_[{item.recipient, item.frame.channel}];
    const bool should_reconnect =
        connection && connection->is_closed() &&
        (connection->get_failure().empty() ||
         loop_.get_time() - connection->get_activity_time() >= kReconnectDelay);
    if (connection && item.frame.channel == cluster::Channel::kControl)
      log_sender_state(item, *connection);
    if (!item.host_name.empty()) {
      // Otherwise a name with several addresses would reconnect for every frame.
      const bool is_delayed = connection && connection->is_closed() && !should_reconnect;
      const std::optional<SocketAddress> address =
          is_delayed
              ? std::nullopt
              : resolver_.select_address({item.host_name, item.address.port}, connection.get());
      if (!address) {
        ++dropped_frame_count;
        return;
      }
      item.address = *address;
    }
    if (!connection || should_reconnect || connection->get_address() != item.address) {
      connection = std::make_unique<PeerConnection>(
          loop_, tls_context_, item.recipient, item.address, own_address_,
          item.is_in_other_zone ? other_zone_byte_count : same_zone_byte_count);
    }
    if (connection->queue_frame(std::move(item.frame))) {
      written_senders_.insert(&connection);
    } else {
      ++dropped_frame_count;
    }
  }

  void check_connections() {
    for (auto& [recipient, connection] : senders_) {
      if (connection) connection->check_health(tls_context_);
    }
    resolver_.remove_unused_names();
    receivers_.remove_if([&](PeerConnection& connection) {
      connection.check_health(tls_context_);
      if (connection.is_closed()) log_receiver_failure(connection);
      return connection.is_closed();
    });
    std::erase_if(warning_times_, [&](const auto& entry) {
      return loop_.get_time() - entry.second >= kWarningInterval;
    });
  }

  // One line when a peer becomes unreachable, and one when it is reachable again.
  void log_sender_state(const OutgoingFrame& item, const PeerConnection& connection) {
    if (!connection.get_failure().empty()) {
      if (!unreachable_peers_.insert(item.recipient).second) return;
      spdlog::warn("server {:?} at {} is unreachable: {}", item.name,
                   connection.get_address().to_string(), connection.get_failure());
    } else if (connection.is_established() && unreachable_peers_.erase(item.recipient) > 0) {
      spdlog::info("server {:?} at {} is reachable again", item.name,
                   connection.get_address().to_string());
    }
  }

  void log_receiver_failure(const PeerConnection& connection) {
    if (connection.get_failure().empty() ||
        !warning_times_.emplace(connection.get_address().ip, loop_.get_time()).second)
      return;
    spdlog::warn("peer connection from {} failed: {}", connection.get_address().to_string(),
                 connection.get_failure());
  }

  runtime::EventLoop loop_;
  const SocketAddress own_address_;
  runtime::Channel<OutgoingFrame> outgoing_;
  runtime::Channel<IncomingMessage> incoming_;
  PeerConnection::Handlers handlers_;
  tls::Context tls_context_;
  PeerResolver resolver_{loop_};
  // Null until the recipient's host name has resolved.
  std::map<std::pair<ServerId, cluster::Channel>, std::unique_ptr<PeerConnection>> senders_;
  std::set<const std::unique_ptr<PeerConnection>*> written_senders_;  // In this turn.
  std::list<PeerConnection> receivers_;
  std::set<ServerId> unreachable_peers_;
  std::map<IpAddress, TimePoint> warning_times_;
  runtime::EventLoop::Registration registration_;
  runtime::EventLoop::Registration health_timer_;
  std::jthread thread_;
};

Expected<std::unique_ptr<PeerTransport>> PeerTransport::start(
    runtime::EventLoop& loop, const SocketAddress& listen_address, std::size_t thread_count,
    const tls::CredentialsPtr& credentials, const FrameHandler& handler) {
  auto listener = runtime::open_socket(runtime::get_address_family(listen_address.ip), SOCK_STREAM);
  HAUL_TRY(listener);
  runtime::set_socket_option(*listener, SOL_SOCKET, SO_REUSEADDR, 1);
  if (!listen_address.ip.is_v4())
    runtime::set_socket_option(*listener, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  HAUL_TRY(runtime::bind_socket(*listener, listen_address));
  if (::listen(listener->get(), SOMAXCONN) != 0) {
    return make_system_error(ErrorCause::kInvalidArgument, "cannot listen for peers on {}",
                             listen_address.to_string());
  }
  std::unique_ptr<PeerTransport> transport(new PeerTransport(loop, std::move(*listener)));
  do {
    transport->workers_.push_back(std::make_unique<Worker>(*transport, credentials, handler));
  } while (transport->workers_.size() < thread_count);
  return transport;
}

PeerTransport::PeerTransport(runtime::EventLoop& loop, FileDescriptor listener)
    : loop_(loop),
      listener_(std::move(listener)),
      address_(runtime::get_local_address(listener_)),
      listener_watch_(loop.watch_descriptor(listener_.get(), EPOLLIN,
                                            [this](std::uint32_t) { accept_connections(); })) {}

PeerTransport::~PeerTransport() = default;

void PeerTransport::send_frame(ServerId recipient, const cluster::ServerEntry* entry,
                               bool is_in_other_zone, PeerFrame frame) {
  const std::size_t index =
      recipient_indexes_.try_emplace(recipient, recipient_indexes_.size()).first->second;
  Worker& worker = *workers_[index % workers_.size()];
  if (entry != nullptr) {
    worker.send_frame({recipient, entry->name, entry->peer_address, std::move(frame),
                       is_in_other_zone, entry->peer_host_name});
  } else if (const auto announced = announced_addresses_.find(recipient);
             announced != announced_addresses_.end()) {
    worker.send_frame({recipient, "", announced->second, std::move(frame)});
  }
}

void PeerTransport::set_credentials(const tls::CredentialsPtr& credentials) {
  for (const auto& worker : workers_) worker->set_credentials(credentials);
}

void PeerTransport::set_delayed_acks(bool delays_acks) {
  if (std::exchange(delays_acks_, delays_acks) == delays_acks) return;
  for (const auto& worker : workers_) worker->set_delayed_acks(delays_acks);
}

PeerCounters PeerTransport::get_counters() const {
  PeerCounters counters;
  for (const auto& worker : workers_) {
    const std::uint64_t other_zone_byte_count = worker->other_zone_byte_count;
    counters.dropped_frame_count += worker->dropped_frame_count;
    counters.sent_byte_count += worker->same_zone_byte_count + other_zone_byte_count;
    counters.other_zone_byte_count += other_zone_byte_count;
  }
  return counters;
}

void PeerTransport::accept_connections() {
  runtime::NativeAddress remote{};
  socklen_t size = sizeof(remote);
  FileDescriptor socket(
      ::accept4(listener_.get(), &remote.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.is_valid()) {
    workers_[accepted_count_++ % workers_.size()]->add_socket(std::move(socket),
                                                              runtime::from_native_address(remote));
  } else if (errno == EMFILE || errno == ENFILE) {
    // The connection stays in the backlog, so a level-triggered watch would spin.
    loop_.set_watched_events(listener_.get(), 0);
    resume_timer_ = loop_.add_timer(
        kHealthInterval, [this](TimePoint) { loop_.set_watched_events(listener_.get(), EPOLLIN); });
  }
}

}  // namespace haul::cluster_runtime
