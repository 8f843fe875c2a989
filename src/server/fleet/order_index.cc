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

bool is_configuration(DocumentKind kind) {
  return kind == DocumentKind::kFleetConfiguration || kind == DocumentKind::kTruckConfiguration;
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
  if (key.kind == DocumentKind::kFleetConfiguration) groups_.set_fleet_version(document.version);
  if (is_configuration(key.kind)) {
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
  if (key.kind == DocumentKind::kFleetConfiguration) groups_.set_fleet_version(version);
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

std::vector<upload::TruckDocumentPtr> OrderIndex::list_documents(
    const std::string& truck, const upload::HeldVersions& held_versions) const {
  static const auto kNoRequests =
      std::make_shared<const TruckDocument>(TruckDocument{{DocumentKind::kRequests}});
  std::vector<upload::TruckDocumentPtr> documents{kNoRequests};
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
  // An agent of release 0.2 has no groups.
  if (held_versions.contains(DocumentKind::kGroupConfiguration))
    add_group_document(truck, held_versions, documents);
  return documents;
}

std::uint64_t OrderIndex::get_released_version(const OrderKey& key) const {
  const auto owner = documents_.find(key.truck);
  if (owner == documents_.end() || !owner->second.contains(key.kind)) return 0;
  return get_version(owner->second.at(key.kind));
}

void OrderIndex::add_group_document(const std::string& truck,
                                    const upload::HeldVersions& held_versions,
                                    std::vector<upload::TruckDocumentPtr>& documents) const {
  const std::uint64_t held_version = held_versions.at(DocumentKind::kGroupConfiguration);
  const OrderKey fleet_key{DocumentKind::kFleetConfiguration};
  const GroupIndex::Assignment assignment =
      groups_.get_assignment(truck, held_version, get_released_version(fleet_key));
  if (assignment.relation != GroupIndex::Relation::kDifferent) return;
  const std::uint64_t version = assignment.version.encode();
  const auto make_document = [&] {
    return std::make_shared<TruckDocument>(
        TruckDocument{{DocumentKind::kGroupConfiguration, version}, *assignment.content});
  };
  // A new agent uploads once its subscription is confirmed, and has nothing to replace. The group
  // comes first, so that an interrupted delivery needs no confirmation either.
  if (held_version == 0 && std::ranges::none_of(held_versions, [](const auto& entry) {
        return is_configuration(entry.first) && entry.second != 0;
      })) {
    documents.insert(documents.begin(), make_document());
    return;
  }
  const auto is_unsynced = [this](const OrderKey& key) {
    const auto owner = latest_versions_.find(key.truck);
    return owner != latest_versions_.end() && owner->second.contains(key.kind) &&
           owner->second.at(key.kind) != get_released_version(key);
  };
  // Their release lists the documents again.
  if (!is_unsynced(fleet_key) && !is_unsynced({DocumentKind::kTruckConfiguration, truck})) {
    const auto confirmation = confirmations_.find(truck);
    if (confirmation != confirmations_.end() &&
        confirmation->second == std::pair(held_version, version)) {
      confirmations_.erase(confirmation);
      return documents.push_back(make_document());
    }
    confirmation_requests_[truck] = held_version;
  }
  std::erase_if(documents, [](const upload::TruckDocumentPtr& document) {
    return is_configuration(document->id.kind);
  });
}

auto OrderIndex::take_confirmation_requests() -> ConfirmationRequests {
  const std::lock_guard lock(mutex_);
  return std::exchange(confirmation_requests_, {});
}

void OrderIndex::finish_confirmation(const ConfirmationRequests& requests, bool is_success) {
  for (const auto& [truck, held_version] : requests) {
    const std::lock_guard lock(mutex_);
    if (is_success) {
      confirmations_[truck] = {held_version, groups_.get_assignment(truck).version.encode()};
    } else {
      confirmation_requests_.try_emplace(truck, held_version);
    }
  }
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

// Shows a configuration without content as version 0, and an equivalent one as the latest.
void OrderIndex::annotate_group_report(admin::TruckStatus& truck) const {
  const auto normalize_version = [](std::uint64_t version) {
    return GroupVersion::decode(version).hash == 0 ? 0 : version;
  };
  upload::DocumentReport absent_report;
  upload::DocumentReport* report = &absent_report;
  for (upload::DocumentReport& entry : truck.report.documents) {
    if (entry.document.kind == DocumentKind::kGroupConfiguration) report = &entry;
  }
  std::uint64_t& version = report->document.version;
  const GroupIndex::Assignment assignment = groups_.get_assignment(truck.name, version);
  if (assignment.relation == GroupIndex::Relation::kUnknown) {
    report->state = "pending";
    report->error = fmt::format(
        "the truck has version {}, which this server lacks; after a restore, label the truck and "
        "set the configuration of its group again",
        version);
  } else if (assignment.relation == GroupIndex::Relation::kDifferent) {
    version = assignment.version.encode();
    *report = {report->document, "pending", report->applied_version};
  }
  version = normalize_version(version);
  report->applied_version = normalize_version(report->applied_version);
  truck.latest_documents.push_back({DocumentKind::kGroupConfiguration, version});
}

void OrderIndex::annotate_truck(admin::TruckStatus& truck) const {
  truck.latest_documents = list_latest_versions(truck.name);
  annotate_group_report(truck);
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
