#include "tools/simulation/archive_faults.h"

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

void damage_objects(SimulatedArchive& archive, FaultTimeline& timeline) {
  SeededRandom& random = timeline.get_random();
  const double probability = draw_log_uniform(random, 0.05, 1.0);
  std::vector<std::string> keys = archive.list_data_keys();
  for (const ArchivedObject* chunk : archive.get_chunks()) {
    if (chunk->is_present()) keys.push_back(chunk->key);
  }
  for (const std::string& key : keys) {
    if (!random.draw_bool(probability)) continue;
    const bool is_lost = random.draw_bool(0.5);
    is_lost ? archive.lose_object(key) : archive.alter_object(key);
    timeline.log_event(fmt::format("the archive {} {}", is_lost ? "loses" : "alters", key));
  }
}

void degrade_archive(SimulatedArchive& archive, FaultTimeline& timeline) {
  SeededRandom& random = timeline.get_random();
  const double probability = draw_choice(random, {0.1, 0.5, 1.0});
  using Condition = std::pair<const char*, ArchiveConditions>;
  const auto [description, conditions] = draw_choice<Condition>(
      random, {{"is slow", {.max_delay = draw_log_uniform(random, 100ms, 3s)}},
               {"refuses requests", {.refusal_probability = probability}},
               {"applies requests after their timeout", {.timeout_probability = probability}},
               {"receives altered bytes", {.corruption_probability = probability}},
               {"denies access to the objects of truck-0", {.refused_key_part = "truck-0/"}}});
  archive.get_conditions() = conditions;
  timeline.begin_fault(fmt::format("the archive {}", description),
                       [&archive] { archive.get_conditions() = {}; });
}

void lock_objects(SimulatedArchive& archive, FaultTimeline& timeline) {
  const std::vector<std::string> keys = archive.list_data_keys();
  const auto set_locks = [&archive, keys](bool is_locked) {
    for (const std::string& key : keys) archive.set_lock(key, is_locked);
  };
  set_locks(true);
  timeline.begin_fault(fmt::format("the archive locks its {} objects", keys.size()),
                       std::bind_front(set_locks, false));
}

void degrade_webhook(SimulatedWebhook& webhook, FaultTimeline& timeline) {
  webhook.set_failure_probability(draw_choice(timeline.get_random(), {0.3, 1.0}));
  timeline.begin_fault("the webhook fails", [&webhook] { webhook.set_failure_probability(0); });
}

}  // namespace

std::vector<FaultInjector> list_archive_faults(SimulatedCluster& cluster, FaultTimeline& timeline) {
  if (!cluster.get_shape().has_archive) return {};
  const auto damage = [&] { damage_objects(cluster.get_archive(), timeline); };
  const auto degrade = [&] { degrade_archive(cluster.get_archive(), timeline); };
  std::vector<FaultInjector> faults{
      damage,  damage,  degrade,
      degrade, degrade, [&] { degrade_webhook(cluster.get_webhook(), timeline); }};
  if (cluster.get_shape().archive_features.has_locks) {
    faults.insert(faults.end(), 4, [&] { lock_objects(cluster.get_archive(), timeline); });
  }
  return faults;
}

}  // namespace haul::simulation
