// One shard's open storage writers, and the appended bytes that storage has not released.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>

#include "upload/protocol/ingest.h"
#include "upload/protocol/protocol.h"
#include "upload/server/server.h"

namespace haul::upload {

using SessionId = std::uint64_t;

class WriterTable {
 public:
  struct Owner {
    SessionId session_id = 0;
    Handle handle = 0;
  };

  // Keeps `open_upload_count` and `unreleased_bytes` of `counters` current.
  WriterTable(std::uint32_t shard_index, ServerCounters& counters)
      : next_id_((storage::WriterId{shard_index} << storage::kWriterShardShift) + 1),
        counters_(counters) {}

  storage::WriterId add_writer(Owner owner) {
    writers_.emplace(next_id_, Writer{.owner = owner});
    ++counters_.open_upload_count;
    return next_id_++;
  }

  // An ended writer is still found until all of its bytes are released.
  [[nodiscard]] std::optional<Owner> find_owner(storage::WriterId id) const {
    const auto writer = writers_.find(id);
    if (writer == writers_.end()) return std::nullopt;
    return writer->second.owner;
  }

  // Precondition of the next three: find_owner() finds `id`.
  void charge_bytes(storage::WriterId id, std::uint64_t byte_count) {
    writers_.at(id).unreleased_bytes += byte_count;
    counters_.unreleased_bytes += byte_count;
    counters_.appended_bytes += byte_count;
  }

  void release_bytes(storage::WriterId id, std::uint64_t byte_count) {
    Writer& writer = writers_.at(id);
    HAUL_CHECK(byte_count <= writer.unreleased_bytes);
    writer.unreleased_bytes -= byte_count;
    counters_.unreleased_bytes -= byte_count;
    if (writer.is_ended && writer.unreleased_bytes == 0) writers_.erase(id);
  }

  void end_writer(storage::WriterId id) {
    writers_.at(id).is_ended = true;
    --counters_.open_upload_count;
    release_bytes(id, 0);
  }

 private:
  struct Writer {
    Owner owner;
    std::uint64_t unreleased_bytes = 0;
    bool is_ended = false;
  };

  absl::flat_hash_map<storage::WriterId, Writer> writers_;
  storage::WriterId next_id_;
  ServerCounters& counters_;
};

}  // namespace haul::upload
