#include "server/exporter/io/s3_batches.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <algorithm>
#include <pugixml.hpp>
#include <set>
#include <sstream>

#include "server/exporter/chunks/chunk_format.h"
#include "server/exporter/core/keys.h"
#include "server/exporter/io/s3_deletion.h"
#include "server/exporter/io/s3_versions.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxSingleCount = 8;
constexpr std::size_t kMaxBatchCount = 4;
// The limit of DeleteObjects.
constexpr std::size_t kMaxBatchKeyCount = 1000;

// A listing that spanned two of these would pass all keys between them.
std::string_view get_group_prefix(std::string_view key) {
  const std::string_view component = get_truck_component(key);
  std::size_t length = static_cast<std::size_t>(component.data() - key.data()) + component.size();
  if (component.starts_with('.')) length = key.find('/', length + 1);
  return key.substr(0, length);
}

template <typename Request>
std::string find_common_prefix(const std::vector<Request>& requests) {
  const std::string& first = requests.front().key;
  return {first.begin(), std::ranges::mismatch(first, requests.back().key).in1};
}

// A listing of `prefix` that starts after the result includes `key`. SeaweedFS skips a directory
// whose name is the marker.
std::string make_start_marker(const std::string& prefix, const std::string& key) {
  const std::size_t omitted_length = key.ends_with('/') ? 2 : 1;
  return key.size() > prefix.size() + omitted_length ? key.substr(0, key.size() - omitted_length)
                                                     : "";
}

// A listing that starts after `marker` reaches `key`.
bool follows_marker(std::string_view key, std::string_view marker) {
  return (key.starts_with(marker) && !key.substr(marker.size()).starts_with('/')) ||
         precedes_in_any_order(marker, key);
}

std::string compute_content_md5(Bytes content) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  // Without MD5, as in FIPS mode, the server refuses the request, and each key is deleted by
  // itself.
  EVP_Digest(content.data(), content.size(), digest.data(), &size, EVP_md5(), nullptr);
  return absl::Base64Escape(std::string(to_string_view(Bytes(digest.data(), size))));
}

}  // namespace

bool precedes_in_any_order(std::string_view first, std::string_view second) {
  const auto [first_byte, second_byte] = std::ranges::mismatch(first, second);
  return first_byte != first.end() && second_byte != second.end() && *second_byte != '/' &&
         first < second;
}

template <typename Value>
void RequestBatcher<Value>::add_request(KeyRequest<Value> request) {
  // The chunks of a version arrive together, and each would cost a listing of its own.
  if (request.key.starts_with(kChunkDirectory) || single_count_ >= kMaxSingleCount ||
      !waiting_requests_.empty()) {
    waiting_requests_.push_back(std::move(request));
    return schedule_batch();
  }
  ++single_count_;
  run_single_(request.key, [this, callback = std::move(request.callback)](Expected<Value> result) {
    --single_count_;
    callback(std::move(result));
  });
}

template <typename Value>
void RequestBatcher<Value>::schedule_batch() {
  if (waiting_requests_.empty() || batch_count_ >= kMaxBatchCount || is_scheduled_) return;
  is_scheduled_ = true;
  ++batch_count_;
  loop_.post([this, token = std::weak_ptr(lifetime_token_)] {
    if (!token.expired()) start_batch();
  });
}

// It takes the group of the oldest request.
template <typename Value>
void RequestBatcher<Value>::start_batch() {
  is_scheduled_ = false;
  const std::string group_prefix(get_group_prefix(waiting_requests_.front().key));
  const auto pending_count = std::make_shared<std::size_t>();
  Requests requests;
  for (KeyRequest<Value>& request : std::exchange(waiting_requests_, {})) {
    if (requests.size() == kMaxBatchKeyCount || get_group_prefix(request.key) != group_prefix) {
      waiting_requests_.push_back(std::move(request));
      continue;
    }
    requests.push_back(
        {std::move(request.key),
         [this, pending_count, callback = std::move(request.callback)](Expected<Value> result) {
           if (--*pending_count == 0) {
             --batch_count_;
             schedule_batch();
           }
           callback(std::move(result));
         }});
  }
  *pending_count = requests.size();
  std::ranges::sort(requests, {}, &KeyRequest<Value>::key);
  run_batch_(std::move(requests));
  schedule_batch();
}

