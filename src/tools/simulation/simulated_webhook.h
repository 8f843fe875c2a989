// The receiver of completion events.
#pragma once

#include <map>
#include <set>

#include "server/exporter/core/event_sender.h"
#include "tools/simulation/simulated_archive.h"

namespace haul::simulation {

// Reports a violation unless event ids and completions correspond one to one.
class SimulatedWebhook {
 public:
  explicit SimulatedWebhook(World& world) : world_(world), random_(world.draw_seed()) {}

  std::unique_ptr<exporter::EventSender> create_sender(ProcessExecutor executor);
  // Half of the failed requests are received nevertheless.
  void set_failure_probability(double probability) { failure_probability_ = probability; }
  // The completion has its own event. With a random id, another one of its version suffices if that
  // supersedes the same versions of the name.
  [[nodiscard]] bool has_event(const upload::VersionKey& key, upload::Ordinal ordinal) const;
  [[nodiscard]] std::size_t get_event_count() const { return event_ids_.size(); }

 private:
  class Sender;
  using Completion = std::pair<history::Version, std::uint64_t>;

  void receive_event(const exporter::CompletionEvent& event);

  World& world_;
  SeededRandom random_;
  double failure_probability_ = 0;
  std::map<Completion, std::string> event_ids_;
  std::map<std::string, Completion> completions_;
  std::set<history::Version> random_versions_;
};

}  // namespace haul::simulation
