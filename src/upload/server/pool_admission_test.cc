// Time slices for a truck that does not know the Admission message.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "upload/server/deferred_opens.h"
#include "upload/server/pool_table.h"

namespace haul::upload {
namespace {

class PoolAdmissionTest : public testing::Test {
 protected:
  PoolAdmissionTest() {
    for (const SessionId id : {1, 2}) {
      pools_.handle_input({id, SessionStart{fmt::format("truck-{}", id), id, 1}});
      open_upload(id, 1);
    }
    pools_.handle_reply({requests_.at(0).writer_id, ingest::OpenedReply{}});
    run_for(100ms);
  }

  void open_upload(SessionId id, Handle handle) {
    pools_.handle_input(
        {id, Open{.handle = handle, .name = "file", .upload_id = {1}, .ordinal = {1}}});
    pools_.process(now_);
  }
  void send_byte(SessionId id, std::uint64_t offset) {
    pools_.handle_input({id, Payload{1, offset, SharedBytes::take(Buffer(1))}});
    pools_.process(now_);
  }
  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 50ms)
      pools_.process(now_);
  }

  template <typename Body>
  [[nodiscard]] std::size_t count_requests() const {
    return std::ranges::count_if(
        requests_, [](const auto& request) { return std::holds_alternative<Body>(request.body); });
  }
  template <typename Body>
  [[nodiscard]] std::vector<Body> find_messages(SessionId id) {
    std::vector<Body> bodies;
    FrameReader<ServerMessage> reader;
    for (Bytes input = frames_[id]; !input.empty();) {
      const ServerMessage message = reader.read_message(input).value().value();
      if (const auto* body = std::get_if<Body>(&message)) bodies.push_back(*body);
    }
    return bodies;
  }
  [[nodiscard]] bool is_told_to_reopen(SessionId id) {
    return std::ranges::any_of(find_messages<UploadReply>(id), [](const UploadReply& reply) {
      return std::holds_alternative<Failed>(reply) && std::get<Failed>(reply).should_reopen;
    });
  }

  TimePoint now_{1h};
  SeededRandom random_{1};
  std::vector<ingest::IngestRequest> requests_;
  std::map<SessionId, Buffer> frames_;
  PoolTable pools_{
      {.max_admitted_pool_count = 1},
      random_,
      [this](ingest::IngestRequest request) { requests_.push_back(std::move(request)); },
      [this](const SessionOutput& output) {
        Buffer& frames = frames_[output.session_id];
        frames.insert(frames.end(), output.frames.begin(), output.frames.end());
      }};
};

TEST_F(PoolAdmissionTest, ADeferredOpenHasNoAnswerAndItsBytesAreRejected) {
  send_byte(2, 0);
  EXPECT_EQ(count_requests<ingest::OpenRequest>(), 1U);
  EXPECT_EQ(count_requests<ingest::AppendRequest>(), 0U);
  EXPECT_EQ(find_messages<Rejected>(2).size(), 1U);
  EXPECT_TRUE(find_messages<UploadReply>(2).empty());
  EXPECT_TRUE(find_messages<Admission>(2).empty());
}

TEST_F(PoolAdmissionTest, ASliceEndsWithARequestToReopenAndTheBytesInFlightAreStored) {
  std::uint64_t offset = 0;
  for (; offset < 200 && !is_told_to_reopen(1); run_for(100ms)) send_byte(1, offset++);
  ASSERT_TRUE(is_told_to_reopen(1));
  EXPECT_EQ(count_requests<ingest::OpenRequest>(), 2U);
  send_byte(1, offset++);
  EXPECT_EQ(count_requests<ingest::AppendRequest>(), offset);
}

TEST_F(PoolAdmissionTest, AClosedHandleIsNotOpenedLater) {
  pools_.handle_input({2, Close{1}});
  pools_.handle_input({1, Close{1}});
  run_for(5s);
  open_upload(2, 1);
  EXPECT_EQ(count_requests<ingest::OpenRequest>(), 1U);
}

TEST_F(PoolAdmissionTest, OpensBeyondTheLimitAreToldToReopen) {
  for (Handle handle = 2; handle <= DeferredOpens::kMaxMessageCount; ++handle)
    open_upload(2, handle);
  EXPECT_FALSE(is_told_to_reopen(2));
  open_upload(2, DeferredOpens::kMaxMessageCount + 1);
  EXPECT_TRUE(is_told_to_reopen(2));
}

}  // namespace
}  // namespace haul::upload
