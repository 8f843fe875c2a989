#include "server/fleet/document_table.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "base/random.h"
#include "server/fleet/document_files.h"

namespace haul::fleet {
namespace {

DocumentPtr make_document(std::string key, std::uint64_t version, Buffer content = {}) {
  return std::make_shared<Document>(Document{std::move(key), version, std::move(content)});
}

TEST(DocumentTableTest, ConcurrentWritesOfOneVersionConvergeInEitherOrder) {
  DocumentTable first;
  DocumentTable second;
  for (const std::uint8_t value : {1, 2})
    ASSERT_TRUE(first.merge_document(make_document("a", 1, {value})));
  EXPECT_NE(first.compute_digest(), second.compute_digest());
  for (const std::uint8_t value : {2, 1})
    ASSERT_TRUE(second.merge_document(make_document("a", 1, {value})));
  EXPECT_EQ(*first.find_document("a"), *second.find_document("a"));
  EXPECT_EQ(first.compute_digest(), second.compute_digest());
}

TEST(DocumentTableTest, AFullTableRefusesNewKeysAndAcceptsReplacements) {
  DocumentTable table(make_document("a", 1)->get_size());
  ASSERT_TRUE(table.merge_document(make_document("a", 1)));
  EXPECT_FALSE(table.merge_document(make_document("b", 1)));
  EXPECT_EQ(table.merge_document(make_document("a", 2)), true);
  EXPECT_FALSE(
      DocumentTable().merge_document(make_document("a", 1, Buffer(kMaxDocumentContentSize + 1))));
}

TEST(DocumentFilesTest, ADamagedFileLosesOnlyItsBucket) {
  const std::filesystem::path directory =
      fmt::format("{}documents-{}", testing::TempDir(), SecureRandom().draw_u64());
  BucketSnapshots buckets;
  for (const char* key : {"a", "b"})
    buckets[DocumentTable::compute_bucket_index(key)] = {make_document(key, 3, {7})};
  ASSERT_TRUE(save_document_files(directory, buckets));
  ASSERT_TRUE(write_file_atomically(
      directory / fmt::format("{:02x}", DocumentTable::compute_bucket_index("a")), "short"));
  DocumentTable table;
  const std::vector<Error> errors = load_document_files(directory, table);
  std::filesystem::remove_all(directory);
  ASSERT_EQ(errors.size(), 1U);
  EXPECT_EQ(errors[0].cause, ErrorCause::kDamaged);
  ASSERT_EQ(table.list_documents("").size(), 1U);
  EXPECT_EQ(*table.find_document("b"), *make_document("b", 3, {7}));
}

}  // namespace
}  // namespace haul::fleet
