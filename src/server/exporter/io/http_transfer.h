// One HTTP request as a libcurl easy handle.
#pragma once

#include "os/curl/easy_handle.h"
#include "server/exporter/io/http_client.h"

namespace haul::exporter {

class HttpTransfer {
 public:
  // `response_body` is empty, and may have capacity. `send_observer` receives the size of the
  // request's body that remains unsent.
  HttpTransfer(HttpRequest request, Buffer response_body,
               std::function<void(std::uint64_t)> send_observer);

  [[nodiscard]] CURL* get_handle() const { return handle_.get(); }
  // `code` is the result with which libcurl has ended the transfer.
  Expected<HttpResponse> take_response(CURLcode code);

 private:
  void set_body_options();
  static std::size_t read_body(char* output, std::size_t element_size, std::size_t capacity,
                               HttpTransfer* transfer);
  static int rewind_body(HttpTransfer* transfer, curl_off_t offset, int origin);
  static std::size_t receive_body(char* data, std::size_t element_size, std::size_t size,
                                  HttpTransfer* transfer);
  static int check_progress(HttpTransfer* transfer, curl_off_t response_size,
                            curl_off_t received_size, curl_off_t body_size, curl_off_t sent_size);

  HttpRequest request_;
  std::size_t chunk_index_ = 0;  // With `chunk_offset_`, the next byte of the request's body.
  std::size_t chunk_offset_ = 0;
  std::uint64_t unsent_size_ = request_.get_body_size();
  std::function<void(std::uint64_t)> send_observer_;
  curl_off_t transferred_size_ = 0;  // In both directions.
  TimePoint progress_time_ = runtime::read_clock();
  HttpResponse response_;
  curl::EasyHandle handle_;
};

}  // namespace haul::exporter
