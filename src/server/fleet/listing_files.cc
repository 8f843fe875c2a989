#include "server/fleet/listing_files.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/sha256.h"
#include "base/tagged_codec.h"
#include "server/fleet/checksummed_file.h"
#include "upload/compression/zstd_codec.h"

namespace haul::fleet {
namespace {

// An empty entry takes two bytes in a listing, and forty times that when it is decoded.
struct ListingOutline {
  std::vector<ReservedField> entries;
  HAUL_FIELDS(entries)
};

std::filesystem::path get_listing_path(const std::filesystem::path& directory,
                                       const std::string& truck) {
  return directory / to_hex(to_bytes(truck));
}

std::optional<upload::SpoolListing> decode_frame(Bytes frame) {
  const Expected<SharedBytes> content = upload::decompress_frame(frame, upload::kMaxListingSize);
  if (!content) return std::nullopt;
  const auto outline = decode_tagged<ListingOutline>(content->view);
  if (!outline || outline->entries.size() > upload::kMaxListingEntryCount) return std::nullopt;
  return decode_tagged<upload::SpoolListing>(content->view);
}

}  // namespace

Expected<> save_listing(const std::filesystem::path& directory, const StoredListing& listing) {
  std::error_code ignored;  // The write reports the cause.
  std::filesystem::create_directory(directory, ignored);
  return write_checksummed_file(get_listing_path(directory, listing.truck), encode_tagged(listing));
}

Expected<StoredListing> load_listing(const std::filesystem::path& directory,
                                     const std::string& truck) {
  const std::filesystem::path path = get_listing_path(directory, truck);
  const Expected<Buffer> content = read_checksummed_file(path);
  if (!content && content.error().cause == ErrorCause::kNotFound) return StoredListing{truck};
  HAUL_TRY(content);
  if (auto listing = decode_tagged<StoredListing>(Bytes(*content))) return std::move(*listing);
  return make_error(ErrorCause::kDamaged, "{} has an unknown format", path.string());
}

std::vector<std::string> list_listed_trucks(const std::filesystem::path& directory) {
  std::vector<std::string> trucks;
  std::error_code error;  // The directory appears with the first listing.
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::string truck = absl::HexStringToBytes(entry->path().filename().string());
    if (get_listing_path(directory, truck) == entry->path()) trucks.push_back(std::move(truck));
  }
  return trucks;
}

Expected<> delete_listing(const std::filesystem::path& directory, const std::string& truck) {
  const std::filesystem::path path = get_listing_path(directory, truck);
  std::error_code error;
  std::filesystem::remove(path, error);
  if (!error) return {};
  return make_error(ErrorCause::kIo, "cannot delete {}: {}", path.string(), error.message());
}

Expected<admin::SpoolReport> decode_listing(const StoredListing& listing) {
  std::optional<upload::SpoolListing> decoded = decode_frame(listing.frame);
  if (!decoded) {
    return make_error(ErrorCause::kFailed, "the listing of truck {:?} is malformed or too large",
                      listing.truck);
  }
  std::ranges::sort(decoded->entries, {}, &upload::SpoolEntry::name);
  return admin::SpoolReport{listing.truck, listing.report_time_ms, std::move(*decoded),
                            upload::has_granted_session(listing.stamp)};
}

}  // namespace haul::fleet
