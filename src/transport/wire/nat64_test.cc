#include "transport/wire/nat64.h"

#include <gtest/gtest.h>

namespace haul::wire {
namespace {

// The examples of RFC 6052 section 2.4.
TEST(Nat64Test, EmbedsAnAddressAndFindsThePrefixAtEachLength) {
  for (const auto& [text, expected] : {std::pair("2001:db8::/32", "2001:db8:c000:221::"),
                                       {"2001:db8:100::/40", "2001:db8:1c0:2:21::"},
                                       {"2001:db8:122::/48", "2001:db8:122:c000:2:2100::"},
                                       {"2001:db8:122:300::/56", "2001:db8:122:3c0:0:221::"},
                                       {"2001:db8:122:344::/64", "2001:db8:122:344:c0:2:2100:0"},
                                       {"64:ff9b::/96", "64:ff9b::c000:221"}}) {
    const IpPrefix prefix = parse_ip_prefix(text).value();
    EXPECT_EQ(embed_ipv4_address(prefix, parse_ip_address("192.0.2.33").value()).to_string(),
              expected);
    EXPECT_EQ(
        find_nat64_prefix(embed_ipv4_address(prefix, parse_ip_address("192.0.0.171").value())),
        prefix);
    EXPECT_FALSE(find_nat64_prefix(parse_ip_address(expected).value()));
  }
}

}  // namespace
}  // namespace haul::wire
