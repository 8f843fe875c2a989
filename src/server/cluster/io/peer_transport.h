// Carries frames between servers over TCP with mutual TLS, on its own threads.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "os/runtime/event_loop.h"
#include "server/cluster/core/messages.h"
#include "server/cluster/io/service_status.h"
#include "transport/tls/credentials.h"

namespace haul::cluster_runtime {

// Accepts only certificates with the server role. Connects on demand, closes idle connections, and
// drops the frames for a peer that it cannot reach. Use it on the thread of `loop`.
class PeerTransport {
 public:
  using FrameHandler = std::function<void(cluster::ServerId sender, cluster::PeerFrame)>;
  // The last frame of a peer, if it was refused for its protocol version.
  struct Refusal {
    TimePoint time;
    std::string message;
  };

  // `handler` runs on the thread of `loop`, which must not run after the transport's destruction.
  static Expected<std::unique_ptr<PeerTransport>> start(runtime::EventLoop& loop,
                                                        const SocketAddress& listen_address,
                                                        std::size_t thread_count,
                                                        const tls::CredentialsPtr& credentials,
                                                        const FrameHandler& handler);
  ~PeerTransport();

  // `entry` is the recipient's in the map. If it is null, uses the address that the recipient
  // announced.
  void send_frame(cluster::ServerId recipient, const cluster::ServerEntry* entry,
                  bool is_in_other_zone, cluster::PeerFrame frame);
  void set_credentials(const tls::CredentialsPtr& credentials);
  // See PeerConnection::Handlers::delays_acks.
  void set_delayed_acks(bool delays_acks);
  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  [[nodiscard]] PeerCounters get_counters() const;
  [[nodiscard]] const std::map<cluster::ServerId, Refusal>& get_refusals() const {
    return refusals_;
  }

 private:
  class Worker;

  PeerTransport(runtime::EventLoop& loop, FileDescriptor listener);
  void accept_connections();

  runtime::EventLoop& loop_;
  FileDescriptor listener_;
  SocketAddress address_;
  std::map<cluster::ServerId, SocketAddress> announced_addresses_;
  std::map<cluster::ServerId, Refusal> refusals_;
  std::vector<std::unique_ptr<Worker>> workers_;
  // In the order of first use. A hash would give both peers to one thread in half of all clusters.
  std::map<cluster::ServerId, std::size_t> recipient_indexes_;
  std::size_t accepted_count_ = 0;
  bool delays_acks_ = false;
  runtime::EventLoop::Registration listener_watch_;
  runtime::EventLoop::Registration resume_timer_;
};

}  // namespace haul::cluster_runtime
