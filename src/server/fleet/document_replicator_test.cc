// Servers with documents and access control, on a simulated network and simulated disks.
#include "server/fleet/document_replicator.h"

#include <gmock/gmock.h>

#include "server/fleet/access_control.h"

namespace haul::fleet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DocumentReplicatorTest : public testing::Test {
 protected:
  struct Process {
    std::optional<DocumentStore> store;
    std::optional<DocumentReplicator> replicator;
    std::optional<AccessControl> access;
  };
  struct Host {
    DocumentTable disk;
    bool is_disk_failing = false;
    bool is_isolated = false;
    std::shared_ptr<Process> process;
  };

  // Drops `action` if `process` ends first.
  void schedule_action(Duration delay, const std::shared_ptr<Process>& process,
                       std::function<void()> action) {
    events_.emplace(now_ + delay, [weak = std::weak_ptr(process), action = std::move(action)] {
      if (!weak.expired()) action();
    });
  }

  Duration draw_delay() { return 1ms * (1 + random_.draw_below(30)); }

  bool is_delivered(const Host& sender, const Host& recipient) {
    return !sender.is_isolated && !recipient.is_isolated && !random_.draw_bool(loss_probability_);
  }

  void send_request(Host& sender, const std::string& server, const DocumentRequest& request,
                    DocumentReplicator::ReplyCallback callback) {
    const auto finish =
        [pending = std::make_shared<DocumentReplicator::ReplyCallback>(std::move(callback)),
         weak = std::weak_ptr(sender.process)](std::optional<DocumentReply> reply) {
          if (*pending && !weak.expired()) std::exchange(*pending, nullptr)(std::move(reply));
        };
    schedule_action(2s, sender.process, [finish] { finish(std::nullopt); });
    Host& recipient = hosts_.at(server);
    if (!is_delivered(sender, recipient)) return;
    const auto respond = [this, &sender, &recipient, finish](const DocumentReply& reply) {
      if (!is_delivered(recipient, sender)) return;
      schedule_action(draw_delay(), sender.process,
                      [finish, decoded = transmit_message(reply)] { finish(decoded); });
    };
    schedule_action(draw_delay(), recipient.process,
                    [&recipient, respond, decoded = transmit_message(request)] {
                      recipient.process->replicator->handle_request(decoded, respond);
                    });
  }

  template <typename Message>
  Message transmit_message(const Message& message) {
    const Buffer bytes = encode_tagged(message);
    sent_byte_count_ += bytes.size();
    return decode_tagged<Message>(Bytes(bytes)).value();
  }

  void write_buckets(Host& host, const BucketSnapshots& buckets, const ResultCallback& callback) {
    schedule_action(draw_delay(), host.process, [&host, buckets, callback] {
      if (host.is_disk_failing) return callback(make_error(ErrorCause::kIo, "the disk fails"));
      for (const auto& [index, documents] : buckets) {
        for (const DocumentPtr& document : documents) host.disk.merge_document(document).value();
      }
      callback({});
    });
  }

  // Starts or restarts the server, and gives every server the new list of peers.
  Process& start_server(const std::string& name) {
    Host& host = hosts_[name];
    Process& process = *(host.process = std::make_shared<Process>());
    process.store.emplace(
        host.disk, std::bind_front(&DocumentReplicatorTest::write_buckets, this, std::ref(host)),
        [&process](const Document& document) { process.access->handle_document_change(document); });
    process.replicator.emplace(
        name, *process.store, random_,
        std::bind_front(&DocumentReplicatorTest::send_request, this, std::ref(host)));
    process.access.emplace(name, *process.store, *process.replicator, [] {});
    distribute_map();
    return process;
  }

  void distribute_map() {
    for (const auto& [name, host] : hosts_) {
      if (!host.process) continue;
      std::vector<std::string> peers;
      for (const auto& [peer, peer_host] : hosts_) {
        if (peer != name) peers.push_back(peer);
      }
      host.process->replicator->set_peers(peers);
      host.process->access->set_peers(peers);
    }
  }