template class RequestBatcher<KeyPage>;
template class RequestBatcher<void>;

// It deletes the keys that have a single version. Anything unusual goes to delete_all_versions(),
// which orders the versions and explains a refusal.
class S3Batches::Deletion : public std::enable_shared_from_this<Deletion> {
 public:
  Deletion(S3Client& client, RequestBatcher<void>::Requests requests, bool lacks_versioning)
      : client_(client), requests_(std::move(requests)), lacks_versioning_(lacks_versioning) {}

  // Not every server reports versioning while it is suspended, so the versions are listed anyway.
  void start() {
    if (!lacks_versioning_) return list_versions(0);
    for (const KeyRequest<void>& request : requests_) deleted_ids_[get_full_key(request)];
    delete_objects();
  }

 private:
  [[nodiscard]] std::string get_full_key(const KeyRequest<void>& request) const {
    return client_.get_prefix() + request.key;
  }

  void list_versions(std::size_t index) {
    if (index == requests_.size()) return lacks_versioning_ ? report_results() : select_versions();
    const std::string prefix = find_common_prefix(requests_);
    S3Request request{.query = {{"prefix", client_.get_prefix() + prefix}, {"versions", ""}},
                      .http = {.method = "GET"}};
    marker_ = make_start_marker(prefix, requests_[index].key);
    if (!marker_.empty()) request.query["key-marker"] = client_.get_prefix() + marker_;
    client_.send_removal_request(
        std::move(request), std::bind_front(&Deletion::handle_versions, shared_from_this(), index));
  }

  void handle_versions(std::size_t index, const Expected<HttpResponse>& response) {
    if (!response && response.error().is_temporary()) return report_failure(response.error());
    pugi::xml_document document;
    if (!response || !document.load_buffer(response->body.data(), response->body.size()) ||
        !document.child("ListVersionsResult")) {
      // A bucket without versioning needs neither the permission nor the operation.
      for (; !lacks_versioning_ && index < requests_.size(); ++index) {
        unusual_keys_.insert(get_full_key(requests_[index]));
      }
      return list_versions(requests_.size());
    }
    const pugi::xml_node result = document.child("ListVersionsResult");
    std::map<std::string, std::vector<pugi::xml_node>> versions;
    for (const char* element : {"Version", "DeleteMarker"}) {
      for (const pugi::xml_node version : result.children(element)) {
        versions[version.child_value("Key")].push_back(version);
      }
    }
    const bool is_truncated = result.child("IsTruncated").text().as_bool();
    const std::string last_key = versions.empty() ? "" : versions.rbegin()->first;
    const std::size_t first_index = index;
    for (; index < requests_.size(); ++index) {
      const std::string key = get_full_key(requests_[index]);
      const bool is_beyond_page =
          (is_truncated && key >= last_key) || !follows_marker(requests_[index].key, marker_);
      if (is_beyond_page && index > first_index) break;
      // SeaweedFS lists nothing below a directory whose name ends with ".versions".
      const bool is_covered = (!is_truncated || precedes_in_any_order(key, last_key)) &&
                              key.find(".versions/") == std::string::npos;
      const std::vector<pugi::xml_node>& nodes = versions[key];
      if (is_covered && nodes.empty()) continue;
      if (!is_covered || lacks_versioning_ || nodes.size() > 1) {
        unusual_keys_.insert(key);
      } else {
        deleted_ids_[key] = nodes.front().child_value("VersionId");
      }
    }
    list_versions(index);
  }

  void select_versions() { deleted_ids_.empty() ? report_results() : delete_objects(); }

