#include "server/storage/metadata_table.h"

#include "server/storage/schema.h"

namespace haul::storage {

Expected<> MetadataTable::load() {
  return load_values<Buffer>(
      index_, KeyKind::kMetadata,
      [&](const std::string& key, const Buffer& value) { values_[key.substr(1)] = value; });
}

Buffer MetadataTable::get_metadata(const std::string& key) const {
  const auto entry = values_.find(key);
  return entry == values_.end() ? Buffer() : entry->second;
}

std::vector<std::string> MetadataTable::list_metadata_keys(const std::string& prefix) const {
  std::vector<std::string> keys;
  for (auto entry = values_.lower_bound(prefix);
       entry != values_.end() && entry->first.starts_with(prefix); ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

void MetadataTable::put_metadata(std::string key, Buffer value, Callback<> callback) {
  if (const auto& failure = index_.get_failure()) {
    return jobs_.post_result(std::move(callback), make_unexpected(*failure));
  }
  if (value.empty()) {
    index_.erase(make_key(KeyKind::kMetadata, key));
  } else {
    index_.put(make_key(KeyKind::kMetadata, key), value);
  }
  index_.call_when_durable([this, key = std::move(key), value = std::move(value),
                            callback = std::move(callback)]() mutable {
    if (value.empty()) {
      values_.erase(key);
    } else {
      values_[key] = std::move(value);
    }
    callback({});
  });
}

}  // namespace haul::storage
