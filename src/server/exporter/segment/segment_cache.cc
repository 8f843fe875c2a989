#include "server/exporter/segment/segment_cache.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <type_traits>

#include <spdlog/spdlog.h>

#include "base/tagged_codec.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxCacheBytes = 256 * kMebibyte;
constexpr std::size_t kPartOverheadBytes = 512;

// What `value` has allocated. Its encoded size is no measure of that, since the encoding omits
// empty fields, and an anonymous entry has almost no others.
template <typename Value>
std::size_t count_heap_bytes(const Value& value) {
  if constexpr (std::is_trivially_copyable_v<Value>) {
    return 0;
  } else if constexpr (tagged::ByteString<Value>) {
    return value.capacity();
  } else if constexpr (tagged::kIsInstance<Value, std::optional>) {
    return value ? count_heap_bytes(*value) : 0;
  } else if constexpr (tagged::Repeated<Value>) {
    std::size_t byte_count = value.capacity() * sizeof(typename Value::value_type);
    for (const auto& element : value) byte_count += count_heap_bytes(element);
    return byte_count;
  } else {
    return std::apply([](const auto&... fields) { return (count_heap_bytes(fields) + ...); },
                      value.tie_fields());
  }
}

template <typename Part, typename Value>
Part make_part(Value value) {
  const std::size_t byte_count = sizeof(Value) + count_heap_bytes(value);
  return {std::make_shared<const Value>(std::move(value)), byte_count};
}

template <typename Value>
std::optional<Value> decode_range(const SegmentRange& range, Bytes bytes) {
  const std::optional<Buffer> content = decompress_range(range, bytes);
  return content ? decode_tagged<Value>(Bytes(*content)) : std::nullopt;
}

// From either half of `object`.
template <typename Value>
std::optional<Value> decode_either_half(const SegmentReference& segment, const SegmentRange& range,
                                        Bytes object) {
  for (const std::uint64_t offset :
       {range.offset, range.offset + segment.index.offset + segment.index.size}) {
    if (offset + range.size > object.size()) break;
    if (auto value = decode_range<Value>(range, object.subspan(offset, range.size))) return value;
  }
  return std::nullopt;
}

template <typename Value, typename Part>
Callback<Part> cast_part(Callback<std::shared_ptr<const Value>> callback) {
  return [callback = std::move(callback)](const Expected<Part>& part) {
    callback(part.map(
        [](const Part& found) { return std::static_pointer_cast<const Value>(found.value); }));
  };
}

}  // namespace

void SegmentCache::load_root(const std::string& truck, std::uint64_t number,
                             Callback<Pointer<RootObject>> callback) {
  const auto decode_root = [truck, number](Bytes object) -> std::optional<Part> {
    const std::optional<Bytes> content = unseal_content(object);
    std::optional<RootObject> root = content ? decode_tagged<RootObject>(*content) : std::nullopt;
    if (!root || root->truck != truck || root->summary.number != number) return std::nullopt;
    return make_part<Part>(std::move(*root));
  };
  load_part({make_root_object_key(get_layout(), truck, number), 0}, kMaxCatalogObjectSize, 0,
            decode_root, cast_part<RootObject, Part>(std::move(callback)));
}

template <typename Value>
void SegmentCache::load_range(const std::string& truck, const SegmentReference& segment,
                              const SegmentRange& range, Callback<Pointer<Value>> callback) {
  const auto decode_value = [range](Bytes bytes) -> std::optional<Part> {
    std::optional<Value> value = decode_range<Value>(range, bytes);
    if (!value) return std::nullopt;
    return make_part<Part>(std::move(*value));
  };
  load_part({make_segment_key(get_layout(), truck, segment), range.offset}, range.size,
            range.offset + segment.index.offset + segment.index.size, decode_value,
            cast_part<Value, Part>(std::move(callback)));
}

void SegmentCache::load_index(const std::string& truck, const SegmentReference& segment,
                              Callback<Pointer<SegmentIndex>> callback) {
  load_range<SegmentIndex>(truck, segment, segment.index, std::move(callback));
}

