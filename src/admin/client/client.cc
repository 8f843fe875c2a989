#include "admin/client/client.h"

#include <curl/curl.h>

#include <deque>
#include <future>

namespace haul::admin {
namespace {

constexpr long kConnectTimeoutSeconds = 5;
constexpr long kSilenceTimeoutSeconds = 15;
// Above a full page of the longest names, and above storage::kMaxReadSize.
constexpr std::size_t kMaxResponseSize = 32 * kMebibyte;
// A download overlaps the server's reads, the transfers and the hash; see journal/admin-api.md.
constexpr std::uint64_t kRangeSize = 4 * storage::kMaxReadSize;
constexpr std::size_t kConcurrentRangeCount = 3;

}  // namespace

class Client::Connection {
 public:
  Connection(const SocketAddress& address, tls::CredentialsPtr credentials)
      : address_(address.to_string()), credentials_(std::move(credentials)) {
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    set_option(CURLOPT_LOW_SPEED_LIMIT, 1L);
    set_option(CURLOPT_LOW_SPEED_TIME, kSilenceTimeoutSeconds);
    set_option(CURLOPT_BUFFERSIZE, static_cast<long>(512 * kKibibyte));
    set_option(CURLOPT_ERRORBUFFER, error_text_.data());
    set_option(CURLOPT_WRITEFUNCTION, append_response);
    set_option(CURLOPT_WRITEDATA, this);
    // configure_tls() replaces libcurl's verification with the fleet's: the CA and the role.
    set_option(CURLOPT_SSL_VERIFYPEER, 0L);
    set_option(CURLOPT_SSL_VERIFYHOST, 0L);
    set_option(CURLOPT_CAINFO, nullptr);
    set_option(CURLOPT_CAPATH, nullptr);
    set_option(CURLOPT_SSL_CTX_FUNCTION, configure_tls);
    set_option(CURLOPT_SSL_CTX_DATA, this);
  }

  Expected<Buffer> post(std::string_view path, Bytes body) {
    set_option(CURLOPT_URL, fmt::format("https://{}{}", address_, path).c_str());
    set_option(CURLOPT_POSTFIELDSIZE, static_cast<long>(body.size()));
    set_option(CURLOPT_POSTFIELDS, body.empty() ? "" : to_string_view(body).data());
    response_.clear();
    if (const CURLcode code = curl_easy_perform(handle_.get()); code != CURLE_OK) {
      return describe_failure(code);
    }
    long status = 0;
    curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
    if (status == kHttpOk) return std::move(response_);
    return make_error(to_error_cause(status), "{}", to_string_view(response_));
  }

 private:
  template <typename Value>
  void set_option(CURLoption option, Value value) {
    HAUL_CHECK(curl_easy_setopt(handle_.get(), option, value) == CURLE_OK);
  }

  static CURLcode configure_tls(CURL* /*handle*/, void* context, void* connection) {
    static_cast<Connection*>(connection)
        ->credentials_->configure_ssl_context(*static_cast<ssl_ctx_st*>(context),
                                              {tls::Role::kServer});
    return CURLE_OK;
  }

