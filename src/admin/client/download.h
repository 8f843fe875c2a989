// Reads a version through the admin API and verifies it.
#pragma once

#include "admin/client/client.h"

namespace haul::admin {

using BlockConsumer = std::function<Expected<>(Bytes)>;

inline constexpr std::size_t kConcurrentRangeCount = 3;

// Passes the selected version to `consume` in order, while further connections fetch the next
// ranges. If the version has all of its bytes and they miss its SHA-256, the last range is
// withheld.
Expected<> download_version(Client& client, const catalog::VersionQuery& query,
                            const BlockConsumer& consume);

// Passes the committed bytes of `entry` that follow those of `hash`, to which it adds them. Fails
// with kDamaged if the version is complete and they miss its SHA-256.
Expected<> download_remainder(Client& client, const catalog::CatalogEntry& entry, Sha256State& hash,
                              const BlockConsumer& consume,
                              std::size_t connection_count = kConcurrentRangeCount);

// Passes on the newest matching version, complete or not, as its bytes are committed, until it is
// complete. Retries temporary failures for 60 s. Fails with kNotFound if the version is removed,
// and with kFailed if a newer matching version completes first.
Expected<> follow_version(Client& client, const catalog::VersionFilter& filter,
                          const BlockConsumer& consume);

}  // namespace haul::admin
