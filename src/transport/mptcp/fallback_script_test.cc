// The transitions and the three rules of fallback.h, against a scripted peer.
#include "transport/mptcp/testing/script.h"

namespace haul::mptcp {
namespace {

using wire::kAck;
using wire::kFin;
using wire::kRst;

class FallbackScriptTest : public testing::ScriptTest {
 protected:
  // The opener sends "request", and neither it nor the probe gets a DATA_ACK.
  void fall_back_opener() {
    establish_opener();
    write_text("request");
    advance_time(30ms);
    inject_segment(0, {});
    inject_segment(0, {});
    advance_time(200ms);
    ASSERT_EQ(get_count(Counter::kFallbackAckWithoutDataAck), 1U);
  }
};

// RFC 8684 section 3.7.
TEST_F(FallbackScriptTest, ListenerFallsBackWhenItsDataIsAcknowledgedWithoutADataAck) {
  establish_listener();
  write_text("reply");
  EXPECT_TRUE(take_last_output(0).options.dss.value().data_ack);
  inject_segment(0, {});
  advance_time(200ms);
  EXPECT_FALSE(stream_->get_status().is_multipath);
  inject_segment(0, {.payload = "plain"});
  EXPECT_EQ(read_text(), "plain");
}

// RFC 8684 section 3.7, except that Linux sends no infinite mapping.
TEST_F(FallbackScriptTest, ListenerFollowsAnOpenerThatFallsBackAfterItsFirstFlight) {
  establish_listener();
  Input data = make_data(0, 1, "mapped ");
  data.echoes_syn = true;
  inject_segment(0, data);
  inject_segment(0, {.payload = "plain"});
  EXPECT_EQ(read_text(), "mapped plain");
}

TEST_F(FallbackScriptTest, ADataFinInTheFirstFlightConfirmsTheConnection) {
  establish_listener();
  Input data = make_data(0, 1, "all", true);
  data.echoes_syn = true;
  stream_->close_write();
  inject_segment(0, data);
  EXPECT_TRUE(take_last_output(0).options.dss.value().mapping.value().has_data_fin);
}

TEST_F(FallbackScriptTest, OneAckWithoutOptionsCausesNoFallback) {
  establish_opener();
  write_text("request");
  inject_segment(0, {});
  EXPECT_EQ(take_last_output(0).sequence, 7U);  // A probe.
  inject_segment(0, {.options = make_data_ack(7)});
  advance_time(500ms);
  EXPECT_TRUE(stream_->get_status().is_multipath);
}

// A join rules out fallback, so the listener must first see whether the path strips DSS.
TEST_F(FallbackScriptTest, AnIdleOpenerSendsADssOptionAsSoonAsItIsConfirmed) {
  establish_opener();
  write_text("request");
  EXPECT_FALSE(take_last_output(0).options.dss);
  inject_segment(0, {.options = make_data_ack(7)});
  EXPECT_TRUE(take_last_output(0).options.dss);
}

TEST_F(FallbackScriptTest, ListenerFallsBackAlthoughSignalsPass) {
  establish_listener();
  inject_segment(0, {});
  inject_segment(0, {.options = {.remove_address = {{.address_ids = {1}, .count = 1}}}});
  advance_time(200ms);
  EXPECT_FALSE(stream_->get_status().is_multipath);
}

// RFC 8684 section 3.3.1: unmapped data is acknowledged only on its subflow.
TEST_F(FallbackScriptTest, UnmappedDataCausesNoFallbackAfterADssOption) {
  establish_listener();
  inject_segment(0, make_data(0, 1, "mapped"));
  inject_segment(0, {.payload = "mapped"});
  EXPECT_EQ(take_last_output(0).ack, 13U);
  EXPECT_EQ(read_text(), "mapped");
}

// RFC 8684 section 3.3.6: without a DATA_ACK, the peer would send the reply again.
TEST_F(FallbackScriptTest, KeepsSendingDataAcksUntilThePeerSendsAnInfiniteMapping) {
  fall_back_opener();
  inject_segment(0, {.payload = "reply"});
  const wire::Dss dss = take_last_output(0).options.dss.value();
  EXPECT_EQ(dss.data_ack, peer_key_.encode_offset(DataOffset(5), false));
  EXPECT_EQ(dss.mapping,
            (wire::DssMapping{endpoint_key_.encode_offset(DataOffset(7), false), 8, 0, 0}));

  const wire::DssMapping infinite_mapping{peer_key_.encode_offset(DataOffset(5), true), 6, 0, 0};
  inject_segment(0, {.payload = "!", .options = {.dss = wire::Dss{.mapping = infinite_mapping}}});
  EXPECT_FALSE(take_last_output(0).options.dss);
  EXPECT_EQ(read_text(), "reply!");
}

// RFC 8684 section 3.7: no further options after the infinite mapping.
TEST_F(FallbackScriptTest, AnAuthenticatedStreamStopsSendingOptions) {
  establish_listener();
  stream_->set_authenticated();
  inject_segment(0, {.payload = "plain"});
  EXPECT_TRUE(take_last_output(0).options.dss);
  advance_time(1s);
  inject_segment(0, {.payload = "plain"});
  EXPECT_FALSE(take_last_output(0).options.dss);
  write_text("one");
  EXPECT_EQ(take_last_output(0).options.dss.value().mapping.value().data_level_length, 0);
  write_text("two");
  EXPECT_FALSE(take_last_output(0).options.dss);
}

TEST_F(FallbackScriptTest, ARepeatedMappingAfterFallbackFailsTheStream) {
  fall_back_opener();
  inject_segment(0, make_data(0, 1, "reply"));
  inject_segment(0, make_data(0, 6, "reply"));
  EXPECT_EQ(read_text(), "reply");
  EXPECT_EQ(stream_->get_state(), StreamState::kFailed);
}

TEST_F(FallbackScriptTest, ARepetitionFailsTheStreamWhileThePeerCannotKnowOfTheFallback) {
  fall_back_opener();
  for (const std::string_view payload : {"reply", "more", "reply"}) {
    inject_segment(0, {.payload = payload});
    advance_time(200ms);
  }
  EXPECT_EQ(read_text(), "replymore");
  EXPECT_EQ(stream_->get_failure(), StreamFailure::kProtocolError);
}

TEST_F(FallbackScriptTest, AListenerFailsOnARepetitionThatCanBeARetransmission) {
  establish_listener();
  inject_segment(0, {.payload = "line"});
  advance_time(50ms);
  inject_segment(0, {.payload = "line"});
  for (const std::string_view payload : {"a", "b", "line"}) {
    advance_time(50ms);
    inject_segment(0, {.payload = payload});
  }
  EXPECT_EQ(read_text(), "linelineab");
  EXPECT_EQ(stream_->get_failure(), StreamFailure::kProtocolError);
}

// Swapped 16-bit words keep the checksum.
TEST_F(FallbackScriptTest, TwoDifferentCopiesWithOneChecksumFailTheStream) {
  establish_listener();
  inject_segment(0, make_data(0, 1, "1234"));
  inject_segment(0, make_data(6, 5, "abcd"));
  inject_segment(0, make_data(6, 9, "abcd"));
  EXPECT_EQ(stream_->get_state(), StreamState::kEstablished);
  inject_segment(0, make_data(4, 13, "56cdab"));
  EXPECT_EQ(read_text(), "1234");
  EXPECT_EQ(stream_->get_failure(), StreamFailure::kChecksumFailure);
}

// The parameter is whether the endpoint is the opener.
class ConflictingCopyScriptTest : public testing::ScriptTest,
                                  public ::testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) {
      establish_opener(2);
      confirm_opener();
      answer_join(1);
      inject_segment(1, {});
    } else {
      establish_listener();
      join_listener(1);
    }
  }

  // Each subflow carries a different copy of offsets 6 to 9. Offsets 4 and 5 arrive last.
  void inject_conflicting_copies() {
    inject_segment(0, make_data(0, 1, "1234"));
    inject_segment(0, make_data(6, 5, "abcd"));
    inject_segment(1, make_data(6, 1, "abcd"));
    EXPECT_EQ(stream_->get_state(), StreamState::kEstablished);
    inject_segment(1, make_data(6, 5, "cdab"));
    inject_segment(1, make_data(4, 9, "5"));
    inject_segment(0, make_data(5, 9, "6"));
  }
};

