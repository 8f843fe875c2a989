// The HTTP response that streams a version's bytes, or one range of them.
#pragma once

#include "server/api/http_message.h"
#include "server/catalog/catalog.h"

namespace haul::server {

// Catalog::read_data(), callable from any thread. Its callback may compute for milliseconds.
using BlockReader =
    std::function<void(const catalog::CatalogEntry&, std::uint64_t offset, BlockCallback)>;

// Responds once the first block is read, so that its failure has a status code. A response with
// all bytes of a version ends before its last block if they miss the version's SHA-256.
void respond_with_content(const HttpRequest& request, catalog::CatalogEntry entry,
                          BlockReader read_block, HttpResponder respond);

}  // namespace haul::server
