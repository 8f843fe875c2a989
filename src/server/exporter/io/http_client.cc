#include "server/exporter/io/http_client.h"

#include <deque>

#include "os/runtime/worker_pool.h"
#include "server/exporter/io/http_transfer.h"
#include "server/exporter/io/upload_window.h"

namespace haul::exporter {

// Drives a libcurl multi handle from an event loop on its own thread, which keeps TLS and the
// copying of bodies off the caller's.
class HttpClient::TransferThread final : private Task {
 public:
  // Called on the transfer thread.
  using ResultSink = std::function<void(std::uint64_t request_id, Expected<HttpResponse>)>;

  explicit TransferThread(ResultSink result_sink) : result_sink_(std::move(result_sink)) {
    HAUL_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
    multi_ = curl_multi_init();
    share_ = curl_share_init();
    HAUL_CHECK(multi_ != nullptr && share_ != nullptr);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMaxConnectionCount);
    curl_multi_setopt(multi_, CURLMOPT_MAX_TOTAL_CONNECTIONS, kMaxConnectionCount);
    curl_multi_setopt(multi_, CURLMOPT_SOCKETFUNCTION, watch_socket);
    curl_multi_setopt(multi_, CURLMOPT_SOCKETDATA, this);
    curl_multi_setopt(multi_, CURLMOPT_TIMERFUNCTION, set_timer);
    curl_multi_setopt(multi_, CURLMOPT_TIMERDATA, this);
    // libcurl keeps TLS sessions per transfer, so each new connection would verify the
    // certificates.
    HAUL_CHECK(curl_share_setopt(share_, CURLSHOPT_SHARE, CURL_LOCK_DATA_SSL_SESSION) ==
               CURLSHE_OK);
    thread_.emplace(1, "haul-http").submit([this] { loop_.run(); });
  }

  ~TransferThread() override {
    loop_.stop();
    thread_.reset();
    for (const auto& [handle, transfer] : transfers_) curl_multi_remove_handle(multi_, handle);
    transfers_.clear();
    curl_multi_cleanup(multi_);
    curl_share_cleanup(share_);
  }

  // Thread-safe.
  void start_transfer(std::uint64_t request_id, HttpRequest request) {
    // On this thread, so that reads and writes reuse the memory of one malloc arena.
    Buffer body;
    body.reserve(request.expected_response_size);
    loop_.post([this, request_id, request = std::move(request), body = std::move(body)]() mutable {
      WaitingRequest waiting{request_id, std::move(request), std::move(body)};
      if (!waiting.request.is_urgent && !UploadWindow::is_exempt(waiting.request.get_body_size())) {
        return waiting_requests_.push_back(std::move(waiting));
      }
      add_transfer(std::move(waiting), runtime::read_clock());
    });
  }

 private:
  // Above the 512 PUTs of files, so that manifests and checks need not wait for those.
  static constexpr long kMaxConnectionCount = 576;

  static constexpr Duration kWindowCheckInterval = 500ms;

  struct WaitingRequest {
    std::uint64_t request_id = 0;
    HttpRequest request;
    Buffer response_body;
  };

  struct RunningTransfer {
    std::uint64_t request_id = 0;
    std::unique_ptr<HttpTransfer> transfer;
  };

  static int watch_socket(CURL* /*handle*/, curl_socket_t socket, int action, TransferThread* self,
                          void* /*socket_data*/) {
    const std::uint32_t events = ((action & CURL_POLL_IN) != 0 ? std::uint32_t{EPOLLIN} : 0) |
                                 ((action & CURL_POLL_OUT) != 0 ? std::uint32_t{EPOLLOUT} : 0);
    if (action == CURL_POLL_REMOVE) {
      self->watches_.erase(socket);
    } else if (self->watches_.contains(socket)) {
      self->loop_.set_watched_events(socket, events);
    } else {
      self->watches_[socket] =
          self->loop_.watch_descriptor(socket, events, [self, socket](std::uint32_t ready_events) {
            self->advance_transfers(socket,
                                    ((ready_events & ~EPOLLOUT) != 0 ? CURL_CSELECT_IN : 0) |
                                        ((ready_events & EPOLLOUT) != 0 ? CURL_CSELECT_OUT : 0));
          });
    }
    return 0;
  }