INSTANTIATE_TEST_SUITE_P(BothRoles, ConflictingCopyScriptTest, ::testing::Bool());

// Deviates from RFC 8684 section 3.3.1, since either copy may be the rewritten one.
TEST_P(ConflictingCopyScriptTest, APlaintextStreamDeliversNeitherCopy) {
  inject_conflicting_copies();
  EXPECT_EQ(read_text(), "1234");
  EXPECT_EQ(stream_->get_failure(), StreamFailure::kChecksumFailure);
}

// RFC 8684 section 3.3.1.
TEST_P(ConflictingCopyScriptTest, AnAuthenticatedStreamDeliversTheFirstCopy) {
  stream_->set_authenticated();
  inject_conflicting_copies();
  EXPECT_EQ(read_text(), "123456abcd");
  EXPECT_EQ(stream_->get_state(), StreamState::kEstablished);
}

TEST_F(FallbackScriptTest, ARepetitionIsDataOnceThePeerHasSeenTheFallback) {
  fall_back_opener();
  inject_segment(0, {.payload = "reply"});
  write_text("request");
  advance_time(30ms);
  inject_segment(0, {.payload = "reply"});
  EXPECT_EQ(read_text(), "replyreply");
}

TEST_F(FallbackScriptTest, AChecksumFailureAfterFallbackFailsTheStream) {
  fall_back_opener();
  Input data = make_data(0, 1, "reply");
  data.payload = "Reply";
  inject_segment(0, data);
  EXPECT_EQ(read_text(), "");
  EXPECT_EQ(stream_->get_failure(), StreamFailure::kChecksumFailure);
}

