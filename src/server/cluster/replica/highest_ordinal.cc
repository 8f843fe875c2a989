#include "server/cluster/replica/highest_ordinal.h"

#include "server/catalog/markers.h"
#include "server/cluster/quorum/segment_reads.h"
#include "upload/protocol/report_stamp.h"

namespace haul::cluster {
namespace {

void read_name_marker(Context& context, const catalog::SegmentQuery& query, upload::Ordinal highest,
                      const Callback<upload::Ordinal>& callback) {
  find_cataloged(
      context, query.root, {catalog::make_name_marker(query.root.truck, query.name.value_or(""))},
      SegmentReader::kUpload,
      [highest, callback](const Expected<catalog::CatalogedVersions>& found) {
        if (!found) return callback(make_unexpected(found.error()));
        callback(std::max(
            highest, found->front().value_or(catalog::CatalogedVersion()).state.reserved_ordinal));
      });
}

void read_segments(Context& context, const catalog::SegmentQuery& query, upload::Ordinal highest,
                   const Callback<upload::Ordinal>& callback) {
  if (highest >= query.root.root.highest_ordinal) return callback(highest);
  list_cataloged(
      context, query, SegmentReader::kUpload,
      [=, &context, next_query = query](const Expected<catalog::SegmentPage>& page) mutable {
        if (!page) return callback(make_unexpected(page.error()));
        for (const catalog::CatalogedVersion& version : page->versions)
          highest = std::max(highest, version.state.get_highest_ordinal());
        if (!page->is_truncated) return read_name_marker(context, next_query, highest, callback);
        next_query.after = page->versions.back().key;
        read_segments(context, next_query, highest, callback);
      });
}

void read_page(Context& context, const storage::ScanQuery& query, upload::Ordinal highest,
               Callback<upload::Ordinal> callback) {
  auto handle_page = [&context, next_query = query, highest,
                      callback = std::move(callback)](Expected<storage::ScanPage> page) mutable {
    if (!page) return callback(make_unexpected(page.error()));
    for (const storage::UploadRecord& record : page->records) {
      highest = std::max(highest, record.state.get_highest_ordinal());
    }
    if (!page->next) return callback(highest);
    next_query.after = std::move(page->next);
    read_page(context, next_query, highest, std::move(callback));
  };
  context.store.scan_records(query, context.defer_callback(std::move(handle_page)));
}

}  // namespace

void find_highest_ordinal(Context& context, const VersionKey& key,
                          std::optional<upload::Ordinal> max_bound,
                          Callback<upload::Ordinal> callback) {
  read_page(
      context, {.truck = key.truck, .name = key.name}, {},
      [&context, key, max_bound,
       callback = std::move(callback)](const Expected<upload::Ordinal>& highest) {
        const std::optional<storage::AgedRoot> root = context.store.find_catalog_root(key.truck);
        if (!highest || !root || key.name == upload::kSessionName) return callback(highest);
        read_segments(
            context, {.root = *root, .name = key.name, .includes_reservations = true}, *highest,
            [max_bound, callback,
             bound = root->root.highest_ordinal](const Expected<upload::Ordinal>& result) {
              callback(result || bound > max_bound.value_or(bound) ? result : bound);
            });
      });
}

}  // namespace haul::cluster
