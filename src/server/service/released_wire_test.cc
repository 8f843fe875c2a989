// A rolling upgrade needs every message of release 0.1.0 to keep its encoding and its meaning.
// tests/released/wire_messages.txt holds what that release encoded for the values below.
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "server/api/protocol.h"
#include "server/cluster/messages.h"
#include "server/service/fleet_view.h"
#include "upload/protocol/protocol.h"

namespace haul::server {
namespace {

class ReleasedWireTest : public testing::Test {
 protected:
  ReleasedWireTest() {
    std::ifstream file(HAUL_SOURCE_DIR "/tests/released/wire_messages.txt");
    for (std::string name, hex; file >> name >> hex;) {
      for (std::size_t index = 0; index < hex.size(); index += 2) {
        released_[name].push_back(std::stoul(hex.substr(index, 2), nullptr, 16));
      }
    }
  }

  [[nodiscard]] Buffer get_released(const std::string& name) const { return released_.at(name); }

  void expect_released(const std::string& name, Bytes bytes) const {
    EXPECT_EQ(to_hex(bytes), to_hex(get_released(name))) << name;
  }

  template <typename Message>
  void check_upload_message(const std::string& name, const Message& message) const {
    const Buffer released = get_released(name);
    Bytes input = released;
    const auto decoded = upload::FrameReader<Message>().read_message(input);
    ASSERT_TRUE(decoded && *decoded) << name;
    for (const Message* value : {&message, &**decoded}) {
      Buffer frame;
      upload::append_frame(frame, *value);
      expect_released(name, frame);
    }
  }

  void check_peer_message(const std::string& name, cluster::MessageBody body) const {
    expect_released(name, cluster::encode_peer_message({.incarnation = 101,
                                                        .map_version = 102,
                                                        .map_fingerprint = 103,
                                                        .operation_id = 104,
                                                        .is_rebuilding = true,
                                                        .body = std::move(body)}));
    const auto decoded = cluster::decode_peer_message(SharedBytes::take(get_released(name)));
    ASSERT_TRUE(decoded) << name << ": " << decoded.error().message;
    expect_released(name, cluster::encode_peer_message(*decoded));
  }

  template <typename Value>
  void check_value(const std::string& name, const Value& value) const {
    expect_released(name, encode(value));
    const auto decoded = decode<Value>(SharedBytes::take(get_released(name)));
    ASSERT_TRUE(decoded) << name;
    expect_released(name, encode(*decoded));
  }

  const SocketAddress v4_address_ = parse_socket_address("192.0.2.1:7400").value();
  const SocketAddress v6_address_ = parse_socket_address("[2001:db8::1]:7403").value();
  const SharedBytes payload_ = SharedBytes::take({1, 2, 3});
  const storage::UploadIdentity identity_{
      .truck = "truck", .name = "clip.mp4", .size = 3, .sha256 = compute_sha256(payload_.view)};
  const upload::TruckReport report_{
      .backlog_file_count = 1,
      .backlog_bytes = 2,
      .spool_used_bytes = 3,
      .spool_capacity_bytes = 4,
      .links = {{.name = "wwan0", .state = "active", .sent_bytes = 5}},
      .fallbacks = {{.cause = "record_failure", .count = 6}}};

