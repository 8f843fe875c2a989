#include "upload/protocol/labels.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"

namespace haul::upload {
namespace {

Expected<> validate_label(const Label& label) {
  const auto is_key_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-' ||
           character == '.';
  };
  if (label.key.empty() || label.key.size() > kMaxLabelKeySize ||
      !std::ranges::all_of(label.key, is_key_character)) {
    return make_error(ErrorCause::kInvalidArgument,
                      R"(the label key {:?} must have 1 to {} letters, digits, "_", "-" or ".")",
                      label.key.substr(0, 2 * kMaxLabelKeySize), kMaxLabelKeySize);
  }
  if (label.value.size() > kMaxLabelValueSize || escape_unprintable(label.value) != label.value) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the value of the label {:?} must be printable UTF-8 of at most {} bytes",
                      label.key, kMaxLabelValueSize);
  }
  return {};
}

}  // namespace

Expected<Labels> parse_labels(const std::vector<std::string>& texts) {
  Labels labels;
  for (const std::string& text : texts) {
    const std::size_t index = text.find('=');
    if (index == std::string::npos) {
      return make_error(ErrorCause::kInvalidArgument, "the label {:?} must have the form KEY=VALUE",
                        text.substr(0, 2 * kMaxLabelKeySize));
    }
    labels.push_back({text.substr(0, index), text.substr(index + 1)});
  }
  std::ranges::sort(labels);
  HAUL_TRY(validate_labels(labels));
  return labels;
}

Expected<> validate_labels(const Labels& labels) {
  if (labels.size() > kMaxLabelCount) {
    return make_error(ErrorCause::kInvalidArgument, "{} labels exceed the limit of {}",
                      labels.size(), kMaxLabelCount);
  }
  if (!std::ranges::is_sorted(labels))
    return make_error(ErrorCause::kInvalidArgument, "the labels are not ordered by key");
  std::set<std::string> keys;
  std::size_t size = 0;
  for (const Label& label : labels) {
    HAUL_TRY(validate_label(label));
    if (!keys.insert(absl::AsciiStrToLower(label.key)).second)
      return make_error(ErrorCause::kInvalidArgument, "the label key {:?} is repeated", label.key);
    size += label.key.size() + encode_label_value(label.value).size();
  }
  if (size <= kMaxLabelsSize) return {};
  return make_error(ErrorCause::kInvalidArgument,
                    "the percent-encoded labels have {} bytes; the limit is {}", size,
                    kMaxLabelsSize);
}

bool matches_selector(const Labels& labels, const Labels& selector) {
  return std::ranges::all_of(selector, [&](const Label& expected) {
    const auto label = std::ranges::find(labels, expected.key, &Label::key);
    return label == labels.end() ? expected.value.empty() : label->value == expected.value;
  });
}

std::string format_labels(const Labels& labels) {
  std::string text;
  for (const auto& [key, value] : labels)
    text += fmt::format("{}{}={}", text.empty() ? "" : ",", key, value);
  return text;
}

std::string encode_label_value(std::string_view value) {
  std::string text;
  for (const char byte : value) {
    if (absl::ascii_isgraph(byte) && byte != '%') {
      text += byte;
    } else {
      text += fmt::format("%{:02X}", static_cast<std::uint8_t>(byte));
    }
  }
  return text;
}

}  // namespace haul::upload
