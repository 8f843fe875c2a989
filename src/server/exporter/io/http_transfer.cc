#include "server/exporter/io/http_transfer.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "server/exporter/io/s3_signature.h"

namespace haul::exporter {
namespace {

constexpr long kConnectTimeoutSeconds = 10;
constexpr long kMinBytesPerSecond = kKibibyte;
constexpr std::size_t kMaxUnexpectedResponseSize = 4 * kMebibyte;
constexpr long kReceiveBufferSize = 256 * kKibibyte;

// A send buffer takes megabytes, and would hide the progress of a slow upload.
int limit_unsent_bytes(void* /*data*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  const int size = 128 * kKibibyte;
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &size, sizeof(size));
  return CURL_SOCKOPT_OK;
}

}  // namespace

HttpTransfer::HttpTransfer(HttpRequest request, Buffer response_body,
                           std::function<void(std::uint64_t)> send_observer)
    : request_(std::move(request)),
      send_observer_(std::move(send_observer)),
      response_{.body = std::move(response_body)} {
  // A signature expires, so it is computed after the wait for the UploadWindow.
  handle_.set_headers(request_.signer ? sign_headers(request_, absl::Now()) : request_.headers);
  handle_.set_option(CURLOPT_URL, request_.url.c_str());
  // HTTP/2 would put all transfers on one TCP connection.
  handle_.set_option(CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  handle_.set_option(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
  handle_.set_option(CURLOPT_SOCKOPTFUNCTION, limit_unsent_bytes);
  handle_.set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  handle_.set_option(CURLOPT_TIMEOUT_MS, static_cast<long>(request_.timeout.value_or(0s) / 1ms));
  handle_.set_option(CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  handle_.set_option(CURLOPT_LOW_SPEED_TIME, static_cast<long>(request_.stall_timeout / 1s));
  handle_.set_option(CURLOPT_WRITEFUNCTION, receive_body);
  handle_.set_option(CURLOPT_WRITEDATA, this);
  if (request_.expected_response_size > kReceiveBufferSize) {
    handle_.set_option(CURLOPT_BUFFERSIZE, kReceiveBufferSize);
  }
  if (request_.preemption) {
    handle_.set_option(CURLOPT_NOPROGRESS, 0L);
    handle_.set_option(CURLOPT_XFERINFOFUNCTION, check_progress);
    handle_.set_option(CURLOPT_XFERINFODATA, this);
  }
  handle_.set_authority_file(request_.ca_file);
  if (request_.method == "HEAD") handle_.set_option(CURLOPT_NOBODY, 1L);
  if (request_.method == "PUT" || request_.method == "POST") set_body_options();
}

// CURLOPT_UPLOAD would wait a round trip for "100 Continue" even before a small body.
void HttpTransfer::set_body_options() {
  handle_.set_option(CURLOPT_POST, 1L);
  handle_.set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(unsent_size_));
  handle_.set_option(CURLOPT_READFUNCTION, read_body);
  handle_.set_option(CURLOPT_READDATA, this);
  handle_.set_option(CURLOPT_SEEKFUNCTION, rewind_body);
  handle_.set_option(CURLOPT_SEEKDATA, this);
}

std::size_t HttpTransfer::read_body(char* output, std::size_t /*element_size*/,
                                    std::size_t capacity, HttpTransfer* transfer) {
  const std::vector<SharedBytes>& chunks = transfer->request_.body;
  std::size_t size = 0;
  while (size < capacity && transfer->chunk_index_ < chunks.size()) {
    const Bytes unread = chunks[transfer->chunk_index_].view.subspan(transfer->chunk_offset_);
    const std::size_t count = std::min(unread.size(), capacity - size);
    if (count > 0) std::memcpy(output + size, unread.data(), count);
    size += count;
    transfer->chunk_offset_ += count;
    if (count == unread.size()) {
      ++transfer->chunk_index_;
      transfer->chunk_offset_ = 0;
    }
  }
  transfer->unsent_size_ -= size;
  transfer->send_observer_(transfer->unsent_size_);
  return size;
}

// libcurl sends the request again if the server has closed a reused connection.
int HttpTransfer::rewind_body(HttpTransfer* transfer, curl_off_t offset, int origin) {
  if (offset != 0 || origin != SEEK_SET) return CURL_SEEKFUNC_CANTSEEK;
  transfer->chunk_index_ = transfer->chunk_offset_ = 0;
  transfer->unsent_size_ = transfer->request_.get_body_size();
  return CURL_SEEKFUNC_OK;
}

std::size_t HttpTransfer::receive_body(char* data, std::size_t /*element_size*/, std::size_t size,
                                       HttpTransfer* transfer) {
  Buffer& body = transfer->response_.body;
  const std::size_t reserved_size = transfer->handle_.get_announced_size();
  if (std::max(reserved_size, body.size() + size) >
      transfer->request_.expected_response_size + kMaxUnexpectedResponseSize) {
    return 0;
  }
  body.reserve(reserved_size);
  const Bytes bytes = to_bytes({data, size});
  body.insert(body.end(), bytes.begin(), bytes.end());
  if (transfer->request_.observer) transfer->request_.observer(body.size());
  return size;
}

// With CURLOPT_LOW_SPEED_LIMIT, libcurl calls it every second while no byte moves.
int HttpTransfer::check_progress(HttpTransfer* transfer, curl_off_t /*response_size*/,
                                 curl_off_t received_size, curl_off_t /*body_size*/,
                                 curl_off_t sent_size) {
  const TimePoint now = runtime::read_clock();
  const curl_off_t size = received_size + sent_size;
  if (std::exchange(transfer->transferred_size_, size) != size) transfer->progress_time_ = now;
  return transfer->request_.preemption->try_preempt(now - transfer->progress_time_) ? 1 : 0;
}

Expected<HttpResponse> HttpTransfer::take_response(CURLcode code) {
  response_.status = handle_.get_status();
  if (code != CURLE_OK && !(request_.needs_only_status && response_.status >= 200)) {
    if (code == CURLE_ABORTED_BY_CALLBACK) {
      return make_error(ErrorCause::kTimeout,
                        "the request has stalled, and another truck's export needs its memory");
    }
    if (code == CURLE_WRITE_ERROR) {
      return make_error(ErrorCause::kUnavailable, "the HTTP {} response exceeds {} bytes",
                        response_.status,
                        request_.expected_response_size + kMaxUnexpectedResponseSize);
    }
    return make_error(
        code == CURLE_OPERATION_TIMEDOUT ? ErrorCause::kTimeout : ErrorCause::kUnavailable, "{}{}",
        handle_.describe_error(code),
        code == CURLE_PEER_FAILED_VERIFICATION ? "; check the URL's host and `ca_file`" : "");
  }
  curl_header* header = nullptr;
  while ((header = curl_easy_nextheader(handle_.get(), CURLH_HEADER, -1, header)) != nullptr) {
    response_.headers[absl::AsciiStrToLower(header->name)] = header->value;
  }
  return std::move(response_);
}

}  // namespace haul::exporter
