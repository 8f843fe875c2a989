// An operator's get, list and remove, recorded in the world's history.
#pragma once

#include <functional>
#include <memory>

#include "tools/simulation/simulated_server.h"

namespace haul::simulation {

// Each call starts one operation. `done`, which may be null, runs when the server has answered, and
// so never if the server dies first.
class SimulatedOperator {
 public:
  using Completion = std::function<void(history::Outcome outcome)>;

  explicit SimulatedOperator(World& world) : world_(world) {}

  void get_file(SimulatedServer& server, storage::VersionQuery query, Completion done = {});
  void list_files(SimulatedServer& server, storage::ListQuery query, Completion done = {});
  void remove_file(SimulatedServer& server, const SeededFile& file, Completion done = {});

 private:
  struct GetState;
  struct ListState;

  void read_from(storage::Catalog& catalog, const std::shared_ptr<GetState>& state,
                 std::uint64_t offset);
  void finish_get(const GetState& state, history::Outcome outcome);
  void list_page(storage::Catalog& catalog, const std::shared_ptr<ListState>& state);

  World& world_;
};

}  // namespace haul::simulation
