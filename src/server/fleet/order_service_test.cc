#include "server/fleet/order_service.h"

#include "server/fleet/order_index.h"
#include "server/fleet/testing/document_cluster.h"

namespace haul::fleet {
namespace {

using admin::RequestRecord;
using admin::RequestState;
using testing::ElementsAre;
using testing::IsEmpty;

class OrderServiceTest : public DocumentCluster {
 protected:
  OrderServiceTest() { start_servers(5); }

  OrderService& make_service(const std::string& server) {
    Process& process = get_process(server);
    return services_.emplace_back(process.store->get_table(), *process.replicator, random_, [this] {
      return OrderService::ClockReading{wall_time_, has_clock_majority_};
    });
  }

  template <typename Value, typename Method, typename... Arguments>
  Expected<Value> call_service(const std::string& server, Method method,
                               const Arguments&... arguments) {
    std::optional<Expected<Value>> result;
    (make_service(server).*method)(arguments...,
                                   [&](Expected<Value> value) { result = std::move(value); });
    while (!result) advance_time(5ms);
    wall_time_ += absl::Milliseconds(1);
    return *result;
  }

  Expected<RequestRecord> create_request(const std::string& truck, const std::string& pattern) {
    return call_service<RequestRecord>("0", &OrderService::create_request,
                                       RequestRecord{truck, {.pattern = pattern}});
  }

  Expected<RequestState> read_state(
      const std::string& server, const RequestRecord& record,
      decltype(&OrderService::find_request) method = &OrderService::find_request) {
    return call_service<RequestRecord>(server, method,
                                       admin::RequestKey{record.truck, record.request.id})
        .map(&RequestRecord::state);
  }

  void report_progress(const std::string& server, const std::string& truck,
                       upload::RequestReport progress) {
    make_service(server).record_progress({{.name = truck, .report = {.requests = {progress}}}});
  }

  // What `server` would send to `truck`.
  std::vector<std::string> list_sent_patterns(const std::string& server, const std::string& truck) {
    OrderIndex index;
    for (const DocumentPtr& document : get_process(server).store->get_table().list_documents("")) {
      index.update_document(*document, 0);
    }
    index.expire_requests(get_process(server).store->get_table(), absl::ToUnixSeconds(wall_time_));
    const auto list =
        decode_tagged<upload::RequestList>(Bytes(index.list_documents(truck).at(0)->content));
    std::vector<std::string> patterns;
    for (const upload::FileRequest& request : list.value().requests)
      patterns.push_back(request.pattern);
    return patterns;
  }

  void set_isolated(std::initializer_list<std::string> servers) {
    for (auto& [name, host] : hosts_) host.is_isolated = std::ranges::count(servers, name) > 0;
  }

