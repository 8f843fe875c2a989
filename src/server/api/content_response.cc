#include "server/api/content_response.h"

#include "server/api/responses.h"

namespace haul::server {
namespace {

constexpr unsigned kHttpPartialContent = 206;
constexpr unsigned kHttpRangeNotSatisfiable = 416;

class ContentStream : public std::enable_shared_from_this<ContentStream> {
 public:
  ContentStream(catalog::CatalogEntry entry, ByteRange range, BlockReader read_block)
      : entry_(std::move(entry)), remaining_(range), read_block_(std::move(read_block)) {
    if (entry_.sha256 && range == ByteRange{0, entry_.size}) hash_.emplace();
    entry_.is_seal_compared |= hash_.has_value();
  }

  void read_next_block(BlockCallback callback) {
    read_block_(entry_, remaining_.begin,
                [self = shared_from_this(),
                 callback = std::move(callback)](const Expected<SharedBytes>& block) {
                  callback(block ? self->accept_block(*block) : block);
                });
  }

  [[nodiscard]] std::uint64_t get_remaining_size() const {
    return remaining_.end - remaining_.begin;
  }

 private:
  Expected<SharedBytes> accept_block(const SharedBytes& stored_block) {
    SharedBytes block = stored_block.slice(0, std::min(stored_block.size(), get_remaining_size()));
    remaining_.begin += block.size();
    if (hash_) hash_->update(block.view);
    if (!hash_ || get_remaining_size() > 0 || hash_->compute_digest() == entry_.sha256)
      return block;
    // The catalog verifies this read itself, and so records the loss of an exported object.
    entry_.is_seal_compared = false;
    read_block_(entry_, 0, [](const Expected<SharedBytes>&) {});
    return make_error(ErrorCause::kDamaged, "the stored bytes have the SHA-256 {}, expected {}",
                      to_hex(hash_->compute_digest()), to_hex(*entry_.sha256));
  }

  catalog::CatalogEntry entry_;
  ByteRange remaining_;
  BlockReader read_block_;
  std::optional<Sha256State> hash_;
};

// RFC 9110 section 13.1.5: a range applies only to the representation that If-Range names.
std::optional<ByteRange> select_range(const HttpRequest& request, const std::string& entity_tag,
                                      std::uint64_t size) {
  const auto range = request.headers.find("range");
  const auto condition = request.headers.find("if-range");
  if (range == request.headers.end() ||
      (condition != request.headers.end() && condition->second != entity_tag)) {
    return std::nullopt;
  }
  return parse_range_header(range->second, size);
}

}  // namespace

void respond_with_content(const HttpRequest& request, catalog::CatalogEntry entry,
                          BlockReader read_block, HttpResponder respond) {
  const std::uint64_t size = entry.committed_offset;
  const std::string upload_id = to_hex(entry.key.upload_id);
  const std::string entity_tag = fmt::format("\"{}-{}\"", upload_id, size);
  const std::optional<ByteRange> range = select_range(request, entity_tag, size);
  if (range && range->begin == range->end) {
    HttpResponse response = admin::make_error_response(
        {ErrorCause::kInvalidArgument,
         fmt::format("the range has none of the {} committed bytes", size)});
    response.status = kHttpRangeNotSatisfiable;
    response.headers["Content-Range"] = fmt::format("bytes */{}", size);
    return respond(std::move(response));
  }
  HttpResponse response{
      .content_type = "application/octet-stream",
      .headers = {{"Accept-Ranges", "bytes"}, {"ETag", entity_tag}, {"Haul-Upload-Id", upload_id}}};
  if (entry.is_complete() && entry.sha256) response.headers["Haul-Sha256"] = to_hex(*entry.sha256);
  if (range) {
    response.status = kHttpPartialContent;
    response.headers["Content-Range"] =
        fmt::format("bytes {}-{}/{}", range->begin, range->end - 1, size);
  }
  if (size == 0) return respond(std::move(response));

  const auto stream = std::make_shared<ContentStream>(
      std::move(entry), range.value_or(ByteRange{0, size}), std::move(read_block));
  stream->read_next_block([stream, response = std::move(response),
                           respond = std::move(respond)](Expected<SharedBytes> block) mutable {
    if (!block) return respond(admin::make_error_response(block.error()));
    response.body = std::move(*block);
    response.streamed_size = stream->get_remaining_size();
    response.read_block = std::bind_front(&ContentStream::read_next_block, stream);
    respond(std::move(response));
  });
}

}  // namespace haul::server
