// The HTTP response that streams a version's bytes, or one range of them.
#pragma once

#include "server/api/http_message.h"
#include "server/catalog/catalog.h"

namespace haul::server {

// All are callable from any thread.
struct BlockSource {
  // Catalog::read_data(). It may fail instead once `is_needed` returns false. Its callback may
  // compute for milliseconds. `is_client_slow` is set once the response has had to free blocks.
  std::function<void(const catalog::CatalogEntry&, std::uint64_t offset, bool is_client_slow,
                     std::function<bool()> is_needed, BlockCallback)>
      read_block;
  // While it returns true, a response reads nothing ahead, and frees the blocks that its client is
  // slow to take. It reads them again later.
  std::function<bool()> is_memory_scarce = [] { return false; };
};

// Responds once the first block is read, so that its failure has a status code. A response with
// all bytes of a version ends before its last block if they miss the version's SHA-256.
void respond_with_content(const HttpRequest& request, catalog::CatalogEntry entry,
                          BlockSource source, HttpResponder respond);

}  // namespace haul::server
