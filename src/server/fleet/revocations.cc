#include "server/fleet/revocations.h"

#include <algorithm>

#include "base/tagged_codec.h"

namespace haul::fleet {
namespace {

constexpr std::string_view kRevocationPrefix = "revocation/";
constexpr std::string_view kListPrefix = "revocation-lists/";
constexpr std::string_view kUpgradeMarkerKey = "revocation-upgrade/finished";
constexpr std::string_view kSuspensionPrefix = "suspension/";

struct SuspensionList {
  std::vector<std::string> trucks;
  bool outlasts_membership = false;  // False from the releases up to 0.3.0.
  HAUL_FIELDS(trucks, outlasts_membership)
};

std::string make_key(std::string_view prefix, std::string_view name) {
  return std::string(prefix).append(name);
}

SuspensionList decode_suspensions(const DocumentPtr& document) {
  if (!document) return {};
  return decode_tagged<SuspensionList>(Bytes(document->content)).value_or(SuspensionList());
}

Document make_suspension_document(std::string key, std::vector<std::string> trucks) {
  return {
      .key = std::move(key),
      .content = encode_tagged(SuspensionList{std::move(trucks), /*outlasts_membership=*/true})};
}

// By key.
std::map<std::string, std::vector<std::string>> list_former_lists(
    const DocumentTable& table, std::string_view server, const std::vector<std::string>& peers) {
  std::map<std::string, std::vector<std::string>> lists;
  for (const DocumentPtr& document : table.list_documents(kSuspensionPrefix)) {
    const std::string_view name = std::string_view(document->key).substr(kSuspensionPrefix.size());
    SuspensionList list = decode_suspensions(document);
    if (list.outlasts_membership && name != server && std::ranges::count(peers, name) == 0)
      lists[document->key] = std::move(list.trucks);
  }
  return lists;
}

}  // namespace

std::vector<Document> make_revocation_documents(const std::set<std::string>& serials) {
  std::vector<Document> documents;
  documents.reserve(serials.size());
  for (const std::string& serial : serials) {
    documents.push_back({.key = make_key(kRevocationPrefix, serial), .version = 1});
  }
  return documents;
}

std::set<std::string> list_revoked_serials(const DocumentTable& table) {
  std::set<std::string> serials;
  for (const DocumentPtr& document : table.list_documents(kRevocationPrefix)) {
    serials.insert(document->key.substr(kRevocationPrefix.size()));
  }
  return serials;
}

std::vector<Document> make_list_updates(const DocumentTable& table, std::string_view pem) {
  std::vector<Document> documents;
  for (std::size_t index = 0;; ++index) {
    std::string key = make_key(kListPrefix, std::to_string(index));
    const DocumentPtr stored = table.find_document(key);
    if (!stored && pem.empty()) return documents;
    const Bytes part = to_bytes(pem.substr(0, kMaxDocumentContentSize));
    pem.remove_prefix(part.size());
    if (stored && std::ranges::equal(stored->content, part)) continue;
    documents.push_back(
        {std::move(key), stored ? stored->version + 1 : 1, Buffer(part.begin(), part.end())});
  }
}

std::string read_stored_lists(const DocumentTable& table) {
  std::string pem;
  for (std::size_t index = 0;; ++index) {
    const DocumentPtr part = table.find_document(make_key(kListPrefix, std::to_string(index)));
    if (!part) return pem;
    pem += to_string_view(part->content);
  }
}

Document make_upgrade_marker() { return {.key = std::string(kUpgradeMarkerKey), .version = 1}; }

bool is_local_document(const Document& document) {
  return document.key.starts_with(kRevocationPrefix) || document.key.starts_with(kListPrefix) ||
         document.key == kUpgradeMarkerKey;
}

std::vector<Document> make_suspension_updates(const DocumentTable& table, std::string_view server,
                                              const std::vector<std::string>& peers,
                                              const std::set<std::string>& trucks) {
  const std::string key = make_key(kSuspensionPrefix, server);
  const SuspensionList stored = decode_suspensions(table.find_document(key));
  const std::set stored_trucks(stored.trucks.begin(), stored.trucks.end());
  if (stored_trucks == trucks && (trucks.empty() || stored.outlasts_membership)) return {};
  std::vector documents{make_suspension_document(key, {trucks.begin(), trucks.end()})};
  const auto is_readmitted = [&](const std::string& truck) {
    return stored_trucks.contains(truck) && !trucks.contains(truck);
  };
  for (auto& [former_key, former_trucks] : list_former_lists(table, server, peers)) {
    if (std::erase_if(former_trucks, is_readmitted) > 0)
      documents.push_back(make_suspension_document(former_key, former_trucks));
  }
  return documents;
}

std::set<std::string> list_suspended_trucks(const DocumentTable& table,
                                            const std::vector<std::string>& servers) {
  std::set<std::string> trucks;
  for (const std::string& server : servers) {
    const auto list = decode_suspensions(table.find_document(make_key(kSuspensionPrefix, server)));
    trucks.insert(list.trucks.begin(), list.trucks.end());
  }
  return trucks;
}

std::set<std::string> list_inherited_suspensions(const DocumentTable& table,
                                                 std::string_view server,
                                                 const std::vector<std::string>& peers) {
  std::set<std::string> trucks;
  for (const auto& [key, list] : list_former_lists(table, server, peers))
    trucks.insert(list.begin(), list.end());
  return trucks;
}

bool affects_access(const Document& document) {
  return is_local_document(document) || document.key.starts_with(kSuspensionPrefix);
}

}  // namespace haul::fleet
