// Merges the records that changed on other replicas: from every peer after a start or a handoff,
// and from one peer at a time otherwise (anti-entropy). Only states travel; repair fetches the
// bytes.
#pragma once

#include "server/cluster/currency.h"
#include "server/cluster/local_copies.h"
#include "server/cluster/node_metadata.h"

namespace haul::cluster {

class CatchUp {
 public:
  CatchUp(Context& context, Currency& currency, NodeMetadata& metadata, LocalCopies& copies)
      : context_(context), currency_(currency), metadata_(metadata), copies_(copies) {}

  void start_needed_merges();
  // Merges from the next peer in turn, once per anti_entropy_interval.
  void run_anti_entropy();

 private:
  class MergeOperation;

  void start_merge(ServerId peer);

  Context& context_;
  Currency& currency_;
  NodeMetadata& metadata_;
  LocalCopies& copies_;
  std::set<ServerId> merging_peers_;
  std::optional<std::uint64_t> turn_;
  TimePoint next_turn_time_;
};

}  // namespace haul::cluster
