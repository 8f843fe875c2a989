// An operator's get, list and remove, recorded in the world's history.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "tools/simulation/simulated_server.h"

namespace haul::simulation {

// Selects `file` by its hash.
catalog::VersionFilter make_filter(const SeededFile& file);

// Each call starts one operation. `done`, which may be null, runs when the server has answered, and
// so never if the server dies first.
class SimulatedOperator {
 public:
  using Completion = std::function<void(history::Outcome outcome)>;

  using RemovalObserver = std::function<void(const catalog::RemoveQuery& query)>;
  using KeyPredicate = std::function<bool(const upload::VersionKey& key)>;

  // `may_be_altered` tells whether the archive has damaged an object of that version.
  explicit SimulatedOperator(World& world, KeyPredicate may_be_altered = {})
      : world_(world), may_be_altered_(std::move(may_be_altered)) {}

  void get_file(SimulatedServer& server, catalog::VersionQuery query, Completion done = {});
  void list_files(SimulatedServer& server, catalog::ListQuery query, Completion done = {});
  void remove_files(SimulatedServer& server, catalog::RemoveQuery query, Completion done = {});

  void set_removal_observer(RemovalObserver observer) { removal_observer_ = std::move(observer); }

  // Of the last operation whose outcome was unknown.
  [[nodiscard]] const Error& get_last_error() const { return last_error_; }
  // Whether a removal of that name has asked to keep its objects.
  [[nodiscard]] bool has_kept_objects(const upload::VersionKey& key) const {
    return names_with_kept_objects_.contains({key.truck, key.name});
  }

 private:
  struct GetState;
  struct ListState;

  history::Outcome record_error(const Error& error);
  void read_from(catalog::Catalog& catalog, const std::shared_ptr<GetState>& state,
                 std::uint64_t offset);
  void finish_get(const GetState& state, history::Outcome outcome);
  void list_page(catalog::Catalog& catalog, const std::shared_ptr<ListState>& state);

  World& world_;
  KeyPredicate may_be_altered_;
  RemovalObserver removal_observer_;
  Error last_error_;
  std::set<std::pair<std::string, std::string>> names_with_kept_objects_;
};

}  // namespace haul::simulation
