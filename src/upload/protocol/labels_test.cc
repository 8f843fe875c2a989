#include "upload/protocol/labels.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace haul::upload {
namespace {

using Texts = std::vector<std::string>;

TEST(LabelsTest, ParsesAndOrdersPairs) {
  EXPECT_EQ(parse_labels({"trip=T-991", "note=a=b, \"Köln\" <\\>"}),
            (Labels{{"note", "a=b, \"Köln\" <\\>"}, {"trip", "T-991"}}));
}

TEST(LabelsTest, RefusesInvalidAndExcessiveLabels) {
  Texts many_labels;
  Texts long_labels;
  for (std::size_t index = 0; index <= kMaxLabelCount; ++index) {
    many_labels.push_back(fmt::format("key{}=value", index));
    if (index < 2) long_labels.push_back(fmt::format("key{}={:256}", index, ""));
  }
  for (const Texts& texts :
       {Texts{"trip"}, Texts{"=a"}, Texts{"a b=c"}, Texts{"a=\n"}, Texts{"a=\xff"},
        Texts{"a=1", "A=2"}, Texts{fmt::format("{:k<64}=a", "")},
        Texts{fmt::format("a={:v<257}", "")}, many_labels, long_labels}) {
    EXPECT_FALSE(parse_labels(texts)) << texts.front();
  }
}

TEST(LabelsTest, SelectorNeedsEveryLabel) {
  const Labels labels{{"depot", "leeds"}, {"model", "x"}};
  EXPECT_TRUE(matches_selector(labels, {}));
  EXPECT_TRUE(matches_selector(labels, {{"depot", "leeds"}, {"other", ""}}));
  EXPECT_FALSE(matches_selector(labels, {{"depot", "leeds"}, {"model", "y"}}));
}

TEST(LabelsTest, EncodesAValueForAHeader) {
  EXPECT_EQ(encode_label_value("5% ö/a"), "5%25%20%C3%B6/a");
}

}  // namespace
}  // namespace haul::upload
