#include "server/exporter/work/catalog_walk.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <string>

#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/segment/root_update.h"
#include "server/exporter/segment/segment_search.h"
#include "server/exporter/work/checkpoint_pass.h"
#include "server/exporter/work/forgotten_objects.h"

namespace haul::exporter {
namespace {

// It skips from each page to the next object that it expects.
class ListingComparison final : public Operation<std::vector<storage::UploadRecord>> {
 public:
  ListingComparison(Context& context, std::vector<storage::UploadRecord> records,
                    ResultCallback callback)
      : Operation(std::move(callback)), context_(context), records_(std::move(records)) {}

  void start() {
    for (const storage::UploadRecord& record : records_) {
      for (storage::ExportRecord& object : list_needed_objects(record.state)) {
        if (object.status == storage::ObjectStatus::kVerified && !object.is_partial &&
            !object.tag.empty()) {
          expected_infos_[object.key] = {object.size, std::move(object.tag)};
        }
      }
    }
    list_page("");
  }

 private:
  void list_page(const std::string& last_key) {
    const auto next = expected_infos_.upper_bound(last_key);
    // A listing costs as much as about this many checks.
    if (std::distance(next, expected_infos_.end()) < kMinListedObjectCount) return report_records();
    const std::string& first_key = next->first;
    const std::string prefix(first_key.begin(),
                             std::ranges::mismatch(first_key, expected_infos_.rbegin()->first).in1);
    context_.target->list_objects(prefix.substr(0, prefix.rfind('/') + 1),
                                  std::max(last_key, first_key.substr(0, first_key.size() - 1)),
                                  bind_step([this](const Expected<KeyPage>& page) {
                                    // The listing only spares requests.
                                    page ? handle_page(*page) : report_records();
                                  }));
  }

  void handle_page(const KeyPage& page) {
    std::ptrdiff_t match_count = 0;
    for (std::size_t index = 0; index < std::min(page.keys.size(), page.infos.size()); ++index) {
      const auto expected = expected_infos_.find(page.keys[index]);
      const ObjectInfo& info = page.infos[index];
      if (expected == expected_infos_.end() || expected->second.size != info.size ||
          expected->second.tag != info.tag)
        continue;
      match_count += intact_keys_.insert(expected->first).second ? 1 : 0;
    }
    page.is_truncated&& match_count > 0 ? list_page(page.keys.back()) : report_records();
  }

  void report_records() {
    std::erase_if(records_, [this](const storage::UploadRecord& record) {
      return std::ranges::all_of(list_needed_objects(record.state),
                                 [this](const storage::ExportRecord& object) {
                                   return intact_keys_.contains(object.key);
                                 });
    });
    finish(std::move(records_));
  }

  static constexpr std::ptrdiff_t kMinListedObjectCount = 12;

