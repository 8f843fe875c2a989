#include "server/exporter/work/forgotten_objects.h"

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/catalog/markers.h"
#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/object/checksum_list.h"
#include "server/exporter/segment/segment_search.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxObjectDeletionCount = 32;
constexpr std::size_t kMaxMarkedKeyCount = 100'000;  // Their deletion precedes the next listing.

class ForgottenObjectDeletion final : public Operation<> {
 public:
  ForgottenObjectDeletion(const CatalogParts& parts, storage::AgedRoot root,
                          ResultCallback callback)
      : Operation(std::move(callback)),
        parts_(parts),
        context_(parts.context),
        root_(std::move(root)) {}

  void start() {
    const KeyLayout& layout = context_.archive.get_layout();
    for (const bool is_partial : {false, true})
      prefixes_.push_back(layout.make_truck_directory(root_.truck, is_partial));
    list_page();
  }

 private:
  void list_page() {
    if (!marked_keys_.empty() && (prefixes_.empty() || marked_keys_.size() >= kMaxMarkedKeyCount))
      return scan_index({});
    if (prefixes_.empty()) return finish({});
    context_.target->list_objects(prefixes_.back(), last_key_,
                                  bind_success_step([this](const KeyPage& page) {
                                    last_key_ = page.is_truncated ? page.keys.back() : "";
                                    if (!page.is_truncated) prefixes_.pop_back();
                                    find_markers(page.keys);
                                  }));
  }

  void find_markers(const std::vector<std::string>& keys) {
    std::vector<upload::VersionKey> markers;
    markers.reserve(keys.size());
    for (const std::string& key : keys)
      markers.push_back(catalog::make_object_marker(root_.truck, key));
    find_segment_entries(parts_.segments, root_, std::move(markers),
                         bind_success_step([this, keys](const catalog::CatalogedVersions& found) {
                           for (std::size_t index = 0; index < keys.size(); ++index) {
                             if (found[index]) marked_keys_.insert(keys[index]);
                           }
                           list_page();
                         }));
  }

  // Servers on old hosts may have given the key to another version. See is_key_reused().
  void keep_objects(const storage::UploadState& state) {
    for (const storage::ExportRecord& object : state.exports) {
      if (object.status != storage::ObjectStatus::kDeleted) marked_keys_.erase(object.key);
    }
  }

  void scan_index(std::optional<upload::VersionKey> after) {
    context_.store.scan_records(
        {.truck = root_.truck, .after = std::move(after)},
        context_.defer_callback(bind_success_step([this](const storage::ScanPage& page) {
          for (const storage::UploadRecord& record : page.records) keep_objects(record.state);
          page.next ? scan_index(page.next) : scan_segments({});
        })));
  }

  void scan_segments(std::optional<upload::VersionKey> after) {
    const storage::AgedRoot root = context_.store.find_catalog_root(root_.truck).value_or(root_);
    list_segment_entries(parts_.segments, {.root = root, .after = std::move(after)},
                         bind_success_step([this](const catalog::SegmentPage& page) {
                           for (const catalog::CatalogedVersion& version : page.versions)
                             keep_objects(version.state);
                           page.is_truncated ? scan_segments(page.versions.back().key)
                                             : delete_objects();
                         }));
  }

  void delete_list(const std::string& object_key, const Callback<>& callback) {
    if (find_checksum_list_key(object_key))
      return delete_checksum_list(context_, object_key, callback);
    const std::optional<std::string> list_key = find_hash_list_key(object_key, UINT64_MAX);
    list_key ? context_.target->delete_object(*list_key, callback) : callback({});
  }

  void delete_objects() {
    if (const Expected<> writable = context_.archive.check_writable(); !writable)
      return finish(writable);
    const std::size_t key_count = marked_keys_.size();
    const auto delete_object = [this](std::size_t /*index*/, const Callback<>& callback) {
      const std::string key = std::move(marked_keys_.extract(marked_keys_.begin()).value());
      // Only the object leads to its list, so it is deleted last.
      delete_list(key, [this, key, callback](const Expected<>& result) {
        result ? context_.target->delete_object(key, callback) : callback(result);
      });
    };
    run_steps(key_count, kMaxObjectDeletionCount, delete_object,
              bind_success_step([this] { list_page(); }));
  }

  const CatalogParts parts_;
  Context& context_;
  const storage::AgedRoot root_;
  std::vector<std::string> prefixes_;  // Those that are not listed to their ends.
  std::string last_key_;
  std::set<std::string> marked_keys_;
};

}  // namespace

void delete_forgotten_objects(const CatalogParts& parts, storage::AgedRoot root,
                              Callback<> callback) {
  if (!root.root.highest_removed_ordinal.is_assigned()) return callback({});
  start_operation<ForgottenObjectDeletion>(parts, std::move(root), std::move(callback));
}

}  // namespace haul::exporter
