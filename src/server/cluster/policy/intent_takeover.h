// Continues the deletions whose server has crashed, or whose archive was down.
#pragma once

#include <map>

#include "server/cluster/core/catch_up_state.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

class IntentTakeover {
 public:
  IntentTakeover(Context& context, const CatchUpState& catch_up_state)
      : context_(context), catch_up_state_(catch_up_state) {}

  // Call it for each change of a record.
  void handle_record(const storage::UploadRecord& record);
  // Call it a few times a second.
  void start_due_removals();

 private:
  struct PendingIntent {
    storage::RemovalIntent intent;
    TimePoint change_time;  // Or the end of this server's latest try.
    int takeover_count = 0;
    bool is_running = false;
  };

  void scan_records(std::optional<VersionKey> after);
  void continue_removal(const VersionKey& key);
  void finish_removal(const VersionKey& key);

  Context& context_;
  const CatchUpState& catch_up_state_;
  std::map<VersionKey, PendingIntent> intents_;
  std::size_t running_count_ = 0;
  bool needs_scan_ = true;  // The store may have intents that `intents_` lacks.
  bool is_scanning_ = false;
};

}  // namespace haul::cluster
