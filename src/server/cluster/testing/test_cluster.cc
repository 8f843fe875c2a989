#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

constexpr std::size_t kAppendSize = 64 * kKibibyte;
constexpr int kEntryShift = 40;  // A WriterId holds its entry server above this bit.
constexpr std::int64_t kUnixSeconds = 1'900'000'000;

}  // namespace

TestCluster::TestCluster(TestClusterConfig config)
    : config_(std::move(config)),
      random_(config_.seed),
      map_{.partition_count = config_.partition_count},
      servers_(config_.server_count + config_.spare_count) {
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    servers_[index].disk = std::make_unique<storage::SimulatedDisk>(random_.draw_u64());
    ids_.push_back(compute_server_id(make_entry(index).name));
    indexes_[ids_.back()] = index;
    if (index < config_.server_count) map_.servers.push_back(make_entry(index));
  }
  for (std::size_t index = 0; index < servers_.size(); ++index) start_server(index);
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    HAUL_CHECK(wait_for_catch_up(index));
  }
}

ServerEntry TestCluster::make_entry(std::size_t index) const {
  const IpAddress ip = IpAddress::from_v4(0x0a00'0001 + static_cast<std::uint32_t>(index));
  const std::string zone = config_.server_count >= 6 ? fmt::format("zone-{}", index % 3) : "";
  return {fmt::format("server-{}", index), zone, {ip, 7000}, {ip, 7001}};
}

void TestCluster::start_server(std::size_t index, bool knows_map) {
  Server& server = servers_[index];
  server.store =
      storage::Store::open(config_.store, *server.disk, random_, now_, kUnixSeconds).value();
  NodeConfig node_config = config_.node;
  node_config.name = make_entry(index).name;
  server.node = Node::create(node_config, *server.store, random_, now_,
                             [this, index](ServerId recipient, const PeerMessage& message) {
                               send_message(index, recipient, message);
                             })
                    .value();
  server.node->set_reply_sink([this](const storage::IngestReply& reply) { record_reply(reply); });
  if (knows_map) HAUL_CHECK(server.node->update_map(map_));
  set_deadline(index, now_);
}

void TestCluster::cut_power(std::size_t index) {
  servers_[index].node.reset();
  servers_[index].store.reset();
  servers_[index].disk->lose_power();
  set_deadline(index, kNever);
}

void TestCluster::wipe_server(std::size_t index, bool knows_map) {
  cut_power(index);
  servers_[index].disk->wipe();
  start_server(index, knows_map);
}

void TestCluster::isolate_servers(std::set<std::size_t> indexes) {
  set_filter([indexes = std::move(indexes)](std::size_t from, std::size_t to, const PeerMessage&) {
    return indexes.contains(from) == indexes.contains(to);
  });
}

void TestCluster::send_message(std::size_t from, ServerId recipient, const PeerMessage& message) {
  const std::size_t to = indexes_.at(recipient);
  if (!filter_ || filter_(from, to, message)) deliver_message(from, to, message);
}

void TestCluster::deliver_message(std::size_t from, std::size_t to, const PeerMessage& message) {
  SharedBytes encoded = SharedBytes::take(encode_peer_message(message));
  ++message_count_;
  message_byte_count_ += encoded.size();
  deliveries_.emplace(now_ + config_.latency, Delivery{from, to, std::move(encoded)});
}

void TestCluster::publish_map(ClusterMap map, const std::set<std::size_t>& excluded) {
  map_ = std::move(map);
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    if (servers_[index].node && !excluded.contains(index))
      HAUL_CHECK(get_node(index).update_map(map_));
  }
}

ServerReports TestCluster::collect_reports() const {
  ServerReports reports;
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    if (!servers_[index].node) continue;
    reports[make_entry(index).name] = {true, servers_[index].node->get_finished_epoch()};
  }
  return reports;
}

bool TestCluster::run_handoff(Duration timeout) {
  for (const TimePoint end = now_ + timeout; now_ < end; run_for(250ms)) {
    if (list_unfinished_servers(map_, collect_reports()).empty()) {
      publish_map(finish_handoff(map_));
      return true;
    }
  }
  return false;
}

std::vector<std::size_t> TestCluster::get_replicas(const std::string& truck) const {
  const Placement placement(map_);
  std::vector<std::size_t> indexes;
  for (const ServerId server : placement.get_replicas(truck).servers) {
    indexes.push_back(indexes_.at(server));
  }
  return indexes;
}

Node& TestCluster::get_node(std::size_t index) {
  set_deadline(index, now_);
  return *servers_[index].node;
}

storage::SimulatedDisk& TestCluster::get_disk(std::size_t index) {
  if (servers_[index].node) set_deadline(index, now_);
  return *servers_[index].disk;
}

void TestCluster::set_deadline(std::size_t index, TimePoint deadline) {
  deadlines_.erase({servers_[index].deadline, index});
  servers_[index].deadline = std::max(deadline, now_);
  if (deadline != kNever) deadlines_.emplace(servers_[index].deadline, index);
}

