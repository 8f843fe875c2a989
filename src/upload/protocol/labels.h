// The KEY=VALUE pairs of a version or a truck.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/error.h"

namespace haul::upload {

inline constexpr std::size_t kMaxLabelCount = 16;
inline constexpr std::size_t kMaxLabelKeySize = 63;
inline constexpr std::size_t kMaxLabelValueSize = 256;
// Of all keys and encoded values. S3 allows 2 KB of metadata.
inline constexpr std::size_t kMaxLabelsSize = 1500;

struct Label {
  std::string key;    // ASCII letters, digits, "_", "-" and ".".
  std::string value;  // Printable UTF-8.

  HAUL_FIELDS(key, value)
  auto operator<=>(const Label&) const = default;
};

// Ordered by key. No two keys differ only in letter case, which HTTP headers do not keep.
using Labels = std::vector<Label>;

// Both fail with kInvalidArgument. Each text is "KEY=VALUE".
Expected<Labels> parse_labels(const std::vector<std::string>& texts);
Expected<> validate_labels(const Labels& labels);

// True if `labels` has each label of `selector`. An absent label has the empty value.
bool matches_selector(const Labels& labels, const Labels& selector);
// "KEY=VALUE,KEY=VALUE", for people.
std::string format_labels(const Labels& labels);
// Percent-encodes "%" and the bytes that are not visible ASCII, for an HTTP header.
std::string encode_label_value(std::string_view value);

}  // namespace haul::upload