  static std::size_t append_response(char* data, std::size_t /*one*/, std::size_t size,
                                     void* connection) {
    auto& self = *static_cast<Connection*>(connection);
    curl_off_t total_size = 0;
    curl_easy_getinfo(self.handle_.get(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &total_size);
    if (self.response_.size() + size > kMaxResponseSize) return 0;
    self.response_.reserve(std::clamp<curl_off_t>(total_size, 0, kMaxResponseSize));
    Encoder(self.response_).write_raw(to_bytes({data, size}));
    return size;
  }

  [[nodiscard]] tl::unexpected<Error> describe_failure(CURLcode code) const {
    const std::string_view detail =
        error_text_[0] == 0 ? curl_easy_strerror(code) : error_text_.data();
    if (code == CURLE_PEER_FAILED_VERIFICATION) {
      return make_error(ErrorCause::kFailed,
                        "{} has no valid server certificate from a CA in ca.pem ({})", address_,
                        detail);
    }
    // libcurl reports a TLS alert only as text.
    if (detail.find("alert") != std::string_view::npos) {
      return make_error(ErrorCause::kFailed, "{} refused the operator certificate ({})", address_,
                        detail);
    }
    return make_error(ErrorCause::kUnavailable, "cannot reach the admin API at {}: {}", address_,
                      detail);
  }

  std::string address_;
  tls::CredentialsPtr credentials_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  Buffer response_;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

Client::Client(const SocketAddress& address, tls::CredentialsPtr credentials)
    : address_(address),
      credentials_(std::move(credentials)),
      connection_(std::make_unique<Connection>(address_, credentials_)) {}

Client::~Client() = default;

Expected<Buffer> Client::post(std::string_view path, Bytes body) {
  return connection_->post(path, body);
}

Expected<std::vector<SharedBytes>> Client::fetch_range(const storage::CatalogEntry& entry,
                                                       std::uint64_t offset) {
  std::vector<SharedBytes> blocks;
  for (const std::uint64_t end = std::min(offset + kRangeSize, entry.committed_offset);
       offset < end; offset += blocks.back().size()) {
    const auto block = call(ReadCall{entry, offset});
    HAUL_TRY(block);
    if (block->size() == 0 || block->size() > entry.committed_offset - offset) {
      return make_error(ErrorCause::kFailed, "the server returned {} bytes at offset {} of {}",
                        block->size(), offset, entry.committed_offset);
    }
    blocks.push_back(block->slice(0, std::min<std::uint64_t>(block->size(), end - offset)));
  }
  return blocks;
}

// The server verifies a prefix, unless the upload has been completed and evicted meanwhile. The
// bytes may then come from the complete object, which only its SHA-256 verifies.
Expected<> Client::verify_download(const storage::UploadIdentity& identity, Sha256State hash) {
  if (hash.byte_count < identity.size) {
    const auto latest = call(FindCall{{identity.truck, identity.name, identity.sha256, true}});
    HAUL_TRY(latest);
    if (latest->identity != identity || latest->committed_offset < identity.size ||
        latest->export_key.empty()) {
      return {};
    }
    while (hash.byte_count < identity.size) {
      const auto blocks = fetch_range(*latest, hash.byte_count);
      HAUL_TRY(blocks);
      for (const SharedBytes& block : *blocks) hash.update(block.view);
    }
  }
  if (hash.compute_digest() == identity.sha256) return {};
  return make_error(ErrorCause::kFailed, "the stored bytes have the SHA-256 {}, expected {}",
                    to_hex(hash.compute_digest()), to_hex(identity.sha256));
}

Expected<> Client::download(const storage::VersionQuery& query,
                            const std::function<Expected<>(Bytes)>& consume) {
  const auto entry = call(FindCall{query});
  HAUL_TRY(entry);
  const std::uint64_t range_count = (entry->committed_offset + kRangeSize - 1) / kRangeSize;
  // Range N uses connection N modulo kConcurrentRangeCount, and the first is this client's own.
  std::deque<Client> other_clients;
  std::deque<std::future<Expected<std::vector<SharedBytes>>>> ranges;
  const auto start_range = [&](std::uint64_t index) {
    if (index >= range_count) return;
    const std::size_t slot = index % kConcurrentRangeCount;
    if (slot > other_clients.size()) other_clients.emplace_back(address_, credentials_);
    ranges.push_back(std::async(std::launch::async, &Client::fetch_range,
                                slot == 0 ? this : &other_clients[slot - 1], *entry,
                                index * kRangeSize));
  };
  for (std::size_t index = 0; index < kConcurrentRangeCount; ++index) start_range(index);

  Sha256State hash;
  for (std::uint64_t index = 0; index < range_count; ++index) {
    const auto blocks = ranges.front().get();
    ranges.pop_front();
    if (!blocks && index == 0 && blocks.error().is_temporary()) {
      // The version may have been removed since it was found, and nothing is consumed yet.
      ranges.clear();
      const auto latest = call(FindCall{query});
      HAUL_TRY(latest);
      if (latest->identity != entry->identity || latest->generation != entry->generation) {
        return download(query, consume);
      }
    }
    HAUL_TRY(blocks);
    start_range(index + kConcurrentRangeCount);
    for (const SharedBytes& block : *blocks) {
      hash.update(block.view);
      if (hash.byte_count == entry->committed_offset)
        HAUL_TRY(verify_download(entry->identity, hash));
      HAUL_TRY(consume(block.view));
    }
  }
  return {};
}

}  // namespace haul::admin