  absl::Time wall_time_ = absl::FromUnixSeconds(1'800'000'000);
  bool has_clock_majority_ = true;
  std::deque<OrderService> services_;
};

TEST_F(OrderServiceTest, AServerThatMissedARequestNeverDeniesIt) {
  set_isolated({"3", "4"});
  const RequestRecord record = create_request("truck", "*").value();
  EXPECT_EQ(read_state("4", record).error().cause, ErrorCause::kUnavailable);
  set_isolated({"0", "1"});
  EXPECT_EQ(read_state("4", record).value(), RequestState::kPending);
  EXPECT_EQ(read_state("4", {"truck", {.id = 1}}).error().cause, ErrorCause::kNotFound);
  set_isolated({"2", "3", "4"});
  EXPECT_EQ(create_request("truck", "*").error().cause, ErrorCause::kUnavailable);
}

TEST_F(OrderServiceTest, NeitherCreatesNorExpiresARequestWithoutAMajorityOfTheClocks) {
  const RequestRecord record = create_request("truck", "*").value();
  has_clock_majority_ = false;
  wall_time_ += absl::Hours(60 * 24);
  EXPECT_EQ(create_request("truck", "*").error().cause, ErrorCause::kUnavailable);
  EXPECT_EQ(read_state("1", record).error().cause, ErrorCause::kUnavailable);
  EXPECT_EQ(read_state("1", record, &OrderService::cancel_request).error().cause,
            ErrorCause::kUnavailable);
  EXPECT_EQ(
      call_service<admin::RequestPage>("1", &OrderService::list_requests, admin::RequestsQuery{})
          .error()
          .cause,
      ErrorCause::kUnavailable);
  report_progress("1", "truck", {.id = record.request.id, .is_done = true});
  has_clock_majority_ = true;
  wall_time_ -= absl::Hours(60 * 24);
  EXPECT_EQ(read_state("1", record).value(), RequestState::kDone);
}

TEST_F(OrderServiceTest, ASuspendedIndexWithholdsOnlyTheListsThatDependOnTheTime) {
  const RequestRecord record = create_request("truck", "*").value();
  OrderIndex index;
  index.update_document(make_request_document(record), record.expiry_unix_seconds + 1);
  index.suspend_requests();
  EXPECT_TRUE(index.list_documents("truck").empty());
  EXPECT_EQ(index.list_documents("other").size(), 1U);
  EXPECT_THAT(
      index.expire_requests(get_process("0").store->get_table(), record.creation_unix_seconds),
      ElementsAre("truck"));
  EXPECT_NE(index.list_documents("truck").at(0)->id.version, 0U);
}

TEST_F(OrderServiceTest, AWipedServerAndStaleOnesDoNotDenyARequest) {
  set_isolated({"3", "4"});
  const RequestRecord record = create_request("truck", "*").value();
  set_isolated({"1", "2"});
  hosts_["0"].disk = DocumentTable();
  start_server("0");
  advance_time(5s);
  EXPECT_EQ(read_state("3", record).error().cause, ErrorCause::kUnavailable);
  set_isolated({"1"});
  advance_time(1s);
  set_isolated({"1", "2"});
  EXPECT_EQ(read_state("3", record).value(), RequestState::kPending);
}

TEST_F(OrderServiceTest, ProgressAtAnIsolatedServerDoesNotUndoACancellation) {
  const RequestRecord record = create_request("truck", "*").value();
  advance_time(1s);
  set_isolated({"4"});
  EXPECT_EQ(read_state("1", record, &OrderService::cancel_request).value(),
            RequestState::kCancelled);
  for (std::uint64_t count = 1; count < 10; ++count)
    report_progress("4", "truck", {record.request.id, count});
  EXPECT_THAT(list_sent_patterns("4", "truck"), ElementsAre("*"));
  set_isolated({});
  advance_time(10s);
  EXPECT_THAT(list_sent_patterns("4", "truck"), IsEmpty());
  EXPECT_EQ(read_state("0", record).value(), RequestState::kCancelled);
}

TEST_F(OrderServiceTest, ATruckNeitherReceivesNorEndsTheRequestsOfAnother) {
  const RequestRecord record = create_request("a", "first").value();
  ASSERT_TRUE(create_request("a/b", "second") && create_request("a", "third"));
  EXPECT_THAT(list_sent_patterns("0", "a"), ElementsAre("first", "third"));
  EXPECT_THAT(list_sent_patterns("0", "b"), IsEmpty());
  report_progress("0", "a/b", {.id = record.request.id, .is_done = true});
  EXPECT_EQ(read_state("0", record).value(), RequestState::kPending);
  report_progress("0", "a", {.id = record.request.id, .is_done = true});
  EXPECT_EQ(read_state("0", record, &OrderService::cancel_request).value(), RequestState::kDone);
  EXPECT_THAT(list_sent_patterns("0", "a"), ElementsAre("third"));
}

TEST_F(OrderServiceTest, ARequestExpiresAndAnOldDiskDoesNotBringItBack) {
  const RequestRecord record = create_request("truck", "*").value();
  advance_time(1s);
  hosts_["4"].process.reset();
  wall_time_ += absl::Hours(31 * 24);
  EXPECT_EQ(read_state("0", record).value(), RequestState::kExpired);
  EXPECT_THAT(list_sent_patterns("0", "truck"), IsEmpty());
  wall_time_ += absl::Hours(7 * 24);
  for (const char* server : {"0", "1", "2", "3"})
    get_process(server).store->expire_documents(absl::ToUnixSeconds(wall_time_));
  start_server("4");
  advance_time(5s);
  EXPECT_EQ(get_process("0").store->get_table().get_size(), 0U);
}

TEST_F(OrderServiceTest, LimitsTheOpenRequestsOfOneTruck) {
  const RequestRecord first = create_request("truck", "*").value();
  for (std::size_t count = 1; count < upload::kMaxOpenRequestCount; ++count)
    ASSERT_TRUE(create_request("truck", "*"));
  EXPECT_EQ(create_request("truck", "*").error().cause, ErrorCause::kLimitExceeded);
  EXPECT_TRUE(create_request("other", "*"));
  ASSERT_TRUE(read_state("0", first, &OrderService::cancel_request));
  EXPECT_TRUE(create_request("truck", "*"));
}

TEST_F(OrderServiceTest, ListsEachRequestOnceAcrossPages) {
  std::vector<Document> documents;
  for (std::uint64_t id = 0; id < 2500; ++id)
    documents.push_back(
        make_request_document({.truck = std::to_string(id % 7),
                               .request = {id},
                               .expiry_unix_seconds = absl::ToUnixSeconds(wall_time_)}));
  ASSERT_TRUE(get_process("0").store->merge_documents(documents));
  std::multiset<std::uint64_t> ids;
  admin::RequestsQuery query;
  do {
    const auto page =
        call_service<admin::RequestPage>("0", &OrderService::list_requests, query).value();
    for (const RequestRecord& record : page.requests) ids.insert(record.request.id);
    query.cursor = page.next;
  } while (!query.cursor.empty());
  EXPECT_EQ(ids.size(), 2500U);
  EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), 2500U);
}

TEST_F(OrderServiceTest, TheListOfAllRequestsHasThoseThatTheServerMissed) {
  set_isolated({"4"});
  ASSERT_TRUE(create_request("truck", "*"));
  set_isolated({});
  std::optional<Expected<admin::RequestPage>> page;
  make_service("4").list_requests({}, [&](const auto& result) { page = result; });
  // Without process(), no periodic comparison delivers the request.
  while (!page) events_.extract(events_.begin()).mapped()();
  EXPECT_EQ(page->value().requests.size(), 1U);
}

TEST_F(OrderServiceTest, ConcurrentConfigurationsHaveDifferentVersions) {
  std::set<std::uint64_t> versions;
  for (int round = 0; round < 20; ++round) {
    versions.clear();
    for (const auto& [name, host] : hosts_) {
      make_service(name).set_configuration(
          "truck", name, 0, [&](const auto& result) { versions.insert(result.value().version); });
    }
    advance_time(1s);
    ASSERT_EQ(versions.size(), hosts_.size());
  }
}

TEST_F(OrderServiceTest, ARequestReturnsWhenAFastClockIsCorrected) {
  const RequestRecord record = create_request("truck", "*").value();
  const DocumentTable& table = get_process("0").store->get_table();
  const auto is_sent = [](const OrderIndex& index) {
    return index.list_documents("truck").at(0)->id.version != 0;
  };
  OrderIndex index;
  index.update_document(make_request_document(record), record.expiry_unix_seconds);
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(is_sent(index));
    EXPECT_THAT(index.expire_requests(table, record.creation_unix_seconds), ElementsAre("truck"));
    EXPECT_TRUE(is_sent(index));
    index.expire_requests(table, record.expiry_unix_seconds);
  }
}

