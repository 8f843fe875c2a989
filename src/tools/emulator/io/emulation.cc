#include "tools/emulator/io/emulation.h"

#include <csignal>
#include <map>

#include "os/runtime/thread_attributes.h"
#include "tools/emulator/network.h"
#include "tools/emulator/pcap_writer.h"

namespace haul::emulation {
namespace {

using emulator::Direction;

// Packets that are due within this interval share one wake-up, and so are this late at most.
constexpr Duration kBatchInterval = 50us;

constexpr Duration kRttSampleInterval = 50ms;

class RttHistogram {
 public:
  void add_sample(Duration rtt) {
    ++counts_[std::chrono::round<std::chrono::milliseconds>(std::min<Duration>(rtt, 60s))];
    ++total_count_;
  }
  [[nodiscard]] Duration get_median() const {
    std::uint64_t sum = 0;
    for (const auto& [rtt, count] : counts_) {
      sum += count;
      if (2 * sum >= total_count_) return rtt;
    }
    return {};
  }

 private:
  std::map<Duration, std::uint64_t> counts_;
  std::uint64_t total_count_ = 0;
};

class Emulation final : public Task, emulator::PacketReceiver {
 public:
  Emulation(const emulator::Workload& workload, const EmulationConfig& config,
            const Reporter& reporter)
      : workload_(workload),
        config_(config),
        reporter_(reporter),
        network_(workload, *this),
        monitor_(config.measured_port) {}

  Expected<> run() {
    const auto signals = loop_.watch_signals({SIGINT, SIGTERM}, [this](int) { loop_.stop(); });
    HAUL_TRY(open_endpoints());
    reporter_.report_ready(*attachment_);
    const auto task = loop_.add_task(*this);
    runtime::request_short_time_slice();
    loop_.run();
    reporter_.report_snapshot("finished", take_snapshot());
    return pcap_writer_ ? pcap_writer_->close() : Expected<>();
  }

  void process(TimePoint now) override {
    network_.process(now);
    attachment_->flush();
    if (now >= end_time_) loop_.stop();
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    return std::min(end_time_,
                    std::max(network_.get_next_deadline(), loop_.get_time() + kBatchInterval));
  }

 private:
  Expected<> open_endpoints() {
    const PacketInput input = std::bind_front(&Emulation::receive_packet, this);
    const auto* udp = std::get_if<UdpConfig>(&config_.attachment);
    auto attachment = udp != nullptr ? attach_udp(loop_, *udp, workload_.paths.size(), input)
                                     : attach_tun(loop_, std::get<TunConfig>(config_.attachment),
                                                  workload_.paths, input);
    HAUL_TRY(attachment);
    attachment_ = std::move(*attachment);
    if (!config_.pcap_path) return {};
    auto writer = emulator::PcapWriter::open(*config_.pcap_path);
    HAUL_TRY(writer);
    pcap_writer_ = std::move(*writer);
    return {};
  }

  void start_clock() {
    network_.set_start_time(loop_.get_time());
    reporter_.report_start(loop_.get_time());
    rtt_timer_ = loop_.add_timer(kRttSampleInterval, [this](TimePoint) {
      for (std::size_t index = 0; index < rtts_.size(); ++index) {
        rtts_[index].add_sample(network_.get_rtt(index, get_elapsed_time()));
      }
    });
    if (config_.duration) end_time_ = loop_.get_time() + *config_.duration;
    if (!config_.report_interval) return;
    report_timer_ = loop_.add_timer(*config_.report_interval, [this](TimePoint) {
      reporter_.report_snapshot("statistics", take_snapshot());
    });
  }

  void receive_packet(Direction direction, std::optional<std::size_t> path_index, Bytes packet) {
    if (!network_.get_start_time()) start_clock();
    const TimePoint now = loop_.get_time();
    if (direction == Direction::kUplink) {
      monitor_.record_client_packet(get_elapsed_time(), packet);
      return network_.send_from_client(now, *path_index, packet);
    }
    record_server_packet(direction, packet);
    if (path_index) return network_.send_from_server(now, *path_index, packet);
    network_.send_from_server(now, packet);
  }

  void deliver_to_client(TimePoint time, std::size_t path_index, Bytes packet) override {
    deliver_packet(time, Direction::kDownlink, path_index, packet);
  }

  void deliver_to_server(TimePoint time, std::size_t path_index, Bytes packet) override {
    record_server_packet(Direction::kUplink, packet);
    deliver_packet(time, Direction::kUplink, path_index, packet);
  }

  void deliver_packet(TimePoint time, Direction direction, std::size_t path_index, Bytes packet) {
    max_lateness_ = std::max(max_lateness_, loop_.get_time() - time);
    attachment_->write_packet(direction, path_index, packet);
  }

  void record_server_packet(Direction direction, Bytes packet) {
    monitor_.record_packet(get_elapsed_time(), direction, packet);
    if (pcap_writer_) pcap_writer_->write_packet(get_elapsed_time(), packet);
  }

  [[nodiscard]] Duration get_elapsed_time() const {
    return loop_.get_time() - network_.get_start_time().value_or(loop_.get_time());
  }

  [[nodiscard]] Snapshot take_snapshot() const {
    Snapshot snapshot{get_elapsed_time(), {}, monitor_.get_statistics(), max_lateness_};
    for (std::size_t index = 0; index < workload_.paths.size(); ++index) {
      snapshot.paths.push_back(network_.get_statistics(index));
      snapshot.median_rtts.push_back(rtts_[index].get_median());
    }
    return snapshot;
  }

  const emulator::Workload& workload_;
  const EmulationConfig& config_;
  const Reporter& reporter_;
  runtime::EventLoop loop_;
  emulator::Network network_;
  emulator::DeliveryMonitor monitor_;
  std::vector<RttHistogram> rtts_{workload_.paths.size()};
  runtime::EventLoop::Registration rtt_timer_;
  std::unique_ptr<Attachment> attachment_;
  std::optional<emulator::PcapWriter> pcap_writer_;
  runtime::EventLoop::Registration report_timer_;
  TimePoint end_time_ = kNever;
  Duration max_lateness_{};
};

}  // namespace

Expected<> run_emulation(const emulator::Workload& workload, const EmulationConfig& config,
                         const Reporter& reporter) {
  return Emulation(workload, config, reporter).run();
}

}  // namespace haul::emulation
