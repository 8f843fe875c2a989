// Measures, in virtual time, how a cluster's traffic and recovery times grow with its size.
//
//   cluster_scale SERVER_COUNT
//
// Runs the production nodes and stores. Each server has 300 trucks, whose uploads enter at the
// ingest interface, so there is no transport. Files are 1 kB: the times omit the copying of bytes.
#include <fmt/core.h>

#include <charconv>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

constexpr std::size_t kTrucksPerServer = 300;
constexpr std::size_t kFileSize = 1000;
constexpr Duration kPollInterval = 10ms;

class ScaleBenchmark {
 public:
  explicit ScaleBenchmark(std::size_t server_count)
      : server_count_(server_count),
        cluster_({.server_count = server_count,
                  .spare_count = 1,
                  .partition_count = kDefaultPartitionCount}),
        truck_count_(server_count * kTrucksPerServer) {}

  void run_phases() {
    end_phase("cold start of all servers");
    print_balance();
    upload_files(truck_count_, 20s);
    end_phase("one file from each truck");
    cluster_.run_for(server_count_ * 1s);
    end_phase("one turn of anti-entropy");
    cluster_.run_for(20s);
    end_phase("idle");

    cluster_.cut_power(0);
    upload_files(truck_count_ / 10, 10s);
    end_phase("10% more files, one server down");
    cluster_.start_server(0);
    recover_server("restart");
    cluster_.wipe_server(0);
    recover_server("empty disk");

    run_handoff(add_server(cluster_.get_map(), cluster_.make_entry(server_count_)), "add a server");
    cluster_.cut_power(1);
    run_handoff(drain_server(cluster_.get_map(), cluster_.make_entry(1).name, false),
                "replace a lost server");
    const auto entries = cluster_.list_uploads(0);
    HAUL_CHECK(entries && entries->size() == file_count_);
    end_phase("list every file");
  }

 private:
  static std::string get_truck_name(std::size_t index) { return fmt::format("truck-{}", index); }

  void print_balance() {
    const Placement placement(cluster_.get_map());
    std::map<ServerId, double> replica_counts;
    std::map<ServerId, double> entry_counts;
    for (std::size_t index = 0; index < truck_count_; ++index) {
      const auto& servers = placement.get_replicas(get_truck_name(index)).servers;
      ++entry_counts[servers[0]];
      for (const ServerId server : servers) ++replica_counts[server];
    }
    const auto get_maximum = [](const std::map<ServerId, double>& counts) {
      return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })
          ->second;
    };
    fmt::print("busiest server over the mean: {:.2f} as a replica, {:.2f} as the preferred entry\n",
               get_maximum(replica_counts) / (kTrucksPerServer * kReplicaCount),
               get_maximum(entry_counts) / kTrucksPerServer);
  }

  // Each enters at a random server other than server 0.
  void upload_files(std::size_t count, Duration duration) {
    std::vector<ingest::WriterId> writers;
    while (writers.size() < count) {
      const TestFile file = make_test_file(fmt::format("file-{}", file_count_), kFileSize,
                                           file_count_, get_truck_name(file_count_ % truck_count_));
      ++file_count_;
      writers.push_back(cluster_.open_writer(1 + random_.draw_below(server_count_ - 1), file));
      cluster_.append_range(writers.back(), file, 0, kFileSize);
      cluster_.run_for(duration / count);
    }
    cluster_.run_for(100ms);
    for (const ingest::WriterId writer : writers) HAUL_CHECK(cluster_.get_log(writer).is_completed);
  }

  void recover_server(const std::string& name) {
    HAUL_CHECK(cluster_.wait_for_catch_up(0));
    end_phase(name + ": until current");
    const std::uint64_t change_count =
        cluster_.get_node(0).get_status().counters.received_change_count;
    while (cluster_.get_node(0).get_status().pending_repair_count > 0)
      cluster_.run_for(kPollInterval);
    end_phase(name + ": then until repaired");
    fmt::print("{}: examined {} records and fetched {} files\n", name, change_count,
               cluster_.get_node(0).get_status().counters.repaired_byte_count / kFileSize);
  }

  void run_handoff(const Expected<ClusterMap>& map, const std::string& name) {
    cluster_.publish_map(map.value());
    HAUL_CHECK(cluster_.run_handoff());
    end_phase(name);
    cluster_.run_for(5s);
    end_phase(name + ": release old copies");
  }

  void end_phase(const std::string& name) {
    const double seconds =
        to_seconds(cluster_.get_time() - std::exchange(phase_time_, cluster_.get_time()));
    const auto take_increase = [&](std::uint64_t& previous, std::uint64_t total) {
      return static_cast<double>(total - std::exchange(previous, total)) /
             static_cast<double>(server_count_);
    };
    fmt::print("{:<42} {:8.3f} s {:9.1f} frames and {:8.1f} kB per server\n", name, seconds,
               take_increase(frame_count_, cluster_.get_frame_count()),
               take_increase(byte_count_, cluster_.get_frame_byte_count()) / 1000);
  }

  const std::size_t server_count_;
  TestCluster cluster_;
  const std::size_t truck_count_;
  SeededRandom random_{1};
  std::size_t file_count_ = 0;
  TimePoint phase_time_ = TestCluster::kStartTime;
  std::uint64_t frame_count_ = 0;
  std::uint64_t byte_count_ = 0;
};

}  // namespace
}  // namespace haul::cluster::testing

int main(int argument_count, char** arguments) {
  const std::string_view text = argument_count == 2 ? arguments[1] : "";
  std::size_t server_count = 0;
  std::from_chars(text.begin(), text.end(), server_count);
  if (server_count <= haul::cluster::kReplicaCount ||
      server_count >= haul::cluster::kMaxServerCount) {
    fmt::print(stderr, "usage: cluster_scale SERVER_COUNT, from 4 to {}\n",
               haul::cluster::kMaxServerCount - 1);
    return 2;
  }
  haul::cluster::testing::ScaleBenchmark(server_count).run_phases();
  return 0;
}
