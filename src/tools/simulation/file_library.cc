#include "tools/simulation/file_library.h"

#include <algorithm>

namespace haul::simulation {
namespace {

// Whether `data` can continue `content` at `offset`.
bool is_compatible(const Buffer& content, std::uint64_t offset, Bytes data) {
  if (offset > content.size()) return false;
  const std::size_t size = std::min<std::uint64_t>(data.size(), content.size() - offset);
  return to_string_view(Bytes(content).subspan(offset, size)) == to_string_view(data.first(size));
}

}  // namespace

const SeededFile& FileLibrary::add_file(const SeededFile& file) {
  return files_.try_emplace(file.get_key(), file).first->second;
}

const SeededFile* FileLibrary::find_file(const upload::VersionKey& key) const {
  const auto found = files_.find(key);
  return found == files_.end() ? nullptr : &found->second;
}

std::size_t FileLibrary::extend_stream(const upload::VersionKey& key, std::size_t content_index,
                                       std::uint64_t offset, Bytes data) {
  std::vector<Buffer>& contents = streams_.at(key);
  if (!is_compatible(contents[content_index], offset, data)) {
    Buffer prefix = contents[content_index];
    prefix.resize(offset);
    const auto fork = std::ranges::find_if(contents, [&](const Buffer& content) {
      return is_compatible(content, 0, prefix) && is_compatible(content, offset, data);
    });
    content_index = static_cast<std::size_t>(fork - contents.begin());
    if (fork == contents.end()) contents.push_back(std::move(prefix));
  }
  Buffer& content = contents[content_index];
  content.resize(std::max<std::uint64_t>(content.size(), offset + data.size()));
  std::ranges::copy(data, MutableBytes(content).subspan(offset).begin());
  return content_index;
}

std::optional<std::size_t> FileLibrary::find_content(const upload::VersionKey& key,
                                                     const Sha256State& prefix) const {
  const std::vector<Buffer>& contents = streams_.at(key);
  const auto found = std::ranges::find_if(contents, [&](const Buffer& content) {
    return content.size() >= prefix.byte_count &&
           compute_sha256(Bytes(content).first(prefix.byte_count)) == prefix.compute_digest();
  });
  if (found == contents.end()) return std::nullopt;
  return found - contents.begin();
}

bool FileLibrary::is_forked(const upload::VersionKey& key) const {
  return has_stream(key) && streams_.at(key).size() > 1;
}

std::optional<Bytes> FileLibrary::find_sealed_content(const upload::VersionKey& key,
                                                      const upload::Seal& seal) const {
  for (const Bytes content : streams_.at(key)) {
    if (content.size() >= seal.size && compute_sha256(content.first(seal.size)) == seal.sha256)
      return content.first(seal.size);
  }
  return std::nullopt;
}

FileLibrary FileLibrary::select_sealed_content(const upload::VersionKey& key,
                                               const upload::Seal& seal) const {
  FileLibrary library;
  if (const auto content = find_sealed_content(key, seal))
    library.streams_[key] = {Buffer(content->begin(), content->end())};
  return library;
}

std::vector<upload::VersionKey> FileLibrary::list_keys() const {
  std::vector<upload::VersionKey> keys;
  keys.reserve(files_.size() + streams_.size());
  for (const auto& [key, file] : files_) keys.push_back(key);
  for (const auto& [key, contents] : streams_) keys.push_back(key);
  return keys;
}

bool FileLibrary::has_bytes(const upload::VersionKey& key, std::uint64_t offset, Bytes data) const {
  if (const SeededFile* file = find_file(key)) return file->has_bytes(offset, data);
  return has_stream(key) && std::ranges::any_of(streams_.at(key), [&](const Buffer& content) {
           return offset + data.size() <= content.size() && is_compatible(content, offset, data);
         });
}

bool ContentMatcher::match_bytes(Bytes data) {
  if (!files_.has_stream(key_)) {
    return files_.has_bytes(key_, std::exchange(offset_, offset_ + data.size()), data);
  }
  Encoder(bytes_).write_raw(data);
  return files_.has_bytes(key_, offset_, bytes_);
}

history::Version to_version(const upload::VersionKey& key) {
  return {key.truck, key.name, to_hex(key.upload_id)};
}

std::string describe_key(const upload::VersionKey& key) {
  return fmt::format("truck={} name={} upload_id={}", key.truck, key.name, to_hex(key.upload_id));
}

}  // namespace haul::simulation
