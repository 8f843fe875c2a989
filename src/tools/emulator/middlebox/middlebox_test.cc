#include <gmock/gmock.h>

#include "tools/emulator/addresses.h"
#include "tools/emulator/middlebox/chain.h"
#include "transport/wire/checksum.h"

namespace haul::emulator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using wire::kAck;
using wire::kFin;
using wire::kRst;
using wire::kSyn;
using wire::Segment;
using Segments = std::vector<Segment>;

constexpr std::uint32_t kClientStart = 0xffff'fffa;  // Of the data, which soon wraps around.
constexpr std::uint32_t kServerStart = 5000;

std::string get_text(const Segment& segment) {
  return std::string(to_string_view(segment.payload));
}

// Each test runs on IPv4 and IPv6, and verifies the checksums of every packet that leaves.
class MiddleboxTest : public testing::TestWithParam<IpVersion> {
 protected:
  void start_chain(const std::vector<MiddleboxConfig>& configs) {
    chain_.emplace(configs, 0, 1, [this](Duration, Direction direction, Bytes packet) {
      Segment& segment = (direction == Direction::kUplink ? to_server_ : to_client_).emplace_back();
      EXPECT_EQ(wire::parse_packet(packets_.emplace_back(packet.begin(), packet.end()),
                                   wire::ChecksumMode::kVerify, segment),
                wire::ParseStatus::kOk);
    });
  }
  void start_middlebox(const MiddleboxBehavior& behavior) { start_chain({{behavior}}); }

  // Each of these three replaces the contents of to_server_ and to_client_.
  void send_up(Segment segment) {
    segment.source = client_;
    segment.destination = server_;
    send_segment(Direction::kUplink, segment);
  }
  void send_down(Segment segment) {
    segment.source = server_;
    if (segment.destination.port == 0) segment.destination = client_;
    send_segment(Direction::kDownlink, segment);
  }
  void advance_to(Duration time) {
    to_server_ = to_client_ = {};
    while (chain_->get_next_deadline() <= time) chain_->handle_timeout(chain_->get_next_deadline());
    now_ = time;
  }

  static Segment make_syn() {
    return {.sequence = kClientStart - 1,
            .flags = kSyn,
            .window = 60'000,
            .options = {.mss = 1460, .window_scale = 2, .mp_capable = wire::MpCapable{}}};
  }
  static Segment make_syn_ack() {
    return {.sequence = kServerStart - 1,
            .ack = kClientStart,
            .flags = kSyn | kAck,
            .window = 60'000,
            .options = {.mss = 1460,
                        .window_scale = 4,
                        .timestamps = wire::Timestamps{70, 0},
                        .mp_capable = wire::MpCapable{.sender_key = 9}}};
  }
  static Segment make_data(std::uint32_t offset, std::string_view text) {
    const wire::DssMapping mapping{
        {1000 + offset, true}, 1 + offset, static_cast<std::uint16_t>(text.size())};
    return {.sequence = kClientStart + offset,
            .ack = kServerStart,
            .flags = kAck,
            .window = 1000,
            .options = {.timestamps = wire::Timestamps{30, 70}, .dss = wire::Dss{{}, mapping}},
            .payload = to_bytes(text)};
  }
  static Segment make_ack(std::uint32_t offset, std::uint16_t window = 1000) {
    return {.sequence = kServerStart,
            .ack = kClientStart + offset,
            .flags = kAck,
            .window = window,
            .options = {.dss = wire::Dss{wire::WireDataSequence{1000 + offset, true}}}};
  }
  static Segment add_sack(Segment segment, std::uint32_t begin, std::uint32_t end) {
    segment.options.sack_block_count = 1;
    segment.options.sack_blocks[0] = {begin, end};
    return segment;
  }
  void open_flow() {
    send_up(make_syn());
    send_down(make_syn_ack());
  }

