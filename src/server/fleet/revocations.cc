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
  HAUL_FIELDS(trucks)
};

std::string make_key(std::string_view prefix, std::string_view name) {
  return std::string(prefix).append(name);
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

std::optional<Document> make_suspension_update(const DocumentTable& table, std::string_view server,
                                               const std::set<std::string>& trucks) {
  if (list_suspended_trucks(table, {std::string(server)}) == trucks) return std::nullopt;
  return Document{.key = make_key(kSuspensionPrefix, server),
                  .content = encode_tagged(SuspensionList{{trucks.begin(), trucks.end()}})};
}

std::set<std::string> list_suspended_trucks(const DocumentTable& table,
                                            const std::vector<std::string>& servers) {
  std::set<std::string> trucks;
  for (const std::string& server : servers) {
    const DocumentPtr document = table.find_document(make_key(kSuspensionPrefix, server));
    if (!document) continue;
    if (const auto list = decode_tagged<SuspensionList>(Bytes(document->content))) {
      trucks.insert(list->trucks.begin(), list->trucks.end());
    }
  }
  return trucks;
}

bool affects_access(const Document& document) {
  return is_local_document(document) || document.key.starts_with(kSuspensionPrefix);
}

}  // namespace haul::fleet
