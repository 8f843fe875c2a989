#include "server/cluster/replica/highest_ordinal.h"

namespace haul::cluster {
namespace {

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
                          Callback<upload::Ordinal> callback) {
  read_page(context, {.truck = key.truck, .name = key.name}, {}, std::move(callback));
}

}  // namespace haul::cluster
