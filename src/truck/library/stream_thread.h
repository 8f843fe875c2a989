// The background thread of one opened stream, or of a listener and the streams that it accepts.
#pragma once

#include <deque>
#include <list>
#include <thread>

#include "haul/stream.h"
#include "transport/io/server_host.h"
#include "truck/library/stream_channel.h"
#include "truck/library/stream_opener.h"
#include "truck/stream/stream_acceptor.h"

namespace haul {

// The public methods run on the caller's threads.
class StreamThread final : private Task {
 public:
  static constexpr std::size_t kMaxStreamCount = 1024;
  static constexpr std::size_t kMaxUnacceptedCount = 128;

  static Expected<std::shared_ptr<StreamThread>> connect(const std::string& server,
                                                         const StreamOptions& options);
  static Expected<std::shared_ptr<StreamThread>> listen(const std::string& address,
                                                        const StreamOptions& options);
  // Waits briefly for the ends of the streams to be delivered. Precondition: every channel that
  // take_channel() returned is closed or aborted.
  ~StreamThread() override;

  [[nodiscard]] SocketAddress get_listen_address() const { return server_host_->get_address(); }
  // Waits for the next stream; an opener has one. Fails after stop_accepting(). The channel must
  // not be used after the thread.
  Expected<std::shared_ptr<StreamChannel>> take_channel();
  // Aborts the streams that were not taken, and refuses new ones.
  void stop_accepting();

 private:
  struct Entry {
    std::unique_ptr<library::StreamSession> session;  // Null until the host name is resolved.
    std::shared_ptr<StreamChannel> channel;
  };

  StreamThread() = default;
  void start_thread(mptcp::Endpoint& endpoint, Duration close_timeout);

  // On the background thread.
  void add_session(std::unique_ptr<library::StreamSession> session);
  void accept_streams(TimePoint now);
  // Returns false once the stream has ended.
  bool run_entry(TimePoint now, Entry& entry);
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  runtime::EventLoop client_loop_;
  std::unique_ptr<StreamOpener> opener_;
  std::unique_ptr<runtime::ServerHost> server_host_;
  runtime::EventLoop* loop_ = &client_loop_;
  std::optional<library::StreamAcceptor> acceptor_;
  std::list<Entry> entries_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::shared_ptr<StreamChannel>> unaccepted_channels_;
  std::atomic<bool> is_accepting_ = false;
  std::jthread thread_;
};

}  // namespace haul
