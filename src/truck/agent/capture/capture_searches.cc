// The part of CaptureTable that searches for the rotated copies of a log that was absent or empty,
// which no generation's own search finds. See journal/copies-outside-the-spool.md.
#include <algorithm>
#include <functional>
#include <map>
#include <ranges>

#include "truck/agent/capture/capture_table.h"

namespace haul::agent {
namespace {

// Each job lists the files near the spool once.
constexpr Duration kSearchInterval = 1s;
constexpr std::size_t kMaxCoverageCount = 4096;
constexpr std::size_t kMaxTakenCopyCount = 1024;

struct CopySearchTask {
  CaptureHeader header;  // Of an empty generation that has the covered time.
  std::vector<std::shared_ptr<SpoolFile>> known_files;
  std::vector<SearchedRange> searched_ranges;
};

bool is_in_range(const OutsideCopy& copy, const SearchedRange& range) {
  if (copy.modification_time_ns == range.start_time_ns)
    return copy.file->read_stat().value_or(FileStat{}).size == range.size;
  return copy.modification_time_ns > range.start_time_ns &&
         copy.modification_time_ns <= range.end_time_ns;
}

struct CopySearchResult {
  std::vector<GenerationState> generations;
  // By log name, the modification time of the latest copy. The time of the search would also cover
  // the copies on an absent volume and, if the clock is ahead, future ones.
  std::map<std::string, std::int64_t> latest_times_ns;
};

CopySearchResult find_unread_generations(const CaptureSettings& settings, const CopyScope& scope,
                                         const std::vector<CopySearchTask>& tasks) {
  CopySearchResult result;
  for (const CopySearchTask& task : tasks) {
    std::int64_t& latest_time_ns = result.latest_times_ns[task.header.name];
    CaptureSettings task_settings = settings;
    task_settings.find_copies = [&](const CopyQuery& query, const CopyVisitor& visitor) {
      settings.find_copies(query, [&](const OutsideCopy& copy) {
        latest_time_ns = std::max(latest_time_ns, copy.modification_time_ns);
        return std::ranges::none_of(task.searched_ranges, std::bind_front(is_in_range, copy)) &&
               visitor(copy);
      });
    };
    LogReader reader({task.header}, std::make_shared<GenerationFile>());
    reader.add_unknown_copies(task_settings, scope, task.known_files);
    std::ranges::move(reader.take_unread_generations(), std::back_inserter(result.generations));
  }
  return result;
}

}  // namespace

CopyCoverage CaptureTable::get_copy_coverage(const std::string& name) const {
  const auto& coverages = context_.store.get_state().copy_coverages;
  const auto entry = coverages.find(name);
  return entry != coverages.end() ? entry->second : CopyCoverage{name};
}

void CaptureTable::cover_copies(const std::string& name, std::int64_t time_ns,
                                std::optional<bool> may_miss_copies) {
  if (!context_.config.find_copies) return;
  CopyCoverage coverage = get_copy_coverage(name);
  coverage.covered_time_ns = std::max(coverage.covered_time_ns, time_ns);
  coverage.may_miss_copies = may_miss_copies.value_or(coverage.may_miss_copies);
  context_.store.put_copy_coverage(coverage);
  const auto& coverages = context_.store.get_state().copy_coverages;
  if (coverages.size() <= kMaxCoverageCount) return;
  const CopyCoverage oldest =
      std::ranges::min(coverages | std::views::values, {}, &CopyCoverage::covered_time_ns);
  context_.store.erase_copy_coverage(oldest.log_name);
}

void CaptureTable::handle_unread_generation(const CaptureHeader& header) {
  cover_copies(header.get_log_name(), header.stat.modification_time_ns);
  // Running jobs share the present set.
  auto copies = std::make_shared<std::set<TakenCopy>>(*taken_copies_);
  copies->emplace(header.stat.modification_time_ns, header.stat.size, header.get_log_name());
  if (copies->size() > kMaxTakenCopyCount) copies->erase(copies->begin());
  taken_copies_ = std::move(copies);
}

// Two searches for one log could each take the same copy.
void CaptureTable::run_search_job(Generation& generation,
                                  void (LogReader::*search)(const CaptureSettings&,
                                                            const CopyScope&),
                                  std::function<void()> completion) {
  const std::string name = generation.get_header().name;
  if (context_.config.find_copies) HAUL_CHECK(searching_names_.insert(name).second);
  run_job(
      generation, JobPurpose::kCompare,
      [search, settings = make_settings(), scope = make_copy_scope(generation.get_header())](
          LogReader& reader) { (reader.*search)(settings, scope); },
      [this, name, completion = std::move(completion)] {
        searching_names_.erase(name);
        completion();
      });
}

void CaptureTable::request_copy_search(const std::string& name) {
  if (!get_copy_coverage(name).may_miss_copies) return;
  unsearched_names_.insert(name);
  schedule_update();
}

void CaptureTable::request_copy_searches() {
  for (const auto& [name, coverage] : context_.store.get_state().copy_coverages)
    request_copy_search(name);
}

bool CaptureTable::has_bytes_at_name(const std::string& name) const {
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return generation.has_bytes_at_name == true && !generation.is_removed &&
           generation.get_header().name == name;
  });
}

