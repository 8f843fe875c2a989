#include "server/exporter/testing/exporter_fixture.h"

#include "server/exporter/core/operation.h"

namespace haul::exporter {
namespace {

// Returns the version `key`, and what `add_version` has collected from all versions of its name.
template <typename Related>
void scan_versions(storage::Store& store, ScriptedCoordinator& coordinator,
                   const upload::VersionKey& key,
                   const std::function<void(Related&, const catalog::Version&)>& add_version,
                   const Callback<catalog::RelatedVersions<Related>>& callback) {
  if (!coordinator.has_read_quorum)
    return callback(make_error(ErrorCause::kUnavailable, "no quorum"));
  store.scan_records(
      {.truck = key.truck, .name = key.name},
      [=, &coordinator,
       max_size = coordinator.max_committed_size](const Expected<storage::ScanPage>& page) {
        catalog::SizedVersion own{{key}};
        const auto related = std::make_shared<Related>();
        for (const storage::UploadRecord& record : page.value().records) {
          catalog::Version version{
              record.key, storage::merge_states(record.state, coordinator.peer_states[record.key])};
          if (coordinator.quorum_states.contains(record.key))
            version.state = coordinator.quorum_states.at(record.key);
          if (record.key == key)
            own = {version, std::min(version.state.get_known_size(), max_size)};
          add_version(*related, version);
        }
        callback(catalog::RelatedVersions<Related>{own, related});
      });
}

}  // namespace

void ScriptedCoordinator::read_version(upload::VersionKey key,
                                       Callback<catalog::SizedVersion> callback) {
  scan_versions<std::monostate>(
      harness_.get_store(), *this, key, [](auto&, const auto&) {},
      [callback](const auto& read) {
        callback(read.map([](const auto& versions) { return versions.version; }));
      });
}

void ScriptedCoordinator::read_with_siblings(upload::VersionKey key, Sha256Digest sha256,
                                             Callback<catalog::VersionWithSiblings> callback) {
  ++sibling_read_count;
  const auto add_sibling = [sha256](catalog::ContentGroup& group, const catalog::Version& version) {
    if (version.state.seal && version.state.seal->sha256 == sha256)
      group.add_version(version.key.upload_id, version.state);
  };
  scan_versions<catalog::ContentGroup>(harness_.get_store(), *this, key, add_sibling, callback);
}

void ScriptedCoordinator::read_completed_versions(upload::VersionKey key,
                                                  std::size_t min_completion_count,
                                                  Callback<catalog::CompletedVersions> callback) {
  using Versions = std::vector<catalog::Version>;
  const auto add_completed = [=](Versions& versions, const catalog::Version& version) {
    if (version.state.completions.size() >= min_completion_count) versions.push_back(version);
  };
  scan_versions<Versions>(harness_.get_store(), *this, key, add_completed, callback);
}

void ScriptedCoordinator::commit_state(upload::VersionKey key, storage::UploadState state,
                                       Callback<> callback) {
  if (uncommittable_keys.contains(key)) {
    return callback(make_error(ErrorCause::kUnavailable, "no quorum"));
  }
  quorum_states.erase(key);
  harness_.get_store().merge_state(
      key, state, [callback](const auto& result) { callback(get_outcome(result)); });
}

void ScriptedCoordinator::merge_manifest_cursors(const catalog::ManifestCursors& cursors) {
  for (const auto& [stream, number] : cursors) {
    manifest_cursors[stream] = std::max(manifest_cursors[stream], number);
  }
}

void ScriptedCoordinator::merge_archive_register(const catalog::ArchiveRegister& other) {
  archive.archive_register = catalog::merge_registers(archive.archive_register, other);
}

void ScriptedCoordinator::announce_archive_location(catalog::LocationHash location) {
  archive.configured_location = location;
  announce_archive_pass({}, {});
}

void ScriptedCoordinator::announce_archive_pass(const catalog::ArchiveRegister& pass_register,
                                                catalog::PassResult result) {
  const bool is_current = pass_register.has_same_round(archive.archive_register);
  archive.pass = is_current ? result : catalog::PassResult();
  merge_archive_register(catalog::advance_register(archive, std::span(&archive, 1), map_version));
}

void ScriptedWebhook::send_event(CompletionEvent event, Callback<> callback) {
  const auto json = nlohmann::json::parse(event.json);
  const RequestFault fault = select_fault ? select_fault(json) : RequestFault();
  (fault.error ? refused_events : accepted_events).push_back(json);
  responses_.emplace(now_ + fault.delay, [fault, callback] {
    callback(fault.error ? make_unexpected(*fault.error) : Expected<>());
  });
}

void ScriptedWebhook::process(TimePoint now) {
  now_ = now;
  while (get_next_deadline() <= now) responses_.extract(responses_.begin()).mapped()();
}

TimePoint ScriptedWebhook::get_next_deadline() const {
  return responses_.empty() ? kNever : responses_.begin()->first;
}

ExporterFixture::ExporterFixture() { replace_disk(); }

void ExporterFixture::stop_server() {
  if (harness_) harness_->set_extra_tasks({});
  exporter_.reset();
}

void ExporterFixture::replace_disk() {
  stop_server();
  coordinator_.emplace(harness_.emplace());
  restart_server();
}

void ExporterFixture::restart_server() {
  stop_server();
  harness_->restart_after_power_loss();
  target_.emplace(bucket_).select_fault = [this](RequestKind kind, const std::string& key) {
    if (!key.empty() && !key.starts_with(".haul/")) ++data_request_counts_[kind];
    return select_fault_ ? select_fault_(kind, key) : RequestFault{10ms};
  };
  exporter_ = Exporter::create(config_,
                               {harness_->get_store(), *coordinator_, harness_->get_disk(), random_,
                                &*target_, &webhook_.emplace(), 2min, is_single_server_},
                               harness_->get_time());
  harness_->set_extra_tasks({&*target_, &*webhook_, exporter_.get()});
}

TestFile ExporterFixture::save_file(TestFile file) {
  EXPECT_TRUE(harness_->upload_file(file).is_completed);
  return file;
}

TestFile ExporterFixture::export_file(TestFile file) {
  save_file(file);
  run_for(5s);
  return file;
}

Expected<std::vector<std::string>> ExporterFixture::remove_file(const TestFile& file,
                                                                bool keeps_objects) {
  EXPECT_TRUE(harness_->remove_file(file, keeps_objects));
  return harness_->wait_for_result<std::vector<std::string>>(std::bind_front(
      &Exporter::delete_objects, exporter_.get(), catalog::Version{file.key}, false));
}

Expected<> ExporterFixture::check_object(const TestFile& file) {
  return harness_->wait_for_result<void>(
      std::bind_front(&Exporter::check_object, exporter_.get(), file.key,
                      get_record(file).state.exports.at(0), nullptr));
}

Expected<Buffer> ExporterFixture::read_object(const TestFile& file) {
  const storage::ExportRecord object = get_record(file).state.exports.at(0);
  Buffer content;
  while (content.size() < object.size) {
    const auto bytes = harness_->wait_for_result<SharedBytes>(
        std::bind_front(&Exporter::read_object, exporter_.get(), file.key, object, content.size(),
                        /*is_seal_compared=*/false));
    HAUL_TRY(bytes);
    content.insert(content.end(), bytes->view.begin(), bytes->view.end());
  }
  return content;
}

void ExporterFixture::restore_index(catalog::RestoreScope scope) {
  EXPECT_TRUE(harness_->wait_for_result<void>(
      std::bind_front(&Exporter::restore_index, exporter_.get(), scope)));
}

bool ExporterFixture::has_object(const TestFile& file, const std::string& key) const {
  const auto object = bucket_.objects.find(key.empty() ? make_content_key(file) : key);
  return object != bucket_.objects.end() &&
         std::ranges::equal(object->second.content.view, file.content.view);
}

std::vector<std::string> ExporterFixture::list_data_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, object] : bucket_.objects) {
    if (!key.starts_with(".haul/")) keys.push_back(key);
  }
  return keys;
}

std::string ExporterFixture::make_content_key(const TestFile& file) {
  return KeyLayout().make_content_key(file.key, file.seal.sha256);
}

std::string ExporterFixture::make_attempt_key(const TestFile& file) {
  return KeyLayout().make_attempt_key(file.key, file.seal.sha256, file.attempt.ordinal);
}

void ExporterFixture::fail_requests(const std::string& prefix, ErrorCause cause) {
  select_fault_ = [=](RequestKind kind, const std::string& key) {
    const bool fails = kind != RequestKind::kCheckExternal && key.starts_with(prefix);
    return fails ? make_fault(cause) : RequestFault{10ms};
  };
}

}  // namespace haul::exporter
