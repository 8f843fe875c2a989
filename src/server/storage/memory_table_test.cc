#include "server/storage/memory_table.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace haul::storage {
namespace {

// Keys share prefixes around the length that the tree holds, and have zero and high bytes.
std::string draw_key(RandomSource& random) {
  std::string key(random.draw_below(20), '\0');
  if (!key.empty()) key[random.draw_below(key.size())] = random.draw_bool(0.5) ? 'a' : '\xff';
  return key;
}

TEST(MemoryTableTest, AgreesWithAnOrderedMap) {
  SeededRandom random(1);
  MemoryTable table;
  std::map<std::string, std::uint64_t> sequences;
  for (std::uint64_t sequence = 1; sequence <= 1000; ++sequence) {
    const std::string key = draw_key(random);
    ASSERT_EQ(table.find_value(key) != nullptr, sequences.contains(key));
    table.put_entry({key, {sequence}});
    sequences[key] = sequence;

    const KeyRange range{draw_key(random), draw_key(random), random.draw_below(sequence)};
    std::vector<std::pair<std::string, std::uint64_t>> expected, actual;
    for (const auto& [other_key, other_sequence] : sequences) {
      if (other_key >= range.begin && !range.is_past_end(other_key) &&
          other_sequence > range.changed_after && expected.size() < 30) {
        expected.emplace_back(other_key, other_sequence);
      }
    }
    for (const IndexEntry& entry : table.list_entries(range, 30))
      actual.emplace_back(entry.key, entry.value.sequence);
    ASSERT_EQ(actual, expected);
  }
}

}  // namespace
}  // namespace haul::storage