  SocketAddress client_{get_client_address(0, GetParam()), 40'000};
  SocketAddress server_{get_server_address(0, GetParam()), 443};
  std::optional<MiddleboxChain> chain_;
  Duration now_{};
  Segments to_server_;
  Segments to_client_;

 private:
  void send_segment(Direction direction, const Segment& segment) {
    to_server_ = to_client_ = {};
    chain_->handle_packet(now_, direction, wire::build_packet(segment));
  }

  std::deque<Buffer> packets_;
};

INSTANTIATE_TEST_SUITE_P(, MiddleboxTest, testing::Values(IpVersion::kV4, IpVersion::kV6));

TEST_P(MiddleboxTest, ChainAppliesStagesInOrderFromTheClient) {
  start_chain({{SplitConfig{2}}, {MergeConfig{}}, {StripOptionsConfig{}}});
  send_up(make_data(0, "abcdefgh"));
  ASSERT_THAT(to_server_, SizeIs(2));
  EXPECT_EQ(get_text(to_server_[1]), "efgh");
  EXPECT_THAT(chain_->get_action_counts(), ElementsAre(1, 2, 2));
}

TEST_P(MiddleboxTest, ChainActivatesAStageByTimeAndPacketCount) {
  start_chain({{StripOptionsConfig{}, 1s, 2s, 2}});
  std::vector<bool> has_option;
  for (const Duration time : {0s, 1s, 1s, 2s}) {
    advance_to(time);
    send_up(make_data(0, "a"));
    has_option.push_back(to_server_.at(0).options.dss.has_value());
  }
  EXPECT_THAT(has_option, ElementsAre(true, true, false, true));
}

TEST_P(MiddleboxTest, NatTranslatesUntilTheMappingIsIdleOrDeleted) {
  start_middlebox(NatConfig{30s, {100s}});
  send_up(make_data(0, "a"));
  EXPECT_THAT(to_server_, IsEmpty());
  send_up(make_syn());
  const SocketAddress outer = to_server_.at(0).source;
  EXPECT_EQ(outer.ip, get_nat_address(0, GetParam()));
  Segment reply = make_syn_ack();
  reply.destination = outer;
  for (const Duration time : {29s, 58s}) {
    advance_to(time);
    send_down(reply);
    EXPECT_EQ(to_client_.at(0).destination, client_);
  }
  advance_to(89s);
  send_down(reply);
  EXPECT_THAT(to_client_, IsEmpty());

  send_up(make_syn());
  EXPECT_NE(to_server_.at(0).source, outer);
  send_up(make_data(0, "a"));
  EXPECT_THAT(to_server_, SizeIs(1));
  advance_to(100s);
  send_up(make_data(0, "a"));
  EXPECT_THAT(to_server_, IsEmpty());
}

TEST_P(MiddleboxTest, StripOptionsRemovesOnlyMptcpOptionsInItsScope) {
  using enum StripOptionsConfig::Scope;
  for (const auto scope : {kSyn, kSynAck, kData, kAll}) {
    start_middlebox(StripOptionsConfig{scope});
    const auto is_kept = [scope](auto other) { return scope != other && scope != kAll; };
    send_up(make_syn());
    EXPECT_EQ(to_server_.at(0).options.mp_capable.has_value(), is_kept(kSyn));
    EXPECT_EQ(to_server_.at(0).options.mss, 1460);
    send_down(make_syn_ack());
    EXPECT_EQ(to_client_.at(0).options.mp_capable.has_value(), is_kept(kSynAck));
    send_down(make_ack(0));
    EXPECT_EQ(to_client_.at(0).options.dss.has_value(), is_kept(kData));
  }
}

TEST_P(MiddleboxTest, StripOptionsSelectsOneSubtypeAndAFractionOfThePackets) {
  start_middlebox(StripOptionsConfig{.option = OptionFilter::kDss, .probability = 0.25});
  int stripped_count = 0;
  for (int count = 0; count < 400; ++count) {
    send_up(make_syn());
    EXPECT_TRUE(to_server_.at(0).options.mp_capable);
    send_down(make_ack(0));
    stripped_count += to_client_.at(0).options.dss ? 0 : 1;
  }
  EXPECT_NEAR(stripped_count, 100, 30);
}

TEST_P(MiddleboxTest, AlterOptionFlipsOneBitOfTheSelectedSubtype) {
  start_middlebox(AlterOptionConfig{.probability = 1, .option = OptionFilter::kDss});
  std::uint64_t flipped_bits = 0;
  for (int count = 0; count < 1000; ++count) {
    send_up(make_syn());
    EXPECT_EQ(to_server_.at(0).options, make_syn().options);
    send_down(make_ack(0));
    const auto& dss = to_client_.at(0).options.dss;
    const std::uint64_t difference = dss && dss->data_ack ? dss->data_ack->value ^ 1000 : 0;
    EXPECT_LE(std::popcount(difference), 1);
    flipped_bits |= difference;
  }
  EXPECT_EQ(flipped_bits, UINT64_MAX);
}

TEST_P(MiddleboxTest, MirrorOptionsReflectsTheOfferAndHidesItFromTheServer) {
  start_middlebox(MirrorOptionsConfig{});
  send_up(make_syn());
  EXPECT_FALSE(to_server_.at(0).options.mp_capable);
  send_down(make_syn_ack());
  EXPECT_EQ(to_client_.at(0).options.mp_capable, make_syn().options.mp_capable);
}

TEST_P(MiddleboxTest, ClampsLowerTheMssAndTheScaledWindow) {
  start_chain({{ClampMssConfig{1000}}, {ClampWindowConfig{1600}}});
  open_flow();
  EXPECT_EQ(to_client_.at(0).options.mss, 1000);
  EXPECT_EQ(to_client_.at(0).window, 1600);
  send_down(make_ack(0, 5000));
  EXPECT_EQ(to_client_.at(0).window, 100);
  send_down(make_ack(0, 7));
  EXPECT_EQ(to_client_.at(0).window, 7);
}

TEST_P(MiddleboxTest, RewriteDataAckAddsItsOffset) {
  start_middlebox(RewriteDataAckConfig{1, -300});
  send_down(make_ack(0));
  EXPECT_EQ(to_client_.at(0).options.dss->data_ack->value, 700U);
}

TEST_P(MiddleboxTest, ForgeDataAckAcknowledgesWhatItDrops) {
  start_middlebox(ForgeDataAckConfig{1});
  open_flow();
  send_up(make_data(0, "hello"));
  EXPECT_THAT(to_server_, IsEmpty());
  EXPECT_EQ(to_client_.at(0).ack, kClientStart + 5);
  EXPECT_EQ(to_client_.at(0).options.dss->data_ack->value, 1005U);
}

TEST_P(MiddleboxTest, RewriteSequenceOffsetsNewFlowsAndOptionallySackBlocks) {
  for (const bool fixes_sack : {true, false}) {
    start_middlebox(RewriteSequenceConfig{fixes_sack});
    send_up(make_data(0, "a"));
    EXPECT_EQ(to_server_.at(0).sequence, kClientStart);
    send_up(make_syn());
    const std::uint32_t offset = to_server_.at(0).sequence - make_syn().sequence;
    EXPECT_NE(offset, 0U);
    send_down(add_sack(make_ack(offset), offset + 10, offset + 20));
    EXPECT_EQ(to_client_.at(0).ack, kClientStart);
    EXPECT_NE(to_client_.at(0).sequence, kServerStart);
    EXPECT_EQ(to_client_.at(0).options.sack_blocks[0].end, fixes_sack ? 20 : offset + 20);
  }
}

TEST_P(MiddleboxTest, ResizePayloadKeepsBothSequenceSpacesConsistent) {
  for (const int change : {3, -3}) {
    start_middlebox(ResizePayloadConfig{1, change});
    open_flow();
    send_up(make_data(0, "abcdefghij"));
    const std::string edited = get_text(to_server_.at(0));
    EXPECT_THAT(edited, SizeIs(10 + change));
    send_up(make_data(10, "klmnopqrst"));
    EXPECT_EQ(to_server_.at(0).sequence, kClientStart + 10 + change);
    send_down(make_ack(20 + 2 * change));
    EXPECT_EQ(to_client_.at(0).ack, kClientStart + 20);

    std::string retransmitted;
    for (std::uint32_t offset = 0; offset < 10; ++offset) {
      send_up(make_data(offset, std::string_view("abcdefghij").substr(offset, 1)));
      EXPECT_EQ(to_server_.at(0).sequence - kClientStart, retransmitted.size());
      retransmitted += get_text(to_server_.at(0));
    }
    EXPECT_EQ(retransmitted, edited);
  }
}

TEST_P(MiddleboxTest, RewritePayloadFlipsOneBitInItsDirection) {
  start_middlebox(RewritePayloadConfig{.probability = 1, .directions = Directions::kDownlink});
  const std::string zeros(8, '\0');
  send_up(make_data(0, zeros));
  EXPECT_EQ(get_text(to_server_.at(0)), zeros);
  send_down(make_data(0, zeros));
  EXPECT_EQ(std::popcount(load_big_endian<std::uint64_t>(to_client_.at(0).payload.data())), 1);
}

TEST_P(MiddleboxTest, RewritePayloadSwapsWordsAndKeepsTheSum) {
  start_middlebox(RewritePayloadConfig{1, RewritePayloadConfig::Mode::kSwapWords});
  for (int count = 0; count < 20; ++count) {
    send_up(make_data(0, "aaaaaabbc"));
    EXPECT_NE(get_text(to_server_.at(0)), "aaaaaabbc");
    EXPECT_EQ(to_server_.at(0).payload_sum, wire::compute_sum(to_bytes("aaaaaabbc")));
  }
}

TEST_P(MiddleboxTest, ReplayCacheRestoresTheFirstBytes) {
  start_middlebox(ReplayCacheConfig{});
  send_up(make_data(0, "abcd"));
  send_up(make_data(6, "gh"));
  send_up(make_data(2, "CDEFGHI"));
  EXPECT_EQ(get_text(to_server_.at(0)), "cdEFghI");
}

TEST_P(MiddleboxTest, SplitCopiesOptionsOrKeepsThemOnTheFirstPart) {
  for (const auto options : {SplitConfig::Options::kCopy, SplitConfig::Options::kFirst}) {
    start_middlebox(SplitConfig{4, options});
    Segment data = make_data(0, "abcdefghij");
    data.flags |= kFin;
    send_up(data);
    ASSERT_THAT(to_server_, SizeIs(3));
    EXPECT_EQ(to_server_[0].options, data.options);
    EXPECT_FALSE(to_server_[1].has_flag(kFin));
    EXPECT_TRUE(to_server_[2].has_flag(kFin));
    EXPECT_EQ(to_server_[2].sequence, kClientStart + 8);
    EXPECT_EQ(get_text(to_server_[2]), "ij");
    EXPECT_EQ(to_server_[2].options.dss.has_value(), options == SplitConfig::Options::kCopy);
  }
}

TEST_P(MiddleboxTest, MergeJoinsContiguousSegmentsAndKeepsOneSetOfOptions) {
  for (const auto options : {MergeConfig::Options::kFirst, MergeConfig::Options::kLast}) {
    start_middlebox(MergeConfig{5ms, options});
    send_up(make_data(0, "abc"));
    send_up(make_data(3, "de"));
    EXPECT_EQ(get_text(to_server_.at(0)), "abcde");
    EXPECT_EQ(to_server_.at(0).sequence, kClientStart);
    EXPECT_EQ(to_server_.at(0).options.dss->mapping->data_level_length,
              options == MergeConfig::Options::kFirst ? 3 : 2);
  }
}

TEST_P(MiddleboxTest, MergeDropsOnlyAMergedPacketAboveItsMtu) {
  start_middlebox(MergeConfig{.mtu = 200});
  send_up(make_data(0, std::string(300, 'a')));
  send_up(make_data(300, "b"));
  send_up(make_data(301, std::string(300, 'c')));
  advance_to(5ms);
  ASSERT_THAT(to_server_, SizeIs(1));
  EXPECT_EQ(get_text(to_server_[0]), std::string(300, 'c'));
}

TEST_P(MiddleboxTest, MergeReleasesASegmentAtAGapOrAfterItsHoldTime) {
  start_middlebox(MergeConfig{});
  send_up(make_data(0, "abc"));
  send_up(make_data(9, "j"));
  EXPECT_EQ(get_text(to_server_.at(0)), "abc");
  advance_to(4ms);
  EXPECT_THAT(to_server_, IsEmpty());
  advance_to(5ms);
  EXPECT_EQ(get_text(to_server_.at(0)), "j");
}

TEST_P(MiddleboxTest, DropSynDropsOffersOrTheFirstAttempts) {
  Segment plain_syn = make_syn();
  plain_syn.options = {};
  start_middlebox(DropSynConfig{});
  send_up(make_syn());
  EXPECT_THAT(to_server_, IsEmpty());
  send_up(plain_syn);
  EXPECT_THAT(to_server_, SizeIs(1));

  start_middlebox(DropSynConfig{DropSynConfig::Scope::kAll, 2});
  for (const int expected_count : {0, 0, 1}) {
    send_up(plain_syn);
    EXPECT_THAT(to_server_, SizeIs(expected_count));
  }
}

TEST_P(MiddleboxTest, DropUnseenAckDropsAcksBeyondWhatItForwarded) {
  start_middlebox(DropUnseenAckConfig{});
  open_flow();
  send_up(make_data(0, "abcdefgh"));
  send_down(make_ack(9));
  EXPECT_THAT(to_client_, IsEmpty());
  send_down(make_ack(8));
  EXPECT_THAT(to_client_, SizeIs(1));
  Segment data = make_data(8, "i");
  ++data.ack;
  send_up(data);
  EXPECT_THAT(to_server_, IsEmpty());
}

TEST_P(MiddleboxTest, BlockAfterHoleDropsDataUntilTheHoleIsFilled) {
  start_middlebox(BlockAfterHoleConfig{});
  open_flow();
  for (const auto& [offset, expected_count] : {std::pair(4, 0), {0, 1}, {4, 1}, {0, 1}}) {
    send_up(make_data(offset, "abcd"));
    EXPECT_THAT(to_server_, SizeIs(expected_count));
  }
}

TEST_P(MiddleboxTest, InjectResetEndsExistingFlowsOnly) {
  start_middlebox(InjectResetConfig{4s});
  open_flow();
  send_up(make_data(0, "abc"));
  advance_to(4s);
  EXPECT_EQ(std::pair(to_server_.at(0).flags, to_server_.at(0).sequence),
            std::pair(kRst, kClientStart + 3));
  EXPECT_EQ(std::pair(to_client_.at(0).flags, to_client_.at(0).sequence),
            std::pair(kRst, kServerStart));
  send_up(make_data(3, "d"));
  EXPECT_THAT(to_server_, IsEmpty());
  EXPECT_EQ(to_client_.at(0).flags, kRst);
  ++client_.port;
  open_flow();
  EXPECT_EQ(to_client_.at(0).flags, kSyn | kAck);
}

TEST_P(MiddleboxTest, PolicerDropsBeyondItsBurstAndRate) {
  start_middlebox(PolicerConfig{0.012, 1500});
  const std::string text(1000, 'a');
  for (const auto& [time, expected_count] : {std::pair(0ms, 1), {0ms, 0}, {200ms, 0}, {600ms, 1}}) {
    advance_to(time);
    send_up(make_data(0, text));
    EXPECT_THAT(to_server_, SizeIs(expected_count));
  }
}

TEST_P(MiddleboxTest, ReorderLetsLaterPacketsOvertake) {
  start_chain({{.behavior = ReorderConfig{1, 10ms}, .until = 1ms}});
  send_up(make_data(0, "a"));
  advance_to(1ms);
  send_up(make_data(1, "b"));
  EXPECT_EQ(get_text(to_server_.at(0)), "b");
  advance_to(10ms);
  EXPECT_EQ(get_text(to_server_.at(0)), "a");
}

TEST_P(MiddleboxTest, DuplicateSendsAPacketTwice) {
  start_middlebox(DuplicateConfig{1});
  send_down(make_ack(0));
  EXPECT_THAT(to_client_, SizeIs(2));
}

TEST_P(MiddleboxTest, ProactiveAckAcknowledgesInOrderDataInsideTheWindow) {
  start_middlebox(ProactiveAckConfig{});
  open_flow();
  send_down(make_ack(0, 1));  // 16 bytes.
  send_up(make_data(0, "abcdefghij"));
  EXPECT_THAT(to_server_, SizeIs(1));
  EXPECT_EQ(to_client_.at(0).ack, kClientStart + 10);
  EXPECT_EQ(to_client_.at(0).options, (wire::Options{.timestamps = wire::Timestamps{70, 30}}));
  for (const Segment& segment : {make_data(11, "l"), make_data(10, "klmnopq")}) {
    send_up(segment);
    EXPECT_THAT(to_server_, SizeIs(1));
    EXPECT_THAT(to_client_, IsEmpty());
  }
}

TEST_P(MiddleboxTest, ProactiveAckRetransmitsUntilTheServerAcknowledges) {
  start_middlebox(ProactiveAckConfig{});
  open_flow();
  send_up(make_data(0, "abc"));
  advance_to(2s);
  ASSERT_THAT(to_server_, SizeIs(2));
  EXPECT_EQ(to_server_[1].options, make_data(0, "abc").options);
  send_down(make_ack(3));
  EXPECT_EQ(to_client_.at(0).options, make_ack(3).options);
  advance_to(10s);
  EXPECT_THAT(to_server_, IsEmpty());
}

TEST_P(MiddleboxTest, TerminatingProxyReportsHolesWithSackAndForwardsAtItsRate) {
  start_middlebox(TerminatingProxyConfig{.offers_sack = true, .rate_mbit = 0.008});
  Segment syn = make_syn();
  syn.options.is_sack_permitted = true;
  send_up(syn);
  EXPECT_TRUE(to_client_.at(0).options.is_sack_permitted);
  Segment data = make_data(3, "def");
  data.ack = to_client_.at(0).sequence + 1;
  Segment syn_ack = make_syn_ack();
  syn_ack.ack = to_server_.at(0).sequence + 1;
  send_down(syn_ack);
  send_up(data);
  EXPECT_EQ(to_client_.at(0).options.sack_blocks[0],
            (wire::SackBlock{kClientStart + 3, kClientStart + 6}));
  data.sequence = kClientStart;
  send_up(data);
  advance_to(40ms);  // The SYN takes one millisecond per byte.
  EXPECT_THAT(to_server_, IsEmpty());
  advance_to(80ms);
  EXPECT_EQ(get_text(to_server_.at(0)), "defdef");
}

TEST_P(MiddleboxTest, CaptivePortalAnswersInEachModeAndForwardsNothing) {
  using enum CaptivePortalConfig::Mode;
  const std::string_view empty_client_hello("\x16\x03\x01\x00\x04\x01\x00\x00\x00", 9);
  for (const auto& [mode, expected_prefix] :
       {std::pair{kSilent, ""}, {kClose, ""}, {kHttp, "HT"}, {kTls, "\x15\x03"}}) {
    start_middlebox(CaptivePortalConfig{mode});
    send_up(make_syn());
    EXPECT_THAT(to_server_, IsEmpty());
    Segment request = make_data(0, empty_client_hello);
    request.ack = to_client_.at(0).sequence + 1;
    send_up(request);
    EXPECT_THAT(to_server_, IsEmpty());
    EXPECT_EQ(get_text(to_client_.at(0)).substr(0, 2), expected_prefix);
    EXPECT_EQ(to_client_.at(0).has_flag(kFin), mode != kSilent);
  }
}

TEST_P(MiddleboxTest, TerminatingProxyAcceptsAloneAndRelaysTheStreamLater) {
  start_middlebox(TerminatingProxyConfig{});
  send_up(make_syn());
  const Segment proxy_syn = to_server_.at(0);
  const Segment proxy_syn_ack = to_client_.at(0);
  EXPECT_FALSE(proxy_syn.options.mp_capable || proxy_syn_ack.options.mp_capable);

  Segment second = make_data(3, "def");
  second.flags |= kFin;
  for (Segment segment : {second, make_data(0, "abc")}) {
    segment.ack = proxy_syn_ack.sequence + 1;
    send_up(segment);
  }
  EXPECT_EQ(to_client_.at(0).ack, kClientStart + 7);
  EXPECT_THAT(to_server_, IsEmpty());

  Segment syn_ack = make_syn_ack();
  syn_ack.ack = proxy_syn.sequence + 1;
  send_down(syn_ack);
  EXPECT_EQ(get_text(to_server_.at(0)), "abcdef");
  EXPECT_TRUE(to_server_.at(0).has_flag(kFin));
  advance_to(1s);
  EXPECT_EQ(get_text(to_server_.at(0)), "abcdef");
  send_down({.sequence = kServerStart, .flags = kRst});
  EXPECT_EQ(to_client_.at(0).flags, kRst);
}

}  // namespace
}  // namespace haul::emulator
