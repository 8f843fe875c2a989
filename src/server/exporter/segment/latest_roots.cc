#include "server/exporter/segment/latest_roots.h"

#include <set>

#include "base/tagged_codec.h"
#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/segment/segment_format.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxRootReadCount = 32;

class CatalogListing final : public Operation<LatestRoots> {
 public:
  CatalogListing(Context& context, std::set<std::string> known_keys, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), known_keys_(std::move(known_keys)) {}

  void start() { list_page(""); }

 private:
  void list_page(const std::string& after) {
    context_.target->list_objects(
        prefix_, after, bind_success_step([this](const KeyPage& page) { handle_page(page); }));
  }

  // The keys of a truck's roots descend, so the first one is the latest.
  void handle_page(const KeyPage& page) {
    for (const std::string& key : page.keys) {
      const std::string directory = key.substr(0, key.find('/', prefix_.size()));
      if (directory != last_directory_ && key.starts_with(directory + "/roots/") &&
          parse_key_number(key)) {
        last_directory_ = directory;
        if (!known_keys_.contains(key)) keys_.push_back(key);
      }
    }
    if (page.is_truncated) {
      return list_page(std::max(page.keys.back(), last_directory_ + static_cast<char>('/' + 1)));
    }
    run_steps(keys_.size(), kMaxRootReadCount, std::bind_front(&CatalogListing::read_root, this),
              bind_success_step([this] { finish(std::move(result_)); }));
  }

  void read_root(std::size_t index, const Callback<>& callback) {
    const std::string& key = keys_[index];
    context_.target->get_object(
        key, 0, kMaxCatalogObjectSize, [this, key, callback](const Expected<ObjectRange>& range) {
          if (!range && range.error().cause != ErrorCause::kDamaged)
            return callback(make_unexpected(range.error()));
          const auto content = range ? unseal_content(range->bytes.view) : std::nullopt;
          std::optional<RootObject> root =
              content ? decode_tagged<RootObject>(*content) : std::nullopt;
          if (root && key == make_root_object_key(layout_, root->truck, root->summary.number)) {
            result_.roots.push_back({std::move(root->truck), std::move(root->summary)});
          } else {
            result_.damaged_keys.push_back(key);
          }
          callback({});
        });
  }

  Context& context_;
  const std::set<std::string> known_keys_;
  const KeyLayout layout_ = context_.archive.get_layout();
  const std::string prefix_ = layout_.get_catalog_prefix();
  std::string last_directory_;  // Of the last root that was found.
  std::vector<std::string> keys_;
  LatestRoots result_;
};

}  // namespace

void find_latest_roots(Context& context,
                       const std::map<std::string, storage::CatalogRoot>& known_roots,
                       Callback<LatestRoots> callback) {
  std::set<std::string> known_keys;
  for (const auto& [truck, root] : known_roots)
    known_keys.insert(make_root_object_key(context.archive.get_layout(), truck, root.number));
  start_operation<CatalogListing>(context, std::move(known_keys), std::move(callback));
}

}  // namespace haul::exporter
