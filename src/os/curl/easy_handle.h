// A libcurl easy handle with the settings that all of haul's HTTP clients need.
#pragma once

#include <curl/curl.h>

#include <array>
#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/error.h"

namespace haul::curl {

// Speaks only HTTP and HTTPS, and uses no signals.
class EasyHandle {
 public:
  EasyHandle();
  EasyHandle(const EasyHandle&) = delete;
  EasyHandle& operator=(const EasyHandle&) = delete;

  [[nodiscard]] CURL* get() const { return handle_.get(); }

  template <typename Value>
  void set_option(CURLoption option, Value value) {
    HAUL_CHECK(curl_easy_setopt(get(), option, value) == CURLE_OK);
  }
  // Replaces the previous headers. Each has the form "Name: value".
  void set_headers(std::span<const std::string> headers);
  [[nodiscard]] bool has_headers() const { return headers_ != nullptr; }
  // Replaces the system's authorities, unless `path` is empty.
  void set_authority_file(const std::string& path);

  // Of the running or last response: its HTTP status and Content-Length, or 0 without one.
  [[nodiscard]] long get_status() const;
  [[nodiscard]] std::size_t get_announced_size() const;
  // `code` is the result of the last transfer.
  [[nodiscard]] std::string_view describe_error(CURLcode code) const;

 private:
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr,
                                                                       curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

}  // namespace haul::curl