TEST_F(OrderServiceTest, AnOlderCertificateReplacesNoNewerOne) {
  const auto deliver = [&](tls::UnixTime start) {
    return call_service<admin::CertificateDelivery>(
        "0", &OrderService::deliver_certificates,
        std::vector<tls::VerifiedCertificate>{
            {{.name = "truck", .not_before = start}, std::to_string(start)}});
  };
  EXPECT_TRUE(deliver(2000));
  EXPECT_TRUE(deliver(2000));
  EXPECT_FALSE(deliver(1999));
  EXPECT_TRUE(deliver(2001));
  EXPECT_TRUE(deliver(absl::ToUnixSeconds(wall_time_) + 86'400));  // As a forged order would.
  EXPECT_TRUE(deliver(2002));
}

TEST_F(OrderServiceTest, ALaterConfigurationWinsAtAStaleServerWithASlowClock) {
  const auto configure = [&](const std::string& server, const std::string& text) {
    return call_service<admin::Configuration>(server, &OrderService::set_configuration,
                                              std::string(), text, 0)
        .value();
  };
  set_isolated({"4"});
  const std::uint64_t first_version = configure("0", "first").version;
  set_isolated({});
  wall_time_ -= absl::Hours(1);
  EXPECT_GT(configure("4", "second").version, first_version);
  EXPECT_EQ(
      call_service<admin::Configuration>("1", &OrderService::find_configuration, std::string())
          ->text,
      "second");
}

}  // namespace
}  // namespace haul::fleet
