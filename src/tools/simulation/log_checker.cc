#include "tools/simulation/log_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace haul::simulation {
namespace {

// Captures grow above the first, and may give up the bytes of a log in the spool below the second.
constexpr std::uint64_t kCaptureFreeBytes = 2 * kGibibyte;
constexpr std::uint64_t kReleaseFreeBytes = 512 * kMebibyte;
// Random bytes after a cut may equal the lost ones.
constexpr std::size_t kMaxCoincidenceSize = 4;

Bytes remove_trailing_zeros(Bytes bytes) {
  return bytes.first(to_string_view(bytes).find_last_not_of('\0') + 1);
}

}  // namespace

bool LogRange::is_consistent(Bytes content) const {
  content = remove_trailing_zeros(content);
  content = content.subspan(std::min(offset, content.size()));
  const auto [end, content_end] = std::ranges::mismatch(bytes, content);
  return end == bytes.end() || content_end == content.end();
}

bool LogChecker::is_log(const FileInstance& instance) { return instance.names.contains(kLogPath); }

void LogChecker::handle_write(const SpoolInode& inode) {
  if (!is_log(*inode.instance)) return;
  logs_[inode.instance->number].states.push_back({world_.get_time(), inode.content});
  for (const auto& [followed_inode, time] : followed_inodes_) {
    if (followed_inode.get() == &inode) schedule_promise(followed_inode);
  }
  const auto entry = spool_.get_files().find(kLogPath);
  if (entry != spool_.get_files().end() && entry->second.get() == &inode)
    schedule_read(entry->second);
}

void LogChecker::handle_change() {
  update_capturing();
  const auto entry = spool_.get_files().find(kLogPath);
  const InodePtr inode =
      entry != spool_.get_files().end() && capture_start_time_ != kNever ? entry->second : nullptr;
  const InodePtr old_inode = std::exchange(named_inode_, inode);
  if (inode == old_inode) return;
  if (const auto old = followed_inodes_.find(old_inode);
      old != followed_inodes_.end() && world_.get_time() < old->second + timing_.capture_delay)
    followed_inodes_.erase(old);
  if (inode && followed_inodes_.try_emplace(inode, world_.get_time()).second)
    schedule_promise(inode);
}

void LogChecker::set_running(bool is_running) {
  if (std::exchange(is_running_, is_running) && !is_running) {
    ++stop_count_;
    for (auto& [number, log] : logs_) log.was_readable = false;
  }
  handle_change();
}

void LogChecker::update_capturing() {
  const TimePoint now = world_.get_time();
  if (is_running_ && spool_.get_free_bytes() >= kCaptureFreeBytes) {
    capture_start_time_ = std::min(capture_start_time_, now);
    return;
  }
  if (capture_start_time_ != kNever) {
    for (auto& [number, log] : logs_) {
      for (Promise& promise : log.promises)
        promise.is_durable |=
            std::max(promise.start_time, capture_start_time_) + timing_.durability_delay <= now;
    }
  }
  capture_start_time_ = kNever;
  followed_inodes_.clear();
  for (auto& [number, log] : logs_)
    log.has_lacked_space |= spool_.get_free_bytes() < kCaptureFreeBytes;
  if (!is_running_ || spool_.get_free_bytes() >= kReleaseFreeBytes) return;
  for (const auto& [path, inode] : spool_.get_files()) {
    if (inode->instance != nullptr && is_log(*inode->instance))
      logs_[inode->instance->number].promises.clear();
  }
}

void LogChecker::handle_power_loss() {
  for (auto& [number, log] : logs_)
    std::erase_if(log.promises, [](const Promise& promise) { return !promise.is_durable; });
}

void LogChecker::schedule_promise(const InodePtr& inode) {
  Log& log = logs_.at(inode->instance->number);
  const Promise promise{log.states.size() - 1, inode->content.size(), world_.get_time()};
  world_.get_scheduler().call_after(
      timing_.capture_delay, [this, inode, instance = inode->instance, &log, promise] {
        const auto followed = followed_inodes_.find(inode);
        if (followed == followed_inodes_.end() || followed->second > promise.start_time ||
            inode->instance != instance)
          return;
        std::size_t& size = log.promises.emplace_back(promise).size;
        for (std::size_t index = promise.state_index; index < log.states.size(); ++index)
          size = std::min(size, log.states[index].content.size());
      });
}

void LogChecker::schedule_read(const InodePtr& inode) {
  if (!is_running_ || remove_trailing_zeros(inode->content).empty()) return;
  world_.get_scheduler().call_after(
      timing_.capture_delay, [this, inode, instance = inode->instance, stop_count = stop_count_,
                              truncation_count = inode->truncation_count] {
        const auto entry = spool_.get_files().find(kLogPath);
        if (stop_count == stop_count_ && entry != spool_.get_files().end() &&
            entry->second == inode && inode->instance == instance &&
            inode->truncation_count == truncation_count)
          logs_.at(instance->number).was_readable = true;
      });
}

bool LogChecker::has_gap_record(const FileInstance& instance) const {
  return std::ranges::any_of(instance.modification_times_ns, [this](std::int64_t time_ns) {
    return gap_times_ns_.contains(time_ns);
  });
}

