#include "os/curl/easy_handle.h"

#include <algorithm>

namespace haul::curl {

EasyHandle::EasyHandle() {
  HAUL_CHECK(handle_ != nullptr);
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_PROTOCOLS_STR, "http,https");
  set_option(CURLOPT_ERRORBUFFER, error_text_.data());
}

void EasyHandle::set_headers(std::span<const std::string> headers) {
  curl_slist* list = nullptr;
  for (const std::string& header : headers) list = curl_slist_append(list, header.c_str());
  set_option(CURLOPT_HTTPHEADER, list);
  headers_.reset(list);
}

void EasyHandle::set_authority_file(const std::string& path) {
  if (path.empty()) return;
  set_option(CURLOPT_CAINFO, path.c_str());
  set_option(CURLOPT_CAPATH, nullptr);  // Its default has the system's authorities.
}

long EasyHandle::get_status() const {
  long status = 0;
  curl_easy_getinfo(get(), CURLINFO_RESPONSE_CODE, &status);
  return status;
}

std::size_t EasyHandle::get_announced_size() const {
  curl_off_t size = 0;
  curl_easy_getinfo(get(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &size);
  return static_cast<std::size_t>(std::max<curl_off_t>(size, 0));
}

std::string_view EasyHandle::describe_error(CURLcode code) const {
  return error_text_[0] == '\0' ? curl_easy_strerror(code) : error_text_.data();
}

}  // namespace haul::curl
