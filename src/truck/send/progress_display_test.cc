#include "truck/send/progress_display.h"

#include <gmock/gmock.h>

namespace haul::send {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(ProgressDisplayTest, ShowsSavedAndSentBytesTheEtaAndEachPath) {
  const std::vector<NetworkInterface> interfaces{{0, "modem"}, {1, "wifi"}};
  ProgressDisplay display(2, 160'000'000);
  display.record_completion(10'000'000);
  upload::ClientStatus status;
  status.sent_bytes = 70'000'000;
  status.committed_bytes = 30'000'000;
  status.paths = {{{.interface_id = 0},
                   upload::LinkKind::kPlain,
                   "strips_options",
                   0,
                   upload::SendLimit::kProxy},
                  {{.interface_id = 1}, upload::LinkKind::kUnusable, "silent"}};
  EXPECT_THAT(display.format_lines(TimePoint(1s), status, interfaces)[0], HasSubstr("ETA --:--"));
  status.paths[0].delivered_bytes = 1'000'000;
  EXPECT_THAT(
      display.format_lines(TimePoint(2s), status, interfaces),
      ElementsAre("[####====        ] saved 40.0 MB, sent 80.0 MB of 160.0 MB, 1/2 files, ETA 2:00",
                  AllOf(HasSubstr("modem"), HasSubstr("plain"),
                        HasSubstr("limit: proxy; strips_options"), HasSubstr("8.0 Mbit/s")),
                  AllOf(HasSubstr("wifi"), HasSubstr("silent"), HasSubstr("0.0 Mbit/s"))));
}

}  // namespace
}  // namespace haul::send
