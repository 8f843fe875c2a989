// Nodes on simulated disks in virtual time, with blocking calls for tests and benchmarks.
#pragma once

#include <map>
#include <set>

#include "server/cluster/node.h"
#include "server/cluster/testing/test_archive.h"
#include "server/storage/testing/test_upload.h"
#include "tools/simulated_disk/simulated_disk.h"

namespace haul::cluster::testing {

using storage::testing::is_content;
using storage::testing::is_prefix;
using storage::testing::make_test_file;
using storage::testing::TestFile;

// Everything that one writer has been told.
struct WriterLog {
  std::optional<upload::Ordinal> reserved;
  std::optional<ingest::OpenedReply> opened;
  std::uint64_t committed_offset = 0;
  std::uint64_t checked_size = 0;
  bool is_completed = false;
  std::optional<ingest::FailedReply> failure;
  std::uint64_t unreleased_bytes = 0;

  // Aborts if `reply` contradicts the earlier ones.
  void record_reply(const ingest::IngestReply& reply);
  [[nodiscard]] bool is_ended() const { return is_completed || failure || reserved; }
};

struct TestClusterConfig {
  std::size_t server_count = 3;  // 1 is a single server.
  std::size_t spare_count = 0;   // Running, and not in the first map.
  std::uint32_t partition_count = 32;
  Duration latency = 200us;
  NodeConfig node;
  storage::StoreConfig store;
  std::uint64_t seed = 1;
  std::int64_t first_clock_offset_seconds = 0;  // Of the first offset_clock_count servers.
  std::size_t offset_clock_count = 1;
  std::shared_ptr<TestArchiveContent> archive;  // Shared by all servers; null for none.
};

// Servers are named by their index. Every frame is encoded and decoded.
class TestCluster {
 public:
  static constexpr TimePoint kStartTime{1s};

  // Returns false to withhold the message. Its link notices the loss when the filter is replaced.
  using MessageFilter = std::function<bool(std::size_t from, std::size_t to, const PeerMessage&)>;

  // Returns once every server has caught up.
  explicit TestCluster(TestClusterConfig config = {});

  // With `knows_map`, the server reads the latest map; otherwise it is cut off from etcd.
  void start_server(std::size_t index, bool knows_map = true);
  NodeConfig& get_node_config() { return config_.node; }  // For later starts.
  void cut_power(std::size_t index);
  // Starts it on a host that proves its disk unchanged, so that it may resume its predecessor.
  void resume_server(std::size_t index);
  // Restarts it with an empty disk.
  void wipe_server(std::size_t index, bool knows_map = true);
  // Each of these two also ends the effect of the other.
  void set_filter(MessageFilter filter);
  // Drops all frames between these servers and the others.
  void isolate_servers(std::set<std::size_t> indexes);
  // Each frame is lost, and duplicated, with this probability.
  void set_loss_probability(double probability) { loss_probability_ = probability; }
  // Added to the latency of the frames that the server sends.
  void set_send_delay(std::size_t index, Duration delay) { servers_[index].send_delay = delay; }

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
  storage::Store& get_store(std::size_t index);
  storage::SimulatedDisk& get_disk(std::size_t index);
  [[nodiscard]] std::size_t get_server_count() const { return servers_.size(); }
  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] std::uint64_t get_frame_count() const { return frame_count_; }
  [[nodiscard]] std::uint64_t get_frame_byte_count() const { return frame_byte_count_; }

  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& is_done, Duration timeout = 30s);
  // Until the server is ready.
  bool wait_for_catch_up(std::size_t index, Duration timeout = 30s);

  template <typename Value>
  Expected<Value> wait_for_result(const std::function<void(storage::Callback<Value>)>& start) {
    const auto result = std::make_shared<std::optional<Expected<Value>>>();
    start([result](Expected<Value> value) { *result = std::move(value); });
    run_until([&] { return result->has_value(); });
    return result->value_or(make_error(ErrorCause::kInvalidArgument, "the callback did not run"));
  }

  Expected<upload::Ordinal> reserve_ordinal(std::size_t entry,
                                            const ingest::ReserveRequest& request);
  ingest::WriterId send_request(std::size_t entry, decltype(ingest::IngestRequest::body) body);
  // As a running agent does, with no reservation.
  upload::Ordinal take_ordinal() { return upload::Ordinal::create(1, ++attempt_count_).value(); }
  // Each takes a new ordinal unless it is given one.
  ingest::WriterId open_writer(std::size_t entry, const TestFile& file,
                               upload::Ordinal ordinal = {});
  void append_data(ingest::WriterId writer_id, ingest::AppendRequest append);
  // Also seals the file at its end.
  void append_range(ingest::WriterId writer_id, const TestFile& file, std::uint64_t begin,
                    std::uint64_t end);
  const WriterLog& get_log(ingest::WriterId writer_id) { return logs_[writer_id]; }
  // Sends the first `size` bytes, waits until they are committed or the writer ends, and closes it.
  WriterLog upload_prefix(std::size_t entry, const TestFile& file, std::uint64_t size,
                          upload::Ordinal ordinal = {});
  WriterLog upload_file(std::size_t entry, const TestFile& file, upload::Ordinal ordinal = {}) {
    return upload_prefix(entry, file, file.seal.size, ordinal);
  }
  // Stores the first `size` bytes in the archive and commits their record. With `should_evict`, the
  // object is a copy, and every replica but `keeping_index` then drops its own.
  void export_prefix(const TestFile& file, std::uint64_t size, bool should_evict,
                     std::optional<std::size_t> keeping_index = std::nullopt);

  Expected<Buffer> read_version(std::size_t entry, const catalog::VersionQuery& query);
  // The committed prefix.
  Expected<Buffer> read_file(std::size_t entry, const TestFile& file);
  Expected<std::vector<catalog::CatalogEntry>> list_uploads(std::size_t entry,
                                                            catalog::ListQuery query = {});
  Expected<> remove_file(std::size_t entry, const TestFile& file);
  // Into that server's own store alone.
  Expected<storage::UploadRecord> merge_state(std::size_t index, const VersionKey& key,
                                              const UploadState& state) {
    return wait_for_result<storage::UploadRecord>(
        [&](auto callback) { get_store(index).merge_state(key, state, callback); });
  }
  // From that server's own store.
  storage::UploadRecord find_record(std::size_t index, const TestFile& file);
  Expected<Buffer> read_local_copy(std::size_t index, const TestFile& file);

 private:
  struct Server {
    std::unique_ptr<storage::SimulatedDisk> disk;
    std::unique_ptr<storage::Store> store;
    std::unique_ptr<Node> node;
    std::unique_ptr<TestArchive> archive;
    Duration send_delay{};
    bool may_resume = false;
    TimePoint deadline = kNever;
  };

  struct Delivery {
    std::size_t from = 0;
    std::size_t to = 0;
    SharedBytes encoded;
  };

  void send_frame(std::size_t from, ServerId recipient, PeerFrame frame);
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
  using Link = std::pair<std::size_t, std::size_t>;
  std::set<Link> filtered_links_;
  std::set<Link> links_to_reset_;
  std::set<std::size_t> isolated_servers_;
  double loss_probability_ = 0;
  std::uint64_t attempt_count_ = 0;
  std::map<ingest::WriterId, WriterLog> logs_;
  std::uint64_t writer_count_ = 0;
  std::uint64_t frame_count_ = 0;
  std::uint64_t frame_byte_count_ = 0;
};

template <typename Value>
bool has_error(const Expected<Value>& result, ErrorCause cause) {
  return !result && result.error().cause == cause;
}

}  // namespace haul::cluster::testing
