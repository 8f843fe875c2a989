// Follows configurations from the operator's call, through replicated servers and their sessions,
// to the settings that a truck runs.
#include <absl/strings/str_replace.h>
#include <absl/time/clock.h>
#include <gtest/gtest-spi.h>

#include "server/fleet/group_service.h"
#include "server/fleet/order_gate.h"
#include "server/fleet/order_index.h"
#include "server/fleet/rollout_monitor.h"
#include "server/fleet/testing/document_cluster.h"
#include "truck/control/settings_trial.h"
#include "upload/server/document_exchange.h"

namespace haul::fleet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using upload::DocumentKind;

const upload::Labels kLeeds{{"depot", "leeds"}};
const upload::Labels kYork{{"depot", "york"}};

// Each configuration is "key = 'VALUE'". A truck's history names the values of its layers.
class ConfigurationDeliveryTest : public DocumentCluster {
 protected:
  // The parts of server::FleetService that concern configurations.
  struct Server {
    Server(Process& process, RandomSource& random, OrderService::WallClock read_clock)
        : gate(*process.store, *process.replicator,
               [this](const Document& document) { index.update_document(document, 0); }),
          orders(process.store->get_table(), *process.replicator, random, std::move(read_clock)),
          groups(index, process.store->get_table(), *process.replicator, orders),
          rollouts(index.get_groups(), trucks, *process.replicator) {
      for (const DocumentPtr& document : process.store->get_table().list_documents(""))
        index.update_document(*document, 0);
      process.handle_change = [this](const Document& document) {
        const std::optional<OrderKey> key = parse_order_key(document.key);
        if (!key) return static_cast<void>(index.update_document(document, 0));
        index.add_unsynced_order(*key, document.version);
        gate.add_order(document.key);
      };
    }

    OrderIndex index;
    OrderGate gate;
    server::TruckRegistry trucks;
    OrderService orders;
    GroupService groups;
    RolloutMonitor rollouts;
    bool is_gate_blocked = false;
    upload::ServerHooks hooks{.list_documents =
                                  std::bind_front(&OrderIndex::list_documents, &index)};
  };

  struct Truck {
    std::string server = "0";       // Empty without coverage.
    std::string conflicting_value;  // Its own file makes it reject this.
    std::vector<std::string> history;
    std::optional<control::SettingsTrial> trial;
    std::size_t buffered_bytes = 0;
    std::optional<upload::DocumentExchange> session;
  };

  ConfigurationDeliveryTest() {
    start_servers(3);
    for (const char* name : {"0", "1", "2"}) restart_server(name);
    run_for(1s);
  }

  void restart_server(const std::string& name) {
    for (auto& [truck_name, truck] : trucks_) truck.session.reset();
    auto& server = servers_[name];
    const admin::TruckPage snapshot = server ? server->trucks.list_trucks("") : admin::TruckPage();
    server = std::make_unique<Server>(start_server(name), random_, [this] {
      return OrderService::ClockReading{start_time_ + absl::FromChrono(now_ - TimePoint()), true};
    });
    server->trucks.merge_trucks(snapshot.trucks, 0);
  }

  void replace_disks(const DocumentTable& table) {
    for (auto& [name, host] : hosts_) host.disk = table;
    for (auto& [name, host] : hosts_) restart_server(name);
    run_for(2s);
  }

  Truck& start_truck(const std::string& name) {
    Truck& truck = trucks_[name];
    truck.trial.emplace(
        std::vector<control::SettingsSlot>(),
        [&truck](const control::RemoteSettings& settings) -> Expected<> {
          const std::string values = absl::StrReplaceAll(
              settings.fleet_configuration + "|" + settings.group_configuration,
              {{"key = ", ""}, {"'", ""}, {std::string(1, upload::kLayerSeparator), "+"}});
          if (!truck.conflicting_value.empty() &&
              values.find(truck.conflicting_value) != std::string::npos)
            return make_error(ErrorCause::kInvalidArgument, "conflict");
          if (truck.history.empty() || truck.history.back() != values)
            truck.history.push_back(values);
          truck.session.reset();
          return {};
        });
    return truck;
  }

