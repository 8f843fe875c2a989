#include "transport/io/interface_selector.h"

#include <gmock/gmock.h>

namespace haul::runtime {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Link make_link(int index, const std::string& name, const std::vector<std::string>& addresses,
               const std::vector<std::string>& routes) {
  Link link{.index = index,
            .name = name,
            .type = name == "lo" ? LinkType::kLoopback : LinkType::kEthernet,
            .is_up = true,
            .mtu = 1500};
  for (const std::string& text : addresses) {
    const std::size_t separator = text.find('/');
    link.addresses.push_back({{parse_ip_address(text.substr(0, separator)).value(),
                               static_cast<std::uint8_t>(std::stoi(text.substr(separator + 1)))}});
  }
  for (const std::string& text : routes) link.routes.push_back({parse_ip_prefix(text).value()});
  return link;
}

class InterfaceSelectorTest : public testing::Test {
 protected:
  void parse(const std::vector<std::string>& specifications) {
    selector_ = InterfaceSelector::parse(NetworkKind::kUdp, specifications).value();
  }

  // "id name address" for each selected interface.
  std::vector<std::string> select_for(const std::string& server) {
    std::vector<std::string> descriptions;
    for (const auto& local :
         selector_.select_interfaces(links_, {parse_socket_address(server).value()},
                                     [&](int, const IpAddress&) { return kernel_source_; })) {
      descriptions.push_back(fmt::format("{} {} {}", local.interface.id, local.interface.name,
                                         local.interface.address.to_string()));
    }
    return descriptions;
  }

  InterfaceSelector selector_;
  std::optional<IpAddress> kernel_source_;
  std::vector<Link> links_{make_link(1, "lo", {"127.0.0.1/8", "::1/128"}, {}),
                           make_link(2, "modem", {"10.1.0.2/30", "2001:db8::2/64"}, {"0.0.0.0/0"}),
                           make_link(3, "wifi", {"10.2.0.2/24", "192.0.2.9/24"}, {"192.0.2.0/24"}),
                           make_link(4, "camera", {"172.16.0.1/24"}, {"172.16.0.0/24"})};
};

TEST_F(InterfaceSelectorTest, SelectsLinksWithARouteAndPrefersTheServersSubnet) {
  EXPECT_THAT(select_for("192.0.2.1:443"),
              ElementsAre("1 modem 10.1.0.2", "2 modem 2001:db8::2", "3 wifi 192.0.2.9"));
}

TEST_F(InterfaceSelectorTest, TakesTheKernelsSourceAddressForARouteOfTheMainTable) {
  links_ = {make_link(2, "modem", {"2001:db8::2/64", "2001:db8::3/64"}, {"::/0"})};
  kernel_source_ = parse_ip_address("2001:db8::3").value();
  EXPECT_THAT(select_for("[2001:db8:1::1]:443"), ElementsAre("1 modem 2001:db8::3"));
}

TEST_F(InterfaceSelectorTest, FollowsTheScopeTheGatewayAndTheSourceOfAPolicyRoute) {
  links_ = {make_link(2, "modem",
                      {"169.254.7.7/16", "172.20.0.1/24", "10.1.0.2/24", "10.1.0.3/24",
                       "fd00::2/64", "2001:db8:2::2/64"},
                      {"0.0.0.0/0"})};
  LinkRoute& route = links_[0].routes[0];
  route.is_in_main_table = false;
  kernel_source_ = parse_ip_address("169.254.7.7").value();
  EXPECT_THAT(select_for("192.0.2.1:443"),
              ElementsAre("1 modem 172.20.0.1", "2 modem 2001:db8:2::2"));
  route.gateway = parse_ip_address("10.1.0.1").value();
  EXPECT_EQ(select_for("192.0.2.1:443")[0], "1 modem 10.1.0.2");
  route.source = parse_ip_address("10.1.0.3").value();
  EXPECT_EQ(select_for("192.0.2.1:443")[0], "1 modem 10.1.0.3");
}

TEST_F(InterfaceSelectorTest, UsesOnlyLoopbackForALocalServer) {
  EXPECT_THAT(select_for("127.0.0.5:443"), ElementsAre("1 lo 127.0.0.1"));
  EXPECT_THAT(select_for("10.2.0.2:443"), ElementsAre("1 lo 127.0.0.1"));
}

TEST_F(InterfaceSelectorTest, NamedLinkNeedsNoRouteAndKeepsItsIdAcrossChanges) {
  parse({"absent", "camera"});
  EXPECT_THAT(select_for("192.0.2.1:443"), ElementsAre("1 camera 172.16.0.1"));
  links_[3].is_up = false;
  EXPECT_THAT(select_for("192.0.2.1:443"), IsEmpty());
  links_[3] = make_link(9, "camera", {"172.16.5.5/24"}, {});
  EXPECT_THAT(select_for("192.0.2.1:443"), ElementsAre("1 camera 172.16.5.5"));
}

TEST_F(InterfaceSelectorTest, SelectsAnExplicitAddressOnlyWhileItIsLocal) {
  parse({"first=127.0.0.2", "second=198.51.100.1"});
  EXPECT_THAT(select_for("127.0.0.1:443"), ElementsAre("1 first 127.0.0.2"));
}

TEST_F(InterfaceSelectorTest, RejectsMalformedSpecifications) {
  const auto get_message = [](NetworkKind network, const std::vector<std::string>& texts) {
    const auto result = InterfaceSelector::parse(network, texts);
    return result ? "" : result.error().message;
  };
  EXPECT_THAT(get_message(NetworkKind::kPacket, {"a=127.0.0.2"}), HasSubstr("udp network"));
  EXPECT_THAT(get_message(NetworkKind::kUdp, {"a", "a=127.0.0.2"}), HasSubstr("twice"));
  EXPECT_THAT(get_message(NetworkKind::kUdp, {"=127.0.0.2"}), HasSubstr("empty name"));
  EXPECT_THAT(get_message(NetworkKind::kUdp, {"a=modem"}), HasSubstr("modem"));
}

}  // namespace
}  // namespace haul::runtime
