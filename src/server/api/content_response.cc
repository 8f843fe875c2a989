#include "server/api/content_response.h"

#include "server/api/content_stream.h"
#include "server/api/responses.h"

namespace haul::server {
namespace {

constexpr unsigned kHttpPartialContent = 206;
constexpr unsigned kHttpRangeNotSatisfiable = 416;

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
                          BlockSource source, HttpResponder respond) {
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

  const ByteRange sent_range = range.value_or(ByteRange{0, size});
  const auto stream =
      std::make_shared<ContentStream>(request, std::move(entry), sent_range, std::move(source));
  stream->take_piece([stream, sent_range, response = std::move(response),
                      respond = std::move(respond)](Expected<SharedBytes> piece) mutable {
    if (!piece) return respond(admin::make_error_response(piece.error()));
    response.body = std::move(*piece);
    response.streamed_size = sent_range.end - sent_range.begin - response.body.size();
    response.read_block = std::bind_front(&ContentStream::take_piece, stream);
    response.handle_tick = [stream] {
      stream->free_stalled_blocks(std::chrono::steady_clock::now());
    };
    respond(std::move(response));
  });
}

}  // namespace haul::server
