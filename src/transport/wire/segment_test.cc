#include "transport/wire/segment.h"

#include <gtest/gtest.h>

#include "base/sha256.h"
#include "transport/wire/checksum.h"

namespace haul::wire {
namespace {

Segment make_segment(bool is_v4) {
  return {.source = *parse_socket_address(is_v4 ? "192.0.2.1:40000" : "[2001:db8::1]:40000"),
          .destination = *parse_socket_address(is_v4 ? "192.0.2.2:443" : "[2001:db8::2]:443"),
          .sequence = 1,
          .ack = 2,
          .flags = kAck | kPsh,
          .window = 1000,
          .options = {.timestamps = Timestamps{3, 4}},
          .payload = to_bytes("hello")};
}

ParseStatus get_status(Bytes packet, ChecksumMode mode = ChecksumMode::kVerify) {
  Segment segment;
  return parse_packet(packet, mode, segment);
}

Buffer insert_extension_header(std::uint8_t protocol, const Buffer& header) {
  Buffer packet = build_packet(make_segment(false));
  packet.insert(packet.begin() + 40, header.begin(), header.end());
  packet[5] += header.size();
  packet[6] = protocol;
  return packet;
}

// The expected packets were built independently in Python.
TEST(SegmentTest, BuildsKnownPackets) {
  EXPECT_EQ(to_hex(build_packet(make_segment(true))),
            "45000039000040004006b6bbc0000201c0000202"
            "9c4001bb0000000100000002801803e80ced0000080a0000000300000004010168656c6c6f");
  EXPECT_EQ(to_hex(build_packet(make_segment(false))),
            "600000000025064020010db800000000000000000000000120010db8000000000000000000000002"
            "9c4001bb0000000100000002801803e8357c0000080a0000000300000004010168656c6c6f");
}

class SegmentFamilyTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(IsV4, SegmentFamilyTest, testing::Bool());

TEST_P(SegmentFamilyTest, ParsesWhatItBuildsAndIgnoresLinkPadding) {
  const Segment expected = make_segment(GetParam());
  const Buffer original = build_packet(expected);
  Buffer packet = original;
  packet.resize(packet.size() + 7, 0xaa);
  Segment parsed;
  ASSERT_EQ(parse_packet(packet, ChecksumMode::kVerify, parsed), ParseStatus::kOk);
  EXPECT_EQ(parsed.source, expected.source);
  EXPECT_EQ(parsed.payload_sum, compute_sum(expected.payload));
  EXPECT_EQ(build_packet(parsed), original);
}

TEST_P(SegmentFamilyTest, RejectsEveryTruncation) {
  const Buffer packet = build_packet(make_segment(GetParam()));
  for (std::size_t size = 0; size < packet.size(); ++size) {
    EXPECT_EQ(get_status(Buffer(packet.data(), packet.data() + size)), ParseStatus::kMalformed);
  }
}

TEST_P(SegmentFamilyTest, DetectsCorruptionUnlessChecksumsAreSkipped) {
  const Buffer original = build_packet(make_segment(GetParam()));
  for (std::size_t index = 8; index < original.size(); ++index) {
    Buffer packet = original;
    packet[index] ^= 0x10;
    EXPECT_NE(get_status(packet), ParseStatus::kOk) << "index=" << index;
  }
  Buffer packet = original;
  packet.back() ^= 1;
  EXPECT_EQ(get_status(packet), ParseStatus::kBadChecksum);
  EXPECT_EQ(get_status(packet, ChecksumMode::kSkip), ParseStatus::kOk);
}

TEST_P(SegmentFamilyTest, AcceptsAggregatesAboveTheIpLengthLimit) {
  const Buffer payload(100'000, 7);
  Segment segment = make_segment(GetParam());
  segment.payload = payload;
  const Buffer packet = build_packet(segment);
  Segment parsed;
  ASSERT_EQ(parse_packet(packet, ChecksumMode::kVerify, parsed), ParseStatus::kOk);
  EXPECT_EQ(parsed.payload.size(), payload.size());
}

TEST(SegmentTest, ClassifiesIpv4FragmentsAndOtherProtocols) {
  Buffer packet = build_packet(make_segment(true));
  packet[6] = 0x20;
  EXPECT_EQ(get_status(packet), ParseStatus::kFragment);
  packet[9] = 17;
  EXPECT_EQ(get_status(packet), ParseStatus::kNotTcp);
}

TEST(SegmentTest, HandlesIpv6ExtensionHeaders) {
  EXPECT_EQ(get_status(insert_extension_header(0, {6, 0, 1, 4, 0, 0, 0, 0})), ParseStatus::kOk);
  EXPECT_EQ(get_status(insert_extension_header(44, {6, 0, 0, 0, 0, 0, 0, 9})), ParseStatus::kOk);
  EXPECT_EQ(get_status(insert_extension_header(44, {6, 0, 0, 1, 0, 0, 0, 9})),
            ParseStatus::kFragment);
  EXPECT_EQ(get_status(insert_extension_header(43, {6, 0, 4, 1, 0, 0, 0, 0})),
            ParseStatus::kNotTcp);
  EXPECT_EQ(get_status(insert_extension_header(60, {6, 200, 1, 4, 0, 0, 0, 0})),
            ParseStatus::kMalformed);
}

TEST(SegmentTest, RejectsIpv4MappedAddressesInIpv6) {
  Segment segment = make_segment(false);
  segment.destination = make_segment(true).destination;
  EXPECT_EQ(get_status(build_packet(segment)), ParseStatus::kMalformed);
}

}  // namespace
}  // namespace haul::wire
