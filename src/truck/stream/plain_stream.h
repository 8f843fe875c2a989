// A library stream without TLS: one standard Multipath TCP connection.
#pragma once

#include "truck/stream/stream_session.h"

namespace haul::library {

class PlainStream final : public StreamSession {
 public:
  // `server` is set for an opener.
  PlainStream(TimePoint now, mptcp::StreamPtr stream, const std::optional<SocketAddress>& server,
              Duration progress_timeout);
  ~PlainStream() override;

  [[nodiscard]] bool is_established() const override;
  void read(Buffer& output, std::size_t max_size) override;
  [[nodiscard]] bool has_peer_finished() const override {
    return stream_->has_peer_finished() && stream_->get_readable_size() == 0;
  }
  [[nodiscard]] std::size_t get_write_capacity() const override {
    return stream_->get_write_capacity();
  }
  void write(Bytes data) override { stream_->write(data); }
  void close_write() override;
  [[nodiscard]] bool is_finished() const override;
  [[nodiscard]] bool is_multipath() const { return stream_->get_status().is_multipath; }

 private:
  Expected<TurnResult> run_turn(TimePoint now) override;
  void set_probe_interval(Duration interval) override;

  mptcp::StreamPtr stream_;
  std::optional<SocketAddress> server_;
  Duration probe_interval_{};
  bool is_write_closed_ = false;
};

}  // namespace haul::library
