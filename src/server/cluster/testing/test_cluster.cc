#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

constexpr std::size_t kAppendSize = 64 * kKibibyte;
constexpr int kEntryShift = 40;  // A WriterId holds its entry server above this bit.
constexpr std::int64_t kUnixSeconds = 1'900'000'000;

}  // namespace

void WriterLog::record_reply(const ingest::IngestReply& reply) {
  if (const auto* released = std::get_if<ingest::ReleasedReply>(&reply.body)) {
    HAUL_CHECK(released->byte_count <= unreleased_bytes);
    unreleased_bytes -= released->byte_count;
    return;
  }
  HAUL_CHECK(!is_ended());
  if (const auto* reservation = std::get_if<ingest::ReservedReply>(&reply.body)) {
    reserved = reservation->ordinal;
  } else if (const auto* opening = std::get_if<ingest::OpenedReply>(&reply.body)) {
    HAUL_CHECK(!opened && (opening->resume_state || opening->seal));
    opened = *opening;
    committed_offset = opening->committed_offset;
  } else if (const auto* commit = std::get_if<ingest::CommittedReply>(&reply.body)) {
    HAUL_CHECK(opened && commit->committed_offset > committed_offset);
    committed_offset = commit->committed_offset;
  } else if (const auto* checked = std::get_if<ingest::CheckedReply>(&reply.body)) {
    checked_size = checked->checked_size;
  } else if (const auto* failed = std::get_if<ingest::FailedReply>(&reply.body)) {
    failure = *failed;
  } else {
    HAUL_CHECK(opened);
    is_completed = true;
  }
}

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
  run_for(50ms);
}

