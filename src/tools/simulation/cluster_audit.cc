#include "tools/simulation/cluster_audit.h"

#include <fmt/core.h>

#include <algorithm>

#include "tools/simulation/synced_state.h"

namespace haul::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 120s;
constexpr Duration kQueryTimeout = 30s;
// A flipped bit in a file that nobody reads is found by the next pass of the scrub.
constexpr Duration kRepairTimeout = 15min;

class Auditor {
 public:
  explicit Auditor(SimulatedCluster& cluster) : cluster_(cluster), world_(cluster.get_world()) {}

  void run() {
    if (!wait_until(kRecoveryTimeout, [&] { return cluster_.are_trucks_idle(); })) {
      return report_timeout("the trucks have not finished their uploads");
    }
    if (!wait_until(kRecoveryTimeout, [&] { return cluster_.is_healthy(); })) {
      return report_timeout("the cluster is not healthy");
    }
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
      if (cluster_.get_server(index).is_running() && !read_everything(index)) return;
    }
    std::string deficit;
    if (!wait_until(kRepairTimeout, [&] {
          replace_failed_disk();
          return (deficit = find_missing_copy()).empty();
        })) {
      report_timeout(deficit);
    }
  }

 private:
  using Query = std::function<void(SimulatedOperator::Completion)>;

  bool wait_until(Duration timeout, const std::function<bool()>& is_done) {
    const TimePoint deadline = world_.get_time() + timeout;
    for (Duration interval = 250ms; !is_done(); interval += interval / 2) {
      const Duration remaining = deadline - world_.get_time();
      if (remaining <= 0s || !cluster_.run_for(std::min(interval, remaining))) return false;
    }
    return true;
  }

  void report_timeout(const std::string& condition) {
    if (world_.get_violations().empty()) world_.report_violation("without any fault, " + condition);
  }

  // Repeats `query` while it is unavailable.
  bool require_answer(const std::string& description, const Query& query) {
    const bool is_answered = wait_until(kQueryTimeout, [&] {
      auto outcome = std::make_shared<std::optional<history::Outcome>>();
      query([outcome](history::Outcome value) { *outcome = value; });
      return cluster_.run_until(kQueryTimeout, [&] { return outcome->has_value(); }) &&
             *outcome != history::Outcome::kUnknown;
    });
    if (!is_answered) report_timeout(description + " is unavailable");
    return is_answered;
  }

  // Each version is read through one server, and the latest version of its name through another.
  bool read_everything(std::size_t server_index) {
    SimulatedServer& server = cluster_.get_server(server_index);
    SimulatedOperator& reader = cluster_.get_operator();
    const std::string server_name = get_server_name(server_index);
    if (!require_answer("list on " + server_name,
                        [&](auto done) { reader.list_files(server, {.limit = 7}, done); })) {
      return false;
    }
    std::size_t position = server_index;
    for (const SeededFile* file : world_.get_files().list_files()) {
      const std::size_t turn = position++ % cluster_.get_server_count();
      if (turn > 1) continue;
      const storage::UploadIdentity& identity = file->get_identity();
      storage::VersionQuery query{identity.truck, identity.name};
      if (turn == 0) query = {identity.truck, identity.name, identity.sha256, true};
      if (!require_answer(fmt::format("get of truck={} name={} on {}", identity.truck,
                                      identity.name, server_name),
                          [&](auto done) { reader.get_file(server, query, done); })) {
        return false;
      }
    }
    return true;
  }

  // What an operator does when the server whose bits were flipped reports an unusable index.
  void replace_failed_disk() {
    const std::optional<std::size_t> index = cluster_.get_damaged_server();
    const cluster::Node* node = index ? cluster_.get_node(*index) : nullptr;
    if (!node || node->get_statistics().disk_failure.empty()) return;
    cluster_.crash_server(*index, CrashKind::kWipe);
    HAUL_CHECK(cluster_.start_server(*index).has_value());
  }

  std::string find_missing_copy() {
    std::deque<SyncedState> disks;
    while (disks.size() < cluster_.get_server_count()) {
      disks.emplace_back(cluster_.get_server(disks.size()).get_disk());
    }
    for (const history::ListEntry& entry : world_.get_history().lists.back().entries) {
      if (entry.committed_offset == 0 || replicated_versions_.contains(entry.version)) continue;
      const SeededFile* file =
          world_.get_files().find_file({entry.version.truck, entry.version.name, entry.size,
                                        parse_sha256(entry.version.sha256).value()});
      if (!file) continue;  // The history checker reports it.
      std::size_t count = 0;
      std::string copies;
      for (SyncedState& disk : disks) {
        const SyncedPrefix prefix = disk.find_prefix(*file);
        if (prefix.covers({entry.committed_offset, entry.is_complete})) ++count;
        copies += " " + prefix.to_string();
      }
      if (count < cluster::kReplicaCount) {
        return fmt::format("truck={} name={} offset={} lacks a copy: the disks have synced{}",
                           entry.version.truck, entry.version.name, entry.committed_offset, copies);
      }
      replicated_versions_.insert(entry.version);
    }
    return {};
  }

  SimulatedCluster& cluster_;
  World& world_;
  std::set<history::Version> replicated_versions_;
};

}  // namespace

std::size_t audit_cluster(SimulatedCluster& cluster) {
  if (cluster.get_world().get_violations().empty()) Auditor(cluster).run();
  return cluster.get_world().check_history();
}

}  // namespace haul::simulation