  static int set_timer(CURLM* /*multi*/, long timeout_ms, TransferThread* self) {
    self->deadline_ = timeout_ms < 0 ? kNever : runtime::read_clock() + timeout_ms * 1ms;
    return 0;
  }

  void add_transfer(WaitingRequest waiting, TimePoint now) {
    const std::uint64_t request_id = waiting.request_id;
    window_.add_request(request_id, waiting.request.get_body_size(), now);
    auto transfer = std::make_unique<HttpTransfer>(
        std::move(waiting.request), std::move(waiting.response_body),
        [this, request_id](std::uint64_t unsent_size) {
          window_.record_unsent_size(request_id, unsent_size, runtime::read_clock());
        });
    CURL* const handle = transfer->get_handle();
    curl_easy_setopt(handle, CURLOPT_SHARE, share_);
    transfers_[handle] = {request_id, std::move(transfer)};
    HAUL_CHECK(curl_multi_add_handle(multi_, handle) == CURLM_OK);
  }

  void process(TimePoint now) override {
    for (; !waiting_requests_.empty() && window_.is_open(now); waiting_requests_.pop_front()) {
      add_transfer(std::move(waiting_requests_.front()), now);
    }
    window_check_time_ = waiting_requests_.empty() ? kNever : now + kWindowCheckInterval;
    if (now < deadline_) return;
    advance_transfers(CURL_SOCKET_TIMEOUT, 0);
    // libcurl does not repeat a timeout that it has reported, even if it has not yet expired.
    long timeout_ms = -1;
    curl_multi_timeout(multi_, &timeout_ms);
    set_timer(multi_, timeout_ms, this);
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    return std::min(deadline_, window_check_time_);
  }

  void advance_transfers(curl_socket_t socket, int ready_mask) {
    int count = 0;
    curl_multi_socket_action(multi_, socket, ready_mask, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_, &count)) {
      const CURLcode code = message->data.result;
      RunningTransfer finished = std::move(transfers_.extract(message->easy_handle).mapped());
      curl_multi_remove_handle(multi_, finished.transfer->get_handle());
      window_.remove_request(finished.request_id);
      Expected<HttpResponse> response = finished.transfer->take_response(code);
      finished.transfer.reset();  // Frees the request's body before the caller reads the next one.
      result_sink_(finished.request_id, std::move(response));
    }
  }

  ResultSink result_sink_;
  runtime::EventLoop loop_;
  runtime::EventLoop::Registration task_ = loop_.add_task(*this);
  CURLM* multi_ = nullptr;
  CURLSH* share_ = nullptr;
  TimePoint deadline_ = kNever;
  UploadWindow window_;
  std::deque<WaitingRequest> waiting_requests_;
  TimePoint window_check_time_ = kNever;
  std::map<curl_socket_t, runtime::EventLoop::Registration> watches_;
  std::map<CURL*, RunningTransfer> transfers_;
  std::optional<runtime::WorkerPool> thread_;
};

std::uint64_t HttpRequest::get_body_size() const {
  std::uint64_t size = 0;
  for (const SharedBytes& chunk : body) size += chunk.size();
  return size;
}

std::string HttpResponse::get_header(const std::string& name) const {
  const auto header = headers.find(name);
  return header == headers.end() ? "" : header->second;
}

HttpClient::HttpClient(runtime::EventLoop& loop)
    : callbacks_(std::make_shared<decltype(callbacks_)::element_type>()),
      thread_(std::make_unique<TransferThread>(
          [&loop, weak_callbacks = std::weak_ptr(callbacks_)](std::uint64_t request_id,
                                                              Expected<HttpResponse> response) {
            loop.post([weak_callbacks, request_id, response = std::move(response)]() mutable {
              const auto callbacks = weak_callbacks.lock();
              if (callbacks) callbacks->extract(request_id).mapped()(std::move(response));
            });
          })) {}

HttpClient::~HttpClient() = default;

void HttpClient::send_request(HttpRequest request, Callback<HttpResponse> callback) {
  callbacks_->emplace(++last_request_id_, std::move(callback));
  thread_->start_transfer(last_request_id_, std::move(request));
}

}  // namespace haul::exporter
