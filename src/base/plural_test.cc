#include "base/plural.h"

#include <gtest/gtest.h>

namespace haul {
namespace {

TEST(PluralTest, OnlyACountOfOneIsSingular) {
  EXPECT_EQ(format_noun_count(0, "file"), "0 files");
  EXPECT_EQ(format_noun_count(1, "file"), "1 file");
  EXPECT_EQ(format_noun_count(2, "file"), "2 files");
}

}  // namespace
}  // namespace haul
