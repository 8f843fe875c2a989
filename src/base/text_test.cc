#include "base/text.h"

#include <gtest/gtest.h>

namespace haul {
namespace {

TEST(TextTest, FormatsByteCounts) {
  EXPECT_EQ(format_byte_count(999), "999 B");
  EXPECT_EQ(format_byte_count(999'999), "1.0 MB");
}

TEST(TextTest, EscapesWhatCouldDriveATerminal) {
  EXPECT_EQ(escape_unprintable("a\n\x1b[2Jé"), "a\\n\\x1b[2Jé");
  EXPECT_EQ(escape_unprintable("\u009b2J"), "\\x9b2J");
  EXPECT_EQ(escape_unprintable("latin-\xe9 text"), "latin-\\xe9 text");
}

}  // namespace
}  // namespace haul