ServerEntry TestCluster::make_entry(std::size_t index) const {
  const IpAddress ip = IpAddress::from_v4(0x0a00'0001 + static_cast<std::uint32_t>(index));
  const std::string zone = config_.server_count >= 6 ? fmt::format("zone-{}", index % 3) : "";
  return {fmt::format("server-{}", index), zone, {ip, 7000}, {ip, 7001}};
}

void TestCluster::start_server(std::size_t index, bool knows_map) {
  Server& server = servers_[index];
  server.store = storage::Store::open(config_.store, *server.disk, random_, now_,
                                      kUnixSeconds + (index < config_.offset_clock_count
                                                          ? config_.first_clock_offset_seconds
                                                          : 0))
                     .value();
  NodeConfig node_config = config_.node;
  node_config.name = make_entry(index).name;
  node_config.is_single = config_.server_count == 1;
  server.node = Node::create(node_config, *server.store, random_, now_,
                             std::bind_front(&TestCluster::send_frame, this, index))
                    .value();
  server.node->set_reply_sink(
      [this](const ingest::IngestReply& reply) { logs_[reply.writer_id].record_reply(reply); });
  if (config_.archive) {
    server.archive = std::make_unique<TestArchive>(*config_.archive, *server.node);
    server.node->set_archive(server.archive.get());
  }
  if (knows_map && !node_config.is_single) HAUL_CHECK(server.node->update_map(map_));
  set_deadline(index, now_);
}

void TestCluster::resume_server(std::size_t index) {
  start_server(index);
  servers_[index].may_resume = true;
}

void TestCluster::cut_power(std::size_t index) {
  servers_[index].may_resume = false;
  servers_[index].node.reset();
  servers_[index].archive.reset();
  servers_[index].store.reset();
  servers_[index].disk->lose_power();
  set_deadline(index, kNever);
}

void TestCluster::wipe_server(std::size_t index, bool knows_map) {
  cut_power(index);
  servers_[index].disk->wipe();
  start_server(index, knows_map);
}

void TestCluster::set_filter(MessageFilter filter) {
  filter_ = std::move(filter);
  isolated_servers_.clear();
  links_to_reset_.merge(std::exchange(filtered_links_, {}));
}

void TestCluster::isolate_servers(std::set<std::size_t> indexes) {
  set_filter(nullptr);
  isolated_servers_ = std::move(indexes);
}

void TestCluster::send_frame(std::size_t from, ServerId recipient, PeerFrame frame) {
  const std::size_t to = indexes_.at(recipient);
  if (isolated_servers_.contains(from) != isolated_servers_.contains(to) ||
      (frame.frame_number != 0 && links_to_reset_.erase({from, to}) > 0)) {
    return;
  }
  if (!servers_[to].may_resume) frame.recipient_predecessor = 0;
  const auto is_withheld = [&](const PeerMessage& message) { return !filter_(from, to, message); };
  if (filter_ && std::erase_if(frame.messages, is_withheld) > 0) filtered_links_.emplace(from, to);
  const SharedBytes encoded = SharedBytes::take(encode_peer_frame(frame));
  ++frame_count_;
  frame_byte_count_ += encoded.size();
  for (const double probability : {1 - loss_probability_, loss_probability_}) {
    if (!random_.draw_bool(probability)) continue;
    deliveries_.emplace(now_ + config_.latency + servers_[from].send_delay,
                        Delivery{from, to, encoded});
  }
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
    reports[make_entry(index).name] = servers_[index].node->get_report();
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

storage::Store& TestCluster::get_store(std::size_t index) {
  set_deadline(index, now_);
  return *servers_[index].store;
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
          .handle_peer_frame(ids_[delivery.from], decode_peer_frame(delivery.encoded).value());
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
    if (servers_[index].node->get_status().unready_cause.empty()) return true;
  }
  return false;
}

ingest::WriterId TestCluster::send_request(std::size_t entry,
                                           decltype(ingest::IngestRequest::body) body) {
  const ingest::WriterId writer_id = entry << kEntryShift | ++writer_count_;
  get_node(entry).handle_request({writer_id, std::move(body)});
  return writer_id;
}

Expected<upload::Ordinal> TestCluster::reserve_ordinal(std::size_t entry,
                                                       const ingest::ReserveRequest& request) {
  const WriterLog& log = get_log(send_request(entry, request));
  HAUL_CHECK(run_until([&] { return log.is_ended(); }));
  if (log.failure) return make_unexpected(log.failure->error);
  return log.reserved.value_or(upload::Ordinal{});
}

ingest::WriterId TestCluster::open_writer(std::size_t entry, const TestFile& file,
                                          upload::Ordinal ordinal) {
  return send_request(
      entry, ingest::OpenRequest{.key = file.key,
                                 .ordinal = ordinal.is_assigned() ? ordinal : take_ordinal(),
                                 .expected_size = file.seal.size,
                                 .expected_sha256 = file.seal.sha256});
}

void TestCluster::append_data(ingest::WriterId writer_id, ingest::AppendRequest append) {
  logs_[writer_id].unreleased_bytes += append.data.size();
  get_node(writer_id >> kEntryShift).handle_request({writer_id, std::move(append)});
}

void TestCluster::append_range(ingest::WriterId writer_id, const TestFile& file,
                               std::uint64_t begin, std::uint64_t end) {
  for (std::uint64_t offset = begin; offset < end; offset += kAppendSize) {
    append_data(writer_id,
                {offset, file.content.slice(offset, std::min(kAppendSize, end - offset))});
  }
  if (end == file.seal.size) {
    get_node(writer_id >> kEntryShift).handle_request({writer_id, ingest::SealRequest{file.seal}});
  }
}

WriterLog TestCluster::upload_prefix(std::size_t entry, const TestFile& file, std::uint64_t size,
                                     upload::Ordinal ordinal) {
  const ingest::WriterId writer_id = open_writer(entry, file, ordinal);
  append_range(writer_id, file, 0, size);
  const WriterLog& log = get_log(writer_id);
  run_until([&] {
    return log.is_ended() || (size < file.seal.size && log.opened && log.committed_offset >= size);
  });
  get_node(entry).handle_request({writer_id, ingest::CloseRequest{}});
  return log;
}

void TestCluster::export_prefix(const TestFile& file, std::uint64_t size, bool should_evict,
                                std::optional<std::size_t> keeping_index) {
  const std::vector<std::size_t> replicas = get_replicas(file.key.truck);
  const storage::ExportRecord object{.key = fmt::format("{}@{}", file.key.name, size),
                                     .is_copy = should_evict,
                                     .attempt = find_record(replicas[0], file).state.latest_attempt,
                                     .size = size,
                                     .is_partial = size < file.seal.size,
                                     .sha256 = compute_sha256(file.content.view.first(size))};
  config_.archive->objects[object.key] = file.content.slice(0, size);
  HAUL_CHECK(wait_for_result<void>([&](auto callback) {
    get_node(replicas[0]).commit_state(file.key, {.exports = {object}}, callback);
  }));
  run_for(1s);
  for (const std::size_t index : should_evict ? replicas : std::vector<std::size_t>()) {
    if (index == keeping_index) continue;
    get_store(index).begin_eviction(file.key);
    const storage::UploadRecord record = find_record(index, file);
    HAUL_CHECK(wait_for_result<storage::UploadRecord>([&](auto callback) {
                 get_store(index).drop_copy(record, storage::DropReason::kEvicted, callback);
               })
                   .value()
                   .copy.is_absent());
  }
}

Expected<Buffer> TestCluster::read_version(std::size_t entry, const catalog::VersionQuery& query) {
  const auto version = wait_for_result<catalog::CatalogEntry>(
      [&](auto callback) { get_node(entry).get_catalog().find_version(query, callback); });
  HAUL_TRY(version);
  Buffer content;
  while (content.size() < version->committed_offset) {
    const auto data = wait_for_result<SharedBytes>([&](auto callback) {
      get_node(entry).get_catalog().read_data(*version, content.size(), callback);
    });
    HAUL_TRY(data);
    content.insert(content.end(), data->view.begin(), data->view.end());
  }
  return content;
}

Expected<Buffer> TestCluster::read_file(std::size_t entry, const TestFile& file) {
  return read_version(entry,
                      {{file.key.truck, file.key.name, std::nullopt, file.key.upload_id}, true});
}

Expected<std::vector<catalog::CatalogEntry>> TestCluster::list_uploads(std::size_t entry,
                                                                       catalog::ListQuery query) {
  std::vector<catalog::CatalogEntry> entries;
  do {
    const auto page = wait_for_result<catalog::ListPage>(
        [&](auto callback) { get_node(entry).get_catalog().list_uploads(query, callback); });
    HAUL_TRY(page);
    entries.insert(entries.end(), page->entries.begin(), page->entries.end());
    query.after = page->next;
  } while (query.after);
  return entries;
}

Expected<> TestCluster::remove_file(std::size_t entry, const TestFile& file) {
  return wait_for_result<catalog::RemoveResult>([&](auto callback) {
           get_node(entry).get_catalog().remove_versions(
               {{file.key.truck, file.key.name, file.seal.sha256}}, callback);
         })
      .map([](const catalog::RemoveResult&) {});
}

storage::UploadRecord TestCluster::find_record(std::size_t index, const TestFile& file) {
  return wait_for_result<storage::UploadRecord>(
             [&](auto callback) { get_store(index).find_record(file.key, callback); })
      .value();
}

Expected<Buffer> TestCluster::read_local_copy(std::size_t index, const TestFile& file) {
  Buffer content;
  while (content.size() < find_record(index, file).copy.get_stored_size()) {
    const auto bytes = wait_for_result<SharedBytes>(
        [&](auto callback) { get_store(index).read_copy(file.key, content.size(), callback); });
    HAUL_TRY(bytes);
    Encoder(content).write_raw(bytes->view);
  }
  return content;
}

}  // namespace haul::cluster::testing
