#include "admin/client/unrecorded_objects.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/plural.h"
#include "base/text.h"
#include "base/time.h"
#include "server/api/archive_protocol.h"

namespace haul::admin {
namespace {

using KeySet = std::set<std::string>;

// A running export normally records or deletes its object within 10 s.
constexpr int kObjectCheckCount = 10;
constexpr Duration kObjectCheckInterval = 1s;

Expected<KeySet> list_object_keys(Client& client, const std::string& truck) {
  KeySet keys;
  for (const char* is_partial : {"false", "true"}) {
    std::string cursor;
    const auto read_page = [&](const Json& page) -> Expected<> {
      keys.merge(page.at("keys").get<KeySet>());
      cursor = page.at("next_cursor").is_null() ? "" : page["next_cursor"].get<std::string>();
      return {};
    };
    do {
      HAUL_TRY(Client::read_json(
          client.send_request("GET", kArchiveObjectsPath,
                              {{"truck", truck}, {"partial", is_partial}, {"cursor", cursor}}),
          read_page));
    } while (!cursor.empty());
  }
  return keys;
}

// The truck may have saved files since the erasure listed it. Returns true if it has.
Expected<bool> erase_recorded_keys(Client& client, const std::string& truck, KeySet& keys) {
  catalog::ListQuery query{.truck = truck};
  bool has_version = false;
  while (!keys.empty()) {
    Expected<catalog::ListPage> page = client.list_versions(query);
    HAUL_TRY(page);
    for (const catalog::CatalogEntry& entry : page->entries) keys.erase(entry.export_key);
    has_version |= !page->entries.empty();
    if (!page->next) break;
    query.after = std::move(page->next);
  }
  return has_version;
}

}  // namespace

Expected<> require_no_unrecorded_objects(Client& client, const std::string& truck,
                                         const KeySet& kept_keys) {
  Expected<KeySet> keys = list_object_keys(client, truck);
  HAUL_TRY(keys);
  for (const std::string& key : kept_keys) keys->erase(key);
  bool has_version = false;
  for (int check = 0; check < kObjectCheckCount && !keys->empty(); ++check) {
    std::this_thread::sleep_for(kObjectCheckInterval);
    const Expected<KeySet> present_keys = list_object_keys(client, truck);
    HAUL_TRY(present_keys);
    std::erase_if(*keys, [&](const std::string& key) { return !present_keys->contains(key); });
    const Expected<bool> result = erase_recorded_keys(client, truck, *keys);
    HAUL_TRY(result);
    has_version = *result;
  }
  if (keys->empty()) return {};
  // A version has its export_key only once that export has ended.
  if (has_version) {
    return make_error(ErrorCause::kUnavailable,
                      "the erasure is unconfirmed: the truck has saved files meanwhile, whose "
                      "running export may account for {} without a record; stop its uploads and "
                      "run the erasure again",
                      format_noun_count(keys->size(), "object"));
  }
  std::string lines;
  for (const std::string& key : *keys) lines += "\n  " + escape_unprintable(key);
  return make_error(
      ErrorCause::kFailed,
      "the erasure is incomplete: the archive has {} of this truck without a record; "
      "check that no hold or other cluster needs these keys, and delete them there:{}",
      format_noun_count(keys->size(), "object"), lines);
}

}  // namespace haul::admin