void SegmentCache::load_block(const std::string& truck, const SegmentReference& segment,
                              const SegmentRange& range, Callback<Pointer<SegmentBlock>> callback) {
  load_range<SegmentBlock>(truck, segment, range, std::move(callback));
}

void SegmentCache::read_entries(const std::string& truck, const SegmentReference& segment,
                                Callback<SegmentEntries> callback) {
  const auto entries = std::make_shared<SegmentEntries>();
  const auto decode_entries = [segment, entries](Bytes object) -> std::optional<Part> {
    const auto index = decode_either_half<SegmentIndex>(segment, segment.index, object);
    if (!index) return std::nullopt;
    for (const BlockReference& reference : index->blocks) {
      auto block = decode_either_half<SegmentBlock>(segment, reference.range, object);
      if (!block) return std::nullopt;
      std::ranges::move(block->entries, std::back_inserter(*entries));
    }
    return Part{};
  };
  read_part({make_segment_key(get_layout(), truck, segment), 0},
            2 * (segment.index.offset + segment.index.size), 0, decode_entries,
            [entries, callback = std::move(callback)](const Expected<Part>& part) {
              callback(part.map([&](const Part&) { return std::move(*entries); }));
            });
}

void SegmentCache::find_latest_root(const std::string& truck, Callback<std::uint64_t> callback) {
  const std::string prefix = make_root_prefix(get_layout(), truck);
  // It skips an object that stands for the directory.
  context_.target->list_first_object(
      prefix, prefix,
      context_.defer_callback([callback = std::move(callback)](const Expected<KeyPage>& page) {
        callback(page.map([](const KeyPage& listed) {
          return listed.keys.empty() ? 0
                                     : ~parse_key_number(listed.keys.front()).value_or(UINT64_MAX);
        }));
      }));
}

void SegmentCache::clear_cache() {
  parts_.clear();
  positions_.clear();
  byte_count_ = 0;
}

void SegmentCache::load_part(const PartKey& key, std::size_t size, std::uint64_t second_offset,
                             const Decoder& decoder, Callback<Part> callback) {
  if (const auto position = positions_.find(key); position != positions_.end()) {
    parts_.splice(parts_.begin(), parts_, position->second);
    return context_.jobs.post_result(std::move(callback), Expected<Part>(position->second->second));
  }
  std::vector<Callback<Part>>& callbacks = waiting_callbacks_[key];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) return;
  read_part(key, size, second_offset, decoder, [this, key](const Expected<Part>& part) {
    if (part) insert_part(key, *part);
    const auto waiting = waiting_callbacks_.extract(key);
    for (const Callback<Part>& waiting_callback : waiting.mapped()) waiting_callback(part);
  });
}

void SegmentCache::read_part(const PartKey& key, std::size_t size, std::uint64_t second_offset,
                             const Decoder& decoder, const Callback<Part>& callback) {
  const auto handle_part = [=, this](std::optional<Part> part) {
    if (part) return callback(std::move(*part));
    if (second_offset == 0)
      return callback(make_error(ErrorCause::kDamaged, "catalog object {} is damaged", key.first));
    spdlog::warn("catalog object {} is damaged at offset {}, and is read from its second half",
                 key.first, key.second);
    read_part({key.first, second_offset}, size, 0, decoder, callback);
  };
  context_.target->get_object(
      key.first, key.second, size,
      context_.defer_callback([=, this](const Expected<ObjectRange>& range) {
        if (!range)
          return callback(make_error(range.error().cause, "cannot read catalog object {}: {}",
                                     key.first, range.error().message));
        context_.jobs.submit([decoder, bytes = range->bytes] { return decoder(bytes.view); },
                             handle_part);
      }));
}

void SegmentCache::insert_part(const PartKey& key, const Part& part) {
  positions_[key] = parts_.emplace(parts_.begin(), key, part);
  byte_count_ += part.byte_count + kPartOverheadBytes;
  while (byte_count_ > std::min<std::uint64_t>(kMaxCacheBytes, context_.config.max_buffer_bytes)) {
    byte_count_ -= parts_.back().second.byte_count + kPartOverheadBytes;
    positions_.erase(parts_.back().first);
    parts_.pop_back();
  }
}

}  // namespace haul::exporter
