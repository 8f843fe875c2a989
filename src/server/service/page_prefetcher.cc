#include "server/service/page_prefetcher.h"

namespace haul::server {
namespace {

constexpr std::size_t kMaxPrefetchCount = 4;
constexpr Duration kPrefetchLifetime = 1s;

}  // namespace

void PagePrefetcher::list_uploads(TimePoint now, const catalog::ListQuery& query,
                                  std::uint64_t page_id,
                                  catalog::Callback<admin::UploadPage> callback) {
  auto handle_page = [this, now, next_query = query, page_id,
                      callback = std::move(callback)](Expected<catalog::ListPage> page) mutable {
    if (!page) return callback(make_unexpected(page.error()));
    const std::uint64_t next_page_id = random_.draw_u64();
    next_query.after = page->next;
    callback(admin::UploadPage{std::move(*page), next_page_id});
    // Many clients read only a first page.
    if (page_id != 0 && next_query.after)
      start_prefetch({next_page_id, next_query, now + kPrefetchLifetime});
  };
  const auto match = std::ranges::find_if(prefetches_, [&](const auto& prefetch) {
    return prefetch->page_id == page_id && prefetch->query == query && now < prefetch->expiry_time;
  });
  if (match == prefetches_.end()) return catalog_.list_uploads(query, std::move(handle_page));
  const std::shared_ptr<Prefetch> prefetch = *match;
  prefetches_.erase(match);
  if (prefetch->result) return handle_page(std::move(*prefetch->result));
  prefetch->callback = std::move(handle_page);
}

void PagePrefetcher::start_prefetch(Prefetch request) {
  if (prefetches_.size() == kMaxPrefetchCount) prefetches_.pop_front();
  const auto prefetch = prefetches_.emplace_back(std::make_shared<Prefetch>(std::move(request)));
  catalog_.list_uploads(prefetch->query, [prefetch](Expected<catalog::ListPage> page) {
    if (prefetch->callback) return prefetch->callback(std::move(page));
    prefetch->result = std::move(page);
  });
}

}  // namespace haul::server
