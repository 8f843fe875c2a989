#include "server/fleet/order_index.h"

#include "base/sha256.h"
#include "base/tagged_codec.h"
#include "server/fleet/rule_translation.h"

namespace haul::fleet {

using upload::DocumentKind;
using upload::TruckDocument;

namespace {

std::uint64_t get_version(const upload::TruckDocumentPtr& document) {
  return document ? document->id.version : 0;
}

}  // namespace

std::optional<std::string> OrderIndex::update_document(const Document& document,
                                                       std::int64_t unix_seconds) {
  const std::lock_guard lock(mutex_);
  if (const std::optional<OrderKey> key = parse_order_key(document.key)) {
    publish_order(*key, document);
    return key->truck;
  }
  const std::optional<admin::RequestRecord> record = parse_request_document(document);
  if (!record) return groups_.update_document(document);
  OpenRequests& requests = requests_[record->truck];
  if (record->state <= admin::RequestState::kUploading) {
    requests[record->request.id] = {*record, record->is_open(unix_seconds)};
  } else if (requests.erase(record->request.id) == 0) {
    return std::nullopt;
  }
  const std::uint64_t old_version = get_version(documents_[record->truck][DocumentKind::kRequests]);
  publish_requests(record->truck);
  if (get_version(documents_[record->truck][DocumentKind::kRequests]) == old_version)
    return std::nullopt;
  return record->truck;
}

void OrderIndex::publish_order(const OrderKey& key, const Document& document) {
  TruckDocument order{{key.kind, document.version}, document.content};
  if (key.kind == DocumentKind::kFleetConfiguration ||
      key.kind == DocumentKind::kTruckConfiguration) {
    const auto [text, warning] = translate_rules(to_string_view(document.content));
    // The higher version reaches a truck that has received the original from release 0.2.
    if (text) {
      order.translation = std::make_shared<TruckDocument>(
          TruckDocument{{key.kind, document.version + 1}, {text->begin(), text->end()}});
    }
    warnings_.erase({key.truck, key.kind});
    if (!warning.empty()) warnings_[{key.truck, key.kind}] = warning;
  }
  documents_[key.truck][key.kind] = std::make_shared<TruckDocument>(std::move(order));
}

void OrderIndex::add_unsynced_order(const OrderKey& key, std::uint64_t version) {
  const std::lock_guard lock(mutex_);
  latest_versions_[key.truck][key.kind] = version;
}

void OrderIndex::suspend_requests() {
  const std::lock_guard lock(mutex_);
  is_suspended_ = true;
}

std::vector<std::string> OrderIndex::expire_requests(const DocumentTable& table,
                                                     std::int64_t unix_seconds) {
  const std::lock_guard lock(mutex_);
  const bool was_suspended = std::exchange(is_suspended_, false);
  std::vector<std::string> trucks;
  for (auto& [truck, requests] : requests_) {
    bool has_changed = was_suspended && !requests.empty();
    for (auto& [id, request] : requests) {
      const bool is_open = request.record.is_open(unix_seconds);
      has_changed |= std::exchange(request.is_open, is_open) != is_open;
    }
    std::erase_if(requests, [&](const auto& entry) {
      return !entry.second.is_open &&
             !table.find_document(make_request_key(entry.second.record.truck, entry.first));
    });
    if (!has_changed) continue;
    publish_requests(truck);
    trucks.push_back(truck);
  }
  return trucks;
}

// Concurrent operators can exceed the limit. The later requests then wait for the earlier ones.
void OrderIndex::publish_requests(const std::string& truck) {
  upload::RequestList list;
  for (const auto& [id, request] : requests_[truck]) {
    if (!request.is_open || list.requests.size() == upload::kMaxOpenRequestCount) continue;
    list.requests.push_back(request.record.request);
    if (request.record.progress.matched_file_count > 0)
      list.progress.push_back(request.record.progress);
  }
  const Sha256Digest digest = compute_sha256(encode_tagged(upload::RequestList{list.requests}));
  const std::uint64_t version =
      list.requests.empty() ? 0 : load_big_endian<std::uint64_t>(digest.data());
  documents_[truck][DocumentKind::kRequests] = std::make_shared<TruckDocument>(
      TruckDocument{{DocumentKind::kRequests, version}, encode_tagged(list)});
}

std::vector<upload::TruckDocumentPtr> OrderIndex::list_documents(const std::string& truck) const {
  static const auto kNoRequests =
      std::make_shared<const TruckDocument>(TruckDocument{{DocumentKind::kRequests}});
  std::vector<upload::TruckDocumentPtr> documents{kNoRequests};
  if (has_current_groups_) documents.push_back(groups_.get_assignment(truck)->document);
  const std::lock_guard lock(mutex_);
  for (const auto owner : {documents_.find(""), documents_.find(truck)}) {
    if (owner == documents_.end()) continue;
    for (const auto& [kind, document] : owner->second) {
      (kind == DocumentKind::kRequests ? documents.front() : documents.emplace_back()) = document;
    }
  }
  if (const auto requests = requests_.find(truck);
      is_suspended_ && requests != requests_.end() && !requests->second.empty()) {
    documents.erase(documents.begin());
  }
  return documents;
}

std::vector<upload::DocumentVersion> OrderIndex::list_latest_versions(
    const std::string& truck) const {
  std::map<DocumentKind, std::uint64_t> versions;
  for (const upload::TruckDocumentPtr& document : list_documents(truck))
    versions[document->id.kind] = document->id.version;
  const std::lock_guard lock(mutex_);
  for (const auto owner : {latest_versions_.find(""), latest_versions_.find(truck)}) {
    if (owner == latest_versions_.end()) continue;
    for (const auto& [kind, version] : owner->second) versions[kind] = version;
  }
  std::vector<upload::DocumentVersion> result;
  result.reserve(versions.size());
  for (const auto& [kind, version] : versions) result.push_back({kind, version});
  return result;
}

void OrderIndex::annotate_truck(admin::TruckStatus& truck) const {
  truck.latest_documents = list_latest_versions(truck.name);
  if (!has_current_groups_)
    truck.latest_documents.push_back(groups_.get_assignment(truck.name)->document->id);
  truck.labels = groups_.get_labels(truck.name);
  const std::lock_guard lock(mutex_);
  for (upload::DocumentReport& report : truck.report.documents) {
    const DocumentKind kind = report.document.kind;
    const auto owner = documents_.find(kind == DocumentKind::kFleetConfiguration ? "" : truck.name);
    if (owner == documents_.end() || !owner->second.contains(kind)) continue;
    const TruckDocument& order = *owner->second.at(kind);
    if (order.translation) {
      if (report.document == order.id && truck.report.is_from_old_agent()) report.state = "pending";
      for (std::uint64_t* version : {&report.document.version, &report.applied_version}) {
        if (*version == order.translation->id.version) *version = order.id.version;
      }
    }
    const auto warning = warnings_.find({owner->first, kind});
    if (warning != warnings_.end() && report.document == order.id && report.error.empty())
      report.error = warning->second;
  }
}

}  // namespace haul::fleet
