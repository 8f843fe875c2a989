#include "transport/wire/option_codec.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

namespace haul::wire {
namespace {

Buffer parse_hex(const std::string& text) {
  const std::string bytes = absl::HexStringToBytes(absl::StrReplaceAll(text, {{" ", ""}}));
  return {bytes.begin(), bytes.end()};
}

Options parse_hex_options(const std::string& text) {
  Options options{.mss = 1, .sack_block_count = 1, .sack_blocks = {{{1, 2}}}, .dss = Dss{}};
  parse_options(parse_hex(text), options);
  return options;
}

void expect_encoding(const Options& options, const std::string& hex) {
  Buffer output(get_unpadded_size(options));
  EXPECT_EQ(write_options(options, output.data()), output.size());
  EXPECT_EQ(output, parse_hex(hex)) << hex;
  EXPECT_EQ(parse_hex_options(hex), options) << hex;
}

TEST(OptionCodecTest, EncodesTcpOptions) {
  expect_encoding(
      {.mss = 1460, .window_scale = 7, .is_sack_permitted = true, .timestamps = Timestamps{1, 2}},
      "020405b4 0402 080a 00000001 00000002 030307");
  expect_encoding({.sack_block_count = 2, .sack_blocks = {{{1, 2}, {3, 4}}}},
                  "0512 00000001 00000002 00000003 00000004");
}

TEST(OptionCodecTest, EncodesEveryFormOfMpCapable) {
  const std::string keys = " 0123456789abcdef fedcba9876543210";
  MpCapable capable{.flags = 0x81};
  expect_encoding({.mp_capable = capable}, "1e040181");
  capable.sender_key = 0x0123456789abcdef;
  expect_encoding({.mp_capable = capable}, "1e0c0181 0123456789abcdef");
  capable.receiver_key = 0xfedcba9876543210;
  expect_encoding({.mp_capable = capable}, "1e140181" + keys);
  capable.data_level_length = 5;
  expect_encoding({.mp_capable = capable}, "1e160181" + keys + "0005");
  capable.checksum = 0x317b;
  expect_encoding({.mp_capable = capable}, "1e180181" + keys + "0005 317b");
}

TEST(OptionCodecTest, EncodesEveryFormOfMpJoin) {
  expect_encoding({.mp_join_syn = MpJoinSyn{true, 2, 0x18f9781b, 0x11223344}},
                  "1e0c1102 18f9781b 11223344");
  expect_encoding({.mp_join_syn_ack = MpJoinSynAck{false, 3, 0x0d44dc5f555121b7, 0x55667788}},
                  "1e101003 0d44dc5f555121b7 55667788");
  expect_encoding({.mp_join_ack = MpJoinAck{{0xd8, 0xb5}}}, "1e181000 d8b5" + std::string(36, '0'));
}

TEST(OptionCodecTest, EncodesDss) {
  expect_encoding({.dss = Dss{WireDataSequence{0x280818bf0fa7e28f, true},
                              DssMapping{{0x570762cd38be9819, true}, 1, 5, 0x317b}}},
                  "1e1c200f 280818bf0fa7e28f 570762cd38be9819 00000001 0005 317b");
  expect_encoding({.dss = Dss{.data_ack = WireDataSequence{7, false}}}, "1e082001 00000007");
  expect_encoding({.dss = Dss{.mapping = DssMapping{{9, false}, 0, 1, std::nullopt, true}}},
                  "1e0e2014 00000009 00000000 0001");
}

TEST(OptionCodecTest, EncodesAddressSignals) {
  const IpAddress v4 = *parse_ip_address("192.0.2.1");
  const IpAddress v6 = *parse_ip_address("2001:db8::1");
  expect_encoding({.add_address = AddAddress{1, v4, std::nullopt, 0x50f5e91da199d434}},
                  "1e103001 c0000201 50f5e91da199d434");
  expect_encoding({.add_address = AddAddress{1, v4, 443}}, "1e0a3101 c0000201 01bb");
  expect_encoding({.add_address = AddAddress{2, v6, 443, 1}},
                  "1e1e3002 20010db8000000000000000000000001 01bb 0000000000000001");
  expect_encoding({.remove_address = RemoveAddress{{4, 5}, 2}}, "1e0540 0405");
  EXPECT_EQ(parse_hex_options("1e0c40 010203040506070809").remove_address,
            (RemoveAddress{{1, 2, 3, 4, 5, 6, 7, 8}, 8}));
}

TEST(OptionCodecTest, EncodesControlSignals) {
  expect_encoding({.mp_prio_is_backup = true}, "1e0351");
  expect_encoding({.mp_fail_data_sequence = 9}, "1e0c6000 0000000000000009");
  expect_encoding({.mp_fastclose_key = 8}, "1e0c7000 0000000000000008");
  expect_encoding({.mp_tcp_reset = MpTcpReset{true, ResetReason::kMiddleboxInterference}},
                  "1e048106");
}

TEST(OptionCodecTest, SkipsUnknownOptionsAndWrongLengths) {
  for (const std::string skipped : {"0101", "fd0400ff", "020305", "1e02", "1e03f0", "1e05018100",
                                    "1e0a2001 000000070000", "1e083001 c0000201", "050600000001"}) {
    EXPECT_EQ(parse_hex_options(skipped + "0402"), Options{.is_sack_permitted = true}) << skipped;
  }
}

TEST(OptionCodecTest, StopsAtTheEndOfTheListOrAnImpossibleLength) {
  for (const std::string text : {"0002 0402", "0800 0402", "0801 0402", "080a 0402"}) {
    EXPECT_EQ(parse_hex_options(text), Options{}) << text;
  }
}

}  // namespace
}  // namespace haul::wire
