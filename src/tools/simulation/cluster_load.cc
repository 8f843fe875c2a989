#include "tools/simulation/cluster_load.h"

#include <fmt/core.h>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {

ClusterLoad::ClusterLoad(SimulatedCluster& cluster, TimePoint end)
    : cluster_(cluster),
      has_second_writers_(cluster.get_shape().has_second_writers),
      end_(end),
      random_(cluster.get_world().draw_seed()),
      erasure_random_(cluster.get_shape().seed + end.time_since_epoch() / 1ns),
      removal_probability_(draw_choice(random_, {0.0, 0.02, 0.02, 0.15})),
      current_versions_(cluster.get_shape().truck_count) {
  cluster.set_completion_handler([this](std::size_t index) {
    if (index < current_versions_.size()) schedule_upload(index);
  });
  for (std::size_t index = 0; index < cluster.get_shape().truck_count; ++index)
    schedule_upload(index);
  for (SimulatedAgent& agent : cluster.get_agents()) {
    spool_writers_.emplace_back(cluster.get_world(), agent.get_spool(), end,
                                cluster.get_shape().stresses_agents);
  }
  run_query();
}

void ClusterLoad::schedule_upload(std::size_t truck_index) {
  cluster_.get_world().get_scheduler().call_after(
      draw_log_uniform(random_, 10ms, 1s) * (truck_index + 1),
      [this, truck_index] { start_upload(truck_index); });
}

void ClusterLoad::start_upload(std::size_t truck_index) {
  if (cluster_.get_world().get_time() >= end_) return;
  std::vector<const SeededFile*>& versions = current_versions_[truck_index];
  if (random_.draw_bool(0.25)) versions.clear();
  if (!versions.empty() && random_.draw_bool(0.5)) {
    started_files_.push_back(versions[random_.draw_below(versions.size())]);
  } else {
    std::string name = versions.empty() ? fmt::format("file-{}", started_files_.size())
                                        : versions.front()->get_key().name;
    if (versions.empty() && truck_index == 0 && cluster_.get_shape().shares_first_truck &&
        random_.draw_bool(0.3)) {
      name = kClipPaths.front();
    }
    // An agent may derive the same upload id for an empty file of its own.
    const bool is_empty = random_.draw_bool(0.03) && name != kClipPaths.front();
    const double size = is_empty ? 0 : draw_log_uniform(random_, 2e3, 5e5);
    versions.push_back(&cluster_.create_file(truck_index, name, static_cast<std::uint64_t>(size),
                                             random_.draw_u64()));
    started_files_.push_back(versions.back());
  }
  cluster_.get_truck(truck_index).enqueue_file(*started_files_.back());
  if (has_second_writers_ && random_.draw_bool(0.5))
    schedule_second_writer(truck_index, *started_files_.back());
}

// Its open races with the first writer's open, commits or completion.
void ClusterLoad::schedule_second_writer(std::size_t truck_index, const SeededFile& file) {
  SimulatedTruck& truck = cluster_.get_truck(current_versions_.size() + truck_index);
  cluster_.get_world().get_scheduler().call_after(
      draw_log_uniform(random_, 1ms, 1s), [this, &truck, &file] {
        if (truck.get_queued_file_count() == 0 && cluster_.get_world().get_time() < end_)
          truck.enqueue_file(file);
      });
}

// Prefers recent files, which are the ones that the current faults affect.
std::size_t ClusterLoad::draw_recent_index(std::size_t count) {
  return count - static_cast<std::size_t>(
                     draw_log_uniform(random_, 1.0, static_cast<double>(count) + 0.999));
}

std::optional<catalog::VersionFilter> ClusterLoad::draw_filter() {
  upload::VersionKey key;
  std::optional<upload::Seal> seal;
  auto& agents = cluster_.get_agents();
  if (!agents.empty() && random_.draw_bool(0.4)) {
    const auto& keys = agents[random_.draw_below(agents.size())].get_checker().get_keys();
    if (keys.empty()) return std::nullopt;
    key = keys[draw_recent_index(keys.size())];
    const auto& versions = cluster_.get_durability_checker().get_reported_versions();
    if (versions.contains(key)) seal = versions.at(key).seal;
  } else {
    if (started_files_.empty()) return std::nullopt;
    const SeededFile& file = *started_files_[draw_recent_index(started_files_.size())];
    key = file.get_key();
    seal = file.get_seal();
  }
  if (seal && random_.draw_bool(0.5)) return {{key.truck, key.name, seal->sha256}};
  return {{key.truck, key.name, std::nullopt, key.upload_id}};
}

void ClusterLoad::run_query() {
  if (cluster_.get_world().get_time() >= end_) return;
  cluster_.get_world().get_scheduler().call_after(draw_log_uniform(random_, 5ms, 200ms),
                                                  [this] { run_query(); });
  if (erasure_random_.draw_bool(cluster_.get_shape().erasure_probability)) run_erasure();
  const std::optional<catalog::VersionFilter> filter = draw_filter();
  if (!filter) return;
  SimulatedServer& server = cluster_.get_server(random_.draw_below(cluster_.get_server_count()));
  SimulatedOperator& reader = cluster_.get_operator();
  const double kind = random_.draw_fraction();
  if (random_.draw_bool(removal_probability_)) {
    reader.remove_files(server, {*filter, random_.draw_bool(0.1)});
  } else if (kind < 0.05) {
    reader.list_files(server, {});
  } else if (kind < 0.25) {
    reader.list_files(server, {.truck = filter->truck, .limit = draw_choice(random_, {3U, 1000U})});
  } else if (kind < 0.6) {
    reader.get_file(server, {{filter->truck, filter->name}});
  } else {
    reader.get_file(server, {*filter, random_.draw_bool(0.7)});
  }
}

// The operator's clock is correct. It requests the removal of any version, and the servers decide.
void ClusterLoad::run_erasure() {
  const std::vector<upload::VersionKey> keys = cluster_.get_world().get_files().list_keys();
  if (keys.empty()) return;
  const upload::VersionKey& key = keys[erasure_random_.draw_below(keys.size())];
  using std::chrono::milliseconds;
  catalog::AgeLimit limit{
      std::chrono::ceil<milliseconds>(draw_log_uniform(erasure_random_, 50ms, 20s))};
  if (const TimePoint now = cluster_.get_world().get_time(); erasure_random_.draw_bool(0.4)) {
    const TimePoint cutoff = std::chrono::floor<std::chrono::seconds>(now - limit.min_age);
    limit = {std::chrono::ceil<milliseconds>(now - cutoff), to_unix_seconds(cutoff)};
  }
  SimulatedServer& server =
      cluster_.get_server(erasure_random_.draw_below(cluster_.get_server_count()));
  // A paused server would count the limit of `before_unix_seconds` from too late a time.
  if (server.is_paused()) return;
  cluster_.get_operator().remove_files(
      server, {.filter = {key.truck, key.name, std::nullopt, key.upload_id}, .age_limit = limit});
}

}  // namespace haul::simulation
