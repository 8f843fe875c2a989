#include "truck/agent/state/instance_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "truck/agent/core/capture_file_system.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/state/backup_path.h"

namespace haul::agent {
namespace {

bool has_identity(const FileRecord& record, const FileStat& stat) {
  return record.stat.inode == stat.inode && record.stat.birth_time_ns == stat.birth_time_ns;
}

bool has_saved_stat(const FileRecord& record, const FileStat& stat) {
  const FileTraits traits{.has_persistent_inode = record.stat.inode != 0};
  return record.is_complete && is_unmodified(record.stat, make_persistent_stat(stat, traits));
}

void clear_attempt(FileRecord& record) {
  record.ordinal = {};
  record.is_complete = false;
}

}  // namespace

FileStat make_persistent_stat(FileStat stat, FileTraits traits) {
  stat.device = 0;
  if (!traits.has_persistent_inode) {
    stat.inode = 0;
    stat.birth_time_ns = 0;
  }
  return stat;
}

bool is_rotated_path(std::string_view path, std::string_view name) {
  path.remove_prefix(path.rfind('/') + 1);
  name.remove_prefix(name.rfind('/') + 1);
  const auto has_number_after = [&](std::string_view stem) {
    return path.starts_with(stem) && path.size() > stem.size() + 1 &&
           absl::ascii_ispunct(path[stem.size()]) && absl::ascii_isdigit(path[stem.size() + 1]);
  };
  return path != name &&
         (has_number_after(name) || has_number_after(name.substr(0, name.rfind('.'))));
}

const Rule& find_log_rule(const RuleSet& rules, const std::string& name, const std::string& path) {
  const Rule& path_rule = rules.find_rule(path);
  return &path_rule == &rules.default_rule || is_rotated_path(path, name) || has_backup_suffix(path)
             ? rules.find_rule(name)
             : path_rule;
}

InstanceTable::InstanceTable(StateStore& store) : store_(store) {
  for (const auto& [number, record] : store_.get_state().records) {
    add_to_indexes(record);
    if (!record.highest_name_ordinal.is_assigned())
      store_.edit_record(number).highest_name_ordinal = get_ordinal_bound();
    if (!record.is_superseded) unconfirmed_numbers_.insert(number);
    next_number_ = number + 1;
  }
  for (const auto& [number, record] : store_.get_state().records) {
    if (!record.seal && record.ordinal.is_assigned()) discard_ordinal(number);
  }
}

std::uint64_t InstanceTable::create_record(const std::string& path) {
  const std::uint64_t number = next_number_++;
  FileRecord& record = store_.edit_record(number);
  record = {
      .number = number, .name = path, .path = path, .highest_name_ordinal = get_ordinal_bound()};
  add_to_indexes(record);
  return number;
}

std::optional<std::uint64_t> InstanceTable::find_successor(std::uint64_t number) const {
  const std::set<std::uint64_t>& numbers = numbers_by_name_.at(get_record(number).name);
  const auto successor = numbers.upper_bound(number);
  return successor == numbers.end() ? std::nullopt : std::optional(*successor);
}

void InstanceTable::erase_record(std::uint64_t number) {
  const std::string name = get_record(number).name;
  numbers_by_path_.erase({get_record(number).path, number});
  numbers_by_name_.at(name).erase(number);
  followed_numbers_.erase(number);
  unconfirmed_numbers_.erase(number);
  drawn_id_numbers_.erase(number);
  claims_.erase(number);
  store_.erase_record(number);
  notify_users(name);
  if (numbers_by_name_.at(name).empty()) numbers_by_name_.erase(name);
}

void InstanceTable::erase_missing_record(std::uint64_t number) {
  if (get_record(number).is_followed) discard_later_ordinals(number);
  erase_record(number);
}

void InstanceTable::set_path(std::uint64_t number, const std::string& path) {
  if (get_record(number).path == path) return;
  FileRecord& record = store_.edit_record(number);
  numbers_by_path_.erase({std::exchange(record.path, path), number});
  numbers_by_path_.emplace(path, number);
}

void InstanceTable::mark_followed(std::uint64_t number) {
  store_.edit_record(number).is_followed = true;
  followed_numbers_.insert(number);
}

void InstanceTable::reset_record(std::uint64_t number) {
  FileRecord& record = store_.edit_record(number);
  record = {.number = number,
            .name = record.name,
            .path = record.path,
            .stat = record.stat,
            .is_followed = record.is_followed,
            .is_superseded = record.is_superseded,
            .highest_name_ordinal = record.highest_name_ordinal};
  store_.set_volatile(number, false);
  drawn_id_numbers_.erase(number);
  discard_ordinal(number);
}

void InstanceTable::set_drawn_id(std::uint64_t number, const upload::VersionId& upload_id) {
  store_.edit_record(number).upload_id = upload_id;
  drawn_id_numbers_.insert(number);
}

void InstanceTable::claim_record(std::uint64_t number, std::function<void()> change_handler) {
  HAUL_CHECK(claims_.emplace(number, std::move(change_handler)).second);
}

std::vector<std::uint64_t> InstanceTable::list_unclaimed_records() const {
  std::vector<std::uint64_t> numbers;
  for (const auto& [number, record] : store_.get_state().records) {
    if (!is_claimed(number)) numbers.push_back(number);
  }
  return numbers;
}

std::optional<std::uint64_t> InstanceTable::find_record(const std::string& path,
                                                        const FileStat& stat) const {
  const auto is_available = [this](const FileRecord& record) {
    return !record.is_truncated && !record.path.starts_with(kCaptureDirectory) &&
           !is_claimed(record.number);
  };
  for (const std::uint64_t number : list_records_at(path)) {
    const FileRecord& record = get_record(number);
    // Without inodes, a saved file may be in quarantine while another has its path.
    const bool is_match = record.stat.inode != 0 ? has_identity(record, stat)
                                                 : !record.is_complete || record.is_followed ||
                                                       has_saved_stat(record, stat);
    if (is_available(record) && is_match) return number;
  }
  // A saved file returns from quarantine with a suffix if another file has taken its path.
  for (const std::uint64_t number : list_records_at(path.substr(0, path.rfind('.')))) {
    const FileRecord& record = get_record(number);
    if (is_available(record) && absl::ascii_isdigit(path.back()) && has_saved_stat(record, stat)) {
      return number;
    }
  }
  // A crash of release 0.2 leaves a saved file in a directory that is now an ordinary one.
  if (const std::string directory = get_directory(path); directory.ends_with(".haul-removing/")) {
    for (const std::uint64_t number :
         list_records_at(get_parent_directory(directory) + get_base_name(path))) {
      if (is_available(get_record(number)) && has_saved_stat(get_record(number), stat))
        return number;
    }
  }
  for (const std::uint64_t number : followed_numbers_) {
    const FileRecord& record = get_record(number);
    // Without a birth time, any new file may have reused the inode number.
    if (stat.inode != 0 && has_identity(record, stat) && is_available(record) &&
        (stat.birth_time_ns != 0 || path == record.name || is_rotated_path(path, record.name))) {
      return number;
    }
  }
  return std::nullopt;
}

bool InstanceTable::is_saved(const std::string& path, const FileStat& stat) const {
  const std::optional<std::uint64_t> number = find_record(path, stat);
  return number && has_saved_stat(get_record(*number), stat);
}

std::vector<std::uint64_t> InstanceTable::list_unclaimed_predecessors(std::uint64_t number) const {
  std::vector<std::uint64_t> numbers;
  std::ranges::copy_if(numbers_by_name_.at(get_record(number).name), std::back_inserter(numbers),
                       [&](std::uint64_t other) { return other < number && !is_claimed(other); });
  return numbers;
}

std::optional<std::uint64_t> InstanceTable::find_record_at(const std::string& path) const {
  for (const std::uint64_t number : list_records_at(path)) {
    if (!is_claimed(number)) return number;
  }
  return std::nullopt;
}

std::optional<std::uint64_t> InstanceTable::find_record_of_capture(const std::string& name,
                                                                   std::uint64_t capture_id) const {
  const auto numbers = numbers_by_name_.find(name);
  if (numbers == numbers_by_name_.end()) return std::nullopt;
  const auto number = std::ranges::find_if(numbers->second, [&](std::uint64_t other) {
    const FileRecord& record = get_record(other);
    return record.capture_id == capture_id && record.is_complete && record.is_superseded &&
           !is_claimed(other);
  });
  return number == numbers->second.end() ? std::nullopt : std::optional(*number);
}

std::optional<std::uint64_t> InstanceTable::find_record_of_backup(const std::string& path) const {
  if (!has_backup_suffix(path)) return std::nullopt;
  for (const std::uint64_t number : followed_numbers_) {
    if (!is_claimed(number) && is_backup_path(path, get_record(number))) return number;
  }
  return std::nullopt;
}

upload::Ordinal InstanceTable::get_ordinal(std::uint64_t number) {
  const FileRecord& record = get_record(number);
  if (record.ordinal.is_assigned() || needs_order_check(record.name) ||
      stale_epoch_names_.contains(record.name)) {
    return record.ordinal;
  }
  const std::set<std::uint64_t>& numbers = numbers_by_name_.at(record.name);
  upload::Ordinal ordinal;
  for (const std::uint64_t other : numbers) {
    if (epoch_ == 0 || get_record(other).ordinal.is_assigned() || get_record(other).is_superseded)
      continue;
    store_.edit_record(other).ordinal = ordinal =
        upload::Ordinal::create(epoch_, ++counter_).value();
    if (counter_ == upload::Ordinal::kMaxCounter) epoch_ = 0;
  }
  for (const std::uint64_t other : numbers) {
    if (ordinal.is_assigned()) store_.edit_record(other).highest_name_ordinal = ordinal;
  }
  return record.ordinal;
}

upload::Ordinal InstanceTable::get_ordinal_bound() const {
  using upload::Ordinal;
  const std::uint64_t counter = epoch_ == 0 ? Ordinal::kMaxCounter : counter_;
  return {(get_recorded_epoch() << Ordinal::kCounterBits | counter) << Ordinal::kStepBits};
}

void InstanceTable::discard_later_ordinals(std::uint64_t number) {
  if (get_record(number).is_superseded) return;
  const std::set<std::uint64_t>& numbers = numbers_by_name_.at(get_record(number).name);
  for (auto later = numbers.upper_bound(number); later != numbers.end(); ++later) {
    clear_attempt(store_.edit_record(*later));
  }
}

void InstanceTable::discard_ordinal(std::uint64_t number) {
  clear_attempt(store_.edit_record(number));
  discard_later_ordinals(number);
  notify_users(get_record(number).name);
}

bool InstanceTable::may_seal(std::uint64_t number) const {
  const std::set<std::uint64_t>& numbers = numbers_by_name_.at(get_record(number).name);
  return std::all_of(numbers.begin(), numbers.find(number),
                     [this](std::uint64_t earlier) { return get_record(earlier).is_superseded; });
}

std::vector<std::uint64_t> InstanceTable::list_blocking_predecessors(std::uint64_t number) const {
  std::vector<std::uint64_t> numbers;
  std::ranges::copy_if(
      numbers_by_name_.at(get_record(number).name), std::back_inserter(numbers),
      [&](std::uint64_t other) { return other < number && !get_record(other).is_superseded; });
  return numbers;
}

void InstanceTable::mark_superseded(std::uint64_t number) {
  discard_later_ordinals(number);
  unconfirmed_numbers_.erase(number);
  store_.edit_record(number).is_superseded = true;
  notify_users(get_record(number).name);
}

void InstanceTable::confirm_order(std::uint64_t number) {
  if (unconfirmed_numbers_.erase(number) == 0 && !get_record(number).is_superseded) return;
  store_.edit_record(number).is_superseded = false;
  notify_users(get_record(number).name);
}

bool InstanceTable::needs_order_check(const std::string& name) const {
  const auto numbers = numbers_by_name_.find(name);
  return numbers != numbers_by_name_.end() &&
         std::ranges::any_of(numbers->second, [this](std::uint64_t number) {
           return unconfirmed_numbers_.contains(number);
         });
}

upload::Ordinal InstanceTable::find_known_ordinal(const std::string& name) const {
  if (!needs_order_check(name)) return {};
  upload::Ordinal known{UINT64_MAX};
  for (const std::uint64_t number : numbers_by_name_.at(name)) {
    if (unconfirmed_numbers_.contains(number))
      known = std::min(known, get_record(number).highest_name_ordinal);
  }
  return known;
}

void InstanceTable::check_order(const std::string& name, upload::Ordinal reserved_ordinal) {
  if (!needs_order_check(name)) return;
  for (const std::uint64_t number : numbers_by_name_.at(name)) {
    if (!unconfirmed_numbers_.contains(number)) continue;
    const bool is_known = reserved_ordinal.value >> upload::Ordinal::kStepBits <=
                          get_record(number).highest_name_ordinal.value >>
                          upload::Ordinal::kStepBits;
    is_known ? confirm_order(number) : mark_superseded(number);
  }
}

bool InstanceTable::check_epoch(std::uint64_t number, std::uint64_t superseding_epoch) {
  const FileRecord& record = get_record(number);
  if (record.is_superseded || superseding_epoch <= record.highest_name_ordinal.get_epoch())
    return true;
  if (superseding_epoch >= epoch_) stale_epoch_names_.insert(record.name);
  discard_ordinal(number);
  return false;
}

bool InstanceTable::should_reserve_epoch() const {
  return epoch_ == 0 || !stale_epoch_names_.empty() || counter_ > upload::Ordinal::kMaxCounter / 2;
}

void InstanceTable::set_epoch(std::uint64_t epoch) {
  if (epoch <= get_recorded_epoch() || epoch > upload::Ordinal::kMaxEpoch) return;
  store_.edit_truck_state().epoch = epoch_ = epoch;
  counter_ = 0;
  stale_epoch_names_.clear();
  for (const auto& [number, change_handler] : claims_) change_handler();
}

std::vector<std::uint64_t> InstanceTable::list_records_at(const std::string& path) const {
  std::vector<std::uint64_t> numbers;
  for (auto entry = numbers_by_path_.lower_bound({path, 0});
       entry != numbers_by_path_.end() && entry->first == path; ++entry) {
    numbers.insert(numbers.begin(), entry->second);
  }
  return numbers;
}

void InstanceTable::add_to_indexes(const FileRecord& record) {
  numbers_by_name_[record.name].insert(record.number);
  numbers_by_path_.emplace(record.path, record.number);
  if (record.is_followed) followed_numbers_.insert(record.number);
}

void InstanceTable::notify_users(const std::string& name) {
  for (const std::uint64_t number : numbers_by_name_.at(name)) {
    if (const auto claim = claims_.find(number); claim != claims_.end()) claim->second();
  }
}

}  // namespace haul::agent