  void start_servers(std::size_t server_count) {
    for (std::size_t index = 0; index < server_count; ++index) hosts_[std::to_string(index)];
    for (const auto& [name, host] : hosts_) start_server(name);
    advance_time(1s);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 5ms) {
      while (!events_.empty() && events_.begin()->first <= now_)
        events_.extract(events_.begin()).mapped()();
      for (const auto& [name, host] : hosts_) {
        if (!host.process) continue;
        host.process->store->process(now_);
        host.process->replicator->process(now_);
        host.process->access->process(now_);
      }
    }
  }

  Process& get_process(const std::string& name) { return *hosts_.at(name).process; }
  const AccessState& get_access(const std::string& name) {
    return get_process(name).access->get_state();
  }

  Expected<> write_document(const std::string& server, const Document& document) {
    std::optional<Expected<>> result;
    get_process(server).replicator->write_documents(
        {document}, [&](const Expected<>& value) { result = value; });
    while (!result) advance_time(5ms);
    return *result;
  }

  [[nodiscard]] bool are_disks_equal() const {
    return std::ranges::all_of(hosts_, [&](const auto& entry) {
      return entry.second.disk.compute_digest() == hosts_.begin()->second.disk.compute_digest();
    });
  }

  SeededRandom random_{1};
  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::map<std::string, Host> hosts_;
  double loss_probability_ = 0;
  std::size_t sent_byte_count_ = 0;
};

TEST_F(DocumentReplicatorTest, AWriteNeedsTwoSyncs) {
  start_servers(3);
  hosts_["1"].is_isolated = true;
  EXPECT_TRUE(write_document("0", {"a/1"}));
  EXPECT_TRUE(hosts_["0"].disk.find_document("a/1") && hosts_["2"].disk.find_document("a/1"));
  hosts_["2"].is_disk_failing = true;
  const Expected<> result = write_document("0", {"a/2"});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().cause, ErrorCause::kUnavailable);
}

TEST_F(DocumentReplicatorTest, ASingleServerRepeatsAFailedSave) {
  start_servers(1);
  hosts_["0"].is_disk_failing = true;
  EXPECT_FALSE(write_document("0", {"a/1"}));
  hosts_["0"].is_disk_failing = false;
  advance_time(2s);
  EXPECT_TRUE(hosts_["0"].disk.find_document("a/1"));
  EXPECT_TRUE(write_document("0", {"a/2"}));
}

TEST_F(DocumentReplicatorTest, ALaterWriteSupersedesOneFromAClockThatWasAhead) {
  start_servers(3);
  ASSERT_TRUE(write_document("0", {"a/1", 1'000'000, {1}}));
  advance_time(1s);
  ASSERT_TRUE(write_document("1", {"a/1", 5, {2}}));
  advance_time(1s);
  EXPECT_THAT(hosts_["0"].disk.find_document("a/1")->content, ElementsAre(2));
}

TEST_F(DocumentReplicatorTest, ARevocationReachesLaterServersAndNoListUndoesIt) {
  start_servers(3);
  hosts_["2"].process.reset();
  get_process("0").access->set_local_lists({"0A", "0B"}, {});
  advance_time(500ms);
  EXPECT_THAT(get_access("1").revoked_serials, ElementsAre("0A", "0B"));
  start_server("0").access->set_local_lists({}, {});
  start_server("2").access->set_local_lists({"0A"}, {});
  start_server("new");
  advance_time(5s);
  for (const auto& [name, host] : hosts_) {
    EXPECT_THAT(get_access(name).revoked_serials, ElementsAre("0A", "0B")) << name;
  }
}

TEST_F(DocumentReplicatorTest, AServerIsCurrentOnlyWithAPeersRevocations) {
  start_servers(3);
  get_process("0").access->set_local_lists({"0A"}, {});
  hosts_["new"] = {.is_disk_failing = true, .is_isolated = true};
  start_server("new");
  advance_time(10s);
  ASSERT_FALSE(get_access("new").is_current);
  hosts_["new"].is_isolated = false;
  const TimePoint deadline = now_ + 500ms;
  while (!get_access("new").is_current && now_ < deadline) advance_time(5ms);
  EXPECT_TRUE(get_access("new").is_current);
  EXPECT_THAT(get_access("new").revoked_serials, ElementsAre("0A"));
}

