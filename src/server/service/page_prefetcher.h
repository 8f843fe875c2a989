// Reads the next page of a long list of uploads while the previous one is formatted and sent.
#pragma once

#include <list>

#include "base/random.h"
#include "base/time.h"
#include "server/api/responses.h"

namespace haul::server {

// A prefetched page is returned once, and only for the random id in the previous page's cursor. So
// it has everything that was committed before that listing began.
class PagePrefetcher {
 public:
  // `catalog` must outlive it, and must not call back after its destruction.
  explicit PagePrefetcher(catalog::Catalog& catalog) : catalog_(catalog) {}

  void list_uploads(TimePoint now, const catalog::ListQuery& query, std::uint64_t page_id,
                    catalog::Callback<admin::UploadPage> callback);

 private:
  struct Prefetch {
    std::uint64_t page_id = 0;
    catalog::ListQuery query;
    TimePoint expiry_time;
    // Whichever comes first waits for the other.
    std::optional<Expected<catalog::ListPage>> result;
    catalog::Callback<catalog::ListPage> callback;
  };

  void start_prefetch(Prefetch request);

  catalog::Catalog& catalog_;
  SecureRandom random_;
  std::list<std::shared_ptr<Prefetch>> prefetches_;  // The oldest first.
};

}  // namespace haul::server
