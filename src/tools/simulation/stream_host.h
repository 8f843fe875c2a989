// A simulated program that writes its content to one library stream, reads to the end, and closes.
#pragma once

#include <list>

#include "base/range_set.h"
#include "tools/simulation/world.h"
#include "transport/mptcp/endpoint.h"
#include "truck/stream/stream_connection.h"

namespace haul::simulation {

class StreamHost final : private Task {
 public:
  struct Read {
    tcp::Range range;
    bool is_multipath = false;
  };

  StreamHost(World& world, Buffer output, bool uses_tls);

  // Writes a few parts of growing size, with this pause before each and before the close.
  void set_write_interval(Duration interval) { write_interval_ = interval; }
  // Call one of these two.
  void connect(const emulator::Workload& workload);
  void listen();

  [[nodiscard]] std::string_view get_name() const { return is_opener_ ? "opener" : "listener"; }
  [[nodiscard]] Bytes get_output() const { return output_; }
  [[nodiscard]] Bytes get_input() const { return input_; }
  // The call that returned the byte at `offset` of the input.
  [[nodiscard]] const Read& find_read(std::size_t offset) const;
  [[nodiscard]] bool is_running() const { return !connections_.empty(); }
  [[nodiscard]] bool is_multipath() const { return is_multipath_; }
  [[nodiscard]] bool has_read_end() const { return has_read_end_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // The outcome and the nonzero counters, as lines.
  [[nodiscard]] std::string describe_result() const;

 private:
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  void handle_packet(std::size_t path_index, Bytes packet);
  void add_connection(mptcp::StreamPtr stream);
  void run_connection(TimePoint now, library::StreamConnection& connection);
  void write_output(TimePoint now, library::StreamConnection& connection);

  World& world_;
  SeededRandom random_;
  mptcp::Endpoint endpoint_{{}, random_};
  std::optional<tls::Context> tls_context_;
  // A listener keeps the first one that is established.
  std::list<library::StreamConnection> connections_;
  Buffer output_;
  Buffer input_;
  std::vector<Read> reads_;
  std::size_t written_size_ = 0;
  Duration write_interval_{};
  TimePoint next_write_time_ = kNever;  // Set during a pause.
  bool uses_tls_;
  bool is_opener_ = false;
  bool is_established_ = false;
  bool is_write_closed_ = false;
  bool is_multipath_ = false;
  bool has_read_end_ = false;
  bool is_closed_ = false;
  std::string outcome_ = "no connection";
  ScheduledTask task_{world_.get_scheduler(), *this};
};

}  // namespace haul::simulation