std::optional<std::size_t> LogChecker::find_offset(const FileInstance& instance, Bytes bytes,
                                                   bool may_mix_states) const {
  std::set<std::size_t> offsets{0};
  for (const std::size_t size : instance.cut_sizes) {
    for (std::size_t count = 0; count <= kMaxCoincidenceSize; ++count) offsets.insert(size + count);
  }
  for (const std::size_t offset : offsets) {
    for (const Bytes content : instance.contents) {
      if (offset <= content.size() &&
          to_string_view(content.subspan(offset)).starts_with(to_string_view(bytes)))
        return offset;
    }
  }
  // Only a closed log is compared whole, so a version with a gap record may lack some updates.
  if (!may_mix_states && !has_gap_record(instance)) return std::nullopt;
  for (const std::size_t offset : offsets) {
    std::size_t index = 0;
    const auto has_byte = [&](const Buffer& content) {
      return offset + index < content.size() && content[offset + index] == bytes[index];
    };
    while (index < bytes.size() && std::ranges::any_of(instance.contents, has_byte)) ++index;
    if (index == bytes.size()) return offset;
  }
  return std::nullopt;
}

void LogChecker::add_complete_version(const FileInstance& instance, LogRange range) {
  // An empty version matches every instance of its time, and so shows no read of this one.
  if (!range.bytes.empty()) logs_.at(instance.number).versions.push_back(std::move(range));
}

bool LogChecker::has_saved_bytes(const FileInstance& instance, Bytes content) const {
  content = remove_trailing_zeros(content);
  std::size_t saved_size = 0;
  for (std::size_t old_size = 1; std::exchange(old_size, saved_size) != saved_size;) {
    for (const LogRange& version : logs_.at(instance.number).versions) {
      if (version.offset > saved_size) continue;
      const auto end = std::ranges::mismatch(content.subspan(version.offset), version.bytes).in1;
      saved_size = std::max<std::size_t>(saved_size, end - content.begin());
    }
  }
  return saved_size == content.size();
}

// An update in place replaces the byte. So does a truncation that is too brief to be seen.
bool LogChecker::is_byte_saved(const Log& log, std::size_t state_index, std::size_t offset) const {
  TimePoint truncation_time = kNever;
  for (const State& state : std::span(log.states).subspan(state_index)) {
    if (truncation_time <= state.time - timing_.capture_delay) break;
    if (offset >= state.content.size()) {
      truncation_time = std::min(truncation_time, state.time);
      continue;
    }
    truncation_time = kNever;
    const auto has_byte = [&](const LogRange& version) {
      return version.has_byte(offset, state.content[offset]);
    };
    if (std::ranges::any_of(log.versions, has_byte)) return true;
  }
  return false;
}

std::optional<std::size_t> LogChecker::find_lost_byte(const FileInstance& instance,
                                                      std::size_t state_index,
                                                      std::size_t size) const {
  const Log& log = logs_.at(instance.number);
  const Bytes content = remove_trailing_zeros(Bytes(log.states[state_index].content).first(size));
  if (has_saved_bytes(instance, content)) return std::nullopt;
  for (std::size_t offset = 0; offset < content.size(); ++offset) {
    if (!is_byte_saved(log, state_index, offset)) return offset;
  }
  return std::nullopt;
}

// Whether the versions end with a state that was idle. Later bytes then belong to a generation that
// the agent never read.
bool LogChecker::was_finished(const FileInstance& instance) const {
  const std::vector<State>& states = logs_.at(instance.number).states;
  for (std::size_t index = states.size() - 1; index > 0; --index) {
    const State& idle_state = states[index - 1];
    if (states[index].time - idle_state.time < timing_.settle_time ||
        !has_saved_bytes(instance, idle_state.content))
      continue;
    // A truncation may precede the later bytes.
    const auto later_state =
        std::find_if(states.begin() + std::ptrdiff_t(index), states.end(), [&](const State& state) {
          return !to_string_view(idle_state.content).starts_with(to_string_view(state.content));
        });
    if (later_state != states.end() && !has_saved_bytes(instance, later_state->content))
      return true;
  }
  return false;
}

std::optional<std::size_t> LogChecker::find_lost_first_byte(const Log& log,
                                                            const Promise& promise) const {
  const Buffer& content = log.states[promise.state_index].content;
  for (std::size_t offset = 0; offset < promise.size && !log.has_lacked_space; ++offset) {
    const auto has_byte = [&](const LogRange& version) {
      return version.has_byte(offset, content[offset]);
    };
    const auto has_other_byte = [&](const State& state) {
      return state.time <= promise.start_time + timing_.capture_delay &&
             offset < state.content.size() && state.content[offset] != content[offset];
    };
    if (content[offset] != 0 && std::ranges::none_of(log.versions, has_byte) &&
        std::ranges::none_of(log.states, has_other_byte))
      return offset;
  }
  return std::nullopt;
}

void LogChecker::check_losses() {
  for (auto& [number, log] : logs_) {
    const FileInstance& instance = spool_.get_instances()[number - 1];
    for (const Promise& promise : std::exchange(log.promises, {})) {
      auto offset = find_lost_byte(instance, promise.state_index, promise.size);
      if (!offset && instance.contents.size() > 1) offset = find_lost_first_byte(log, promise);
      if (!offset) continue;
      return world_.report_violation(fmt::format(
          "{} has lost offset={} of instance {}, which it could read from {:.6f} s for {:.3f} s",
          truck_, *offset, number, to_seconds(promise.start_time.time_since_epoch()),
          to_seconds(timing_.capture_delay)));
    }
    if ((log.versions.empty() && !log.was_readable) || has_gap_record(instance) ||
        was_finished(instance))
      continue;
    if (const auto offset =
            find_lost_byte(instance, log.states.size() - 1, log.states.back().content.size())) {
      return world_.report_violation(fmt::format(
          "{} has lost offset={} of instance {} without a gap record", truck_, *offset, number));
    }
  }
}

}  // namespace haul::simulation