  Context& context_;
  std::vector<storage::UploadRecord> records_;
  std::map<std::string, ObjectInfo> expected_infos_;
  std::set<std::string> intact_keys_;
};

void report_segments(const CatalogParts& parts, const storage::AgedRoot& root,
                     const Expected<>& result, const Callback<VerificationResult>& callback) {
  if (result) return callback(VerificationResult());
  if (result.error().is_temporary()) return callback(make_unexpected(result.error()));
  const VerificationResult report{
      {{"", fmt::format("the catalog of truck {:?}: {}", root.truck, result.error().message)}}};
  if (!is_object_lost(result.error()) ||
      !parts.context.coordinator.get_archive_register().round.accepts_loss)
    return callback(report);
  discard_lost_segments(
      parts.context, parts.segments, root, [=](const Expected<storage::CatalogRoot>& repaired) {
        if (!repaired) return callback(make_unexpected(repaired.error()));
        commit_root(parts.context, root.truck, *repaired, [=](const Expected<>& committed) {
          callback(committed.map([&] { return VerificationResult(report); }));
        });
      });
}

}  // namespace

void read_catalog_page(const CatalogParts& parts, const std::optional<upload::VersionKey>& after,
                       std::size_t limit, const Callback<CatalogPage>& callback) {
  Context& context = parts.context;
  std::optional<storage::AgedRoot> root =
      context.store.find_next_catalog_root(after ? after->truck : "");
  while (root && context.coordinator.get_replica_rank(root->truck) != 0U)
    root = context.store.find_next_catalog_root(root->truck + '\0');
  if (!root) return context.jobs.post_result(callback, Expected<CatalogPage>(CatalogPage()));
  const bool is_first_page = !after || after->truck != root->truck || after->name.empty();
  const auto handle_page = [root, is_first_page, callback](Expected<catalog::SegmentPage> listed) {
    if (!listed && listed.error().is_temporary()) return callback(make_unexpected(listed.error()));
    // No truck name lies between these two.
    CatalogPage result{.page = {.next = upload::VersionKey{root->truck + '\0'}}};
    if (is_first_page || !listed) result.root = root;
    if (!listed) {
      result.defect = listed.error();
      return callback(std::move(result));
    }
    if (listed->is_truncated) result.page.next = listed->versions.back().key;
    for (catalog::CatalogedVersion& version : listed->versions)
      result.page.records.push_back({std::move(version.key), std::move(version.state)});
    callback(std::move(result));
  };
  list_segment_entries(parts.segments, {.root = *root, .after = after, .limit = limit},
                       handle_page);
}

void omit_listed_records(Context& context, std::vector<storage::UploadRecord> records,
                         Callback<std::vector<storage::UploadRecord>> callback) {
  if (!context.target->has_reliable_tags()) return callback(std::move(records));
  start_operation<ListingComparison>(context, std::move(records), std::move(callback));
}

void verify_segments(const CatalogParts& parts, const storage::AgedRoot& root,
                     const std::optional<Error>& defect,
                     const Callback<VerificationResult>& callback) {
  const storage::AgedRoot current =
      parts.context.store.find_catalog_root(root.truck).value_or(root);
  const auto report_result = [=](const Expected<>& result) {
    // A later root may have replaced the segment.
    if (!result &&
        parts.context.store.find_catalog_root(root.truck).value_or(root).root != current.root)
      return verify_segments(parts, root, defect, callback);
    report_segments(parts, current, result, callback);
  };
  if (defect && current.root == root.root)
    return report_segments(parts, root, make_unexpected(*defect), callback);
  parts.segments.load_root(
      root.truck, current.root.number,
      [=](const Expected<SegmentCache::Pointer<RootObject>>& object) {
        if (!object) return report_result(make_unexpected(object.error()));
        const auto read_segment = [parts, object = *object](std::size_t index,
                                                            const Callback<>& end_step) {
          if (!object->segments[index].is_anonymous) return end_step({});
          parts.segments.read_entries(object->truck, object->segments[index],
                                      [end_step](const Expected<SegmentEntries>& entries) {
                                        end_step(get_outcome(entries));
                                      });
        };
        run_steps((*object)->segments.size(), 1, read_segment, [=](const Expected<>& result) {
          result ? delete_forgotten_objects(parts, current, report_result) : report_result(result);
        });
      });
}

// A copy of the archive may lack both a checkpoint and the manifests that it has replaced.
void verify_checkpoints(Context& context, const Callback<VerificationResult>& callback) {
  if (!context.store.find_next_catalog_root("")) return callback(VerificationResult());
  read_checkpoints(context, {}, [&context, callback](const Expected<Checkpoints>& checkpoints) {
    if (!checkpoints) return callback(make_unexpected(checkpoints.error()));
    VerificationResult result;
    for (const auto& [key, checkpoint] : *checkpoints) {
      if (!checkpoint)
        result.defects.push_back({key, "it is damaged; copy it again, or delete it"});
    }
    std::map<std::string, storage::CatalogRoot> archived_roots = merge_roots(*checkpoints);
    Checkpoint missing;
    for (storage::AgedRoot& root : list_own_roots(context)) {
      if (archived_roots[root.truck] < root.root)
        missing.roots.push_back({std::move(root.truck), std::move(root.root)});
    }
    if (missing.roots.empty()) return callback(result);
    write_checkpoint(context, *checkpoints, std::move(missing), [=](const Expected<>& written) {
      callback(written.map([&] { return result; }));
    });
  });
}

}  // namespace haul::exporter
