#include "tools/simulation/received_mappings.h"

#include <gmock/gmock.h>

#include "tools/emulator/addresses.h"
#include "transport/mptcp/keys.h"
#include "transport/wire/segment.h"

namespace haul::simulation {
namespace {

// One mapping covers offsets 2 to 9 of `sent_`, from subflow sequence number 1.
class ReceivedMappingsTest : public testing::Test {
 protected:
  ReceivedMappingsTest() {
    wire::Segment segment{.flags = wire::kSyn | wire::kAck};
    segment.options.mp_capable = wire::MpCapable{.sender_key = key_.value};
    add_packet(segment);
  }

  void add_data(std::uint32_t sequence, const Buffer& payload) {
    wire::Segment segment{.sequence = sequence, .flags = wire::kAck, .payload = payload};
    segment.options.dss = wire::Dss{
        .mapping = wire::DssMapping{.data_sequence = key_.encode_offset(tcp::DataOffset(2), false),
                                    .subflow_sequence = 1,
                                    .data_level_length = 8,
                                    .checksum = 0}};
    add_packet(segment);
  }

  [[nodiscard]] bool is_tolerated(std::size_t offset, std::uint8_t value) const {
    return is_in_valid_mapping(reassemble_mappings(packets_), sent_, offset, value);
  }

 private:
  void add_packet(wire::Segment segment) {
    segment.source = {emulator::get_server_address(), 7400};
    segment.destination = {emulator::get_client_address(0), 50000};
    segment.sequence += UINT32_MAX - 2;  // The mapping wraps around.
    packets_.push_back(wire::build_packet(segment));
  }

  Buffer sent_{0, 1, 2, 3, 4, 5, 6, 7, 9, 10};
  mptcp::Key key_ = mptcp::derive_key(17);
  std::vector<Buffer> packets_;
};

TEST_F(ReceivedMappingsTest, ToleratesOnlyTheValuesOfTwoFlipsThatCancel) {
  add_data(5, {6, 7, 8, 10});
  add_data(1, {3, 3, 4, 5});
  EXPECT_TRUE(is_tolerated(2, 3));
  EXPECT_TRUE(is_tolerated(8, 8));
  EXPECT_FALSE(is_tolerated(2, 6));
  EXPECT_FALSE(is_tolerated(4, 5));
  EXPECT_FALSE(is_tolerated(1, 3));
}

TEST_F(ReceivedMappingsTest, ToleratesSwappedWords) {
  add_data(1, {4, 5, 2, 3, 6, 7, 9, 10});
  EXPECT_TRUE(is_tolerated(4, 2));
}

TEST_F(ReceivedMappingsTest, RejectsOneFlip) {
  add_data(1, {3, 3, 4, 5, 6, 7, 9, 10});
  EXPECT_FALSE(is_tolerated(2, 3));
}

TEST_F(ReceivedMappingsTest, RejectsAFlipThatOnlyALaterDuplicateCancels) {
  add_data(1, {3, 3, 4, 5, 6, 7, 9, 10});
  add_data(5, {6, 7, 8, 10});
  EXPECT_FALSE(is_tolerated(2, 3));
}

TEST_F(ReceivedMappingsTest, RejectsAnIncompleteMapping) {
  add_data(1, {4, 5, 2, 3});
  EXPECT_FALSE(is_tolerated(2, 4));
}

}  // namespace
}  // namespace haul::simulation
