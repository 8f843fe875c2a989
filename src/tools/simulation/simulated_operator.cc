#include "tools/simulation/simulated_operator.h"

namespace haul::simulation {
namespace {

using history::Outcome;

history::Selector make_selector(const catalog::VersionFilter& filter) {
  history::Selector selector{filter.truck, filter.name};
  if (filter.sha256) selector.sha256 = to_hex(*filter.sha256);
  if (filter.upload_id) selector.upload_id = to_hex(*filter.upload_id);
  return selector;
}

}  // namespace

catalog::VersionFilter make_filter(const SeededFile& file) {
  return {file.get_key().truck, file.get_key().name, file.get_seal().sha256};
}

Outcome SimulatedOperator::record_error(const Error& error) {
  if (error.cause == ErrorCause::kNotFound) return Outcome::kNotFound;
  last_error_ = error;
  return Outcome::kUnknown;
}

struct SimulatedOperator::GetState {
  TimePoint invoked_at;
  catalog::VersionQuery query;
  Completion done;
  catalog::CatalogEntry entry;
  bool has_right_bytes = true;
  std::unique_ptr<ContentMatcher> matcher;
  Sha256State hash_state;
};

struct SimulatedOperator::ListState {
  history::List record;
  catalog::ListQuery query;
  Completion done;
};

void SimulatedOperator::get_file(SimulatedServer& server, catalog::VersionQuery query,
                                 Completion done) {
  auto state =
      std::make_shared<GetState>(GetState{world_.get_time(), std::move(query), std::move(done)});
  server.post_action([this, state](cluster::Node& node) {
    catalog::Catalog& catalog = node.get_catalog();
    catalog.find_version(state->query, [this, state, &catalog](auto entry) {
      if (!entry) return finish_get(*state, record_error(entry.error()));
      state->entry = std::move(*entry);
      read_from(catalog, state, 0);
    });
  });
}

void SimulatedOperator::read_from(catalog::Catalog& catalog, const std::shared_ptr<GetState>& state,
                                  std::uint64_t offset) {
  if (offset >= state->entry.committed_offset) {
    // `haul get` verifies a complete version, because a server passes on an object unchecked.
    if (state->entry.is_complete() && state->entry.sha256 != state->hash_state.compute_digest()) {
      state->has_right_bytes = false;
      last_error_ = {ErrorCause::kDamaged, "the returned bytes do not match the Seal"};
      if (may_be_altered_ && may_be_altered_(state->entry.key)) {
        return finish_get(*state, Outcome::kUnknown);
      }
    }
    return finish_get(*state, Outcome::kSucceeded);
  }
  catalog.read_data(state->entry, offset, [this, state, offset, &catalog](auto data) {
    if (!data) {
      last_error_ = data.error();
      return finish_get(*state, Outcome::kUnknown);
    }
    if (offset == 0)
      state->matcher = std::make_unique<ContentMatcher>(world_.get_files(), state->entry.key);
    if (!state->matcher->match_bytes(data->view)) state->has_right_bytes = false;
    if (state->entry.is_complete()) state->hash_state.update(data->view);
    read_from(catalog, state, offset + data->size());
  });
}

void SimulatedOperator::finish_get(const GetState& state, Outcome outcome) {
  history::Get record{.interval = {state.invoked_at, world_.get_time()},
                      .selector = make_selector(state.query.filter),
                      .allows_partial = state.query.allow_partial,
                      .outcome = outcome,
                      .returned_size = state.entry.committed_offset};
  if (state.has_right_bytes) {
    record.matching_upload_ids = {to_hex(state.entry.key.upload_id)};
  }
  world_.get_history().gets.push_back(std::move(record));
  if (state.done) state.done(outcome);
}

void SimulatedOperator::list_files(SimulatedServer& server, catalog::ListQuery query,
                                   Completion done) {
  auto state = std::make_shared<ListState>(
      ListState{{{world_.get_time()}, query.truck}, std::move(query), std::move(done)});
  server.post_action([this, state](cluster::Node& node) { list_page(node.get_catalog(), state); });
}

void SimulatedOperator::list_page(catalog::Catalog& catalog,
                                  const std::shared_ptr<ListState>& state) {
  catalog.list_uploads(state->query, [this, state, &catalog](Expected<catalog::ListPage> page) {
    if (page) {
      for (const catalog::CatalogEntry& entry : page->entries) {
        const bool has_final_size = entry.is_complete() || world_.get_files().find_file(entry.key);
        state->record.entries.push_back(
            {to_version(entry.key), has_final_size ? std::optional(entry.size) : std::nullopt,
             entry.is_replicated ? std::optional(entry.committed_offset) : std::nullopt,
             entry.is_replicated && entry.is_complete()});
        if (!entry.is_replicated && !entry.is_complete()) {
          state->record.entries.back().max_offset = entry.committed_offset;
        }
      }
      state->query.after = page->next;
      if (page->next) return list_page(catalog, state);
      state->record.interval.answered_at = world_.get_time();
      world_.get_history().lists.push_back(std::move(state->record));
    }
    if (state->done) state->done(page ? Outcome::kSucceeded : Outcome::kUnknown);
  });
}

void SimulatedOperator::remove_files(SimulatedServer& server, catalog::RemoveQuery query,
                                     Completion done) {
  if (!server.is_running()) return;
  const std::size_t index = world_.get_history().removes.size();
  world_.get_history().removes.push_back({{world_.get_time()}, make_selector(query.filter)});
  if (removal_observer_) removal_observer_(query);
  if (query.keep_exported) names_with_kept_objects_.emplace(query.filter.truck, query.filter.name);
  server.post_action([this, index, query = std::move(query),
                      done = std::move(done)](cluster::Node& node) {
    node.get_catalog().remove_versions(
        query, [this, index, done, is_by_age = query.age_limit.has_value()](const auto& result) {
          history::Remove& record = world_.get_history().removes[index];
          record.interval.answered_at = world_.get_time();
          record.outcome = result ? Outcome::kSucceeded : record_error(result.error());
          record.is_refused = !result;
          // A version that is too young exists, so this answer says nothing about any version.
          if (is_by_age && record.outcome == Outcome::kNotFound) record.selector = {};
          if (done) done(record.outcome);
        });
  });
}

}  // namespace haul::simulation
