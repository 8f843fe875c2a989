// When a truck learns a new OpenCredit.
#include <gtest/gtest.h>

#include "upload/server/pool_table.h"

namespace haul::upload {
namespace {

class OpenCreditUpdateTest : public testing::Test {
 protected:
  // The share falls to 16 meanwhile, and the first truck then sends a byte.
  OpenCreditUpdateTest() {
    for (SessionId id = 1; id <= 256; ++id) {
      pools_.handle_input({id, SessionStart{fmt::format("truck-{}", id), id, 1}});
      open_upload(id, 1);
    }
    credits_.clear();
    pools_.handle_input({1, Payload{1, 0, SharedBytes::take(Buffer(1))}});
    pools_.process(now_);
  }

  void open_upload(SessionId id, Handle handle) {
    pools_.handle_input(
        {id, Open{.handle = handle, .name = "file", .upload_id = {1}, .ordinal = {1}}});
    pools_.process(now_);
  }

  void record_credits(const SessionOutput& output) {
    FrameReader<ServerMessage> reader;
    for (Bytes input = output.frames; output.session_id == 1 && !input.empty();) {
      const ServerMessage message = reader.read_message(input).value().value();
      if (const auto* credit = std::get_if<OpenCredit>(&message))
        credits_.push_back(credit->handle_count);
    }
  }

  const TimePoint now_{1h};
  SeededRandom random_{1};
  std::vector<ingest::WriterId> writer_ids_;
  std::vector<std::uint32_t> credits_;
  PoolTable pools_{
      {.open_credit_budget = 4096},
      random_,
      [this](const ingest::IngestRequest& request) { writer_ids_.push_back(request.writer_id); },
      std::bind_front(&OpenCreditUpdateTest::record_credits, this)};
};

TEST_F(OpenCreditUpdateTest, UnusedCreditWaitsForTheNextReply) {
  EXPECT_TRUE(credits_.empty());
  pools_.handle_reply({writer_ids_.at(0), ingest::OpenedReply{}});
  pools_.process(now_);
  EXPECT_EQ(credits_, std::vector<std::uint32_t>{16});
}

TEST_F(OpenCreditUpdateTest, BindingCreditIsSentAtOnce) {
  for (Handle handle = 2; handle < 16; ++handle) open_upload(1, handle);
  EXPECT_TRUE(credits_.empty());
  open_upload(1, 16);
  EXPECT_EQ(credits_, std::vector<std::uint32_t>{16});
}

}  // namespace
}  // namespace haul::upload
