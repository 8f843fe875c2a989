#include "truck/agent/io/testing/agent_fixture.h"

#include "transport/tls/authority/authority.h"

namespace haul::agent {

std::string generate_content(std::size_t size, std::uint64_t seed) {
  Buffer content(size);
  SeededRandom(seed).fill_bytes(content);
  return std::string(to_string_view(content));
}

AgentFixture::AgentFixture(Duration rtt) {
  start_hosts({upload::make_path(8, rtt)});
  constexpr tls::UnixTime kNow = tls::kSimulatedWallTime.seconds;
  config_ = {.file_system = spool_.file_system,
             .capture_file_system = spool_.captures,
             .client = client_config_,
             .identity = {.not_before = kNow, .not_after = kNow + 1'000'000}};
}

void AgentFixture::start_agent(const Handover& handover) {
  stop_agent();
  const auto read_system_time = [this] {
    return std::chrono::system_clock::now().time_since_epoch() + clock_offset_;
  };
  const auto record_event = [this](TimePoint, const upload::UploadEvent& event) {
    agent_events_.push_back(event);
  };
  agent_ = Agent::open(now_,
                       {driver_, *this, state_disk_, read_system_time, record_event,
                        apply_settings_, [this] { return suspended_time_; }, boot_id_},
                       config_, handover)
               .value();
}

void AgentFixture::stop_agent() {
  agent_.reset();
  jobs_.clear();
  state_disk_.lose_power();
}

bool AgentFixture::run_agent(Duration timeout, const std::function<bool()>& is_done) {
  for (const Duration end_time = get_time() + timeout; get_time() < end_time && !is_done();) {
    for (const auto& [job, completion] : std::exchange(jobs_, {})) {
      job();
      delays_jobs_ ? delayed_completions_.push_back(completion) : completion();
    }
    const SpoolChanges changes = spool_.watcher->read_changes();
    agent_->handle_renames(changes.renamed_paths, changes.has_lost_events);
    for (const auto& [path, is_directory] : changes.paths)
      agent_->handle_change(path, is_directory);
    for (const std::uint64_t inode : spool_.captures->read_writes()) agent_->handle_write(inode);
    state_disk_.process(now_);
    agent_->process(now_);
    run_until(get_time() + 2ms);
  }
  return is_done();
}

void AgentFixture::finish_delayed_jobs() {
  for (const auto& completion : std::exchange(delayed_completions_, {})) completion();
}

void AgentFixture::run_until_committed(std::uint64_t offset) {
  agent_events_.clear();
  ASSERT_TRUE(run_agent(1min, [&] {
    return !agent_events_.empty() && agent_events_.back().committed_offset >= offset;
  }));
}

void AgentFixture::run_until_removed(const std::string& path) {
  ASSERT_TRUE(run_agent(3min, [&] { return !spool_.has_file(path); })) << path;
}

std::vector<std::string> AgentFixture::list_complete_versions(const std::string& name) const {
  std::multimap<upload::Ordinal, std::string> versions;
  for (const auto& [key, content] : get_ingest().contents) {
    if (key.name != name || !content.is_complete) continue;
    versions.emplace(content.ordinal, to_string_view(content.bytes));
  }
  std::vector<std::string> contents;
  contents.reserve(versions.size());
  for (auto& [ordinal, content] : versions) contents.push_back(std::move(content));
  return contents;
}

void AgentFixture::submit(std::function<void()> job, std::function<void()> completion) {
  jobs_.emplace_back(std::move(job), std::move(completion));
}

}  // namespace haul::agent
