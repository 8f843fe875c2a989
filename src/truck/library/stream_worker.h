// The background thread of a public Stream, and the queues that it shares with the caller.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "haul/stream.h"
#include "transport/io/client_host.h"
#include "transport/io/server_host.h"
#include "truck/stream/stream_connection.h"

namespace haul {

// The public methods run on the caller's threads and block.
class StreamWorker final : private Task {
 public:
  static Expected<std::unique_ptr<StreamWorker>> connect(const std::string& server,
                                                         const StreamOptions& options);
  static Expected<std::unique_ptr<StreamWorker>> listen(const std::string& address,
                                                        const StreamOptions& options);
  ~StreamWorker() override;

  [[nodiscard]] SocketAddress get_listen_address() const { return server_host_->get_address(); }
  Expected<> wait_until_established();
  Expected<std::size_t> read(MutableBytes buffer);
  Expected<> write(Bytes data);
  void close_write();
  Expected<> close();
  void abort();

 private:
  struct SharedState {
    Buffer outgoing;
    Buffer incoming;
    bool is_established = false;
    bool is_close_requested = false;
    bool is_discarding_input = false;
    bool has_peer_finished = false;
    bool is_finished = false;
    std::optional<Error> error;
  };

  explicit StreamWorker(Duration progress_timeout) : progress_timeout_(progress_timeout) {}
  Expected<> load_credentials(const StreamOptions& options, tls::Role role);
  void add_connection(TimePoint now, mptcp::StreamPtr stream,
                      const std::optional<SocketAddress>& server);
  void start_thread(runtime::EventLoop& loop, mptcp::Endpoint& endpoint);
  void wake_thread();

  // On the background thread.
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  void select_client(TimePoint now);
  void exchange_data(TimePoint now, library::StreamConnection& connection);

  Duration progress_timeout_;
  std::optional<tls::Context> tls_context_;
  runtime::EventLoop client_loop_;
  std::unique_ptr<runtime::ClientHost> client_host_;
  std::unique_ptr<runtime::ServerHost> server_host_;
  runtime::EventLoop* loop_ = nullptr;
  // A listener holds every client until one authenticates.
  std::list<library::StreamConnection> connections_;
  bool is_selecting_client_ = false;
  Buffer sending_;  // Taken from `outgoing`; the bytes from sending_offset_ are not written yet.
  std::size_t sending_offset_ = 0;

  std::mutex mutex_;
  std::condition_variable condition_;
  SharedState shared_;

  Buffer reading_;  // Taken from `incoming` by the reading thread.
  std::size_t reading_offset_ = 0;
  std::jthread thread_;
};

}  // namespace haul
