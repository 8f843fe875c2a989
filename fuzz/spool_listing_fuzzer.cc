// Decodes arbitrary bytes as a truck's spool listing, both as its frame and as that frame's
// content.
#include "server/api/responses.h"
#include "server/fleet/listing_files.h"
#include "upload/compression/zstd_codec.h"

namespace haul::fleet {
namespace {

void check_frame(Bytes frame) {
  const auto report = decode_listing({"truck", 1, {frame.begin(), frame.end()}});
  if (!report) return;
  HAUL_CHECK(report->listing.entries.size() <= upload::kMaxListingEntryCount);
  admin::make_json_response(*report);
}

}  // namespace
}  // namespace haul::fleet

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::fleet::check_frame({data, size});
  if (const auto frame = haul::upload::compress_range({data, size}, SIZE_MAX))
    haul::fleet::check_frame(*frame);
  return 0;
}
