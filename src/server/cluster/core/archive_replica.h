// This server's copy of the archive register, in Context::condition and in the store's metadata.
#pragma once

#include <vector>

#include "server/cluster/core/context.h"

namespace haul::cluster {

class ArchiveReplica {
 public:
  explicit ArchiveReplica(Context& context) : context_(context) {}

  Expected<> load_register();
  // Takes effect at once. Its write precedes that of any record which arrives afterwards.
  void merge_register(const catalog::ArchiveRegister& other);
  // `callback` runs once the present register is durable.
  void sync_register(Callback<> callback);
  void announce_location(catalog::LocationHash location);
  // Does nothing unless the round of `pass_register` is the current one.
  void announce_pass(const catalog::ArchiveRegister& pass_register, catalog::PassResult result);
  // Applies catalog::advance_register() to the peers' latest frames.
  void advance_register();
  // Sets Context::lacks_export_target. Call it when a peer's announcement or the map may have
  // changed.
  void compare_targets();
  // Call it a few times a second.
  void retry_write();

 private:
  void set_announcement(const catalog::ArchiveAnnouncement& announcement);

  Context& context_;
  bool has_write_failed_ = false;
};

}  // namespace haul::cluster
