// The keys of the archive's objects. Each is a safe relative path whatever bytes a name holds.
#pragma once

#include "server/catalog/coordinator.h"

namespace haul::exporter {

// Holds the hexadecimal id of the cluster that owns the top level of the archive.
inline constexpr const char* kOwnerKey = ".haul/cluster-id";
inline constexpr std::string_view kManifestDirectory = ".haul/index/";
// Within CLUSTER_ID/ of that directory. It sorts after the time-keyed manifests.
inline constexpr std::string_view kStreamDirectory = "s/";
// CLUSTER_ID/TAG, for each server that has ever been a member.
inline constexpr std::string_view kMemberDirectory = ".haul/members/";
inline constexpr const char* kFormat1ManifestDirectory = ".haul/manifests/";

// Replaces each byte that is neither an ASCII letter, a digit nor in `kept_characters` with %XX.
std::string escape_bytes(std::string_view text, std::string_view kept_characters);

std::optional<catalog::ClusterId> parse_cluster_id(std::string_view hexadecimal_text);

// The keys of one cluster. No other cluster shares one.
struct KeyLayout {
  catalog::ClusterId cluster_id{};
  bool is_owner = true;
  // Of the last component of a complete object's key. SeaweedFS appends ".versions" to it.
  std::size_t max_object_name_length = 246;

  // Releases up to 0.3.0 hashed only longer names.
  [[nodiscard]] KeyLayout make_former_layout() const;

  // Empty for the owner, and otherwise .clusters/CLUSTER_ID/.
  [[nodiscard]] std::string get_root() const;
  [[nodiscard]] std::string get_manifest_prefix() const;
  [[nodiscard]] std::string get_stream_prefix() const;
  // It follows the streams. An earlier release takes its objects for damaged manifests, and stops.
  [[nodiscard]] std::string get_checkpoint_prefix() const;
  [[nodiscard]] std::string get_catalog_prefix() const;
  // Of the truck's roots and segments.
  [[nodiscard]] std::string make_catalog_prefix(const std::string& truck) const;
  [[nodiscard]] std::string get_member_prefix() const;
  [[nodiscard]] std::string get_mount_token_prefix() const;
  // See superseded_versions.h.
  [[nodiscard]] std::string get_superseded_prefix() const;

  // TRUCK/DIRECTORIES/STEM@SHA256.EXTENSION: the documented key, which at most one version gets.
  [[nodiscard]] std::string make_content_key(const upload::VersionKey& key,
                                             const Sha256Digest& sha256) const;
  // TRUCK/DIRECTORIES/STEM@SHA256.UPLOAD_ID-ORDINAL.EXTENSION
  [[nodiscard]] std::string make_attempt_key(const upload::VersionKey& key,
                                             const Sha256Digest& sha256,
                                             upload::Ordinal ordinal) const;

  // Of all complete keys of `truck`, or of all its partial keys.
  [[nodiscard]] std::string make_truck_directory(const std::string& truck, bool is_partial) const;

  // The start of every partial key of one version, and of those of some other names.
  [[nodiscard]] std::string make_partial_prefix(const catalog::Version& version) const;
  // Has an object for each prefix whose export has begun, named as the rest of its partial key. No
  // listing shows an unfinished write.
  [[nodiscard]] std::string make_intent_directory(const catalog::Version& version) const;
  // Ends with the hash of `checksum_list`; see checksum_list.h.
  [[nodiscard]] std::string make_partial_key(const catalog::Version& version, std::uint64_t size,
                                             Bytes checksum_list) const;
};

// The keys of release 0.1, which had no root and hashed more names.
std::string make_format1_content_key(const upload::VersionKey& key, const Sha256Digest& sha256);
std::vector<std::string> make_format1_partial_prefixes(const upload::VersionKey& key,
                                                       const Sha256Digest& sha256);

// False for an object that another program has put into a truck's directory.
bool has_content_label(std::string_view object_key);
// The component of a complete or partial key that stands for the truck.
std::string_view get_truck_component(std::string_view object_key);
// Empty unless `object_key` is a partial key of the version that has `partial_prefix`.
std::optional<std::uint64_t> find_partial_generation(std::string_view object_key,
                                                     std::string_view partial_prefix);
// Empty for a complete object, and for a prefix that release 0.1.0 exported.
std::optional<std::string> find_checksum_list_key(std::string_view object_key);
// The end of both the list's key and its object's.
std::string hash_checksum_list(Bytes checksum_list);
// See hash_list.h. Empty unless `object_key` is that of a complete object, and `size` is large.
std::optional<std::string> find_hash_list_key(std::string_view object_key, std::uint64_t size);

}  // namespace haul::exporter
