// Removes a deleted version's last bytes from the index files. The hash state of a prefix holds up
// to 63 bytes of the file, and a superseded record otherwise stays until some merge reaches it.
#pragma once

#include <set>

#include "server/storage/store_parts.h"

namespace haul::storage {

// Works through the entries of KeyKind::kPurge in batches, and erases each only after its purge.
class IndexPurger {
 public:
  explicit IndexPurger(const StoreParts& parts) : parts_(parts) {}

  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return deadline_; }

 private:
  struct Batch {
    IndexPage markers;
    std::uint64_t last_sequence = 0;  // No later journal record holds a value to purge.
    std::set<std::string> purged_table_names;
  };

  void start_batch();
  void continue_batch(Batch& batch);
  void check_table(Batch& batch, TableList::const_iterator table);
  void finish_batch(const Batch& batch);
  void schedule_step(Duration delay) { deadline_ = parts_.jobs.get_time() + delay; }

  StoreParts parts_;
  bool is_running_ = false;
  TimePoint deadline_ = kNever;
  std::optional<std::string> last_key_;  // Of the previous batch of this pass.
  std::optional<Batch> batch_;
};

}  // namespace haul::storage
