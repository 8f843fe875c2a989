#include "server/api/http_message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

namespace haul::server {
namespace {

std::optional<std::uint64_t> parse_number(std::string_view text, int base = 10) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

Expected<std::string> decode_component(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index] == '+' ? ' ' : text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    const auto byte = parse_number(digits, 16);
    if (digits.size() != 2 || !byte) {
      return make_error(ErrorCause::kInvalidArgument,
                        "{:?} in the query has a % without two hexadecimal digits", text);
    }
    decoded += static_cast<char>(*byte);
    index += 2;
  }
  return decoded;
}

}  // namespace

HttpResponse make_text_response(unsigned status, std::string text) {
  const auto owner = std::make_shared<const std::string>(std::move(text));
  return {.status = status, .body = {owner, to_bytes(*owner)}};
}

Expected<QueryParameters> parse_query(std::string_view query) {
  QueryParameters parameters;
  const std::vector<std::string> pairs = absl::StrSplit(std::string(query), '&', absl::SkipEmpty());
  for (const std::string_view pair : pairs) {
    const std::size_t name_size = std::min(pair.find('='), pair.size());
    auto name = decode_component(pair.substr(0, name_size));
    HAUL_TRY(name);
    auto value = decode_component(pair.substr(std::min(name_size + 1, pair.size())));
    HAUL_TRY(value);
    parameters.emplace(std::move(*name), std::move(*value));
  }
  return parameters;
}

std::string encode_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool is_unreserved =
        absl::ascii_isalnum(byte) || byte == '-' || byte == '.' || byte == '_';
    encoded += is_unreserved ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

std::string format_query(const QueryParameters& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters) {
    if (!query.empty()) query += '&';
    query += encode_component(name) + '=' + encode_component(value);
  }
  return query;
}

std::optional<ByteRange> parse_range_header(std::string_view header, std::uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  if (absl::AsciiStrToLower(std::string(header.substr(0, kUnit.size()))) != kUnit) {
    return std::nullopt;
  }
  header.remove_prefix(kUnit.size());
  const std::size_t dash_index = header.find('-');
  if (dash_index == std::string_view::npos) return std::nullopt;
  const auto first = parse_number(header.substr(0, dash_index));
  const auto last = parse_number(header.substr(dash_index + 1));
  if (dash_index == 0 && last) return ByteRange{size - std::min(*last, size), size};
  if (!first || (last ? *last < *first : dash_index + 1 < header.size())) return std::nullopt;
  return ByteRange{std::min(*first, size), last && *last < size ? *last + 1 : size};
}

}  // namespace haul::server
