#include "server/cluster/quorum/segment_reads.h"

#include <functional>
#include <memory>

namespace haul::cluster {
namespace {

constexpr Duration kQuerySegmentTimeout = 8s;  // A client waits 15 s.
constexpr Duration kUploadSegmentTimeout = 1s;
constexpr Duration kUploadSegmentRetryDelay = 5s;

// A read that times out still fills the exporter's cache.
template <typename Value>
class SegmentRead final : public Operation {
 public:
  SegmentRead(Context& context, SegmentReader reader,
              std::function<void(Callback<Value>)> start_read, Callback<Value> callback)
      : Operation(context),
        reader_(reader),
        start_read_(std::move(start_read)),
        callback_(std::move(callback)) {}

  void send_requests() override {
    if (!start_read_) return;
    const auto start_read = std::exchange(start_read_, nullptr);
    const bool is_upload = reader_ == SegmentReader::kUpload;
    if (context_.archive == nullptr || (is_upload && context_.now < context_.segment_retry_time))
      return start_timer({});
    is_reading_ = true;
    start_timer(is_upload ? kUploadSegmentTimeout : kQuerySegmentTimeout);
    start_read(
        context_.defer_callback([&context = context_, id = get_id()](Expected<Value> result) {
          if (auto* operation = context.template find_operation<SegmentRead>(id))
            operation->end_read(std::move(result));
        }));
  }

  void resend_request(ServerId /*peer*/) override {}
  void handle_reply(ServerId /*sender*/, MessageBody& /*body*/) override {}

  void handle_timeout() override {
    end_read(make_unexpected(context_.make_unavailable_error(
        context_.archive == nullptr
            ? "older records are in the archive, but this server has no export target"
            : "older records are in the archive, which does not answer")));
  }

 private:
  void end_read(Expected<Value> result) {
    finish();
    if (!result && is_reading_ && reader_ == SegmentReader::kUpload)
      context_.segment_retry_time = context_.now + kUploadSegmentRetryDelay;
    callback_(std::move(result));
  }

  const SegmentReader reader_;
  std::function<void(Callback<Value>)> start_read_;
  Callback<Value> callback_;
  bool is_reading_ = false;
};

}  // namespace

void list_cataloged(Context& context, catalog::SegmentQuery query, SegmentReader reader,
                    Callback<catalog::SegmentPage> callback) {
  context.start_operation(std::make_unique<SegmentRead<catalog::SegmentPage>>(
      context, reader,
      std::bind_front(&catalog::Archive::list_cataloged, context.archive, std::move(query)),
      std::move(callback)));
}

void find_cataloged(Context& context, storage::AgedRoot root, std::vector<VersionKey> keys,
                    SegmentReader reader, Callback<catalog::CatalogedVersions> callback) {
  context.start_operation(std::make_unique<SegmentRead<catalog::CatalogedVersions>>(
      context, reader,
      std::bind_front(&catalog::Archive::find_cataloged, context.archive, std::move(root),
                      std::move(keys)),
      std::move(callback)));
}

void find_cataloged_version(Context& context, const VersionKey& key, SegmentReader reader,
                            const Callback<std::optional<catalog::CatalogedVersion>>& callback) {
  const std::optional<storage::AgedRoot> root = context.store.find_catalog_root(key.truck);
  if (!root) return callback(std::optional<catalog::CatalogedVersion>());
  find_cataloged(
      context, *root, {key}, reader, [=, &context](Expected<catalog::CatalogedVersions> versions) {
        if (versions &&
            context.store.find_catalog_root(key.truck).value_or(*root).root != root->root)
          return find_cataloged_version(context, key, reader, callback);
        callback(versions.map(
            [](catalog::CatalogedVersions& found) { return std::move(found.front()); }));
      });
}

}  // namespace haul::cluster
