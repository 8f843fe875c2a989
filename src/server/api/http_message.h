// HTTP requests and responses, apart from their transport.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "transport/tls/identity.h"

namespace haul::server {

struct HttpRequest {
  std::string method;  // "GET" also for HEAD, whose response is sent without its body.
  std::string path;
  std::string query;                           // After the "?", still encoded.
  std::map<std::string, std::string> headers;  // By lowercase name.
  std::string body;
  std::optional<tls::Identity> client;  // Empty on a listener without TLS.
  std::chrono::steady_clock::time_point receive_time = std::chrono::steady_clock::now();
  std::shared_ptr<const std::atomic<bool>> is_connection_closed;  // May be null.

  // No response can be sent any more. Thread-safe.
  [[nodiscard]] bool is_abandoned() const { return is_connection_closed && *is_connection_closed; }
};

using BlockCallback = std::function<void(Expected<SharedBytes>)>;

struct HttpResponse {
  unsigned status = 200;
  std::string_view content_type = "text/plain; charset=utf-8";
  std::map<std::string, std::string> headers;
  SharedBytes body;
  // A further `streamed_size` bytes follow `body`. `read_block` runs on the HTTP thread, one call
  // at a time, and calls its callback on any thread. An error closes the connection.
  std::uint64_t streamed_size = 0;
  std::function<void(BlockCallback)> read_block;
  // For the access log: the status of each failed element of a batch, by its index.
  std::map<std::size_t, unsigned> failed_elements;
  // If set, it runs on the HTTP thread a few times a second until the response ends.
  std::function<void()> handle_tick;
};

// Call it at most once, from any thread. Dropping it closes the connection.
using HttpResponder = std::function<void(HttpResponse)>;

HttpResponse make_text_response(unsigned status, std::string text);

// Names and values are any bytes.
using QueryParameters = std::multimap<std::string, std::string, std::less<>>;

// Reads application/x-www-form-urlencoded. Fails with kInvalidArgument.
Expected<QueryParameters> parse_query(std::string_view query);
std::string format_query(const QueryParameters& parameters);
// Percent-encodes all bytes but letters, digits, "-", "." and "_".
std::string encode_component(std::string_view text);

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;  // Exclusive.
  bool operator==(const ByteRange&) const = default;
};

// Applies a Range header to `size` bytes (RFC 9110 section 14.1.2). An unsatisfiable range has no
// bytes. Returns nothing for a header that a server may ignore: a malformed one, or several ranges.
std::optional<ByteRange> parse_range_header(std::string_view header, std::uint64_t size);

}  // namespace haul::server