bool TestCluster::run_step(TimePoint limit) {
  const TimePoint delivery_time = deliveries_.empty() ? kNever : deliveries_.begin()->first;
  const TimePoint server_time = deadlines_.empty() ? kNever : deadlines_.begin()->first;
  now_ = std::min({delivery_time, server_time, limit});
  if (delivery_time == now_) {
    const Delivery delivery = std::move(deliveries_.extract(deliveries_.begin()).mapped());
    if (servers_[delivery.to].node) {
      get_node(delivery.to)
          .handle_peer_message(ids_[delivery.from], decode_peer_message(delivery.encoded).value());
    }
    return true;
  }
  if (server_time != now_) return false;
  const std::size_t index = deadlines_.begin()->second;
  const Server& server = servers_[index];
  const std::array<Task*, 3> tasks{server.disk.get(), server.store.get(), server.node.get()};
  for (Task* task : tasks) task->process(now_);
  TimePoint deadline = kNever;
  for (const Task* task : tasks) deadline = std::min(deadline, task->get_next_deadline());
  set_deadline(index, deadline);
  return true;
}

void TestCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool TestCluster::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint limit = now_ + timeout;
  while (!is_done()) {
    if (!run_step(limit)) return false;
  }
  return true;
}

bool TestCluster::wait_for_catch_up(std::size_t index, Duration timeout) {
  for (const TimePoint end = now_ + timeout; now_ < end; run_for(1ms)) {
    if (servers_[index].node->get_status().is_caught_up()) return true;
  }
  return false;
}

void TestCluster::record_reply(const storage::IngestReply& reply) {
  WriterLog& log = logs_[reply.writer_id];
  const auto* committed = std::get_if<storage::CommittedReply>(&reply.body);
  HAUL_CHECK(committed == nullptr || committed->committed_offset > log.committed_offset);
  log.record_reply(reply);
}

storage::WriterId TestCluster::open_writer(std::size_t entry, const storage::OpenRequest& request) {
  const storage::WriterId writer_id = entry << kEntryShift | ++writer_count_;
  get_node(entry).handle_request({writer_id, request});
  return writer_id;
}

void TestCluster::append_range(storage::WriterId writer_id, const TestFile& file,
                               std::uint64_t begin, std::uint64_t end) {
  for (std::uint64_t offset = begin; offset < end; offset += kAppendSize) {
    SharedBytes data = file.content.slice(offset, std::min(kAppendSize, end - offset));
    logs_[writer_id].unreleased_bytes += data.size();
    get_node(writer_id >> kEntryShift)
        .handle_request({writer_id, storage::AppendRequest{offset, std::move(data)}});
  }
}

WriterLog TestCluster::upload_prefix(std::size_t entry, const TestFile& file, std::uint64_t size) {
  const storage::WriterId writer_id = open_writer(entry, {file.identity});
  append_range(writer_id, file, 0, size);
  const WriterLog& log = get_log(writer_id);
  run_until([&] {
    return log.is_ended() ||
           (size < file.identity.size && log.opened && log.committed_offset >= size);
  });
  get_node(entry).handle_request({writer_id, storage::CloseRequest{}});
  return log;
}

Expected<Buffer> TestCluster::read_version(std::size_t entry, const storage::VersionQuery& query) {
  const auto version = wait_for_result<storage::CatalogEntry>(
      [&](auto callback) { get_node(entry).find_version(query, callback); });
  HAUL_TRY(version);
  Buffer content;
  while (content.size() < version->committed_offset) {
    const auto data = wait_for_result<SharedBytes>(
        [&](auto callback) { get_node(entry).read_data(*version, content.size(), callback); });
    HAUL_TRY(data);
    content.insert(content.end(), data->view.begin(), data->view.end());
  }
  return content;
}

Expected<Buffer> TestCluster::read_file(std::size_t entry, const TestFile& file) {
  return read_version(entry, {file.identity.truck, file.identity.name, file.identity.sha256, true});
}

Expected<std::vector<storage::CatalogEntry>> TestCluster::list_uploads(std::size_t entry,
                                                                       storage::ListQuery query) {
  std::vector<storage::CatalogEntry> entries;
  do {
    const auto page = wait_for_result<storage::ListPage>(
        [&](auto callback) { get_node(entry).list_uploads(query, callback); });
    HAUL_TRY(page);
    entries.insert(entries.end(), page->entries.begin(), page->entries.end());
    query.after = page->next;
  } while (query.after);
  return entries;
}

Expected<> TestCluster::remove_file(std::size_t entry, const TestFile& file) {
  return wait_for_result<void>([&](auto callback) {
    get_node(entry).remove_upload(file.identity.truck, file.identity.name, file.identity.sha256,
                                  callback);
  });
}

storage::UploadRecord TestCluster::find_record(std::size_t index, const TestFile& file) {
  set_deadline(index, now_);
  return wait_for_result<storage::UploadRecord>(
             [&](auto callback) { servers_[index].store->find_record(file.identity, callback); })
      .value();
}

}  // namespace haul::cluster::testing
