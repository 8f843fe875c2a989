#include "tools/simulation/simulated_operator.h"

namespace haul::simulation {
namespace {

using history::Outcome;

Outcome to_outcome(const Error& error) {
  return error.cause == ErrorCause::kNotFound ? Outcome::kNotFound : Outcome::kUnknown;
}

}  // namespace

struct SimulatedOperator::GetState {
  TimePoint invoked_at;
  storage::VersionQuery query;
  Completion done;
  storage::CatalogEntry entry;
  std::vector<const SeededFile*> matching_files;
};

struct SimulatedOperator::ListState {
  history::List record;
  storage::ListQuery query;
  Completion done;
};

void SimulatedOperator::get_file(SimulatedServer& server, storage::VersionQuery query,
                                 Completion done) {
  auto state =
      std::make_shared<GetState>(GetState{world_.get_time(), std::move(query), std::move(done)});
  server.post_action([this, state](IngestBackend& backend) {
    storage::Catalog& catalog = backend.get_catalog();
    catalog.find_version(state->query, [this, state, &catalog](auto entry) {
      if (!entry) return finish_get(*state, to_outcome(entry.error()));
      state->entry = std::move(*entry);
      state->matching_files =
          world_.get_files().find_versions(state->query.truck, state->query.name);
      read_from(catalog, state, 0);
    });
  });
}

void SimulatedOperator::read_from(storage::Catalog& catalog, const std::shared_ptr<GetState>& state,
                                  std::uint64_t offset) {
  if (offset >= state->entry.committed_offset) return finish_get(*state, Outcome::kSucceeded);
  catalog.read_data(state->entry, offset, [this, state, offset, &catalog](auto data) {
    if (!data) return finish_get(*state, Outcome::kUnknown);
    std::erase_if(state->matching_files,
                  [&](const SeededFile* file) { return !file->has_bytes(offset, data->view); });
    read_from(catalog, state, offset + data->size());
  });
}

void SimulatedOperator::finish_get(const GetState& state, Outcome outcome) {
  history::Get record{.interval = {state.invoked_at, world_.get_time()},
                      .truck = state.query.truck,
                      .name = state.query.name,
                      .allows_partial = state.query.allow_partial,
                      .outcome = outcome,
                      .returned_size = state.entry.committed_offset};
  if (state.query.sha256) record.sha256 = to_hex(*state.query.sha256);
  for (const SeededFile* file : state.matching_files) {
    record.matching_sha256s.push_back(file->get_version().sha256);
  }
  world_.get_history().gets.push_back(std::move(record));
  if (state.done) state.done(outcome);
}

void SimulatedOperator::list_files(SimulatedServer& server, storage::ListQuery query,
                                   Completion done) {
  auto state = std::make_shared<ListState>(
      ListState{{{world_.get_time()}, query.truck}, std::move(query), std::move(done)});
  server.post_action(
      [this, state](IngestBackend& backend) { list_page(backend.get_catalog(), state); });
}

void SimulatedOperator::list_page(storage::Catalog& catalog,
                                  const std::shared_ptr<ListState>& state) {
  catalog.list_uploads(state->query, [this, state, &catalog](Expected<storage::ListPage> page) {
    if (page) {
      for (const storage::CatalogEntry& entry : page->entries) {
        state->record.entries.push_back({to_version(entry.identity), entry.identity.size,
                                         entry.committed_offset, entry.is_complete()});
      }
      state->query.after = page->next;
      if (page->next) return list_page(catalog, state);
      state->record.interval.answered_at = world_.get_time();
      world_.get_history().lists.push_back(std::move(state->record));
    }
    if (state->done) state->done(page ? Outcome::kSucceeded : Outcome::kUnknown);
  });
}

void SimulatedOperator::remove_file(SimulatedServer& server, const SeededFile& file,
                                    Completion done) {
  if (!server.is_running()) return;
  const std::size_t index = world_.get_history().removes.size();
  world_.get_history().removes.push_back({{world_.get_time()}, file.get_version()});
  server.post_action([this, index, &file, done = std::move(done)](IngestBackend& backend) {
    const storage::UploadIdentity& identity = file.get_identity();
    backend.get_catalog().remove_upload(
        identity.truck, identity.name, identity.sha256, [this, index, done](Expected<> result) {
          history::Remove& record = world_.get_history().removes[index];
          record.interval.answered_at = world_.get_time();
          record.outcome = result ? Outcome::kSucceeded : to_outcome(result.error());
          if (done) done(record.outcome);
        });
  });
}

}  // namespace haul::simulation
