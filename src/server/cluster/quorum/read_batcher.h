// Lets concurrent requests share one read.
#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "server/cluster/core/context.h"

namespace haul::cluster {

// Runs one read per key at a time. A request never joins a running read, which may have missed a
// commit that preceded the request: it shares the next one.
template <typename Key, typename Request>
class ReadBatcher {
 public:
  // Answers the requests, and calls `finish_read` once.
  using Reader =
      std::function<void(const Key&, std::vector<Request>, std::function<void()> finish_read)>;

  ReadBatcher(Context& context, Reader reader) : context_(context), reader_(std::move(reader)) {}

  void add_request(Key key, Request request) {
    const auto [entry, is_idle] = waiting_requests_.try_emplace(std::move(key));
    entry->second.push_back(std::move(request));
    if (is_idle) post_read(entry);
  }

 private:
  using Requests = std::map<Key, std::vector<Request>>;

  void post_read(typename Requests::iterator entry) {
    context_.post_event([this, entry] {
      if (entry->second.empty()) return static_cast<void>(waiting_requests_.erase(entry));
      reader_(entry->first, std::exchange(entry->second, {}), [this, entry] { post_read(entry); });
    });
  }

  Context& context_;
  Reader reader_;
  Requests waiting_requests_;  // A key has an entry while its read runs.
};

}  // namespace haul::cluster
