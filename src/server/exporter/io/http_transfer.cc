#include "server/exporter/io/http_transfer.h"

#include <absl/strings/ascii.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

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
      handle_(curl_easy_init()),
      send_observer_(std::move(send_observer)),
      response_{.body = std::move(response_body)} {
  HAUL_CHECK(handle_ != nullptr);
  for (const std::string& header : request_.headers) {
    headers_ = curl_slist_append(headers_, header.c_str());
  }
  curl_easy_setopt(handle_, CURLOPT_URL, request_.url.c_str());
  curl_easy_setopt(handle_, CURLOPT_PROTOCOLS_STR, "http,https");
  // HTTP/2 would put all transfers on one TCP connection.
  curl_easy_setopt(handle_, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(handle_, CURLOPT_CUSTOMREQUEST, request_.method.c_str());
  curl_easy_setopt(handle_, CURLOPT_HTTPHEADER, headers_);
  curl_easy_setopt(handle_, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle_, CURLOPT_SOCKOPTFUNCTION, limit_unsent_bytes);
  curl_easy_setopt(handle_, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle_, CURLOPT_TIMEOUT_MS,
                   static_cast<long>(request_.timeout.value_or(0s) / 1ms));
  curl_easy_setopt(handle_, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  curl_easy_setopt(handle_, CURLOPT_LOW_SPEED_TIME, static_cast<long>(request_.stall_timeout / 1s));
  curl_easy_setopt(handle_, CURLOPT_WRITEFUNCTION, receive_body);
  curl_easy_setopt(handle_, CURLOPT_WRITEDATA, this);
  curl_easy_setopt(handle_, CURLOPT_ERRORBUFFER, error_text_.data());
  if (request_.expected_response_size > kReceiveBufferSize) {
    curl_easy_setopt(handle_, CURLOPT_BUFFERSIZE, kReceiveBufferSize);
  }
  if (!request_.ca_file.empty()) {
    curl_easy_setopt(handle_, CURLOPT_CAINFO, request_.ca_file.c_str());
    curl_easy_setopt(handle_, CURLOPT_CAPATH, nullptr);  // Its default has the system's CAs.
  }
  if (request_.method == "HEAD") curl_easy_setopt(handle_, CURLOPT_NOBODY, 1L);
  if (request_.method == "PUT" || request_.method == "POST") set_body_options();
  if (const std::optional<RequestSigner>& signer = request_.signer) {
    curl_easy_setopt(handle_, CURLOPT_AWS_SIGV4, ("aws:amz:" + signer->region + ":s3").c_str());
    curl_easy_setopt(handle_, CURLOPT_USERNAME, signer->access_key_id.c_str());
    curl_easy_setopt(handle_, CURLOPT_PASSWORD, signer->secret_access_key.c_str());
  }
}

HttpTransfer::~HttpTransfer() {
  curl_easy_cleanup(handle_);
  curl_slist_free_all(headers_);
}

// CURLOPT_UPLOAD would wait a round trip for "100 Continue" even before a small body.
void HttpTransfer::set_body_options() {
  curl_easy_setopt(handle_, CURLOPT_POST, 1L);
  curl_easy_setopt(handle_, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(unsent_size_));
  curl_easy_setopt(handle_, CURLOPT_READFUNCTION, read_body);
  curl_easy_setopt(handle_, CURLOPT_READDATA, this);
  curl_easy_setopt(handle_, CURLOPT_SEEKFUNCTION, rewind_body);
  curl_easy_setopt(handle_, CURLOPT_SEEKDATA, this);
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
  curl_off_t announced_size = 0;
  curl_easy_getinfo(transfer->handle_, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &announced_size);
  const auto reserved_size = static_cast<std::size_t>(std::max<curl_off_t>(announced_size, 0));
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

Expected<HttpResponse> HttpTransfer::take_response(CURLcode code) {
  curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &response_.status);
  if (code != CURLE_OK && !(request_.needs_only_status && response_.status >= 200)) {
    if (code == CURLE_WRITE_ERROR) {
      return make_error(ErrorCause::kUnavailable, "the HTTP {} response exceeds {} bytes",
                        response_.status,
                        request_.expected_response_size + kMaxUnexpectedResponseSize);
    }
    return make_error(
        code == CURLE_OPERATION_TIMEDOUT ? ErrorCause::kTimeout : ErrorCause::kUnavailable, "{}{}",
        error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(code),
        code == CURLE_PEER_FAILED_VERIFICATION ? "; check the URL's host and `ca_file`" : "");
  }
  curl_header* header = nullptr;
  while ((header = curl_easy_nextheader(handle_, CURLH_HEADER, -1, header)) != nullptr) {
    response_.headers[absl::AsciiStrToLower(header->name)] = header->value;
  }
  return std::move(response_);
}

}  // namespace haul::exporter
