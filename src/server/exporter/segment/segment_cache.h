// Reads, checks and keeps the parts of roots and segments.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "server/exporter/core/context.h"
#include "server/exporter/segment/segment_format.h"

namespace haul::exporter {

// An object that is missing fails with kNotFound, and one with two damaged halves with kDamaged.
// Equal reads share a request, and no callback runs inside a call.
class SegmentCache {
 public:
  template <typename Value>
  using Pointer = std::shared_ptr<const Value>;

  explicit SegmentCache(Context& context) : context_(context) {}

  void load_root(const std::string& truck, std::uint64_t number,
                 Callback<Pointer<RootObject>> callback);
  void load_index(const std::string& truck, const SegmentReference& segment,
                  Callback<Pointer<SegmentIndex>> callback);
  void load_block(const std::string& truck, const SegmentReference& segment,
                  const SegmentRange& range, Callback<Pointer<SegmentBlock>> callback);
  // All of them, with one request. It neither uses nor fills the cache.
  void read_entries(const std::string& truck, const SegmentReference& segment,
                    Callback<SegmentEntries> callback);
  // 0 if the archive has no root of `truck`.
  void find_latest_root(const std::string& truck, Callback<std::uint64_t> callback);
  // Later reads show what the archive has then.
  void clear_cache();

  // Enough for the catalog's keys, also before the target has answered.
  [[nodiscard]] KeyLayout get_layout() const {
    return {context_.coordinator.get_cluster_id().value_or(catalog::ClusterId())};
  }

 private:
  struct Part {
    Pointer<void> value;
    std::size_t byte_count = 0;
  };
  using PartKey = std::pair<std::string, std::uint64_t>;  // The object's key, and an offset.
  using Parts = std::list<std::pair<PartKey, Part>>;
  using Decoder = std::function<std::optional<Part>(Bytes)>;  // It runs on the executor.

  template <typename Value>
  void load_range(const std::string& truck, const SegmentReference& segment,
                  const SegmentRange& range, Callback<Pointer<Value>> callback);
  // `second_offset` is that of the other half, or 0 if `decoder` examines both.
  void load_part(const PartKey& key, std::size_t size, std::uint64_t second_offset,
                 const Decoder& decoder, Callback<Part> callback);
  void read_part(const PartKey& key, std::size_t size, std::uint64_t second_offset,
                 const Decoder& decoder, const Callback<Part>& callback);
  void insert_part(const PartKey& key, const Part& part);

  Context& context_;
  Parts parts_;  // The most recently used one is first.
  std::map<PartKey, Parts::iterator> positions_;
  std::size_t byte_count_ = 0;
  std::map<PartKey, std::vector<Callback<Part>>> waiting_callbacks_;
};

// True if repeating the read of a catalog object cannot succeed until somebody restores it.
inline bool is_object_lost(const Error& error) {
  return error.cause == ErrorCause::kNotFound || error.cause == ErrorCause::kDamaged;
}

}  // namespace haul::exporter
