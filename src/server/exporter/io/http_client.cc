#include "server/exporter/io/http_client.h"

#include <curl/curl.h>

#include <array>

namespace haul::exporter {
namespace {

constexpr long kConnectTimeoutSeconds = 10;
// A request fails if it transfers nothing for this long.
constexpr long kStallTimeoutSeconds = 60;
constexpr std::size_t kMaxResponseSize = 16 * kMebibyte;
constexpr long kTransferBufferSize = 512 * kKibibyte;

struct HttpTransfer {
  CURL* handle = nullptr;
  const HttpRequest* request = nullptr;
  HttpResponse response;
};

std::size_t receive_body(char* data, std::size_t /*element_size*/, std::size_t size,
                         HttpTransfer* transfer) {
  HttpResponse& response = transfer->response;
  curl_easy_getinfo(transfer->handle, CURLINFO_RESPONSE_CODE, &response.status);
  if (response.is_success() && transfer->request->consumer) {
    transfer->request->consumer(to_bytes({data, size}));
    return size;
  }
  response.body.append(data, size);
  return response.body.size() <= kMaxResponseSize ? size : 0;
}

int check_cancellation(const std::atomic<bool>* is_cancelled, curl_off_t /*download_total*/,
                       curl_off_t /*downloaded*/, curl_off_t /*upload_total*/,
                       curl_off_t /*uploaded*/) {
  return *is_cancelled ? 1 : 0;
}

void set_options(CURL* handle, const HttpRequest& request) {
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kTransferBufferSize);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferSize);
  if (!request.ca_file.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, request.ca_file.c_str());
  if (request.method == "PUT" || request.method == "POST") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS,
                     request.body.empty() ? "" : to_string_view(request.body).data());
  }
  if (const S3Config* signer = request.signer) {
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, ("aws:amz:" + signer->region + ":s3").c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, signer->access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, signer->secret_access_key.c_str());
  }
  if (request.cancel_flag) {
    curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_cancellation);
    curl_easy_setopt(handle, CURLOPT_XFERINFODATA, request.cancel_flag.get());
  }
}

}  // namespace

Expected<HttpResponse> send_http_request(const HttpRequest& request) {
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> kHandle(curl_easy_init(),
                                                                                 curl_easy_cleanup);
  CURL* const handle = kHandle.get();
  HAUL_CHECK(handle != nullptr);
  curl_slist* headers = nullptr;
  for (const std::string& header : request.headers) {
    headers = curl_slist_append(headers, header.c_str());
  }
  HttpTransfer transfer{handle, &request};
  std::array<char, CURL_ERROR_SIZE> error_text{};
  set_options(handle, request);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, receive_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text.data());

  const CURLcode code = curl_easy_perform(handle);
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &transfer.response.status);
  curl_header* etag = nullptr;
  if (curl_easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK) {
    transfer.response.etag = etag->value;
  }
  curl_easy_reset(handle);
  curl_slist_free_all(headers);
  if (code == CURLE_OK) return std::move(transfer.response);
  return make_error(ErrorCause::kUnavailable, "{}",
                    error_text[0] != '\0' ? error_text.data() : curl_easy_strerror(code));
}

}  // namespace haul::exporter
