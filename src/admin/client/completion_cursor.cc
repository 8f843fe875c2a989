#include "admin/client/completion_cursor.h"

#include <algorithm>

#include "base/file.h"
#include "base/sha256.h"
#include "base/tagged_codec.h"
#include "base/text.h"

namespace haul::admin {
namespace {

constexpr std::size_t kMaxCursorFileSize = 2 * kGibibyte;  // About 200 million hashes.
constexpr std::string_view kCursorMagic = "haul list cursor 1\n";

struct StoredTruck {
  std::string name;
  std::uint64_t root_number = 0;
  std::vector<std::uint64_t> hashes;
  std::uint64_t root_id = 0;
  HAUL_FIELDS(name, root_number, hashes, root_id)
};

struct StoredCursor {
  std::string selection;
  std::optional<std::int64_t> completed_since_seconds;
  std::vector<std::string> positions;
  std::vector<StoredTruck> trucks;
  HAUL_FIELDS(selection, completed_since_seconds, positions, trucks)
};

std::string compute_checksum(std::string_view content) {
  return to_hex(compute_sha256(to_bytes(content))) + "\n";
}

}  // namespace

Expected<CompletionCursor> CompletionCursor::load(const std::filesystem::path& path,
                                                  const std::string& selection) {
  CompletionCursor cursor;
  cursor.selection_ = selection;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return cursor;
  const Expected<std::string> text = read_file(path, kMaxCursorFileSize);
  HAUL_TRY(text);
  if (text->empty()) return cursor;
  const std::size_t header_size = kCursorMagic.size() + 2 * sizeof(Sha256Digest) + 1;
  const std::string_view content =
      std::string_view(*text).substr(std::min(header_size, text->size()));
  const auto stored = text->starts_with(std::string(kCursorMagic) + compute_checksum(content))
                          ? decode_tagged<StoredCursor>(to_bytes(content))
                          : std::nullopt;
  if (!stored)
    return make_error(ErrorCause::kInvalidArgument,
                      "{} is not a cursor file of `haul list`, or is damaged", path.string());
  if (stored->selection != selection) {
    return make_error(
        ErrorCause::kInvalidArgument,
        "{} continues a list with {:?}, not {:?}; give each selection its own cursor file",
        path.string(), stored->selection, selection);
  }
  cursor.completed_since_seconds = stored->completed_since_seconds;
  cursor.advance_positions(stored->positions);
  for (const StoredTruck& truck : stored->trucks)
    cursor.advance_root(truck.name, {truck.root_number, truck.root_id}, truck.hashes);
  return cursor;
}

Expected<> CompletionCursor::save(const std::filesystem::path& path) const {
  StoredCursor stored{selection_, completed_since_seconds};
  for (const auto& [server, position] : positions_) stored.positions.push_back(position);
  for (const auto& [name, truck] : trucks_)
    stored.trucks.push_back(
        {name, truck.root.number, {truck.hashes.begin(), truck.hashes.end()}, truck.root.id});
  const std::string content(to_string_view(encode_tagged(stored)));
  return write_file_atomically(
      path, std::string(kCursorMagic) + compute_checksum(content) + content, 0644);
}

std::string CompletionCursor::format_positions() const {
  std::string text;
  for (const auto& [server, position] : positions_) text += (text.empty() ? "" : ",") + position;
  return text;
}

void CompletionCursor::advance_positions(const std::vector<std::string>& positions) {
  for (const std::string& position : positions)
    positions_[get_position_server(position)] = position;
}

RootVersion CompletionCursor::get_root(const std::string& truck) const {
  const auto entry = trucks_.find(truck);
  return entry == trucks_.end() ? RootVersion() : entry->second.root;
}

bool CompletionCursor::add_completion(const std::string& truck, std::uint64_t hash,
                                      std::uint64_t root_number) {
  Truck& known = trucks_[truck];
  return (root_number == 0 || root_number > known.root.number) && known.hashes.insert(hash).second;
}

void CompletionCursor::advance_root(const std::string& truck, RootVersion root,
                                    std::vector<std::uint64_t> kept_hashes) {
  trucks_[truck] = {root, {kept_hashes.begin(), kept_hashes.end()}};
}

}  // namespace haul::admin
