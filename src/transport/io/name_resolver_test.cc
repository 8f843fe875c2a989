#include "transport/io/name_resolver.h"

#include <gmock/gmock.h>

#include <atomic>
#include <future>

namespace haul::runtime {
namespace {

using Addresses = std::vector<SocketAddress>;

SocketAddress make_test_address(std::uint32_t index) {
  return {IpAddress::from_v4(0xc000'0200 + index), 443};
}

TEST(NameResolverTest, ParsesNamesAndAddresses) {
  EXPECT_EQ(parse_host_port("Ingest-1.example.:443").value(), (HostPort{"Ingest-1.example.", 443}));
  EXPECT_EQ(parse_host_port("[2001:db8::1]:443").value(), (HostPort{"2001:db8::1", 443}));
  for (const char* text : {"", "ingest", ":443", "ingest:", "ingest:65536", "192.0.2.256:443",
                           "a b:443", "https://ingest:443", "2001:db8::1:443"}) {
    EXPECT_FALSE(parse_host_port(text)) << text;
  }
}

TEST(NameResolverTest, RetriesAFailureAndKeepsTheAddressesMeanwhile) {
  EventLoop loop;
  std::vector<Addresses> updates;
  std::atomic<std::uint32_t> lookup_count = 0;
  NameResolver resolver(
      loop, {{"ingest.example", 443}, {"192.0.2.9", 443}},
      [&](const Addresses& addresses) { updates.push_back(addresses); },
      [&](const HostPort&) -> Expected<Addresses> {
        if (++lookup_count % 2 == 1) return make_error(ErrorCause::kUnavailable, "no answer");
        return Addresses{make_test_address(lookup_count)};
      });
  EXPECT_EQ(resolver.get_addresses(), Addresses{make_test_address(9)});
  loop.run_until([&] { return updates.size() == 1; }, read_clock() + 20s);
  resolver.request_refresh(0s);
  loop.run_until([&] { return updates.size() == 2; }, read_clock() + 20s);
  EXPECT_THAT(updates, testing::ElementsAre(Addresses{make_test_address(2), make_test_address(9)},
                                            Addresses{make_test_address(4), make_test_address(9)}));
}

TEST(NameResolverTest, ABlockedLookupDelaysNeitherAnotherNameNorTheDestructor) {
  std::promise<void> release;
  EventLoop loop;
  const NameResolver resolver(
      loop, {{"blocked.example", 443}, {"ingest.example", 443}}, [](const Addresses&) {},
      [released = release.get_future().share()](const HostPort& server) {
        if (server.host == "blocked.example") released.wait();
        return Addresses{make_test_address(1)};
      });
  loop.run_until([&] { return !resolver.get_addresses().empty(); }, read_clock() + 20s);
  EXPECT_EQ(resolver.get_addresses(), Addresses{make_test_address(1)});
}

}  // namespace
}  // namespace haul::runtime