  void exchange_documents(const std::string& name, Truck& truck) {
    Server& server = *servers_.at(truck.server);
    if (!truck.session) {
      upload::Subscribe subscribe{.accepts_stamps = true};
      for (const control::SettingsSlot& slot : truck.trial->get_slots())
        subscribe.held.push_back({slot.kind, slot.latest.version});
      truck.session.emplace(server.hooks, name, truck.buffered_bytes)
          .handle_subscription(subscribe);
    }
    Buffer output;
    truck.session->mark_changed();
    truck.session->send_documents(output);
    upload::DocumentAssembler assembler;
    for (Bytes input = output; !input.empty();) {
      const auto message =
          upload::FrameReader<upload::ServerMessage>().read_message(input).value().value();
      if (auto document = assembler.add_part(std::get<upload::DocumentPart>(message)).value())
        truck.trial->add_document(*document);
    }
  }

  void run_step() {
    advance_time(200ms);
    for (auto& [name, truck] : trucks_) {
      if (!truck.server.empty()) exchange_documents(name, truck);
      truck.trial->update(now_, truck.session.has_value(), /*may_start=*/true);
      if (!truck.session) continue;
      servers_.at(truck.server)
          ->trucks.record_report(
              name,
              {.agent_version = "1", .documents = truck.trial->list_reports(), .has_groups = true});
    }
    for (auto& [name, server] : servers_) {
      if (!server->is_gate_blocked) server->gate.process(now_);
      server->rollouts.record_reports(server->trucks.take_changed_trucks());
      server->rollouts.continue_count();
      server->groups.confirm_assignments([](const std::string&) {});
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) run_step();
  }

  static void move_truck(Truck& truck, const std::string& server) {
    truck.server = server;
    truck.session.reset();
  }

  template <typename Value, typename Method, typename... Arguments>
  Expected<Value> call_service(Method method, const Arguments&... arguments) {
    std::optional<Expected<Value>> result;
    (servers_.at("1")->groups.*method)(arguments...,
                                       [&](Expected<Value> value) { result = std::move(value); });
    while (!result) run_step();
    run_for(3s);
    return *result;
  }

  static std::string format_text(const std::string& value) { return "key = '" + value + "'"; }

  void set_fleet(const std::string& value) {
    ASSERT_TRUE(call_service<admin::Configuration>(&GroupService::set_fleet_configuration,
                                                   format_text(value), 0));
  }

  void set_group(const upload::Labels& selector, const std::string& value,
                 std::optional<std::uint32_t> percent = {}) {
    ASSERT_TRUE(call_service<GroupService::Layers>(
        &GroupService::set_layer, admin::GroupLayer{selector, percent, format_text(value)}));
  }

  void set_labels(const std::string& truck, const upload::Labels& labels) {
    ASSERT_TRUE(call_service<admin::LabelPage>(&GroupService::change_labels,
                                               admin::LabelChange{{truck}, labels}));
  }

  std::string read_stop_cause() {
    return call_service<GroupService::Layers>(&GroupService::list_layers)->at(0).stop_cause;
  }

  upload::DocumentReport read_group_report(const std::string& name) {
    const Server& server = *servers_.at(trucks_.at(name).server);
    admin::TruckStatus status = server.trucks.find_truck(name).trucks.at(0);
    server.index.annotate_truck(status);
    return status.report.documents.back();
  }

  Truck& start_truck_in_group() {
    set_labels("truck", kLeeds);
    set_group(kLeeds, "old");
    Truck& truck = start_truck("truck");
    run_for(2s);
    return truck;
  }

  Truck& start_truck_in_rollout() {
    set_fleet("old");
    set_group({}, "new", 100);
    Truck& truck = start_truck("truck");
    run_for(2s);
    return truck;
  }

  const absl::Time start_time_ = absl::Now() - absl::Hours(1);
  std::map<std::string, std::unique_ptr<Server>> servers_;
  std::map<std::string, Truck> trucks_;
};

TEST_F(ConfigurationDeliveryTest, TruckFollowsItsLabelsGroupsAndRollouts) {
  Truck& truck = start_truck_in_group();
  set_group(kYork, "york");
  set_group(kLeeds, "new", 100);
  set_group(kLeeds, "new");
  set_labels("truck", kYork);
  set_labels("truck", {{"depot", ""}});
  EXPECT_THAT(truck.history, ElementsAre("|old", "|old+new", "|new", "|york", "|"));
}

