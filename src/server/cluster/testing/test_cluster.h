// Nodes on simulated disks in virtual time, with blocking calls for tests and benchmarks.
#pragma once

#include <map>
#include <set>

#include "server/cluster/node.h"
#include "server/cluster/supervision.h"
#include "server/storage/testing/test_upload.h"
#include "tools/simulated_disk/simulated_disk.h"

namespace haul::cluster::testing {

using storage::testing::is_content;
using storage::testing::is_prefix;
using storage::testing::make_test_file;
using storage::testing::TestFile;
using storage::testing::WriterLog;

struct TestClusterConfig {
  std::size_t server_count = 3;
  std::size_t spare_count = 0;  // Running, and not in the first map.
  std::uint32_t partition_count = 32;
  Duration latency = 200us;
  NodeConfig node;
  storage::StoreConfig store;
  std::uint64_t seed = 1;
};

// Servers are named by their index. Every message is encoded and decoded.
class TestCluster {
 public:
  static constexpr TimePoint kStartTime{1s};

  // Returns false to drop the message.
  using MessageFilter = std::function<bool(std::size_t from, std::size_t to, const PeerMessage&)>;

  // Returns once every server has caught up.
  explicit TestCluster(TestClusterConfig config = {});

  // With `knows_map`, the server reads the latest map; otherwise it is cut off from etcd.
  void start_server(std::size_t index, bool knows_map = true);
  void cut_power(std::size_t index);
  // Restarts it with an empty disk.
  void wipe_server(std::size_t index, bool knows_map = true);
  void set_filter(MessageFilter filter) { filter_ = std::move(filter); }
  // Drops all messages between these servers and the others.
  void isolate_servers(std::set<std::size_t> indexes);
  void deliver_message(std::size_t from, std::size_t to, const PeerMessage& message);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] ServerEntry make_entry(std::size_t index) const;
  // Makes `map` the latest, and tells the running servers that are not in `excluded`.
  void publish_map(ClusterMap map, const std::set<std::size_t>& excluded = {});
  [[nodiscard]] ServerReports collect_reports() const;
  // Returns false if the running handoff does not finish in time.
  bool run_handoff(Duration timeout = 60s);
  // By rank, under the latest map.
  [[nodiscard]] std::vector<std::size_t> get_replicas(const std::string& truck) const;

  // Each wakes the server, so the caller may give it input.
  Node& get_node(std::size_t index);
  storage::Store& get_store(std::size_t index) { return *servers_[index].store; }
  storage::SimulatedDisk& get_disk(std::size_t index);
  [[nodiscard]] std::size_t get_server_count() const { return servers_.size(); }
  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] std::uint64_t get_message_count() const { return message_count_; }
  [[nodiscard]] std::uint64_t get_message_byte_count() const { return message_byte_count_; }

  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& is_done, Duration timeout = 30s);
  bool wait_for_catch_up(std::size_t index, Duration timeout = 30s);

  template <typename Value>
  Expected<Value> wait_for_result(const std::function<void(storage::Callback<Value>)>& start) {
    const auto result = std::make_shared<std::optional<Expected<Value>>>();
    start([result](Expected<Value> value) { *result = std::move(value); });
    run_until([&] { return result->has_value(); });
    return result->value_or(make_error(ErrorCause::kInvalidArgument, "the callback did not run"));
  }

  storage::WriterId open_writer(std::size_t entry, const storage::OpenRequest& request);
  void append_range(storage::WriterId writer_id, const TestFile& file, std::uint64_t begin,
                    std::uint64_t end);
  const WriterLog& get_log(storage::WriterId writer_id) { return logs_[writer_id]; }
  // Sends the first `size` bytes, waits until they are committed or the writer ends, and closes it.
  WriterLog upload_prefix(std::size_t entry, const TestFile& file, std::uint64_t size);
  WriterLog upload_file(std::size_t entry, const TestFile& file) {
    return upload_prefix(entry, file, file.identity.size);
  }

  Expected<Buffer> read_version(std::size_t entry, const storage::VersionQuery& query);
  // The committed prefix.
  Expected<Buffer> read_file(std::size_t entry, const TestFile& file);
  Expected<std::vector<storage::CatalogEntry>> list_uploads(std::size_t entry,
                                                            storage::ListQuery query = {});
  Expected<> remove_file(std::size_t entry, const TestFile& file);
  // From that server's own store.
  storage::UploadRecord find_record(std::size_t index, const TestFile& file);

 private:
  struct Server {
    std::unique_ptr<storage::SimulatedDisk> disk;
    std::unique_ptr<storage::Store> store;
    std::unique_ptr<Node> node;
    TimePoint deadline = kNever;
  };

  struct Delivery {
    std::size_t from = 0;
    std::size_t to = 0;
    SharedBytes encoded;
  };

  void send_message(std::size_t from, ServerId recipient, const PeerMessage& message);
  void record_reply(const storage::IngestReply& reply);
  void set_deadline(std::size_t index, TimePoint deadline);
  bool run_step(TimePoint limit);

  TestClusterConfig config_;
  SeededRandom random_;
  TimePoint now_ = kStartTime;
  ClusterMap map_;
  std::vector<Server> servers_;
  std::vector<ServerId> ids_;
  std::map<ServerId, std::size_t> indexes_;
  std::set<std::pair<TimePoint, std::size_t>> deadlines_;
  std::multimap<TimePoint, Delivery> deliveries_;
  MessageFilter filter_;
  std::map<storage::WriterId, WriterLog> logs_;
  std::uint64_t writer_count_ = 0;
  std::uint64_t message_count_ = 0;
  std::uint64_t message_byte_count_ = 0;
};

template <typename Value>
bool has_error(const Expected<Value>& result, ErrorCause cause) {
  return !result && result.error().cause == cause;
}

}  // namespace haul::cluster::testing
