#include "server/exporter/manifest/newest_manifest.h"

#include "server/exporter/core/operation.h"
#include "server/exporter/manifest/manifest.h"
#include "server/exporter/manifest/manifest_writer.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

constexpr std::uint64_t kFirstRangeMilliseconds = 120'000;
constexpr std::uint64_t kRangeGrowthFactor = 8;
constexpr std::size_t kMaxFormerKeyCount = 16;

KeyLayout get_layout(const Context& context) { return {*context.coordinator.get_cluster_id()}; }

std::string make_loss_marker_key(const KeyLayout& layout, std::uint64_t sequence) {
  return fmt::format("{}{:020}", layout.get_loss_marker_prefix(), sequence);
}

class NewestManifestSearch final : public Operation<NewestManifests> {
 public:
  NewestManifestSearch(Context& context, RecordScope scope, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        scope_(scope),
        layout_(get_layout(context)) {}

  void start() { scan_records(std::nullopt); }

 private:
  void scan_records(const std::optional<upload::VersionKey>& after) {
    context_.store.scan_records({.after = after},
                                bind_success_step([this](const storage::ScanPage& page) {
                                  for (const storage::UploadRecord& record : page.records)
                                    merge_state(record.state);
                                  if (page.next) return scan_records(page.next);
                                  if (!context_.former_target) return finish_search();
                                  start_sequence_ = get_manifest_sequence(manifests_.recorded_key);
                                  list_earlier_range();
                                }));
  }

  void merge_state(const storage::UploadState& state) {
    if (!state.manifest || state.manifest->sequence == 0) return;
    const storage::ExportRecord* object = state.find_object();
    if (scope_ == RecordScope::kWithObject && object == nullptr) return;
    std::string key = make_manifest_key(layout_, state.manifest->sequence, state.manifest->sha256);
    if (key <= manifests_.recorded_key) return;
    manifests_.recorded_key = std::move(key);
    if (scope_ == RecordScope::kWithObject) manifests_.object_key = object->key;
  }

  // A listing only ascends, so it starts further back until it finds enough manifests.
  void list_earlier_range() {
    start_sequence_ -= std::min(start_sequence_, range_width_);
    range_width_ = std::min(range_width_, UINT64_MAX / kRangeGrowthFactor) * kRangeGrowthFactor;
    range_keys_.clear();
    list_former_target(make_manifest_key(layout_, start_sequence_, {}));
  }

  // An error must not stop a move from a lost target.
  void list_former_target(const std::string& after) {
    const auto handle_page = [this](const Expected<KeyPage>& page) {
      if (!page) return finish_search();
      for (const std::string& key : page->keys) {
        if (get_manifest_sequence(key) != 0) range_keys_.push_back(key);
        if (range_keys_.size() > kMaxFormerKeyCount) range_keys_.pop_front();
      }
      // An error in a repeated listing must not discard the higher keys of the previous one.
      std::deque<std::string>& keys = manifests_.former_keys;
      if (!range_keys_.empty() && (keys.empty() || range_keys_.back() >= keys.back())) {
        keys = range_keys_;
      }
      if (page->is_truncated) return list_former_target(page->keys.back());
      if (keys.size() < kMaxFormerKeyCount && start_sequence_ > 0) return list_earlier_range();
      finish_search();
    };
    context_.former_target->list_objects(layout_.get_manifest_prefix(), after,
                                         bind_step(handle_page));
  }

  void finish_search() {
    const Buffer value = context_.store.get_metadata(kWrittenManifestKey);
    const std::string written_key(to_string_view(value));
    if (manifests_.former_keys.empty() && scope_ == RecordScope::kAll &&
        written_key.starts_with(layout_.get_manifest_prefix())) {
      manifests_.former_keys = {written_key};
    }
    finish(manifests_);
  }

  Context& context_;
  RecordScope scope_;
  KeyLayout layout_;
  NewestManifests manifests_;
  std::deque<std::string> range_keys_;
  std::uint64_t start_sequence_ = 0;
  std::uint64_t range_width_ = kFirstRangeMilliseconds;
};

class MissingManifestSearch final : public Operation<std::string> {
 public:
  MissingManifestSearch(Context& context, NewestManifests manifests, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), manifests_(std::move(manifests)) {}

  void start() {
    if (manifests_.former_keys.empty()) return check_recorded_key();
    const std::string key = manifests_.former_keys.back();
    manifests_.former_keys.pop_back();
    check_key(key, [this, key](bool exists) {
      if (exists) return start();
      // A marker covers the lower keys too.
      find_loss_marker(context_, key, bind_success_step([this, key](bool is_covered) {
                         is_covered ? check_recorded_key() : finish(key);
                       }));
    });
  }

 private:
  void check_recorded_key() {
    if (manifests_.recorded_key.empty()) return finish("");
    check_key(manifests_.recorded_key,
              [this](bool exists) { exists ? finish("") : check_object_key(); });
  }

  void check_object_key() {
    if (manifests_.object_key.empty()) return list_loss_markers();
    check_key(manifests_.object_key,
              [this](bool exists) { exists ? finish("") : list_loss_markers(); });
  }

  void list_loss_markers() {
    find_loss_marker(context_, manifests_.recorded_key, bind_success_step([this](bool is_covered) {
                       finish(is_covered ? "" : manifests_.recorded_key);
                     }));
  }

  template <typename Step>
  void check_key(const std::string& key, Step step) {
    check_existence(*context_.target, key, bind_success_step(std::move(step)));
  }

  Context& context_;
  NewestManifests manifests_;
};

}  // namespace

void find_newest_manifests(Context& context, RecordScope scope,
                           Callback<NewestManifests> callback) {
  start_operation<NewestManifestSearch>(context, scope, std::move(callback));
}

void find_missing_manifest(Context& context, NewestManifests manifests,
                           Callback<std::string> callback) {
  start_operation<MissingManifestSearch>(context, std::move(manifests), std::move(callback));
}

void find_loss_marker(Context& context, const std::string& manifest_key, Callback<bool> callback) {
  const KeyLayout layout = get_layout(context);
  context.target->list_objects(
      layout.get_loss_marker_prefix(),
      make_loss_marker_key(layout, get_manifest_sequence(manifest_key) - 1),
      [callback = std::move(callback)](const Expected<KeyPage>& result) {
        callback(result.map([](const KeyPage& page) { return !page.keys.empty(); }));
      });
}

void write_loss_marker(Context& context, const NewestManifests& manifests, Callback<> callback) {
  std::uint64_t sequence = get_manifest_sequence(manifests.recorded_key);
  if (!manifests.former_keys.empty()) {
    sequence = std::max(sequence, get_manifest_sequence(manifests.former_keys.back()));
  }
  store_metadata(context, make_loss_marker_key(get_layout(context), sequence),
                 Payload::create({'\n'}),
                 [callback = std::move(callback)](const Expected<StoredObject>& result) {
                   callback(get_outcome(result));
                 });
}

}  // namespace haul::exporter