TEST_F(ConfigurationDeliveryTest, IsolatedServerRestoresNoReplacedGroupConfiguration) {
  Truck& truck = start_truck_in_group();
  hosts_["2"].is_isolated = true;
  set_group(kLeeds, "new");
  move_truck(truck, "2");
  run_for(10s);
  EXPECT_THAT(truck.history, ElementsAre("|old", "|new"));
}

TEST_F(ConfigurationDeliveryTest, ServerThatHasOnlyALaterWriteRestoresNoReplacedConfiguration) {
  Truck& truck = start_truck_in_group();
  hosts_["2"].is_isolated = true;
  set_group(kLeeds, "new");
  set_group(kYork, "york");
  ASSERT_TRUE(get_process("2").store->merge_document(
      *hosts_["1"].disk.find_document(make_layer_key(kYork, /*is_rollout=*/false))));
  move_truck(truck, "2");
  run_for(10s);
  EXPECT_THAT(truck.history, ElementsAre("|old", "|new"));
}

TEST_F(ConfigurationDeliveryTest, TruckKeepsItsGroupAfterARebuildUntilThatGroupIsSetAgain) {
  Truck& truck = start_truck_in_group();
  replace_disks({});
  set_labels("truck", kLeeds);
  set_group(kYork, "york");
  set_group({}, "rollout", 100);
  EXPECT_THAT(truck.history, ElementsAre("|old"));
  EXPECT_EQ(read_group_report("truck").state, "pending");
  EXPECT_THAT(read_group_report("truck").error, HasSubstr("again"));
  set_group(kLeeds, "new");
  EXPECT_THAT(truck.history, ElementsAre("|old", "|rollout+new"));
}

TEST_F(ConfigurationDeliveryTest, LaterFleetConfigurationEndsALostRollout) {
  Truck& truck = start_truck_in_rollout();
  replace_disks({});
  EXPECT_EQ(truck.history.back(), "old|new");
  set_fleet("final");
  EXPECT_THAT(truck.history, ElementsAre("old|new", "final|"));
}

TEST_F(ConfigurationDeliveryTest, LaterRolloutReplacesALostOne) {
  Truck& truck = start_truck_in_rollout();
  replace_disks({});
  set_group({}, "newest", 100);
  EXPECT_THAT(truck.history, ElementsAre("old|new", "old|newest"));
}

TEST_F(ConfigurationDeliveryTest, TruckKeepsItsGroupAfterARestoreFromAnOlderBackup) {
  Truck& truck = start_truck_in_group();
  const DocumentTable backup = hosts_["0"].disk;
  set_group(kLeeds, "new");
  replace_disks(backup);
  set_group(kYork, "york");
  EXPECT_THAT(truck.history, ElementsAre("|old", "|new"));
  set_group(kLeeds, "newest");
  EXPECT_EQ(truck.history.back(), "|newest");
}

TEST_F(ConfigurationDeliveryTest, NewLabelAfterARestoreBringsBackNoEarlierConfiguration) {
  Truck& truck = start_truck_in_group();
  set_group({{"camera", "rear"}}, "rear");
  const DocumentTable backup = hosts_["0"].disk;
  set_group(kLeeds, "new");
  replace_disks(backup);
  set_labels("truck", {{"camera", "rear"}});
  set_labels("truck", kLeeds);
  EXPECT_THAT(truck.history, ElementsAre("|old", "|new"));
  EXPECT_EQ(read_group_report("truck").state, "pending");
  set_group(kLeeds, "new");
  EXPECT_THAT(truck.history, ElementsAre("|old", "|new", "|rear+new"));
}

// Open; see journal/configuration_order.md.
TEST_F(ConfigurationDeliveryTest, RolloutAfterARestoreBringsBackNoEarlierConfiguration) {
  Truck& truck = start_truck_in_group();
  const DocumentTable backup = hosts_["0"].disk;
  set_group(kLeeds, "new");
  replace_disks(backup);
  set_group({}, "rollout", 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(truck.history.back(), testing::EndsWith("new")), "old");
}

