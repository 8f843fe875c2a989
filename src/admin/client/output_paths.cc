#include "admin/client/output_paths.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/text.h"

namespace haul::admin {
namespace {

using catalog::CatalogEntry;

constexpr std::size_t kMaxComponentSize = 255;
// Both leave room for an upload id, and the second for the output directory within PATH_MAX.
constexpr std::size_t kMaxStemSize = 180;
constexpr std::size_t kMaxPathSize = 3072;
constexpr std::size_t kMaxExtensionSize = 16;

bool is_valid_component(const std::string& component) {
  return !component.empty() && component != "." && component != ".." &&
         component.size() <= kMaxComponentSize && component.find('\0') == std::string::npos;
}

std::vector<std::string> split_name(const std::string& name) { return absl::StrSplit(name, '/'); }

// Different trucks get different directories.
std::string make_truck_directory(const std::string& truck) {
  std::string name = absl::StrReplaceAll(truck, {{"%", "%25"}, {"/", "%2F"}});
  if (name == "." || name == ".." || name == kChecksumFileName || name == kPartialDirectoryName)
    name = fmt::format("%{:02X}{}", name[0], name.substr(1));
  return name + '/';
}

// Replaces what no path can contain.
std::vector<std::string> make_valid_components(const std::string& name) {
  std::vector<std::string> components = split_name(name);
  if (name.size() > kMaxPathSize) components.erase(components.begin(), components.end() - 1);
  for (std::string& component : components) {
    std::ranges::replace(component, '\0', '_');
    component.resize(std::min(component.size(), kMaxComponentSize));
    if (!is_valid_component(component)) component.insert(0, "_");
  }
  return components;
}

// Repeats the extension, so that a player still recognizes the file.
std::string add_identifier(const std::string& path, const std::string& identifier) {
  const std::size_t base_index = path.rfind('/') + 1;
  const std::string base_name = path.substr(base_index);
  const std::size_t dot_index = std::min(base_name.rfind('.'), base_name.size());
  const std::string extension = base_name.substr(dot_index);
  return fmt::format("{}@{}{}", path.substr(0, base_index + kMaxStemSize), identifier,
                     extension.size() <= kMaxExtensionSize ? extension : "");
}

std::string add_upload_id(const std::string& path, const CatalogEntry& entry) {
  return add_identifier(path, to_hex(entry.key.upload_id)) +
         (entry.is_complete() ? "" : ".partial");
}

}  // namespace

std::set<std::size_t> find_latest_versions(const std::vector<CatalogEntry>& entries) {
  std::set<std::size_t> indexes;
  for (auto first = entries.begin(), end = first; first != entries.end(); first = end) {
    end = std::find_if(first, entries.end(), [&](const CatalogEntry& entry) {
      return entry.key.name != first->key.name || entry.key.truck != first->key.truck;
    });
    const auto latest =
        std::ranges::max_element(first, end, {}, &CatalogEntry::completion_sequence);
    if (latest->is_complete()) indexes.insert(indexes.end(), latest - entries.begin());
  }
  return indexes;
}

std::vector<std::string> assign_output_paths(const std::vector<CatalogEntry>& entries,
                                             const std::set<std::size_t>& latest_indexes) {
  std::vector<std::string> paths;
  paths.reserve(entries.size());
  std::set<std::string> used_paths;
  for (const CatalogEntry& entry : entries) {
    const std::string& path =
        paths.emplace_back(make_truck_directory(entry.key.truck) +
                           absl::StrJoin(make_valid_components(entry.key.name), "/"));
    for (std::size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1))
      used_paths.insert(path.substr(0, end));
  }
  std::vector<bool> is_assigned(entries.size());
  for (const std::size_t index : latest_indexes) {
    const upload::VersionKey& key = entries[index].key;
    is_assigned[index] = paths[index] == make_truck_directory(key.truck) + key.name &&
                         used_paths.insert(paths[index]).second;
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (is_assigned[index]) continue;
    const std::string path = add_upload_id(paths[index], entries[index]);
    // A truck may have named another file so.
    paths[index] = path;
    for (std::size_t number = 2; !used_paths.insert(paths[index]).second; ++number)
      paths[index] = fmt::format("{}.{}", path, number);
  }
  return paths;
}

std::string make_portable_path(const std::string& path, const CatalogEntry& entry) {
  const bool has_upload_id = path.find(to_hex(entry.key.upload_id)) != std::string::npos;
  std::string result = has_upload_id ? path : add_upload_id(path, entry);
  const bool is_text = escape_unprintable(result) == result;
  for (std::size_t index = 0; index < result.size(); ++index) {
    const auto byte = static_cast<unsigned char>(result[index]);
    const bool ends_component = index + 1 == result.size() || result[index + 1] == '/';
    if (byte < ' ' || (byte >= 0x80 && !is_text) ||
        (ends_component && (byte == '.' || byte == ' ')) ||
        std::string_view(R"("*:<>?\|)").find(result[index]) != std::string_view::npos)
      result[index] = '_';
  }
  return result;
}

std::string make_displaced_path(const std::string& path, const Sha256Digest& digest) {
  return add_identifier(path, "sha256-" + to_hex(Bytes(digest).first(16)));
}

}  // namespace haul::admin