// A single rename from the name leaves no room for a file that the agent has not read.
void CaptureTable::update_copy_coverage(Generation& generation) {
  const CaptureHeader& header = generation.get_header();
  // The state then has the change before the agent deletes the log.
  const bool has_bytes = !generation.is_rotated() && header.stat.size > 0 && !header.is_complete;
  const std::optional<bool> had_bytes = std::exchange(generation.has_bytes_at_name, has_bytes);
  if (had_bytes == has_bytes || header.has_unknown_order || header.has_outside_copy ||
      header.has_overwritten_bytes)
    return;
  const bool was_missing_copies = get_copy_coverage(header.name).may_miss_copies;
  if (has_bytes) {
    const Generation* predecessor = nullptr;
    for (const Generation& other : generations_) {
      if (other.reader && other.get_header().name == header.name &&
          other.get_header().number < header.number)
        predecessor = &other;
    }
    // The rename of a complete generation may be that into the quarantine, which starts no log.
    const bool follows_rename = !had_bytes && predecessor != nullptr && predecessor->state.source &&
                                !predecessor->get_header().is_complete &&
                                predecessor->rename_count == 1;
    if (was_missing_copies && follows_rename && !unsearched_names_.contains(header.name))
      return cover_copies(header.name, 0, /*may_miss_copies=*/false);
    return request_copy_search(header.name);
  }
  // Only the latest generation tells since when the name has no bytes.
  const bool is_explained = generation.rename_count == 1 && generation.state.source;
  if (has_successor(generation) && (!had_bytes || is_explained) && has_bytes_at_name(header.name))
    return;
  if (!was_missing_copies) {
    // A complete generation ends without a search, although its log may have had further bytes.
    std::int64_t time_ns = header.stat.modification_time_ns;
    for (const Generation& other : generations_) {
      const CaptureHeader& other_header = other.get_header();
      if (other.reader && other_header.name == header.name && other.awaits_source() &&
          !other_header.may_lack_bytes())
        time_ns = std::min(time_ns, other_header.stat.modification_time_ns);
    }
    cover_copies(header.name, time_ns, /*may_miss_copies=*/true);
  }
  const bool needs_search =
      generation.is_rotated()
          ? !is_explained && !(generation.state.is_deleted && header.is_complete)
          : !had_bytes && was_missing_copies;
  if (!needs_search) return;
  request_copy_search(header.name);
  // The capture already has the change, so after a kill only the state would lead to the search.
  if (context_.config.find_copies) coverage_sync_ = context_.store.request_sync([](const auto&) {});
}

