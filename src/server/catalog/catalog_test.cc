#include "server/catalog/catalog.h"

#include <gtest/gtest.h>

#include "server/storage/format1_state.h"

namespace haul::catalog {
namespace {

CatalogEntry make_migrated_entry(std::uint8_t content, std::uint64_t completion_sequence) {
  const storage::format1::UploadIdentity identity{"truck", "name", 100, {content}};
  const storage::UploadState state = storage::format1::migrate_state(
      identity, {.generation = 1, .known_size = 30, .completion_sequence = completion_sequence});
  return make_catalog_entry(storage::format1::migrate_key(identity), state, 30);
}

TEST(SelectVersionTest, DoesNotGuessWhetherAMigratedPrefixIsTheNewestVersion) {
  const CatalogEntry complete = make_migrated_entry(1, 7);
  const CatalogEntry prefix = make_migrated_entry(2, 0);
  VersionQuery query{.filter = {"truck", "name"}};
  EXPECT_EQ(select_version(query, {complete, prefix}), complete);
  query.allow_partial = true;
  EXPECT_FALSE(select_version(query, {complete, prefix}));
  EXPECT_FALSE(select_version(query, {make_migrated_entry(3, 0), prefix}));
  EXPECT_EQ(select_version(query, {prefix}), prefix);

  const CatalogEntry newer = make_catalog_entry(
      {"truck", "name", {1}}, {.latest_attempt = {upload::Ordinal::create(1, 1).value()}}, 30);
  EXPECT_EQ(select_version(query, {complete, prefix, newer}), newer);
  query.filter.sha256 = prefix.sha256;
  EXPECT_EQ(select_version(query, {complete, prefix}), prefix);
}

}  // namespace
}  // namespace haul::catalog
