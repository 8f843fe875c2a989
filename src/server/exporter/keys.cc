#include "server/exporter/keys.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace haul::exporter {
namespace {

constexpr std::string_view kPartialDirectory = ".partial/";
constexpr std::string_view kChecksumDirectory = ".haul/checksums/";
// Hexadecimal digits of a SHA-256. More than the 20 digits of a generation.
constexpr std::size_t kChecksumListHashLength = 32;
constexpr std::size_t kMaxFileNameLength = 255;  // NAME_MAX
// With the hash and a partial file's suffix, a key stays within the 1,024 bytes of S3, with room
// for a prefix.
constexpr std::size_t kMaxComponentLength = 120;
constexpr std::size_t kMaxPathLength = 600;

// "%" alone and "%hash" cannot result from escaping, and a leading dot is left to this program.
std::string escape_component(std::string_view component) {
  if (component.empty()) return "%";
  if (component.front() == '.') return "%2E" + escape_bytes(component.substr(1), "-._");
  return escape_bytes(component, "-._");
}

std::string hash_text(std::string_view text) {
  return "%hash-" + to_hex(compute_sha256(to_bytes(text)));
}

std::string escape_path(std::string_view name) {
  std::string path;
  for (std::size_t start = 0; start <= name.size();) {
    const std::size_t end = std::min(name.find('/', start), name.size());
    const std::string_view component = name.substr(start, end - start);
    const std::string escaped = escape_component(component);
    path += start > 0 ? "/" : "";
    path += escaped.size() <= kMaxComponentLength ? escaped : hash_text(component);
    start = end + 1;
  }
  return path.size() <= kMaxPathLength ? path : "%long/" + hash_text(name);
}

std::string escape_truck(std::string_view truck) {
  const std::string escaped = escape_component(truck);
  return escaped.size() <= kMaxComponentLength ? escaped : hash_text(truck);
}

std::string hash_checksum_list(Bytes checksum_list) {
  return to_hex(compute_sha256(checksum_list)).substr(0, kChecksumListHashLength);
}

}  // namespace

std::string escape_bytes(std::string_view text, std::string_view kept_characters) {
  std::string escaped;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || kept_characters.find(character) != std::string::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("%{:02X}", static_cast<std::uint8_t>(character));
    }
  }
  return escaped;
}

// Only the last component contains "@", so no key is the directory of another.
std::string make_object_key(const storage::UploadIdentity& identity) {
  std::string key = escape_truck(identity.truck) + "/" + escape_path(identity.name);
  const std::size_t separator = key.find_last_of("./");
  return key.insert(key[separator] == '.' ? separator : key.size(), "@" + to_hex(identity.sha256));
}

std::string make_partial_key(const storage::UploadIdentity& identity, std::uint64_t generation,
                             std::uint64_t committed_offset, Bytes checksum_list) {
  const std::string suffix = fmt::format(".{}-of-{}.{}.{}", committed_offset, identity.size,
                                         generation, hash_checksum_list(checksum_list));
  std::string key = fmt::format("{}{}{}", kPartialDirectory, make_object_key(identity), suffix);
  if (key.size() - key.rfind('/') - 1 <= kMaxFileNameLength) return key;
  // "~" sorts after every byte of an escaped name.
  return fmt::format("{}{}/~{}@{}{}", kPartialDirectory, escape_truck(identity.truck),
                     hash_text(identity.name), to_hex(identity.sha256), suffix);
}

std::string make_checksum_list_key(Bytes checksum_list) {
  return fmt::format("{}{}", kChecksumDirectory, hash_checksum_list(checksum_list));
}

std::optional<std::string> find_checksum_list_key(std::string_view object_key) {
  const std::string_view hash = object_key.substr(object_key.rfind('.') + 1);
  if (!object_key.starts_with(kPartialDirectory) || hash.size() != kChecksumListHashLength) {
    return std::nullopt;
  }
  return fmt::format("{}{}", kChecksumDirectory, hash);
}

std::string make_manifest_key(Bytes encoded_manifest) {
  const std::string digest = to_hex(compute_sha256(encoded_manifest));
  return fmt::format("{}/{}/{}", kManifestDirectory, digest.substr(0, 3), digest);
}

Expected<Manifest> parse_manifest(const std::string& key, Bytes encoded_manifest) {
  const std::optional<Manifest> manifest = decode<Manifest>(encoded_manifest);
  if (key != make_manifest_key(encoded_manifest) || !manifest ||
      manifest->format_version != Manifest().format_version) {
    return make_error(ErrorCause::kFailed, "manifest {} is damaged or has a newer format", key);
  }
  return *manifest;
}

}  // namespace haul::exporter
