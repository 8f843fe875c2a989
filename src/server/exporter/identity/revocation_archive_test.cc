#include "server/exporter/identity/revocation_archive.h"

#include "server/exporter/testing/exporter_fixture.h"

namespace haul::exporter {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

// A list supersedes the shorter ones, and "foreign" has another authority.
class RevocationArchiveTest : public ExporterFixture {
 protected:
  RevocationArchiveTest() { is_single_server_ = true; }

  RevocationStore& connect_store(const std::string& own_list) {
    list_ = own_list;
    RevocationStore& store = *exporter_->get_revocation_store();
    store.set_hooks(
        {[this] { return list_.empty() ? std::vector<std::string>() : std::vector{list_}; },
         [this](const std::string& list) {
           if (list != "foreign" && list.size() > list_.size()) list_ = list;
           return list != "foreign";
         }});
    return store;
  }

  std::string add_object(const std::string& list, const std::string& content) {
    std::string key = std::string(kRevocationDirectory) + to_hex(compute_sha256(to_bytes(list)));
    bucket_.replace_object(key, {content.begin(), content.end()});
    return key;
  }

  [[nodiscard]] std::vector<std::string> list_archived_lists() const {
    std::vector<std::string> lists;
    for (const auto& [key, object] : bucket_.objects) {
      if (key.starts_with(kRevocationDirectory))
        lists.emplace_back(to_string_view(object.content.view));
    }
    return lists;
  }

  std::string list_;
};

TEST_F(RevocationArchiveTest, NewDiskWaitsForTheListsDuringAnOutage) {
  connect_store("a");
  run_for(1min);
  replace_disk();
  fail_requests(std::string(kRevocationDirectory));
  const RevocationStore& store = connect_store("");
  run_for(1min);
  EXPECT_TRUE(store.is_first_read_pending());
  select_fault_ = nullptr;
  run_for(1min);
  EXPECT_FALSE(store.is_first_read_pending());
  EXPECT_EQ(list_, "a");
}

TEST_F(RevocationArchiveTest, ListIsDeletedOnlyOnceItsSuccessorIsStored) {
  add_object("foreign", "foreign");
  RevocationStore& store = connect_store("a");
  run_for(1min);
  select_fault_ = [](RequestKind kind, const std::string&) {
    return kind == RequestKind::kPut ? make_fault(ErrorCause::kUnavailable) : RequestFault();
  };
  list_ = "ab";
  store.request_pass();
  run_for(5min);
  EXPECT_THAT(list_archived_lists(), UnorderedElementsAre("a", "foreign"));
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("revocation lists"));
  select_fault_ = nullptr;
  run_for(1min);
  EXPECT_THAT(list_archived_lists(), UnorderedElementsAre("ab", "foreign"));
  EXPECT_EQ(exporter_->get_statistics().export_failure, "");
}

TEST_F(RevocationArchiveTest, DamagedListIsNamedAndKeepsANewDiskWaiting) {
  const std::string key = add_object("ab", "xx");
  replace_disk();
  const RevocationStore& store = connect_store("");
  run_for(1min);
  EXPECT_TRUE(store.is_first_read_pending());
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr(key));
  bucket_.objects.erase(key);
  run_for(1min);
  EXPECT_FALSE(store.is_first_read_pending());
  EXPECT_THAT(list_archived_lists(), ElementsAre());
}

}  // namespace
}  // namespace haul::exporter
