#include "server/service/shard.h"

#include <spdlog/spdlog.h>

namespace haul::server {
namespace {

// Peers cause these messages, so their rate is limited. The metrics count all of them.
constexpr std::size_t kMaxLoggedErrorsPerSecond = 10;

upload::ServerConfig make_upload_config(std::uint32_t index, const StartupSettings& startup,
                                        std::shared_ptr<tls::Context> tls_context) {
  return {.tls_context = std::move(tls_context),
          .shard_index = index,
          .max_unreleased_bytes = startup.get_unsynced_memory() / startup.thread_count,
          .max_handshake_count = startup.divide_among_shards(startup.max_handshake_count),
          .max_active_handshake_count = startup.divide_among_shards(
              startup.get_tls_handshake_memory() / upload::kHandshakeMemorySize),
          .max_unread_reply_bytes = startup.divide_among_shards(startup.get_reply_memory())};
}

}  // namespace

Shard::Shard(std::uint32_t index, const Environment& environment, const Settings& settings,
             tls::CredentialsPtr credentials)
    : loop_(environment.host.get_loop(index)),
      endpoint_(environment.host.get_endpoint(index)),
      get_drop_counts_(
          std::bind_front(&runtime::ServerHost::get_drop_counts, &environment.host, index)),
      tls_context_(std::make_shared<tls::Context>(
          std::move(credentials),
          tls::ContextOptions{.executor = environment.handshake_pool.make_executor(loop_)})),
      sessions_(
          make_upload_config(index, settings.startup, tls_context_),
          [this](upload::SessionInput input) { ingest_.route_input(std::move(input)); },
          make_hooks(environment)),
      ingest_(index, environment.ingest, loop_, endpoint_, sessions_) {
  tls_context_->set_revoked_trucks(settings.revoked_trucks);
  environment.host.listen(index, [this](TimePoint now, mptcp::StreamPtr stream) {
    sessions_.accept_stream(now, std::move(stream));
  });
}

upload::ServerHooks Shard::make_hooks(const Environment& environment) {
  FleetService& fleet = environment.fleet;
  TruckRegistry& trucks = fleet.get_trucks();
  return {
      .find_route = std::bind_front(&Backend::find_route, &environment.backend),
      .handle_session_change = std::bind_front(&TruckRegistry::record_connection_change, &trucks),
      .handle_heartbeat = std::bind_front(&TruckRegistry::record_heartbeat, &trucks),
      .list_documents =
          std::bind_front(&fleet::OrderIndex::list_documents, &fleet.get_order_index()),
      .is_plausible_version =
          [&trucks](std::uint64_t version) {
            return is_plausible_version(version, trucks.read_time_ms() / 1000);
          },
      .accept_document = std::bind_front(&ListingService::accept_document, &fleet.get_listings()),
      .handle_truck_report = std::bind_front(&TruckRegistry::record_report, &trucks),
      .find_highest_stamp = std::bind_front(&TruckRegistry::find_highest_stamp, &trucks),
      .flush_inputs = [this](TimePoint now) { ingest_.process_inputs(now); },
      .handle_session_error = std::bind_front(&Shard::log_session_error, this)};
}

void Shard::log_session_error(const SocketAddress& address, const std::string& truck,
                              const Error& error) {
  if (loop_.get_time() >= log_window_end_) {
    log_window_end_ = loop_.get_time() + 1s;
    log_window_error_count_ = 0;
  }
  if (++log_window_error_count_ > kMaxLoggedErrorsPerSecond) return;
  spdlog::log(error.is_temporary() ? spdlog::level::info : spdlog::level::warn,
              "connection from {}{} ended: {}", address.to_string(),
              truck.empty() ? "" : fmt::format(" (truck {:?})", truck), error.message);
}

void Shard::apply_settings(const Settings& settings, tls::CredentialsPtr credentials) {
  endpoint_.set_join_policy(settings.join_policy);
  tls_context_->set_credentials(std::move(credentials));
  tls_context_->set_revoked_trucks(settings.revoked_trucks);
  sessions_.close_revoked_sessions();
}

void Shard::begin_stop() {
  endpoint_.set_accepting(false);
  sessions_.close_all_sessions();
  ingest_.flush_messages();
}

ShardStatistics Shard::get_statistics() const {
  return {.transport = endpoint_.get_counters(),
          .connection_count = endpoint_.get_connection_count(),
          .subflow_count = endpoint_.get_subflow_count(),
          .receive_buffer_bytes = endpoint_.get_buffered_bytes(),
          .drops = get_drop_counts_(),
          .tls = tls_context_->get_counters(),
          .upload = sessions_.get_counters(),
          .ingest = ingest_.get_counters()};
}

}  // namespace haul::server
