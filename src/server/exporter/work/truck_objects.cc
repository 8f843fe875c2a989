#include "server/exporter/work/truck_objects.h"

#include <algorithm>
#include <iterator>

namespace haul::exporter {

void list_truck_objects(Context& context, const catalog::ObjectQuery& query,
                        Callback<catalog::ObjectPage> callback) {
  // Another location's answer says nothing about the objects.
  if (const Expected<> writable = context.archive.check_writable(); !writable) {
    return context.jobs.post_result(
        callback, Expected<catalog::ObjectPage>(make_unexpected(writable.error())));
  }
  const auto make_page = [](const KeyPage& listed) {
    catalog::ObjectPage page{.next_cursor = listed.is_truncated ? listed.keys.back() : ""};
    std::ranges::copy_if(listed.keys, std::back_inserter(page.keys), has_content_label);
    return page;
  };
  context.target->list_objects(
      context.archive.get_layout().make_truck_directory(query.truck, query.is_partial),
      query.cursor, [make_page, callback = std::move(callback)](const Expected<KeyPage>& listed) {
        callback(listed.map(make_page));
      });
}

}  // namespace haul::exporter
