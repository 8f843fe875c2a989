#include "server/exporter/core/keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

namespace haul::exporter {
namespace {

constexpr std::string_view kPartialDirectory = ".partial/";
constexpr std::string_view kChecksumDirectory = ".haul/checksums/";
constexpr std::string_view kIntentDirectory = ".haul/prefixes/";
constexpr std::string_view kClusterDirectory = ".clusters/";
// Hexadecimal digits of a SHA-256. More than the 20 digits of a generation.
constexpr std::size_t kChecksumListHashLength = 32;
constexpr std::uint64_t kMaxSizeWithoutHashList = 16 * kMebibyte;
constexpr std::size_t kMaxFileNameLength = 255;   // NAME_MAX
constexpr std::size_t kMaxComponentLength = 120;  // Before escaping.
constexpr std::size_t kMaxExtensionLength = 16;
// With the truck and a suffix, a key stays within the 1,024 bytes of S3, with room for a prefix.
constexpr std::size_t kMaxPathLength = 600;
// ".OFFSET-of-SIZE.GENERATION.LIST"
constexpr std::size_t kMaxPartialSuffixLength = 3 * 20 + 7 + kChecksumListHashLength;

// "%" alone and "%hash" cannot result from escaping, and a leading dot is left to this program.
std::string escape_component(std::string_view component) {
  if (component.empty()) return "%";
  if (component.front() == '.') return "%2E" + escape_bytes(component.substr(1), "-._");
  return escape_bytes(component, "-._");
}

std::string hash_text(std::string_view text) {
  return "%hash-" + to_hex(compute_sha256(to_bytes(text)));
}

// With its dot; empty if there is none.
std::string_view find_extension(std::string_view escaped_name) {
  return escaped_name.substr(std::min(escaped_name.rfind('.'), escaped_name.size()));
}

// Empty if `component` is too long, or would be longer than `max_length` when escaped.
std::optional<std::string> escape_short_component(std::string_view component,
                                                  std::size_t max_length) {
  std::string escaped = escape_component(component);
  if (component.size() > kMaxComponentLength || escaped.size() > max_length) return std::nullopt;
  return escaped;
}

// TRUCK/DIRECTORIES/STEM@LABEL.EXTENSION, with room for `suffix_length` more bytes in the last
// component. Only that one contains "@", so no key is the directory of another.
std::string make_labelled_path(const upload::VersionKey& key, std::string_view label,
                               std::size_t suffix_length) {
  std::string directories;
  std::string_view rest = key.name;
  for (std::size_t end = 0; (end = rest.find('/')) != std::string::npos;) {
    const std::string_view component = rest.substr(0, end);
    const auto escaped = escape_short_component(component, kMaxFileNameLength);
    directories += (escaped ? *escaped : hash_text(component)) + "/";
    rest.remove_prefix(end + 1);
  }
  std::optional<std::string> file_name =
      escape_short_component(rest, kMaxFileNameLength - 1 - label.size() - suffix_length);
  std::string kept_extension(find_extension(escape_component(rest)));
  if (kept_extension.size() > kMaxExtensionLength) kept_extension.clear();
  if (!file_name) file_name = hash_text(rest) + kept_extension;
  if (directories.size() + file_name->size() > kMaxPathLength) {
    directories = "%long/";
    file_name = hash_text(key.name) + kept_extension;
  }
  file_name->insert(file_name->size() - find_extension(*file_name).size(),
                    fmt::format("@{}", label));
  const auto truck = escape_short_component(key.truck, kMaxComponentLength);
  return fmt::format("{}/{}{}", truck ? *truck : hash_text(key.truck), directories, *file_name);
}

std::string escape_format1_component(std::string_view component) {
  return escape_short_component(component, kMaxComponentLength).value_or(hash_text(component));
}

std::size_t get_root_length(std::string_view object_key) {
  return object_key.starts_with(kClusterDirectory)
             ? object_key.find('/', kClusterDirectory.size()) + 1
             : 0;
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

std::optional<catalog::ClusterId> parse_cluster_id(std::string_view hexadecimal_text) {
  catalog::ClusterId id{};
  if (hexadecimal_text.size() != 2 * id.size() ||
      !std::ranges::all_of(hexadecimal_text, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  std::ranges::copy(absl::HexStringToBytes(std::string(hexadecimal_text)), id.begin());
  return id;
}

KeyLayout KeyLayout::make_former_layout() const {
  return {cluster_id, is_owner, kMaxFileNameLength};
}

std::string KeyLayout::get_root() const {
  return is_owner ? "" : fmt::format("{}{}/", kClusterDirectory, to_hex(cluster_id));
}

std::string KeyLayout::get_manifest_prefix() const {
  return fmt::format("{}{}/", kManifestDirectory, to_hex(cluster_id));
}

std::string KeyLayout::get_stream_prefix() const {
  return fmt::format("{}{}", get_manifest_prefix(), kStreamDirectory);
}

std::string KeyLayout::get_checkpoint_prefix() const { return get_manifest_prefix() + "t/"; }

std::string KeyLayout::get_catalog_prefix() const {
  return fmt::format(".haul/catalog/{}/", to_hex(cluster_id));
}

std::string KeyLayout::make_catalog_prefix(const std::string& truck) const {
  return fmt::format("{}{:.32}/", get_catalog_prefix(), to_hex(compute_sha256(to_bytes(truck))));
}

std::string KeyLayout::get_member_prefix() const {
  return fmt::format("{}{}/", kMemberDirectory, to_hex(cluster_id));
}

std::string KeyLayout::get_mount_token_prefix() const {
  return fmt::format(".haul/mounts/{}/", to_hex(cluster_id));
}

std::string KeyLayout::get_superseded_prefix() const {
  return fmt::format(".haul/superseded/{}/", to_hex(cluster_id));
}

std::string KeyLayout::make_content_key(const upload::VersionKey& key,
                                        const Sha256Digest& sha256) const {
  return get_root() +
         make_labelled_path(key, to_hex(sha256), kMaxFileNameLength - max_object_name_length);
}

std::string KeyLayout::make_attempt_key(const upload::VersionKey& key, const Sha256Digest& sha256,
                                        upload::Ordinal ordinal) const {
  const auto label = fmt::format("{}.{}-{}", to_hex(sha256), to_hex(key.upload_id), ordinal.value);
  return get_root() + make_labelled_path(key, label, kMaxFileNameLength - max_object_name_length);
}

std::string KeyLayout::make_truck_directory(const std::string& truck, bool is_partial) const {
  const std::string path = make_labelled_path({truck, "name"}, "", 0);
  return fmt::format("{}{}{}", get_root(), is_partial ? kPartialDirectory : "",
                     path.substr(0, path.find('/') + 1));
}

std::string KeyLayout::make_partial_prefix(const catalog::Version& version) const {
  const auto& [key, state] = version;
  const bool is_named_by_content =
      state.expected_sha256 &&
      key.upload_id == upload::derive_upload_id({state.expected_size, *state.expected_sha256});
  const auto label = is_named_by_content ? to_hex(*state.expected_sha256) : to_hex(key.upload_id);
  return fmt::format("{}{}{}.", get_root(), kPartialDirectory,
                     make_labelled_path(key, label, kMaxPartialSuffixLength));
}

std::string KeyLayout::make_intent_directory(const catalog::Version& version) const {
  return fmt::format("{}{}{}/", get_root(), kIntentDirectory,
                     to_hex(compute_sha256(to_bytes(make_partial_prefix(version)))));
}

std::string KeyLayout::make_partial_key(const catalog::Version& version, std::uint64_t size,
                                        Bytes checksum_list) const {
  return fmt::format("{}{}-of-{}.{}.{}", make_partial_prefix(version), size,
                     std::max(size, version.state.expected_size), version.state.get_generation(),
                     hash_checksum_list(checksum_list));
}

// The label is a SHA-256 or an upload id.
bool has_content_label(std::string_view object_key) {
  constexpr std::size_t kMinLabelLength = 2 * sizeof(upload::VersionId);
  const std::size_t separator = object_key.find('@', object_key.rfind('/') + 1);
  if (separator == std::string_view::npos) return false;
  const std::string_view label = object_key.substr(separator + 1, kMinLabelLength);
  return label.size() == kMinLabelLength && std::ranges::all_of(label, absl::ascii_isxdigit);
}

std::string_view get_truck_component(std::string_view object_key) {
  object_key.remove_prefix(get_root_length(object_key));
  if (object_key.starts_with(kPartialDirectory)) object_key.remove_prefix(kPartialDirectory.size());
  return object_key.substr(0, object_key.find('/'));
}

// The prefix of `a` also starts the keys of `a.bak`, so the rest must be exactly
// OFFSET-of-SIZE.GENERATION, and from release 0.1.1 on .LIST.
std::optional<std::uint64_t> find_partial_generation(std::string_view object_key,
                                                     std::string_view partial_prefix) {
  if (!object_key.starts_with(partial_prefix)) return std::nullopt;
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(object_key.substr(partial_prefix.size())), '.');
  std::uint64_t generation = 0;
  const bool is_valid = fields.size() >= 2 && fields[0].find("-of-") != std::string::npos &&
                        absl::SimpleAtoi(fields[1], &generation);
  return is_valid ? std::optional(generation) : std::nullopt;
}

std::string make_format1_content_key(const upload::VersionKey& key, const Sha256Digest& sha256) {
  std::vector<std::string> components = absl::StrSplit(key.name, '/');
  for (std::string& component : components) component = escape_format1_component(component);
  std::string path = fmt::format("{}", fmt::join(components, "/"));
  if (path.size() > kMaxPathLength) path = "%long/" + hash_text(key.name);
  path = escape_format1_component(key.truck) + "/" + path;
  const std::size_t separator = path.find_last_of("./");
  return path.insert(path[separator] == '.' ? separator : path.size(), "@" + to_hex(sha256));
}

std::vector<std::string> make_format1_partial_prefixes(const upload::VersionKey& key,
                                                       const Sha256Digest& sha256) {
  const std::string content_key = make_format1_content_key(key, sha256);
  std::vector prefixes{fmt::format("{}{}.", kPartialDirectory, content_key)};
  if (content_key.size() - content_key.rfind('/') + kMaxPartialSuffixLength > kMaxFileNameLength) {
    prefixes.push_back(fmt::format("{}{}/~{}@{}.", kPartialDirectory,
                                   escape_format1_component(key.truck), hash_text(key.name),
                                   to_hex(sha256)));
  }
  return prefixes;
}

std::optional<std::string> find_checksum_list_key(std::string_view object_key) {
  const std::size_t root_length = get_root_length(object_key);
  const std::string_view hash = object_key.substr(object_key.rfind('.') + 1);
  if (!object_key.substr(root_length).starts_with(kPartialDirectory) ||
      hash.size() != kChecksumListHashLength) {
    return std::nullopt;
  }
  return fmt::format("{}{}{}", object_key.substr(0, root_length), kChecksumDirectory, hash);
}

std::string hash_checksum_list(Bytes checksum_list) {
  return to_hex(compute_sha256(checksum_list)).substr(0, kChecksumListHashLength);
}

std::optional<std::string> find_hash_list_key(std::string_view object_key, std::uint64_t size) {
  const std::size_t root_length = get_root_length(object_key);
  if (size <= kMaxSizeWithoutHashList || object_key.substr(root_length).starts_with('.')) {
    return std::nullopt;
  }
  return fmt::format("{}{}{}", object_key.substr(0, root_length), kChecksumDirectory,
                     to_hex(compute_sha256(to_bytes(object_key))));
}

}  // namespace haul::exporter
