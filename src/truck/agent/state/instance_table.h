// The file instances that have a record: their identity, their order and their ordinals.
#pragma once

#include "truck/agent/state/state_store.h"

namespace haul::agent {

// `stat` without the fields that do not survive a remount.
FileStat make_persistent_stat(FileStat stat, FileTraits traits);

// Whether a rotation could give the log `name` this path: "engine.log.1", "engine.log-20270108" or
// "engine.1.log", in any directory.
bool is_rotated_path(std::string_view path, std::string_view name);

// The rule of the log `name`, which is now at `path`: that of its name, unless it was moved, rather
// than rotated, to a path that matches a rule.
const Rule& find_log_rule(const RuleSet& rules, const std::string& name, const std::string& path);

// Instances of one name take ordinals, and complete, in the order of their numbers. See
// models/instances.m and models/rotation.m.
class InstanceTable {
 public:
  // `store` has loaded its state, and must outlive the table.
  explicit InstanceTable(StateStore& store);

  [[nodiscard]] const FileRecord& get_record(std::uint64_t number) const {
    return store_.get_state().records.at(number);
  }
  std::uint64_t create_record(const std::string& path);
  // The next instance of the same name.
  [[nodiscard]] std::optional<std::uint64_t> find_successor(std::uint64_t number) const;
  // Precondition: the file has durably left the spool.
  void erase_record(std::uint64_t number);
  // The same for a file that another program has deleted, or renamed unnoticed.
  void erase_missing_record(std::uint64_t number);
  void set_path(std::uint64_t number, const std::string& path);
  void mark_followed(std::uint64_t number);
  // Starts another version of the instance: forgets its id, its content and its ordinal.
  void reset_record(std::uint64_t number);
  // `upload_id` is random, and this run has just drawn it.
  void set_drawn_id(std::uint64_t number, const upload::VersionId& upload_id);
  [[nodiscard]] bool has_drawn_id(std::uint64_t number) const {
    return drawn_id_numbers_.contains(number);
  }

  // A record has at most one user. `change_handler` runs when the result of get_ordinal() or
  // may_seal() may have changed, and must not call the table.
  void claim_record(std::uint64_t number, std::function<void()> change_handler);
  void release_record(std::uint64_t number) { claims_.erase(number); }
  [[nodiscard]] bool is_claimed(std::uint64_t number) const { return claims_.contains(number); }
  [[nodiscard]] std::vector<std::uint64_t> list_unclaimed_records() const;

  // The unclaimed record of the file at `path`.
  [[nodiscard]] std::optional<std::uint64_t> find_record(const std::string& path,
                                                         const FileStat& stat) const;
  // That record is complete, and the file is unmodified.
  [[nodiscard]] bool is_saved(const std::string& path, const FileStat& stat) const;
  // The unclaimed records of earlier instances of the same name.
  [[nodiscard]] std::vector<std::uint64_t> list_unclaimed_predecessors(std::uint64_t number) const;
  // The unclaimed record with that path, whatever its file.
  [[nodiscard]] std::optional<std::uint64_t> find_record_at(const std::string& path) const;
  // The unclaimed record of the saved log `name` that has FileRecord::capture_id.
  [[nodiscard]] std::optional<std::uint64_t> find_record_of_capture(const std::string& name,
                                                                    std::uint64_t capture_id) const;
  // The unclaimed record of the log whose complete backup release 0.2 has left at `path`.
  [[nodiscard]] std::optional<std::uint64_t> find_record_of_backup(const std::string& path) const;

  // Assigns one if the instance has none; the caller syncs it before it is sent. The result is
  // unassigned for a superseded instance, without an epoch, and while needs_order_check().
  upload::Ordinal get_ordinal(std::uint64_t number);
  // The instance, and every later one of its name, will take a new ordinal.
  void discard_ordinal(std::uint64_t number);
  // No earlier instance of the name is left, except for superseded ones.
  [[nodiscard]] bool may_seal(std::uint64_t number) const;
  // The earlier instances because of which may_seal() is false.
  [[nodiscard]] std::vector<std::uint64_t> list_blocking_predecessors(std::uint64_t number) const;
  // See FileRecord::is_superseded. Its user erases the record once it has no ordinal.
  void mark_superseded(std::uint64_t number);

  // In this run, the file has had its name and its recorded bytes, so no instance was later.
  void confirm_order(std::uint64_t number);
  // An instance waits for check_order().
  [[nodiscard]] bool needs_order_check(const std::string& name) const;
  // The highest attempt of `name` with which check_order() supersedes no instance. Unassigned
  // unless needs_order_check().
  [[nodiscard]] upload::Ordinal find_known_ordinal(const std::string& name) const;
  // `reserved_ordinal` is the next step after the highest attempt that the servers know under
  // `name`.
  void check_order(const std::string& name, upload::Ordinal reserved_ordinal);

  // `superseding_epoch` is that of the name's highest attempt on the servers. If another agent has
  // made that attempt, it returns false, and the instance will take an ordinal of a higher epoch.
  bool check_epoch(std::uint64_t number, std::uint64_t superseding_epoch);

  // Also true well before the counter overflows, so that uploads need not wait.
  [[nodiscard]] bool should_reserve_epoch() const;
  [[nodiscard]] std::uint64_t get_recorded_epoch() const { return store_.get_state().truck.epoch; }
  // `epoch` was granted to this run.
  void set_epoch(std::uint64_t epoch);
  // As at a start, no instance takes an ordinal until the next set_epoch().
  void end_epoch() { epoch_ = 0; }

 private:
  // The newest first.
  [[nodiscard]] std::vector<std::uint64_t> list_records_at(const std::string& path) const;
  // So that they complete under ordinals which no state knows in which `number` delays them.
  void discard_later_ordinals(std::uint64_t number);
  // No ordinal that this state has assigned is higher.
  [[nodiscard]] upload::Ordinal get_ordinal_bound() const;
  void add_to_indexes(const FileRecord& record);
  void notify_users(const std::string& name);

  StateStore& store_;
  std::map<std::string, std::set<std::uint64_t>> numbers_by_name_;
  std::set<std::pair<std::string, std::uint64_t>> numbers_by_path_;
  std::set<std::uint64_t> followed_numbers_;
  std::set<std::uint64_t> unconfirmed_numbers_;  // Records of earlier runs that are not superseded.
  std::set<std::uint64_t> drawn_id_numbers_;
  std::map<std::uint64_t, std::function<void()>> claims_;
  std::set<std::string> stale_epoch_names_;  // Their instances take no ordinal of this epoch.
  std::uint64_t next_number_ = 1;
  std::uint64_t epoch_ = 0;  // 0 while there is none.
  std::uint64_t counter_ = 0;
};

}  // namespace haul::agent