TEST_F(ConfigurationDeliveryTest, OfflineTruckFollowsLabelsThatAreLaterThanAllGroups) {
  set_fleet("base");
  set_group({}, "rollout", 100);
  set_group(kLeeds, "leeds");
  set_group(kYork, "york");
  set_group({{"camera", "rear"}, {"depot", "leeds"}}, "rear");
  set_labels("truck", {{"camera", "rear"}, {"depot", "leeds"}});
  Truck& truck = start_truck("truck");
  run_for(2s);
  move_truck(truck, "");
  set_fleet("final");
  set_labels("truck", {{"camera", "front"}, {"depot", "hull"}});
  set_labels("truck", kYork);
  move_truck(truck, "0");
  run_for(5s);
  set_labels("truck", kLeeds);
  EXPECT_THAT(truck.history, ElementsAre("base|rollout+leeds+rear", "final|york", "final|leeds"));
}

TEST_F(ConfigurationDeliveryTest, ServerWithADamagedFileWithdrawsNoGroup) {
  Truck& truck = start_truck_in_group();
  DocumentTable table;
  ASSERT_TRUE(table.merge_document(hosts_["0"].disk.find_document(make_layer_key(kLeeds, false))));
  replace_disks(table);
  run_for(5s);
  EXPECT_THAT(truck.history, ElementsAre("|old"));
}

TEST_F(ConfigurationDeliveryTest, NewTruckGetsItsGroupFromARestartedServerBesideADeadOne) {
  set_labels("truck", kLeeds);
  set_group(kLeeds, "old");
  hosts_["2"].is_isolated = true;
  restart_server("0");
  Truck& truck = start_truck("truck");
  run_step();
  EXPECT_THAT(truck.history, ElementsAre("|old"));
}

TEST_F(ConfigurationDeliveryTest, RolloutEndsTogetherWithItsBaseOnAServerWithASlowDisk) {
  Truck& truck = start_truck_in_rollout();
  servers_.at("0")->is_gate_blocked = true;
  set_fleet("final");
  servers_.at("0")->is_gate_blocked = false;
  run_for(3s);
  EXPECT_THAT(truck.history, ElementsAre("old|new", "final|"));
}

TEST_F(ConfigurationDeliveryTest, OutageAsARolloutEndsRestoresNoOlderConfiguration) {
  Truck& truck = start_truck_in_rollout();
  move_truck(truck, "");
  set_fleet("final");
  move_truck(truck, "0");
  while (!truck.trial->has_state(control::SettingsSlot::State::kOnTrial)) run_step();
  move_truck(truck, "");
  run_for(33s);
  move_truck(truck, "0");
  run_for(30s);
  EXPECT_THAT(truck.history, ElementsAre("old|new", "final|", "old|new", "final|"));
}

TEST_F(ConfigurationDeliveryTest, RolloutThatOmitsAKeyOfItsBaseIsRefused) {
  const auto set_layer = [this](const admin::GroupLayer& layer) {
    return call_service<GroupService::Layers>(&GroupService::set_layer, layer);
  };
  set_fleet("old");
  ASSERT_TRUE(set_layer({kLeeds, {}, "[link.a]\nx = 1\ny = 1\n[[rule]]\nz = 1"}));
  for (const auto& [selector, keys] :
       {std::pair(kLeeds, "link.a.y, rule"), std::pair(upload::Labels(), "key")}) {
    const auto result = set_layer({selector, 5, "link.a.x = 2"});
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr(fmt::format("omits {},", keys)));
  }
  EXPECT_TRUE(set_layer({kLeeds, 5, "rule = []\n[link.a]\nx = 2\ny = 1"}));
}

TEST_F(ConfigurationDeliveryTest, StaleSessionOfTheSameTruckDelaysNoConfiguration) {
  Truck& truck = start_truck_in_group();
  move_truck(truck, "");
  set_group(kLeeds, "new");
  const OrderIndex& index = servers_.at("0")->index;
  const upload::HeldVersions stale_session_versions{
      {DocumentKind::kGroupConfiguration,
       index.get_groups().get_assignment("truck").version.encode()}};
  move_truck(truck, "0");
  for (int count = 0; count < 20; ++count) {
    advance_time(1s);  // A confirmation ends, and that session is the first to look for it.
    EXPECT_EQ(index.list_documents("truck", stale_session_versions).size(), 1U);
    exchange_documents("truck", truck);
    servers_.at("0")->groups.confirm_assignments([](const std::string&) {});
  }
  EXPECT_TRUE(truck.trial->has_state(control::SettingsSlot::State::kPending));
}

