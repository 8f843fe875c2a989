#include "server/fleet/document_files.h"

#include <sys/stat.h>

#include "base/file.h"
#include "base/parallel.h"
#include "base/tagged_codec.h"
#include "server/fleet/checksummed_file.h"

namespace haul::fleet {
namespace {

struct BucketFile {
  std::vector<Document> documents;
  HAUL_FIELDS(documents)
};

std::filesystem::path get_bucket_path(const std::filesystem::path& directory, std::size_t index) {
  return directory / fmt::format("{:02x}", index);
}

Expected<> load_bucket_file(const std::filesystem::path& path, DocumentTable& table) {
  const auto content = read_checksummed_file(path);
  if (!content && content.error().cause == ErrorCause::kNotFound) return {};
  HAUL_TRY(content);
  auto file = decode_tagged<BucketFile>(Bytes(*content));
  if (!file) return make_error(ErrorCause::kDamaged, "{} has an unknown format", path.string());
  Expected<> result;  // A revocation may follow a document that does not fit.
  for (Document& document : file->documents) {
    const auto merged = table.merge_document(std::make_shared<const Document>(std::move(document)));
    if (!merged) result = make_unexpected(merged.error());
  }
  return result;
}

}  // namespace

bool has_document_files(const std::filesystem::path& directory) {
  std::error_code error;
  return !std::filesystem::is_empty(directory, error) &&
         error != std::errc::no_such_file_or_directory;
}

std::vector<Error> load_document_files(const std::filesystem::path& directory,
                                       DocumentTable& table) {
  std::vector<Error> errors;
  // Like an absent directory, a regular file in its place has no bucket files.
  if (std::error_code ignored; std::filesystem::is_regular_file(directory, ignored)) return errors;
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    const Expected<> result = load_bucket_file(get_bucket_path(directory, index), table);
    if (!result) errors.push_back(result.error());
  }
  return errors;
}

Expected<> save_document_files(const std::filesystem::path& directory,
                               const BucketSnapshots& buckets) {
  if ((::mkdir(directory.c_str(), 0755) != 0 && errno != EEXIST) ||
      !sync_directory(directory.parent_path())) {
    return make_system_error(ErrorCause::kIo, "cannot create {}", directory.string());
  }
  return run_in_parallel(buckets.size(), [&](std::ptrdiff_t position) {
    const auto& [index, documents] = *std::next(buckets.begin(), position);
    BucketFile file;
    for (const DocumentPtr& document : documents) file.documents.push_back(*document);
    return write_checksummed_file(get_bucket_path(directory, index), encode_tagged(file))
        .map_error([](const Error& error) {
          return Error{ErrorCause::kIo, error.message};
        });
  });
}

}  // namespace haul::fleet