TEST_F(DocumentReplicatorTest, ASuspensionLastsWhileAServerOfTheMapListsTheTruck) {
  start_servers(4);
  for (const char* name : {"0", "1", "2"}) get_process(name).access->set_local_lists({}, {name});
  advance_time(500ms);
  EXPECT_THAT(get_access("3").suspended_trucks, ElementsAre("0", "1", "2"));
  get_process("0").access->set_local_lists({}, {});
  hosts_["1"].disk = DocumentTable();
  start_server("1");
  advance_time(1s);
  EXPECT_THAT(get_access("3").suspended_trucks, ElementsAre("2"));
  get_process("3").access->set_peers({"0", "1"});
  advance_time(500ms);
  EXPECT_THAT(get_access("3").suspended_trucks, IsEmpty());
}

TEST_F(DocumentReplicatorTest, ANewServerReceivesTheDocumentsOfAFleetOnce) {
  constexpr std::size_t kDocumentCount = 36'000;
  constexpr std::size_t kContentSize = 700;
  DocumentTable table;
  for (std::size_t index = 0; index < kDocumentCount; ++index) {
    ASSERT_TRUE(table.merge_document(std::make_shared<Document>(
        Document{fmt::format("kind/truck-{}", index), 1, Buffer(kContentSize)})));
  }
  for (int index = 0; index < 10; ++index) hosts_[std::to_string(index)].disk = table;
  start_servers(10);
  sent_byte_count_ = 0;
  advance_time(10s);
  EXPECT_LT(sent_byte_count_, 10 * 10 * 20U);
  sent_byte_count_ = 0;
  start_server("new");
  advance_time(3s);
  EXPECT_TRUE(are_disks_equal());
  EXPECT_LT(sent_byte_count_, 1.25 * kDocumentCount * kContentSize);
  RecordProperty("sent_byte_count", static_cast<int>(sent_byte_count_));
}

TEST_F(DocumentReplicatorTest, ConfirmedWritesSurviveLossesCrashesAndOneWipedDisk) {
  constexpr std::size_t kServerCount = 5;
  std::size_t confirmed_count = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    random_ = SeededRandom(seed);
    events_.clear();
    hosts_.clear();
    start_servers(kServerCount);
    loss_probability_ = 0.5;
    std::map<std::string, std::uint64_t> confirmed_versions;
    const std::uint64_t wipe_step = 1 + random_.draw_below(60);
    for (std::uint64_t step = 1; step <= 60; ++step) {
      const std::string name = std::to_string(random_.draw_below(kServerCount));
      const Document document{fmt::format("a/{}", random_.draw_below(30)), 1000 * step};
      get_process(name).replicator->write_documents(
          {document}, [&, document](const Expected<>& result) {
            if (!result) return;
            ++confirmed_count;
            confirmed_versions[document.key] =
                std::max(confirmed_versions[document.key], document.version);
          });
      advance_time(4 * draw_delay());
      hosts_[name].is_isolated = random_.draw_bool(0.3);
      hosts_[name].is_disk_failing = random_.draw_bool(0.1);
      if (step == wipe_step) hosts_[name].disk = DocumentTable();
      if (step == wipe_step || random_.draw_bool(0.3)) start_server(name);
    }
    loss_probability_ = 0;
    for (auto& [name, host] : hosts_) host.is_isolated = host.is_disk_failing = false;
    advance_time(8s);
    ASSERT_TRUE(are_disks_equal()) << "seed=" << seed;
    for (const auto& [key, version] : confirmed_versions) {
      const DocumentPtr document = hosts_["0"].disk.find_document(key);
      ASSERT_TRUE(document && document->version >= version) << "seed=" << seed << " key=" << key;
    }
  }
  EXPECT_GT(confirmed_count, 1000U);
}

}  // namespace
}  // namespace haul::fleet