  void delete_objects() {
    pugi::xml_document document;
    pugi::xml_node root = document.append_child("Delete");
    for (const auto& [key, version_id] : deleted_ids_) {
      pugi::xml_node object = root.append_child("Object");
      object.append_child("Key").text() = key.c_str();
      if (!version_id.empty()) object.append_child("VersionId").text() = version_id.c_str();
    }
    std::ostringstream text;
    document.save(text, "", pugi::format_raw);
    Payload payload = Payload::create({text.view().begin(), text.view().end()});
    client_.send_removal_request(
        {.query = {{"delete", ""}},
         .http = {.method = "POST",
                  .headers = {"Content-Type: application/xml",
                              "Content-MD5: " + compute_content_md5(to_bytes(text.view()))},
                  .body = std::move(payload.chunks)},
         .body_sha256 = payload.sha256},
        std::bind_front(&Deletion::handle_deletion, shared_from_this()));
  }

  void handle_deletion(const Expected<HttpResponse>& response) {
    if (!response && response.error().is_temporary()) return report_failure(response.error());
    pugi::xml_document document;
    if (response) document.load_buffer(response->body.data(), response->body.size());
    for (const pugi::xml_node deleted : document.child("DeleteResult").children("Deleted")) {
      if (!deleted.child("DeleteMarker").text().as_bool())
        deleted_ids_.erase(deleted.child_value("Key"));
    }
    for (const auto& [key, version_id] : deleted_ids_) unusual_keys_.insert(key);
    lacks_versioning_ ? list_versions(0) : report_results();
  }

  void report_failure(const Error& error) const {
    for (const KeyRequest<void>& request : requests_) request.callback(make_unexpected(error));
  }

  void report_results() const {
    for (const KeyRequest<void>& request : requests_) {
      if (unusual_keys_.contains(get_full_key(request))) {
        delete_all_versions(client_, request.key, request.callback);
      } else {
        request.callback({});
      }
    }
  }

  S3Client& client_;
  const RequestBatcher<void>::Requests requests_;
  const bool lacks_versioning_;
  std::string marker_;  // Of the running listing.
  // Both by the full key.
  std::map<std::string, std::string> deleted_ids_;  // Until the response confirms each.
  std::set<std::string> unusual_keys_;
};

S3Batches::S3Batches(runtime::EventLoop& loop, S3Client& client, Lister list_objects)
    : client_(client),
      list_objects_(std::move(list_objects)),
      listings_(
          loop,
          [this](const std::string& prefix, Callback<KeyPage> callback) {
            list_objects_(prefix, "", std::move(callback));
          },
          std::bind_front(&S3Batches::list_range, this)),
      deletions_(
          loop, std::bind_front(delete_all_versions, std::ref(client)),
          [this](RequestBatcher<void>::Requests requests) {
            std::make_shared<Deletion>(client_, std::move(requests), lacks_versioning_)->start();
          }) {}

void S3Batches::note_write(const HttpResponse& response) {
  lacks_versioning_ = !reports_versioning(response);
}

// If the page answers only a few requests, the others are listed by themselves, all at once.
void S3Batches::list_range(RequestBatcher<KeyPage>::Requests requests) {
  const std::string prefix = find_common_prefix(requests);
  const std::string marker = make_start_marker(prefix, requests.front().key);
  list_objects_(
      prefix, marker, [this, marker, requests = std::move(requests)](Expected<KeyPage> page) {
        const std::string last_key = page && page->is_truncated ? page->keys.back() : "";
        if (page) std::ranges::sort(page->keys);
        RequestBatcher<KeyPage>::Requests unanswered;
        for (const auto& [key, callback] : requests) {
          if (!page) {
            callback(page);
          } else if (!follows_marker(key, marker) ||
                     (page->is_truncated && !precedes_in_any_order(key, last_key))) {
            unanswered.push_back({key, callback});
          } else {
            const auto first = std::ranges::lower_bound(page->keys, key);
            const auto last = std::find_if_not(
                first, page->keys.end(),
                [&key = key](const std::string& listed) { return listed.starts_with(key); });
            callback(KeyPage{{first, last}});
          }
        }
        if (!unanswered.empty() && unanswered.size() + kMaxSingleCount <= requests.size()) {
          return list_range(std::move(unanswered));
        }
        for (const auto& [key, callback] : unanswered) list_objects_(key, "", callback);
      });
}

}  // namespace haul::exporter
