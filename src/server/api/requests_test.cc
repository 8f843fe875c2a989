#include "server/api/requests.h"

#include <gmock/gmock.h>

#include "server/api/responses.h"

namespace haul::admin {
namespace {

using server::ByteRange;
using server::parse_query;
using server::parse_range_header;

TEST(RequestsTest, AQueryCarriesEveryByte) {
  std::string name;
  for (int byte = 0; byte < 256; ++byte) name += static_cast<char>(byte);
  const QueryParameters parameters{{"name", name}, {"truck", ""}};
  EXPECT_EQ(parse_query(server::format_query(parameters)), parameters);
  EXPECT_EQ(parse_query("a=b+c%2b&&d"), (QueryParameters{{"a", "b c+"}, {"d", ""}}));
  for (const char* query : {"a=%", "a=%1", "a=%zz", "a=%-1"})
    EXPECT_FALSE(parse_query(query)) << query;
}

TEST(ResponsesTest, EntryOfOneDiskReportsNoProgress) {
  const catalog::CatalogEntry entry{.size = 9,
                                    .committed_offset = 9,
                                    .completion_sequence = 1,
                                    .completion_unix_seconds = 1,
                                    .is_replicated = false};
  const SharedBytes body = make_json_response(entry).body;
  const std::string text(body.view.begin(), body.view.end());
  for (const char* field :
       {"size", "committed_offset", "complete", "completion_sequence", "completion_time"}) {
    EXPECT_THAT(text, testing::HasSubstr(fmt::format("\"{}\":null", field)));
  }
}

TEST(RequestsTest, NamesTheInvalidParameter) {
  for (const auto& [query, expected] :
       {std::pair("truck=t", "\"name\": it is required"),
        {"truck=t&name=n&name=m", "\"name\": it is repeated"},
        {"truck=t&name=n&keep-exported=1", "\"keep-exported\": it is unknown"},
        {"truck=t&name=n&upload_id=12", "32 hexadecimal digits"},
        {"truck=t&name=n&sha256=", "\"sha256\""},
        {"truck=t&name=n", "needs the parameter sha256 or upload_id"}}) {
    const auto result = parse_remove_query(parse_query(query).value());
    ASSERT_FALSE(result) << query;
    EXPECT_THAT(result.error().message, testing::HasSubstr(expected));
  }
}

TEST(RequestsTest, AppliesRangeHeaders) {
  EXPECT_EQ(parse_range_header("bytes=2-4", 10), (ByteRange{2, 5}));
  EXPECT_EQ(parse_range_header("Bytes=2-", 10), (ByteRange{2, 10}));
  EXPECT_EQ(parse_range_header("bytes=2-18446744073709551615", 10), (ByteRange{2, 10}));
  EXPECT_EQ(parse_range_header("bytes=-3", 10), (ByteRange{7, 10}));
  EXPECT_EQ(parse_range_header("bytes=-30", 10), (ByteRange{0, 10}));
  for (const char* header : {"bytes=10-", "bytes=20-30", "bytes=-0"}) {
    EXPECT_EQ(parse_range_header(header, 10), (ByteRange{10, 10})) << header;
  }
  for (const char* header : {"", "bytes=", "bytes=-", "bytes=4-2", "bytes=0-1,3-4", "lines=1-2"}) {
    EXPECT_FALSE(parse_range_header(header, 10)) << header;
  }
}

TEST(RequestsTest, AcceptsOnlyUnambiguousTimes) {
  for (const char* text : {"2027-01-08", "2027-01-08T00:00:00Z", "2027-01-08 01:00:00+01:00",
                           "2027-01-07T19:00-05:00", " 2027-01-08t00:00:00.000z ", "1799366400"}) {
    EXPECT_EQ(parse_time(text), absl::FromUnixSeconds(1'799'366'400)) << text;
  }
  for (const char* text : {"", "2027-01-08T00:00:00", "20270108", "2027-02-30", "08.01.2027"}) {
    EXPECT_FALSE(parse_time(text)) << text;
  }
}

TEST(RequestsTest, OnlyTheServersOwnAnswerMeansNotFound) {
  for (const ErrorCause cause :
       {ErrorCause::kNotFound, ErrorCause::kDamaged, ErrorCause::kUnavailable}) {
    const server::HttpResponse response = make_error_response({cause, "text"});
    EXPECT_EQ(parse_error_response(response.status, to_string_view(response.body.view)).cause,
              cause);
  }
  EXPECT_EQ(make_error_response({ErrorCause::kNoSpace}).status, 503U);
  EXPECT_EQ(parse_error_response(404, "<html>").cause, ErrorCause::kFailed);
  EXPECT_TRUE(
      parse_error_response(503, R"({"cause":"later_release","message":""})").is_temporary());
}

}  // namespace
}  // namespace haul::admin
