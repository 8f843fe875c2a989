#include "server/cluster/testing/test_archive.h"

namespace haul::cluster::testing {

using storage::Callback;

Expected<> TestArchive::check_availability() const {
  if (content_.is_down) return make_error(content_.failure_cause, "the archive is down");
  return {};
}

void TestArchive::check_object(upload::VersionKey key, storage::ExportRecord object,
                               catalog::ProgressObserver observer, Callback<> callback) {
  if (!is_eviction_enabled()) return callback(make_error(ErrorCause::kFailed, "eviction is off"));
  if (content_.stalls_checks) {
    content_.stalled_checks.emplace_back(std::move(observer), std::move(callback));
    return;
  }
  read_object(
      std::move(key), std::move(object), content_.intact_size, false,
      [&](const Expected<SharedBytes>& data) { callback(data.map([](const SharedBytes&) {})); });
}

void TestArchive::read_object(upload::VersionKey key, storage::ExportRecord object,
                              std::uint64_t offset, bool is_seal_compared,
                              Callback<SharedBytes> callback) {
  if (std::exchange(content_.defers_next_read, false)) {
    content_.resume_read = [=, this] { read_object(key, object, offset, false, callback); };
    return;
  }
  const bool is_intact_block = offset < content_.intact_size;
  std::erase_if(content_.objects, [&](const auto& stored) {
    return !is_seal_compared && !is_intact_block && stored.first == object.key && object.sha256 &&
           compute_sha256(stored.second.view) != object.sha256;
  });
  callback(check_availability().and_then([&]() -> Expected<SharedBytes> {
    const auto stored = content_.objects.find(object.key);
    if (stored != content_.objects.end()) {
      const std::size_t end = is_intact_block ? content_.intact_size : stored->second.size();
      return stored->second.slice(offset, std::min(end - offset, content_.max_read_size));
    }
    object.status = storage::ObjectStatus::kLost;
    coordinator_.commit_state(key, {.exports = {object}}, [](const Expected<>&) {});
    return make_error(ErrorCause::kDamaged, "object {} is missing", object.key);
  }));
}

void TestArchive::write_state(
    catalog::Version version,
    storage::Callback<std::optional<storage::ManifestReference>> callback) {
  if (const Expected<> available = check_availability(); !available) {
    return callback(make_unexpected(available.error()));
  }
  coordinator_.commit_state(version.key, version.state, [callback](const Expected<>& result) {
    callback(result.map([] { return std::optional<storage::ManifestReference>(); }));
  });
}

void TestArchive::delete_objects(catalog::Version version, bool /*is_sole_version*/,
                                 Callback<std::vector<std::string>> callback) {
  if (content_.fails_deletions) {
    return callback(make_error(ErrorCause::kUnavailable, "the archive deletes nothing"));
  }
  callback(check_availability().map([&] {
    std::erase_if(content_.objects, [&](const auto& object) {
      return object.first.starts_with(version.key.name + "@");
    });
    return std::vector<std::string>();
  }));
}

void TestArchive::list_clusters(Callback<std::vector<catalog::ArchivedCluster>> callback) {
  std::vector<catalog::ArchivedCluster> clusters = content_.other_clusters;
  if (content_.cluster_id) clusters.push_back({*content_.cluster_id, content_.member_tags});
  callback(check_availability().map([&] { return clusters; }));
}

void TestArchive::restore_index(catalog::RestoreScope /*scope*/, Callback<> callback) {
  if (content_.is_down || !content_.manifest ||
      content_.cluster_id != coordinator_.get_cluster_id()) {
    return callback(check_availability());
  }
  coordinator_.commit_state(content_.manifest->key, content_.manifest->state, std::move(callback));
}

}  // namespace haul::cluster::testing