// The generation's search covers the copies that no later generation has had.
void CaptureTable::handle_generation_end(Generation& generation,
                                         std::optional<std::int64_t> search_time_ns) {
  const CaptureHeader& header = generation.get_header();
  if (header.has_unknown_order || header.get_log_name() != header.name) return;
  generation.has_bytes_at_name = false;
  if (!search_time_ns) {
    if (!get_copy_coverage(header.name).may_miss_copies)
      cover_copies(header.name, header.stat.modification_time_ns, /*may_miss_copies=*/true);
    return request_copy_search(header.name);
  }
  // The generation's search has omitted the copies that precede it, which the pending one needs.
  if (unsearched_names_.contains(header.name) &&
      get_copy_coverage(header.name).covered_time_ns < header.stat.modification_time_ns) {
    searched_ranges_[header.name].push_back({header.stat.modification_time_ns, *search_time_ns,
                                             header.start_offset + header.stat.size});
    return;
  }
  cover_copies(header.name, *search_time_ns, !has_bytes_at_name(header.name));
}

// A rotation dates its copy before it unlinks the log, which moves the log's change time.
void CaptureTable::cover_copies_of_generation(const Generation& generation) {
  const CaptureHeader& header = generation.get_header();
  if (!generation.reader || generation.is_opening || header.get_log_name() != header.name) return;
  // Unread copies may precede those of this generation.
  if (unsearched_names_.contains(header.name)) return;
  cover_copies(
      header.name,
      std::max(header.stat.modification_time_ns, generation.state.version.stat.change_time_ns),
      get_copy_coverage(header.name).may_miss_copies || !has_bytes_at_name(header.name));
}

std::set<std::string> CaptureTable::list_searchable_names() const {
  std::set<std::string> names = unsearched_names_;
  if (names.empty()) return names;
  for (const std::string& name : searching_names_) names.erase(name);
  // These generations may take the copies with better evidence, or own them.
  for (const Generation& generation : generations_) {
    const bool has_own_search = generation.rename_count >= kMissedRotationRenameCount &&
                                generation.state.source && !generation.state.is_in_spool;
    if (generation.reader && !generation.is_removed && !generation.get_header().has_outside_copy &&
        (generation.is_opening || generation.awaits_source() || has_own_search))
      names.erase(generation.get_header().name);
  }
  return names;
}

void CaptureTable::search_copies() {
  if (unsearched_names_.empty() || is_searching_ || !has_scanned_spool()) return;
  if (context_.now < next_search_time_) return schedule_update(next_search_time_);
  std::vector<CopySearchTask> tasks;
  for (const std::string& name : list_searchable_names()) {
    unsearched_names_.erase(name);
    auto searched_ranges = searched_ranges_.extract(name);
    const CopyCoverage coverage = get_copy_coverage(name);
    if (!coverage.may_miss_copies || !context_.config.spool.rules.find_rule(name).follows) continue;
    searching_names_.insert(name);
    CopySearchTask& task = tasks.emplace_back(
        CopySearchTask{{.id = load_big_endian<std::uint64_t>(compute_sha256(to_bytes(name)).data()),
                        .number = next_number_++,
                        .name = name,
                        .stat = {.modification_time_ns = coverage.covered_time_ns}}});
    if (searched_ranges) task.searched_ranges = std::move(searched_ranges.mapped());
    for (const Generation& generation : generations_) {
      if (generation.reader && generation.file && generation.get_header().name == name)
        task.known_files.push_back(generation.state.source ? generation.state.source
                                                           : generation.file);
    }
  }
  if (tasks.empty()) return;
  is_searching_ = true;
  // No captured byte identifies these copies, so the logs without a generation compete for them
  // too.
  CopyScope scope{.log_names = list_log_names(), .taken_copies = taken_copies_};
  for (const auto& [name, coverage] : context_.store.get_state().copy_coverages)
    scope.log_names.insert(name);
  jobs_.submit_job([settings = make_settings(), scope = std::move(scope),
                    tasks] { return find_unread_generations(settings, scope, tasks); },
                   [this, tasks](CopySearchResult result) {
                     is_searching_ = false;
                     next_search_time_ = context_.now + kSearchInterval;
                     for (GenerationState& state : result.generations)
                       add_stored_generation(std::move(state));
                     for (const CopySearchTask& task : tasks) {
                       const std::string& name = task.header.name;
                       searching_names_.erase(name);
                       cover_copies(name, result.latest_times_ns[name],
                                    unsearched_names_.contains(name) || !has_bytes_at_name(name));
                     }
                     schedule_update();
                   });
}

}  // namespace haul::agent
