#include "tools/simulation/simulated_agent.h"

#include <algorithm>

#include "tools/simulation/random_draw.h"
#include "tools/simulation/simulated_captures.h"
#include "transport/tls/authority/authority.h"

namespace haul::simulation {
namespace {

constexpr tls::UnixTime kCertificateMarginSeconds = 86'400;
constexpr Duration kMaxCaptureDelay = 1500ms;
constexpr Duration kDurabilityDelay = 3s;

// docs/guarantees.md assumes prompt jobs. A new log waits for a notification, and for the start and
// the completion of this many jobs in a row.
LogTiming make_log_timing(const AgentShape& shape) {
  constexpr int kJobCount = 5;
  const Duration job_time = (1 + 2 * kJobCount) * shape.max_job_delay;
  const Duration promised_delay = shape.lost_notification_probability == 0 ? 250ms : 750ms;
  return {.capture_delay = std::min(promised_delay + job_time, kMaxCaptureDelay),
          .durability_delay = kDurabilityDelay,
          .settle_time = shape.log_settle_time};
}

}  // namespace

SimulatedAgent::SimulatedAgent(World& world, TruckConfig config, const AgentShape& shape)
    : world_(world),
      shape_(shape),
      random_(world.draw_seed()),
      spool_(std::make_shared<SimulatedSpool>(
          world, shape.is_fat, /*is_watched=*/shape.lost_notification_probability == 0)),
      log_checker_(world, *spool_, config.name, make_log_timing(shape)),
      checker_(world, *spool_, log_checker_, config.name),
      state_disk_(world.draw_seed()),
      host_(world, std::move(config)) {
  spool_->get_observer() = {
      .handle_access = [](const InodePtr&) {},
      .poll_crash = [this] { return poll_crash(); },
      .handle_change =
          [this](const std::string& path) {
            log_checker_.handle_change();
            if (!agent_ || random_.draw_bool(shape_.lost_notification_probability)) return;
            schedule_action([this, path] { agent_->handle_change(path, false); });
          },
      .handle_write =
          [this](const SpoolInode& inode) {
            log_checker_.handle_write(inode);
            if (!agent_ || random_.draw_bool(shape_.lost_notification_probability)) return;
            schedule_action([this, number = inode.stat.inode] { agent_->handle_write(number); });
          },
      .handle_space_change = [this] { log_checker_.handle_change(); },
      .handle_agent_deletion = std::bind_front(&AgentChecker::check_deletion, &checker_)};
}

void SimulatedAgent::start_process() {
  if (agent_) return;
  config_ = {
      .file_system = spool_,
      .capture_file_system = make_simulated_captures(*spool_, /*has_token=*/!shape_.is_fat),
      .client = host_.start_process(),
      .identity = {.name = get_name(),
                   .not_before = tls::kSimulatedWallTime.seconds - kCertificateMarginSeconds,
                   .not_after = tls::kSimulatedWallTime.seconds + kCertificateMarginSeconds}};
  config_.spool.rules = {
      .rules = {{.pattern = "*.log", .settle_time = shape_.log_settle_time, .follows = true}},
      .default_rule = {.settle_time = shape_.settle_time}};
  auto agent = agent::Agent::open(
      world_.get_time(),
      {host_.get_driver(), *this, state_disk_, [this] { return spool_->get_system_time(); },
       [this](TimePoint, const upload::UploadEvent& event) { checker_.handle_event(event); },
       nullptr, nullptr, fmt::format("boot {}", spool_->get_boot_count())},
      config_);
  if (!agent) return world_.report_violation("an agent cannot start: " + agent.error().message);
  agent_ = std::move(*agent);
  initial_record_count_ = agent_->get_state().records.size();
  log_checker_.set_running(spool_->is_mounted());
  report_link_devices();
  host_.set_application(*this);
}

void SimulatedAgent::mount_spool() {
  if (spool_->is_mounted()) return;
  spool_->set_mounted(true);
  if (!agent_) return;
  kill_process();
  start_process();
}

void SimulatedAgent::reload_config() {
  if (agent_) schedule_action([this] { agent_->set_config(world_.get_time(), config_); });
}

bool SimulatedAgent::poll_crash() {
  if (crash_handler_ && random_.draw_bool(0.4)) {
    has_crashed_ = true;
    world_.get_scheduler().call_after(0s, [this, handler = std::exchange(crash_handler_, {})] {
      kill_process();
      handler();
    });
  }
  return has_crashed_;
}

void SimulatedAgent::set_link_up(bool is_up) {
  TruckLink link = host_.get_config().links.front();
  link.is_up = is_up;
  host_.set_link(0, std::move(link));
  if (agent_) report_link_devices();
}

void SimulatedAgent::report_link_devices() {
  std::vector<LinkDevice> devices;
  for (const TruckLink& link : host_.get_config().links) {
    if (link.is_up) devices.push_back({link.name});
  }
  agent_->set_link_devices(std::move(devices));
}

void SimulatedAgent::kill_process() {
  has_crashed_ = false;
  log_checker_.set_running(false);
  agent_.reset();
  config_ = {};
  actions_.clear();
  state_disk_.kill_process();
  host_.kill_process();
}

void SimulatedAgent::lose_power() {
  kill_process();
  log_checker_.handle_power_loss();
  state_disk_.lose_power();
  spool_->lose_power();
}

storage::SimulatedDisk& SimulatedAgent::get_state_disk() {
  host_.wake();
  return state_disk_;
}

std::string SimulatedAgent::describe_state() const {
  std::string text = fmt::format(
      "{}: is_fat={} max_job_delay={:.3f} s lost_notification_probability={} last_error='{}' "
      "files:",
      get_name(), shape_.is_fat, to_seconds(shape_.max_job_delay),
      shape_.lost_notification_probability,
      agent_ ? agent_->get_status().last_error : "not running");
  for (const auto& [path, inode] : spool_->get_files()) {
    text += fmt::format(" {} ({} bytes)", path, inode->content.size());
  }
  return text;
}

void SimulatedAgent::process(TimePoint now) {
  if (has_crashed_) return;
  while (!actions_.empty() && actions_.begin()->first <= now) {
    actions_.extract(actions_.begin()).mapped()();
    if (has_crashed_) return;
  }
  state_disk_.process(now);
  agent_->process(now);
  if (!spool_->is_mounted() && agent_->get_state().records.size() < initial_record_count_)
    world_.report_violation(get_name() + " erased a record while its spool was not mounted");
}

TimePoint SimulatedAgent::get_next_deadline() const {
  if (has_crashed_) return kNever;
  return std::min({actions_.empty() ? kNever : actions_.begin()->first,
                   state_disk_.get_next_deadline(), agent_->get_next_deadline()});
}

void SimulatedAgent::submit(std::function<void()> job, std::function<void()> completion) {
  schedule_action([this, job = std::move(job), completion = std::move(completion)]() mutable {
    job();
    schedule_action(std::move(completion));
  });
}

void SimulatedAgent::schedule_action(std::function<void()> action) {
  actions_.emplace(world_.get_time() + draw_log_uniform(random_, 20us, shape_.max_job_delay),
                   std::move(action));
  host_.wake();
}

}  // namespace haul::simulation
