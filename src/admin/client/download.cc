#include "admin/client/download.h"

#include <deque>
#include <future>
#include <thread>

#include "base/time.h"

namespace haul::admin {
namespace {

using catalog::CatalogEntry;

// A download overlaps the server's reads, the transfers and the hash; see journal/admin-api.md.
constexpr std::uint64_t kRangeSize = 16 * kMebibyte;
constexpr Duration kFollowInterval = 100ms;
constexpr Duration kFollowRetryTimeout = 60s;

// A server that fails in mid-response can only close the connection. The request for the remainder
// then returns the cause.
Expected<std::string> fetch_range(Client& client, const upload::VersionKey& key,
                                  server::ByteRange range, bool is_seal_compared) {
  const auto read_range = [&](std::uint64_t begin) {
    Expected<std::string> result = client.read_range(key, {begin, range.end}, is_seal_compared);
    // The range was committed, but the version may have been removed and started again since.
    if (!result && result.error().cause == ErrorCause::kInvalidArgument)
      result.error().cause = ErrorCause::kUnavailable;
    return result;
  };
  Expected<std::string> bytes = read_range(range.begin);
  while (bytes && range.begin + bytes->size() < range.end) {
    const auto remainder = read_range(range.begin + bytes->size());
    HAUL_TRY(remainder);
    *bytes += *remainder;
  }
  return bytes;
}

// Passes the committed bytes from `offset` to `consume`.
Expected<> fetch_bytes(Client& client, const CatalogEntry& entry, std::uint64_t offset,
                       bool is_seal_compared, const BlockConsumer& consume,
                       std::size_t connection_count = kConcurrentRangeCount) {
  // Range N uses connection N modulo `connection_count`, and the first is that of `client`.
  std::deque<Client> other_clients;
  std::deque<std::future<Expected<std::string>>> ranges;
  std::size_t started_count = 0;
  // A single range overlaps nothing, and a thread costs half as much as its request.
  const std::launch policy =
      offset + kRangeSize < entry.committed_offset ? std::launch::async : std::launch::deferred;
  const auto start_range = [&] {
    if (offset >= entry.committed_offset) return;
    const server::ByteRange range{offset, std::min(offset + kRangeSize, entry.committed_offset)};
    offset = range.end;
    const std::size_t index = started_count++ % connection_count;
    if (index > other_clients.size()) other_clients.push_back(client);
    ranges.push_back(std::async(policy, fetch_range,
                                std::ref(index == 0 ? client : other_clients[index - 1]), entry.key,
                                range, is_seal_compared));
  };
  for (std::size_t index = 0; index < connection_count; ++index) start_range();
  while (!ranges.empty()) {
    const Expected<std::string> bytes = ranges.front().get();
    ranges.pop_front();
    HAUL_TRY(bytes);
    start_range();
    HAUL_TRY(consume(to_bytes(*bytes)));
  }
  return {};
}

// Succeeds if `hash` covers only a prefix, or if the version has no SHA-256 yet.
Expected<> check_digest(const CatalogEntry& entry, const Sha256State& hash) {
  if (!entry.sha256 || hash.byte_count < entry.size || hash.compute_digest() == entry.sha256) {
    return {};
  }
  return make_error(ErrorCause::kDamaged, "the stored bytes have the SHA-256 {}, expected {}",
                    to_hex(hash.compute_digest()), to_hex(*entry.sha256));
}

// The current entry of `key`. A truck abandons an upload whose file was rewritten, so the
// completion of a newer version ends the wait.
Expected<CatalogEntry> poll_version(Client& client, const upload::VersionKey& key) {
  const catalog::VersionFilter filter{key.truck, key.name};
  auto newest = client.find_version({filter, /*allow_partial=*/true});
  // With kInvalidArgument, versions from release 0.1 have no order.
  if (newest ? newest->key == key : newest.error().cause != ErrorCause::kInvalidArgument)
    return newest;
  const bool is_newest_complete = newest && newest->is_complete();
  if (!is_newest_complete) newest = client.find_version({filter, /*allow_partial=*/false});
  if (!newest && newest.error().cause != ErrorCause::kNotFound) return newest;
  auto entry = client.find_version(make_exact_query(key));
  if (!entry || entry->is_complete() || !newest) return entry;
  // An incomplete version that release 0.1 stored has no ordinal.
  const bool is_overtaken =
      entry->ordinal.value == 0 ? is_newest_complete : newest->ordinal > entry->ordinal;
  if (!is_overtaken) return entry;
  return make_error(ErrorCause::kFailed,
                    "upload {} of {:?} stopped at committed_offset={}, and the newer upload {} is "
                    "complete",
                    to_hex(key.upload_id), key.name, entry->committed_offset,
                    to_hex(newest->key.upload_id));
}

}  // namespace

Expected<> download_remainder(Client& client, const CatalogEntry& entry, Sha256State& hash,
                              const BlockConsumer& consume, std::size_t connection_count) {
  Expected<> result = fetch_bytes(
      client, entry, hash.byte_count, entry.is_complete(),
      [&](Bytes bytes) -> Expected<> {
        hash.update(bytes);
        HAUL_TRY(check_digest(entry, hash));
        return consume(bytes);
      },
      connection_count);
  Expected<> comparison = check_digest(entry, hash);
  if (comparison) return result;
  // The server verifies this read itself, and so records the loss of an exported object.
  std::ignore = client.read_range(entry.key, {0, 1});
  return comparison;
}

Expected<> download_version(Client& client, const catalog::VersionQuery& query,
                            const BlockConsumer& consume) {
  const auto entry = client.find_version(query);
  HAUL_TRY(entry);
  Sha256State hash;
  Expected<> result = download_remainder(client, *entry, hash, consume);
  if (result || (result.error().cause != ErrorCause::kNotFound && !result.error().is_temporary())) {
    return result;
  }
  // The version may have been removed since it was found, while the name has another.
  const auto latest = client.find_version(query);
  HAUL_TRY(latest);
  if (latest->key != entry->key && hash.byte_count == 0) {
    return download_version(client, query, consume);
  }
  return make_error(ErrorCause::kUnavailable, "the download stopped after {} bytes: {}",
                    hash.byte_count, result.error().message);
}

Expected<> follow_version(Client& client, const catalog::VersionFilter& filter,
                          const BlockConsumer& consume) {
  auto entry = client.find_version({filter, /*allow_partial=*/true});
  HAUL_TRY(entry);
  const upload::VersionKey key = entry->key;
  Sha256State hash;
  auto last_success_time = std::chrono::steady_clock::now();
  const auto consume_verified = [&](Bytes bytes) -> Expected<> {
    hash.update(bytes);
    HAUL_TRY(check_digest(*entry, hash));
    HAUL_TRY(consume(bytes));
    last_success_time = std::chrono::steady_clock::now();
    return {};
  };
  for (;; entry = poll_version(client, key)) {
    Expected<> result = entry.and_then([&](const CatalogEntry& current) {
      return fetch_bytes(client, current, hash.byte_count, /*is_seal_compared=*/false,
                         consume_verified);
    });
    if (result && entry->is_complete()) return check_digest(*entry, hash);
    const auto now = std::chrono::steady_clock::now();
    if (result) {
      last_success_time = now;
    } else if (!result.error().is_temporary() || now - last_success_time > kFollowRetryTimeout) {
      return result;
    }
    std::this_thread::sleep_for(kFollowInterval);
  }
}

}  // namespace haul::admin
