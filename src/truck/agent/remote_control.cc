#include "truck/agent/remote_control.h"

#include <spdlog/spdlog.h>

#include "base/backoff.h"
#include "transport/tls/openssl.h"
#include "truck/agent/report_builder.h"

namespace haul::agent {
namespace {

using State = control::SettingsSlot::State;
using upload::DocumentKind;

// The first upload's handshake comes first, and leaves a session ticket.
constexpr Duration kStartDelay = 500ms;
// What a link may carry beyond its quota, to report that.
constexpr std::uint64_t kExhaustionReportBytes = 32 * kKibibyte;
// It then connects this often, so that a larger quota can reach the truck.
constexpr Duration kExhaustionReportInterval = 6h;
constexpr ExponentialBackoff kReservationBackoff{.first_delay = 2s, .max_delay = 10min};
// How long --once and a new state wait for a connection, and --once then for a document.
constexpr Duration kConnectionWaitTime = 10s;
constexpr Duration kDocumentWaitTime = 1500ms;
// From this count on, an agent without its orders reports that only the control connection fails.
constexpr unsigned kMaxUploadOnlyCount = 120;
// From this count on, the control connection waits longer for its SYN-ACK.
constexpr unsigned kLongTimeoutUploadOnlyCount = 10;
constexpr Duration kInstallationRetryInterval = 1h;
// The first ordinal that the servers grant under any name.
constexpr std::uint64_t kFirstSessionNumber = std::uint64_t{1} << 31;

}  // namespace

RemoteControl::RemoteControl(SpoolContext& context, const AgentEnvironment& environment,
                             const LinkBudget& budget, std::optional<Pipeline>& pipeline,
                             std::function<void()> connection_handler)
    : context_(context),
      environment_(environment),
      budget_(budget),
      pipeline_(pipeline),
      connection_handler_(std::move(connection_handler)),
      truck_name_(context.store.get_state().documents.truck_name),
      trial_(context.store.get_state().documents.settings,
             [this](const control::RemoteSettings& settings) {
               // Nothing may prevent the return to confirmed settings.
               const bool may_restart =
                   context_.store.is_writable() || !trial_.has_state(State::kOnTrial);
               return environment_.apply_settings(settings, may_restart).map([this] {
                 restart_channel();
               });
             }),
      lister_(context.store.get_state().documents.listing_order_version) {
  context_.requests.set_may_have_predecessor(!context.store.get_state().truck.has_subscribed);
}

void RemoteControl::restart_channel() {
  const AgentConfig& config = context_.config;
  const auto last_route = channel_ ? channel_->get_last_route() : std::nullopt;
  channel_.emplace(
      environment_.driver, config.client,
      control::Channel::Handlers{[this] { handle_connection(); },
                                 std::bind_front(&RemoteControl::handle_message, this)},
      context_.now + (has_orders() ? kStartDelay : 0s));
  channel_->set_last_route(last_route);
  channel_->set_udp_headers(config.has_udp_headers);
  activity_time_ = context_.now;
  update_links();
}

Expected<> RemoteControl::apply_stored_settings(bool is_reload) {
  const auto apply_documents = [this](bool may_suspend) {
    return trial_.apply_stored_documents(context_.now, /*resumes_trial=*/true,
                                         may_suspend && !context_.config.runs_once);
  };
  check_truck_name();
  Expected<> result = apply_documents(!is_reload);
  // A reload has just replaced the credentials.
  if (check_truck_name()) result = apply_documents(true);
  skip_superseded_certificate();
  update_permissions();
  store_state();
  return result;
}

bool RemoteControl::check_truck_name() {
  const std::string old_name = std::exchange(truck_name_, context_.config.identity.name);
  if (old_name.empty() || old_name == truck_name_) return false;
  spdlog::info("forgetting the orders for the truck's previous name {:?}", old_name);
  trial_.forget_truck_documents();
  context_.instances.end_epoch();  // Another agent of the new name may have used the same one.
  lister_ = control::SpoolLister(0);
  context_.requests = control::RequestTable({});
  context_.store.edit_truck_state().has_subscribed = has_subscribed_in_run_ = false;
  installed_version_ = 0;
  installation_error_.clear();
  start_time_ = context_.now;
  upload_only_count_ = 0;
  return true;
}

bool RemoteControl::has_allowance(const std::string& link) {
  const Allowance renewal{budget_.get_used_bytes(link), context_.now};
  Allowance& allowance = allowances_.try_emplace(link, renewal).first->second;
  // An outage may have used it up.
  if (context_.now - allowance.start_time >= kExhaustionReportInterval) allowance = renewal;
  return renewal.start_count < allowance.start_count + kExhaustionReportBytes;
}

void RemoteControl::update_links() {
  if (!channel_) return;
  const TruckState& truck = context_.store.get_state().truck;
  const std::vector<std::string>& reported_links = truck.reported_exhausted_links;
  std::map<InterfaceId, control::LinkCost> costs;
  for (const NetworkInterface& interface : environment_.driver.get_endpoint().get_interfaces()) {
    const std::string link = budget_.get_link(interface.name);
    if (link == truck.slow_control_link && !channel_->get_last_route())
      channel_->set_last_route({{interface.id, truck.slow_control_server}});
    const LinkSettings settings = budget_.get_settings(link);
    if (!budget_.is_exhausted(link)) {
      allowances_.erase(link);
      costs[interface.id] =
          settings.is_metered ? control::LinkCost::kMetered : control::LinkCost::kUnmetered;
    } else if (settings.monthly_quota > 0U &&
               (trial_.has_state(State::kOnTrial) ||
                (std::ranges::count(reported_links, link) == 0 && has_allowance(link)))) {
      // A trial also confirms a quota below the month's usage, since later orders arrive this way.
      // Its timeout bounds its bytes; the tail of the stopped upload would use up the allowance.
      costs[interface.id] = control::LinkCost::kOverQuota;
    }
  }
  channel_->set_links(costs);
}

void RemoteControl::process(TimePoint now) {
  if (!channel_) return;
  channel_->process(now);
  if (!has_orders()) check_first_subscription();
  update_permissions();
}

// A single run may end before an order would reach it, so each waits as a new state does.
bool RemoteControl::has_orders() const {
  return context_.config.runs_once ? has_subscribed_in_run_ : has_subscribed();
}

// A new state has no confirmed configuration, and its own file may permit what the order forbids.
bool RemoteControl::is_suspended() const {
  return trial_.has_suspended_document() ||
         (!has_subscribed() && trial_.has_unresolved_configuration());
}

std::optional<Error> RemoteControl::find_conflict() const {
  for (const control::SettingsSlot& slot : trial_.get_slots()) {
    if (slot.kind == DocumentKind::kCertificate || slot.state != State::kRejected ||
        !is_suspended())
      continue;
    return Error{ErrorCause::kInvalidArgument,
                 fmt::format("no file is uploaded while the {} cannot be applied: {}",
                             control::get_document_name(slot.kind), slot.error)};
  }
  if (has_orders() || upload_only_count_ < kMaxUploadOnlyCount) return std::nullopt;
  return Error{ErrorCause::kUnavailable,
               "no file is uploaded until the fleet's orders have arrived, and only the connection "
               "for them fails; see the servers' logs"};
}

// A server sends its documents before it confirms the Subscribe.
void RemoteControl::check_first_subscription() {
  const upload::Connection* connection = channel_->get_connection();
  bool is_finished = connection != nullptr && !connection->has_unconfirmed_bytes();
  // A server replaces a configuration only after it has asked its peers.
  if (is_finished && has_subscribed() && !trial_.list_reports().empty()) {
    is_finished = context_.now - connection->get_welcome_time() >= kDocumentWaitTime;
  }
  if (is_finished && trial_.has_state(State::kPending)) {
    update_documents();
    is_finished = false;
  }
  if (!is_finished || is_suspended()) return;
  has_subscribed_in_run_ = true;
  context_.store.edit_truck_state().has_subscribed = true;
  if (!context_.requests.has_open_request()) context_.requests.set_may_have_predecessor(false);
}

void RemoteControl::update_permissions() {
  const bool is_unknown = channel_ && !has_orders();
  if (channel_) {
    channel_->set_long_connect_timeout(is_unknown &&
                                       upload_only_count_ >= kLongTimeoutUploadOnlyCount);
  }
  // A truck that has never been online must still keep its free space.
  context_.may_drop_files =
      !is_suspended() && (!is_unknown || context_.now - start_time_ >= kConnectionWaitTime);
  const bool may_save_files = !is_suspended() && !is_unknown;
  if (!std::exchange(context_.may_save_files, may_save_files) && may_save_files)
    pipeline_->request_full_update();
}

// Any other route would only delay a start at which it has failed.
void RemoteControl::store_slow_route() {
  std::pair<std::string, SocketAddress> route;
  for (const NetworkInterface& interface : environment_.driver.get_endpoint().get_interfaces()) {
    if (interface.id == channel_->get_last_route().value().link_id && channel_->has_slow_route())
      route = {budget_.get_link(interface.name), channel_->get_server()};
  }
  if (const TruckState& truck = context_.store.get_state().truck;
      route == std::pair(truck.slow_control_link, truck.slow_control_server))
    return;
  TruckState& truck = context_.store.edit_truck_state();
  std::tie(truck.slow_control_link, truck.slow_control_server) = route;
  route_sync_request_ = context_.store.request_sync([](const Expected<>&) {});
}

void RemoteControl::handle_connection() {
  connection_handler_();
  store_slow_route();
  upload::Subscribe subscribe{
      {{DocumentKind::kRequests, context_.requests.get_state().list_version},
       {DocumentKind::kListingOrder, lister_.get_order_version()}},
      /*accepts_stamps=*/true};
  for (const control::SettingsSlot& slot : trial_.get_slots()) {
    // A server delays the groups of a truck that holds a configuration, so a renamed one asks as a
    // new one does.
    const bool is_from_previous_name = slot.kind == DocumentKind::kFleetConfiguration &&
                                       slot.state != State::kOnTrial && !has_subscribed();
    subscribe.held.push_back({slot.kind, is_from_previous_name ? 0 : slot.latest.version});
  }
  channel_->send_message(subscribe);
  channel_->send_message(upload::Heartbeat{});  // Its answer is immediate.
  assembler_ = {};
  received_configurations_.clear();
  has_all_documents_ = false;
  reports_.repeat_report();
  last_handle_ = reservation_count_ = 0;
  reservation_time_ = activity_time_ = context_.now;
  stamper_.handle_connection(context_.now);
  request_session_number();
}

void RemoteControl::request_session_number() {
  if (const std::optional<std::uint64_t> known_number = stamper_.poll_request(context_.now)) {
    session_handle_ = ++last_handle_;
    channel_->send_message(upload::ReserveOrdinal{.handle = session_handle_,
                                                  .name = std::string(upload::kSessionName),
                                                  .known_session_number = *known_number});
  }
}

void RemoteControl::repeat_updates() {
  reports_.repeat_report();
  lister_.repeat_listing();
}

Expected<> RemoteControl::handle_message(const upload::ServerMessage& message) {
  if (const auto* reply = std::get_if<upload::UploadReply>(&message)) handle_reservation(*reply);
  if (const auto* receipt = std::get_if<upload::DocumentReceived>(&message)) {
    lister_.handle_receipt(receipt->document.version);
  }
  if (const auto* highest = std::get_if<upload::HighestStamp>(&message);
      highest != nullptr && stamper_.handle_highest_stamp(context_.now, highest->stamp)) {
    repeat_updates();
  }
  const auto* part = std::get_if<upload::DocumentPart>(&message);
  if (part == nullptr) return {};
  const Expected<std::optional<upload::TruckDocument>> result = assembler_.add_part(*part);
  HAUL_TRY(result);
  if (!*result) return {};
  const upload::TruckDocument& document = **result;
  activity_time_ = context_.now;
  if (document.id.kind == DocumentKind::kRequests) {
    // The connection must still deliver the configuration, without which a new state waits.
    if (const Expected<> outcome = pipeline_->set_requests(document); !outcome)
      spdlog::error("ignoring the servers' requests: {}", outcome.error().message);
  } else if (document.id.kind == DocumentKind::kListingOrder) {
    lister_.handle_order(document.id.version);
  } else if (is_configuration_kind(document.id.kind)) {
    add_configuration(document, part->has_successor);
  } else {
    trial_.add_document(document);
    skip_superseded_certificate();
  }
  store_state();
  return {};
}

// After an outage between two of them, the truck would run a combination that nobody has ordered.
void RemoteControl::add_configuration(const upload::TruckDocument& document, bool has_successor) {
  const auto slot =
      std::ranges::find(trial_.get_slots(), document.id.kind, &control::SettingsSlot::kind);
  // The subscription has not named the held version, which this server may lack.
  const bool is_outdated = document.id.kind == DocumentKind::kFleetConfiguration &&
                           !has_subscribed() && document.id.version < slot->latest.version;
  if (!is_outdated) received_configurations_[document.id.kind] = document;
  if (has_successor) return;
  for (const auto& [kind, configuration] : std::exchange(received_configurations_, {}))
    trial_.add_document(configuration);
}

void RemoteControl::handle_reservation(const upload::UploadReply& reply) {
  const auto* reserved = std::get_if<upload::Reserved>(&reply);
  if (get_handle(reply) != session_handle_) {
    reservation_time_ = context_.now + kReservationBackoff.get_delay(reservation_count_ - 1);
    if (reserved != nullptr) context_.instances.set_epoch(reserved->ordinal.get_epoch());
  } else if (reserved == nullptr) {
    stamper_.handle_refusal(context_.now);
  } else {
    if (reserved->ordinal.value <= kFirstSessionNumber)
      context_.requests.set_may_have_predecessor(false);
    if (stamper_.handle_grant(context_.now, reserved->ordinal.value)) repeat_updates();
  }
}

void RemoteControl::update_documents() {
  // A server sends its documents before it confirms the Subscribe.
  const upload::Connection* connection = channel_ ? channel_->get_connection() : nullptr;
  has_all_documents_ |= connection != nullptr && !connection->has_unconfirmed_bytes();
  trial_.update(context_.now, connection != nullptr,
                has_all_documents_ && assembler_.get_buffered_size() == 0);
  update_permissions();
  install_certificate();
  store_state();
}

// Servers deliver their last certificate also to a truck that has since got newer credentials.
void RemoteControl::skip_superseded_certificate() {
  trial_.skip_superseded_certificate([this](const std::string& pem) {
    const tls::Identity& identity = context_.config.identity;
    const Expected<tls::Identity> ordered_identity =
        tls::parse_certificates(pem, "the order").and_then([](const auto& certificates) {
          return tls::read_identity(*certificates.front());
        });
    return ordered_identity && ordered_identity->not_before < identity.not_before;
  });
}

void RemoteControl::install_certificate() {
  const control::SettingsSlot::Text& certificate = trial_.get_confirmed_certificate();
  if (certificate.content.empty() || certificate.version == installed_version_ ||
      context_.now < installation_time_)
    return;
  installation_time_ = kNever;
  jobs_.submit_job([install = context_.config.install_certificate,
                    text = certificate.content] { return install(text); },
                   [this, version = certificate.version](const Expected<>& result) {
                     installation_time_ = context_.now + (result ? 0s : kInstallationRetryInterval);
                     installation_error_ = result ? "" : "not installed: " + result.error().message;
                     if (!result)
                       return spdlog::error("the certificate is {}", installation_error_);
                     installed_version_ = version;
                   });
}

std::vector<upload::DocumentReport> RemoteControl::list_documents() const {
  std::vector<upload::DocumentReport> reports = trial_.list_reports();
  for (upload::DocumentReport& report : reports) {
    if (report.document.kind == DocumentKind::kCertificate && report.error.empty() &&
        !installation_error_.empty()) {
      // The agent uses it, but the truck's other programs would fail when their certificate
      // expires.
      report.state = "rejected";
      report.error = installation_error_.substr(0, upload::kMaxReportTextSize);
    }
  }
  return reports;
}

void RemoteControl::send_updates(const upload::TruckReport& report, std::int64_t unix_seconds) {
  if (!channel_) return;
  const TimePoint now = context_.now;
  const bool is_uploading = pipeline_->get_policy_clients().find_connected_client() != nullptr;
  if (!std::exchange(was_uploading_, is_uploading) && is_uploading) channel_->reset_backoff();
  if (is_uploading && channel_->get_connection() == nullptr &&
      upload_only_count_ < kMaxUploadOnlyCount) {
    ++upload_only_count_;
    if (upload_only_count_ == kMaxUploadOnlyCount && !has_orders())
      spdlog::error("{}", find_conflict().value().message);
  }
  record_reported_quotas(unix_seconds);
  if (channel_->get_connection() == nullptr) return;
  // An idle agent reserves its epoch too, so that a later outage of replicas does not stop it.
  if (context_.instances.should_reserve_epoch() && !is_uploading && now >= reservation_time_) {
    reservation_time_ = kNever;
    ++reservation_count_;
    channel_->send_message(
        upload::ReserveOrdinal{++last_handle_, context_.instances.get_recorded_epoch()});
  }
  request_session_number();
  if (!pipeline_->has_scanned_spool() || stamper_.is_waiting(now)) return;
  const bool is_metered = channel_->get_cost() != control::LinkCost::kUnmetered;
  if (reports_.poll_report(now, report, is_metered, is_uploading,
                           context_.config.has_udp_headers)) {
    upload::TruckReport sent_report = report;
    sent_report.stamp = stamper_.get_stamp(now);
    channel_->send_message(std::move(sent_report));
  }
  if (channel_->get_cost() == control::LinkCost::kOverQuota) return;
  if (auto listing = lister_.poll_listing(
          now, pipeline_->get_walker(), pipeline_->get_summary().hash, is_metered,
          static_cast<std::uint64_t>(unix_seconds), context_.config.has_udp_headers)) {
    listing->stamp = stamper_.get_stamp(now);
    for (const upload::DocumentPart& part : split_document(*listing)) channel_->send_message(part);
  }
}

void RemoteControl::record_reported_quotas(std::int64_t unix_seconds) {
  const TruckState& truck = context_.store.get_state().truck;
  const std::chrono::seconds report_age(unix_seconds - truck.exhaustion_report_unix_seconds);
  std::vector<std::string> links = truck.reported_exhausted_links;
  const upload::Connection* connection = channel_->get_connection();
  if (connection != nullptr && !connection->has_unconfirmed_bytes() && reports_.get_last_report()) {
    links = list_exhausted_links(*reports_.get_last_report());
  } else if (connection == nullptr && !links.empty() &&
             (report_age >= kExhaustionReportInterval ||
              std::ranges::any_of(links, [&](const std::string& link) {
                return budget_.is_reset_due(link, unix_seconds);
              }))) {
    links.clear();
    allowances_.clear();
  }
  std::erase_if(links, [this](const std::string& link) { return !budget_.is_exhausted(link); });
  // After a backward jump of the clock, the interval starts again.
  if (links == truck.reported_exhausted_links && report_age >= 0s) return;
  context_.store.edit_truck_state().reported_exhausted_links = links;
  context_.store.edit_truck_state().exhaustion_report_unix_seconds = unix_seconds;
}

bool RemoteControl::is_idle() const {
  if (!channel_) return true;
  if (trial_.has_state(State::kOnTrial) || installation_time_ == kNever) return false;
  const upload::Connection* connection = channel_->get_connection();
  if (connection == nullptr) return context_.now - activity_time_ >= kConnectionWaitTime;
  const std::optional<upload::TruckReport>& report = reports_.get_last_report();
  return context_.now - activity_time_ >= kDocumentWaitTime &&
         !connection->has_unconfirmed_bytes() && report && report->documents == list_documents() &&
         report->requests == context_.requests.list_reports();
}

void RemoteControl::store_state() {
  context_.store.set_documents({trial_.get_slots(), lister_.get_order_version(), truck_name_});
  if (context_.store.get_state().requests == context_.requests.get_state()) return;
  activity_time_ = context_.now;
  context_.store.set_requests(context_.requests.get_state());
}

}  // namespace haul::agent