TEST_F(ConfigurationDeliveryTest, RepeatedOrderIsTriedAgain) {
  Truck& truck = start_truck_in_group();
  truck.conflicting_value = "new";
  set_group(kLeeds, "new");
  truck.conflicting_value.clear();
  set_group(kLeeds, "new");
  EXPECT_THAT(truck.history, ElementsAre("|old", "|new"));
}

TEST_F(ConfigurationDeliveryTest, OrdersForOtherTrucksSendNothing) {
  Truck& truck = start_truck_in_group();
  set_group(kLeeds, "new", 99);
  const std::vector<control::SettingsSlot> slots = truck.trial->get_slots();
  set_group(kLeeds, "new", 100);
  set_group(kYork, "york");
  set_labels("truck", {{"note", "text"}});
  EXPECT_EQ(truck.history.back(), "|old+new");
  EXPECT_EQ(truck.trial->get_slots(), slots);
}

TEST_F(ConfigurationDeliveryTest, FailureOfAnotherGroupStopsNoRollout) {
  Truck& truck = start_truck_in_rollout();
  truck.conflicting_value = "york";
  set_labels("truck", kYork);
  set_group(kYork, "york");
  EXPECT_EQ(read_group_report("truck").state, "rejected");
  EXPECT_EQ(read_stop_cause(), "");
}

TEST_F(ConfigurationDeliveryTest, RolloutStopsAtATenthOfItsTrucksAlsoAfterARestart) {
  for (int index = 0; index < 19; ++index) start_truck(std::to_string(index));
  start_truck("first").conflicting_value = "new";
  run_for(1s);
  set_group({}, "new", 100);
  EXPECT_EQ(read_stop_cause(), "");
  for (int index = 0; index < 19; ++index) move_truck(trucks_.at(std::to_string(index)), "");
  restart_server("0");
  run_for(3s);
  EXPECT_EQ(read_stop_cause(), "");
  for (const char* name : {"second", "third"}) start_truck(name).conflicting_value = "new";
  run_for(3s);
  EXPECT_THAT(read_stop_cause(), HasSubstr("failed on 3 of 22 trucks"));
}

TEST_F(ConfigurationDeliveryTest, TruckLeavesItsGroupByALabelThatIsOlderThanItsConfiguration) {
  Truck& truck = start_truck_in_group();
  Document label = *hosts_["0"].disk.find_document(make_label_key("truck", "depot"));
  label.content.clear();
  ASSERT_TRUE(write_document("1", label));
  run_for(3s);
  EXPECT_THAT(truck.history, ElementsAre("|old", "|"));
}

TEST_F(ConfigurationDeliveryTest, GroupOfRelease030ReplacesAndEndsItsHashVersions) {
  set_labels("truck", kLeeds);
  set_labels("former member", {{"depot", ""}});
  Document layer = servers_.at("1")->orders.make_document(
      make_layer_key(kLeeds, false),
      encode_tagged(admin::GroupLayer{kLeeds, {}, format_text("new")}));
  ASSERT_TRUE(write_document("1", layer));
  for (const char* name : {"truck", "former member"}) {
    start_truck(name).trial->add_document(
        {{DocumentKind::kGroupConfiguration, (std::uint64_t{1} << 48) - 1}, {'x'}});
  }
  run_for(3s);
  EXPECT_THAT(trucks_.at("truck").history, ElementsAre("|x", "|new"));
  EXPECT_THAT(trucks_.at("former member").history, ElementsAre("|x", "|"));
}

TEST_F(ConfigurationDeliveryTest, StoppedRolloutIsWithdrawn) {
  Truck& truck = start_truck_in_rollout();
  start_truck("other").conflicting_value = "new";
  run_for(5s);
  EXPECT_THAT(truck.history, ElementsAre("old|new", "old|"));
  EXPECT_THAT(trucks_.at("other").history, ElementsAre("old|"));
}

}  // namespace
}  // namespace haul::fleet
