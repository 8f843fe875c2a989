#include "server/exporter/testing/exporter_fixture.h"

namespace haul::exporter {
namespace {

class VerifiedReaderTest : public ExporterFixture {
 protected:
  void export_large_file(std::size_t size, std::size_t part_bytes = 5 * kMebibyte + 1) {
    config_.part_bytes = part_bytes;
    restart_server();
    file_ = export_file(make_test_file(std::to_string(size), size));
    ASSERT_TRUE(has_object(file_));
    data_request_counts_.clear();
  }

  // False if the read fails.
  bool verify_range(std::uint64_t offset) {
    const auto bytes = harness_->wait_for_result<SharedBytes>(
        std::bind_front(&Exporter::read_object, exporter_.get(), file_.key,
                        get_record(file_).state.exports.at(0), offset, /*is_seal_compared=*/false));
    EXPECT_TRUE(!bytes ||
                std::ranges::equal(bytes->view, file_.content.view.subspan(offset, bytes->size())));
    return bytes.has_value();
  }

  std::string get_list_key() {
    return *find_hash_list_key(make_content_key(file_), file_.seal.size);
  }

  TestFile file_ = make_test_file("empty", 0);
};

TEST_F(VerifiedReaderTest, ReadsOnlyTheBlockOfARange) {
  for (const auto& [size, part_bytes] : {std::pair(20 * kMebibyte, 5 * kMebibyte + 1),
                                         std::pair(16 * kMebibyte + 1, 32 * kMebibyte)}) {
    export_large_file(size, part_bytes);
    EXPECT_TRUE(verify_range(size - 1));
    EXPECT_TRUE(verify_range(4 * kMebibyte));
    EXPECT_TRUE(verify_range(0));
    EXPECT_EQ(data_request_counts_[RequestKind::kGet], 3U);
  }
}

TEST_F(VerifiedReaderTest, ReturnsNoAlteredRangeUnderAnUnchangedTag) {
  export_large_file(17 * kMebibyte);
  bucket_.objects.at(make_content_key(file_)).content = SharedBytes::take(Buffer(file_.seal.size));
  EXPECT_FALSE(verify_range(5 * kMebibyte));
  EXPECT_EQ(get_record(file_).state.exports.at(0).status, storage::ObjectStatus::kLost);
}

TEST_F(VerifiedReaderTest, ReadsAnObjectWhoseListIsDamagedOrMissing) {
  export_large_file(17 * kMebibyte);
  const Bytes list = bucket_.objects.at(get_list_key()).content.view;
  Buffer damaged_list(list.begin(), list.end());
  damaged_list.at(0) ^= 1;
  bucket_.replace_object(get_list_key(), damaged_list);
  EXPECT_TRUE(verify_range(5 * kMebibyte));
  bucket_.objects.erase(get_list_key());
  restart_server();
  EXPECT_TRUE(verify_range(file_.seal.size - 1));
}

TEST_F(VerifiedReaderTest, StoresAMissingListAfterTheFirstRead) {
  export_large_file(20 * kMebibyte);
  bucket_.objects.erase(get_list_key());
  EXPECT_TRUE(verify_range(0));
  run_for(1s);
  restart_server();
  run_for(1s);
  data_request_counts_.clear();
  EXPECT_TRUE(verify_range(file_.seal.size - 1));
  EXPECT_EQ(data_request_counts_[RequestKind::kGet], 1U);
}

TEST_F(VerifiedReaderTest, ARemovalDeletesTheList) {
  export_large_file(17 * kMebibyte);
  ASSERT_TRUE(bucket_.objects.contains(get_list_key()));
  ASSERT_TRUE(remove_file(file_));
  EXPECT_FALSE(bucket_.objects.contains(get_list_key()));
}

}  // namespace
}  // namespace haul::exporter
