#include "base/utf8_glob.h"

#include <fnmatch.h>
#include <uninorm.h>
#include <unistr.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace haul {
namespace {

// Each takes one byte value above ASCII, and so does each interval around them.
constexpr std::size_t kMaxAlphabetSize = 63;
constexpr int kFirstNonAsciiByte = 0x80;

bool is_ascii_byte(char byte) { return static_cast<unsigned char>(byte) < kFirstNonAsciiByte; }

// The order of the sequences is that of their code points.
std::vector<std::string_view> split_characters(std::string_view text) {
  const auto count_high_bits = [](char byte) {
    return static_cast<std::size_t>(std::countl_one(static_cast<unsigned char>(byte)));
  };
  std::vector<std::string_view> characters;
  while (!text.empty()) {
    const std::size_t size = count_high_bits(text.front());
    const bool is_sequence = size >= 2 && size <= std::min<std::size_t>(4, text.size()) &&
                             std::ranges::all_of(text.substr(1, size - 1), [&](char byte) {
                               return count_high_bits(byte) == 1;
                             });
    characters.push_back(text.substr(0, is_sequence ? size : 1));
    text.remove_prefix(characters.back().size());
  }
  return characters;
}

// One byte for each character, which compares with those of `alphabet` as the character does.
std::string encode_by_rank(std::string_view text, const std::set<std::string_view>& alphabet) {
  std::string bytes;
  for (const std::string_view character : split_characters(text)) {
    if (is_ascii_byte(character.front())) {
      bytes += character;
      continue;
    }
    const auto rank = std::distance(alphabet.begin(), alphabet.lower_bound(character));
    bytes +=
        static_cast<char>(kFirstNonAsciiByte + 2 * rank + (alphabet.contains(character) ? 1 : 0));
  }
  return bytes;
}

}  // namespace

std::string compose_accents(std::string_view text) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(text.data());
  if (!has_non_ascii_byte(text) || ::u8_check(bytes, text.size()) != nullptr)
    return std::string(text);
  std::size_t size = 0;
  const std::unique_ptr<std::uint8_t, decltype(&std::free)> result(
      ::u8_normalize(UNINORM_NFC, bytes, text.size(), nullptr, &size), &std::free);
  return std::string(result ? std::string_view(reinterpret_cast<char*>(result.get()), size) : text);
}

bool has_non_ascii_byte(std::string_view text) { return !std::ranges::all_of(text, is_ascii_byte); }

bool matches_utf8_glob(const char* glob, const char* text) {
  if (std::strpbrk(glob, "?[") != nullptr && has_non_ascii_byte(text)) {
    std::set<std::string_view> alphabet;
    for (const std::string_view character : split_characters(glob)) {
      if (!is_ascii_byte(character.front())) alphabet.insert(character);
    }
    if (alphabet.size() <= kMaxAlphabetSize) {
      return ::fnmatch(encode_by_rank(glob, alphabet).c_str(),
                       encode_by_rank(text, alphabet).c_str(), 0) == 0;
    }
  }
  return ::fnmatch(glob, text, 0) == 0;
}

}  // namespace haul
