#include "transport/tcp/handshake.h"

#include <gtest/gtest.h>

namespace haul::tcp {
namespace {

TEST(HandshakeTest, AnEchoOfTheFallbackRulesDoesNotCount) {
  wire::Segment segment{.flags = wire::kSyn};
  EXPECT_FALSE(read_peer_offer(segment).obeys_fallback_rules);
  segment.options.fallback_rules = {.is_reply = false};
  EXPECT_TRUE(read_peer_offer(segment).obeys_fallback_rules);
  segment.flags |= wire::kAck;
  EXPECT_FALSE(read_peer_offer(segment).obeys_fallback_rules);
  segment.options.fallback_rules = {.is_reply = true};
  EXPECT_TRUE(read_peer_offer(segment).obeys_fallback_rules);
}

}  // namespace
}  // namespace haul::tcp
