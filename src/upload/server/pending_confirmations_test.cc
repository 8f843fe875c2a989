#include "upload/server/pending_confirmations.h"

#include <gtest/gtest.h>

namespace haul::upload {
namespace {

storage::UploadIdentity make_identity(std::uint64_t size) { return {"truck", "name", size}; }

std::optional<std::uint64_t> take_sequence(PendingConfirmations& confirmations,
                                           std::uint64_t size) {
  const auto confirmation = confirmations.take_confirmation(make_identity(size));
  return confirmation ? std::optional(confirmation->completion_sequence) : std::nullopt;
}

TEST(PendingConfirmationsTest, ReturnsEachSequenceOnceAndOnlyForItsUpload) {
  PendingConfirmations confirmations;
  confirmations.add_confirmation(1, {make_identity(1), 7});
  confirmations.add_confirmation(2, {make_identity(2), 8});
  EXPECT_EQ(take_sequence(confirmations, 3), std::nullopt);
  EXPECT_EQ(take_sequence(confirmations, 2), 8U);
  EXPECT_EQ(take_sequence(confirmations, 2), std::nullopt);
  EXPECT_EQ(take_sequence(confirmations, 1), 7U);
}

TEST(PendingConfirmationsTest, DropsClosedExpiredAndExcessEntries) {
  PendingConfirmations confirmations;
  for (Handle handle = 0; handle <= kMaxOpenUploadCount; ++handle) {
    confirmations.add_confirmation(handle, {make_identity(handle), 7});
  }
  EXPECT_EQ(take_sequence(confirmations, 0), std::nullopt);
  confirmations.remove_handle(1);
  EXPECT_EQ(take_sequence(confirmations, 1), std::nullopt);
  confirmations.expire_entries(TimePoint(100s));
  confirmations.expire_entries(TimePoint(129s));
  EXPECT_EQ(take_sequence(confirmations, 2), 7U);
  confirmations.expire_entries(TimePoint(130s));
  EXPECT_EQ(take_sequence(confirmations, 3), std::nullopt);
}

}  // namespace
}  // namespace haul::upload