 private:
  std::map<std::string, Buffer> released_;
};

TEST_F(ReleasedWireTest, TruckMessages) {
  using namespace upload;
  const std::map<std::string, ClientMessage> messages{
      {"Hello", Hello{}},
      {"Open", Open{.handle = 1,
                    .name = identity_.name,
                    .size = 2,
                    .sha256 = identity_.sha256,
                    .known_generation = 3,
                    .known_committed_offset = 4}},
      {"Data", Data{.handle = 1, .offset = 2, .size = 3}},
      {"Close", Close{.handle = 1}},
      {"TruckReport", report_}};
  for (const auto& [name, message] : messages) check_upload_message(name, message);
}

TEST_F(ReleasedWireTest, ServerMessages) {
  using namespace upload;
  const Refusal refusal{.is_temporary = true, .message = "disk full"};
  const std::map<std::string, ServerMessage> messages{
      {"Goodbye", Goodbye{.refusal = refusal}},
      {"Welcome", Welcome{.unix_seconds = 1'800'000'000}},
      {"PreferredServers",
       PreferredServers{.map_version = 1, .addresses = {v4_address_, v6_address_}}},
      {"Progress", Progress{.received_offset = 1, .is_blocked = true}},
      {"Opened", Opened{.handle = 1, .generation = 2, .committed_offset = 3, .resume_offset = 4}},
      {"Committed", Committed{.handle = 1, .generation = 2, .committed_offset = 3}},
      {"Completed", Completed{.handle = 1, .generation = 2}},
      {"Failed", Failed{.handle = 1, .refusal = refusal, .should_reopen = false}},
      {"RecordFailure",
       RecordFailure{
           .stream_offset = 1, .size = 40, .block_digests = compute_block_digests(Buffer(40, 7))}}};
  for (const auto& [name, message] : messages) check_upload_message(name, message);
}

TEST_F(ReleasedWireTest, PeerMessages) {
  using namespace cluster;
  const storage::UploadState state{.generation = 12,
                                   .ended_generation = 11,
                                   .known_size = 13,
                                   .completion_sequence = 15,
                                   .notified_sequence = 14,
                                   .export_record = {{.size = 16, .key = "key"}}};
  const CopyStatus copy{.state = state, .held_size = 21, .required_size = 22, .is_verified = true};
  const SendPosition position{.request_number = 31, .sent_offset = 32, .peer_byte_count = 33};
  const storage::UploadIdentity next_identity{.truck = "truck-2", .name = "log"};
  const std::map<std::string, MessageBody> bodies{
      {"MapRequest", MapRequest{}},
      {"ProbeRequest", ProbeRequest{.nonce = 1}},
      {"ProbeReply", ProbeReply{.nonce = 1}},
      {"UploadRequest", UploadRequest{.identity = identity_,
                                      .position = position,
                                      .state = state,
                                      .generation = 1,
                                      .data = payload_,
                                      .repair_size = 2,
                                      .is_urgent = true}},
      {"UploadReply", UploadReply{.copy = copy,
                                  .position = position,
                                  .reply_number = 1,
                                  .may_commit = true,
                                  .incarnations = {2, 3, 4},
                                  .highest_completion_sequence = 5,
                                  .write_generation = 6,
                                  .accepted_size = 8,
                                  .released_size = 7,
                                  .refusal = "disk full",
                                  .is_refusal_permanent = true}},
      {"ChangesRequest",
       ChangesRequest{.cursor = {.incarnation = 1, .change_sequence = 2}, .after = identity_}},
      {"ChangesReply", ChangesReply{.changes = {{.identity = identity_, .state = state}},
                                    .next = next_identity,
                                    .change_sequence = 1,
                                    .current_moving_partitions = {2, 3}}},
      {"ListRequest", ListRequest{.truck = "truck", .name = "log", .after = identity_, .limit = 1}},
      {"ListReply",
       ListReply{.current_partitions = {1, 2},
                 .copies = {{.identity = identity_, .copy = {.is_unrepairable = true}}},
                 .next = next_identity,
                 .incarnations = {{.server = 3, .incarnation = 4}}}},
      {"ReadRequest",
       ReadRequest{
           .identity = identity_, .generation = 1, .offset = 2, .requires_verified_copy = true}},
      {"ReadReply", ReadReply{.data = payload_}},
      {"QueryRequest", QueryRequest{.payload = payload_}},
      {"QueryReply", QueryReply{.payload = payload_}}};
  for (const auto& [name, body] : bodies) check_peer_message(name, body);
  check_value("PeerAddress", v6_address_);  // The first frame of a peer connection.
}

// Servers exchange no data unless they compute the same fingerprint and the same replicas.
TEST_F(ReleasedWireTest, MapAndPlacement) {
  using cluster::ServerState;
  cluster::ClusterMap map{.version = 3, .epoch = 2, .partition_count = 64};
  for (std::uint16_t index = 0; index < 6; ++index) {
    map.servers.push_back(
        {.name = fmt::format("ingest-{}", index),
         .zone = std::to_string(index % 3),
         .listen_address = {v4_address_.ip, static_cast<std::uint16_t>(index + 1)},
         .peer_address = {v6_address_.ip, static_cast<std::uint16_t>(index + 1)}});
  }
  const cluster::Placement placement(map);
  std::vector<std::uint64_t> values{placement.get_fingerprint()};
  for (int index = 0; index < 8; ++index) {
    const auto& servers = placement.get_replicas(fmt::format("truck-{}", index)).servers;
    values.insert(values.end(), servers.begin(), servers.end());
  }
  expect_released("Placement", encode(values));

  map.servers[1].state = ServerState::kJoining;
  map.servers[2].state = ServerState::kLeaving;
  map.servers[3].state = ServerState::kLost;
  map.servers[4].state = ServerState::kDrained;
  map.interrupted_handoffs = {map.servers[1]};
  check_peer_message("MapReply", cluster::MapReply{.map = map});
}

// The payloads of QueryRequest and QueryReply, for `haul status`.
TEST_F(ReleasedWireTest, FleetQueries) {
  const TruckRegistry trucks;
  Buffer request;
  const FleetView view(
      trucks,
      [](const StatusCallback& callback) {
        callback({.name = "a", .members = {{"a"}, {"b"}}});
      },
      [&](const auto&, Buffer bytes, const auto&) { request = std::move(bytes); });
  view.collect_status([](const auto&) {});
  expect_released("SummaryQuery", request);
  view.list_trucks({.after = "truck", .servers = {"b"}}, [](const auto&) {});
  expect_released("TrucksQuery", request);

  check_value("ServerSummary", admin::ServerSummary{.version = "0.1.0",
                                                    .unready_cause = "catching up",
                                                    .connection_count = 1,
                                                    .stored_bytes = 2,
                                                    .free_bytes = 3});
  check_value("TruckPage", admin::TruckPage{.trucks = {{.name = "truck",
                                                        .last_contact_time = 7,
                                                        .report_time_ms = 8,
                                                        .connection_count = 9,
                                                        .report = report_}},
                                            .next = "truck"});
}

}  // namespace
}  // namespace haul::server