// RFC 8684 section 3.7: a peer that has fallen back takes every subflow byte as the next one.
TEST_F(FallbackScriptTest, RepeatsDataOnTheFirstSubflowOnlyAfterALaterDataAck) {
  establish_opener();
  confirm_opener();
  write_text("second");
  write_text("third");
  advance_time(30ms);
  inject_segment(0, {});
  inject_segment(0, {.ack = 12, .options = make_data_ack(11)});  // Reordered.
  advance_time(500ms);
  EXPECT_EQ(get_count(Counter::kReinjectedBytes), 0U);
  inject_segment(0, {.options = make_data_ack(11)});
  advance_time(50ms);
  EXPECT_EQ(get_count(Counter::kReinjectedBytes), 5U);
}

// RFC 8684 section 3.7.
TEST_F(FallbackScriptTest, AFinWithoutOptionsEndsAnUnconfirmedStream) {
  establish_opener();
  inject_segment(0, {.flags = kFin | kAck});
  EXPECT_TRUE(stream_->has_peer_finished());
  EXPECT_EQ(stream_->get_state(), StreamState::kEstablished);
}

TEST_F(FallbackScriptTest, AFinBeforeAnyJoinIsNeitherTheEndNorAnsweredWithAFin) {
  establish_opener();
  confirm_opener();
  inject_segment(0, {.flags = kFin | kAck});
  EXPECT_FALSE(stream_->has_peer_finished());
  EXPECT_EQ(take_output(0).at(0).flags, kRst | kAck);
}

}  // namespace
}  // namespace haul::mptcp
