#include "truck/library/stream_thread.h"

#include "os/runtime/log.h"
#include "os/runtime/thread_attributes.h"

namespace haul {
namespace {

// The time for which the endpoint retransmits the end of a released stream. With TLS, the session
// has done the waiting, and some of its connections may be dead.
Duration get_close_timeout(const StreamOptions& options) {
  return options.is_plaintext ? 5000ms : 500ms;
}

// Null for plaintext.
Expected<std::shared_ptr<tls::Context>> load_tls_context(const StreamOptions& options,
                                                         tls::Role role) {
  if (options.is_plaintext != options.credentials_directory.empty()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "exactly one of a credentials directory and plaintext is required");
  }
  if (options.is_plaintext) return nullptr;
  auto credentials = tls::Credentials::load(options.credentials_directory, role);
  HAUL_TRY(credentials);
  return std::make_shared<tls::Context>(std::move(*credentials),
                                        tls::ContextOptions{.protocol = tls::Protocol::kStream});
}

}  // namespace

Expected<std::shared_ptr<StreamThread>> StreamThread::connect(const std::string& server,
                                                              const StreamOptions& options) {
  const auto tls_context = load_tls_context(options, tls::Role::kTruck);
  HAUL_TRY(tls_context);
  std::shared_ptr<StreamThread> self(new StreamThread);
  auto opener = StreamOpener::create(self->client_loop_, server, options, *tls_context);
  HAUL_TRY(opener);
  self->opener_ = std::move(*opener);
  self->add_session(nullptr);
  self->start_thread(self->opener_->get_endpoint(), get_close_timeout(options));
  return self;
}

Expected<std::shared_ptr<StreamThread>> StreamThread::listen(const std::string& address,
                                                             const StreamOptions& options) {
  const auto local_address = parse_socket_address(address);
  HAUL_TRY(local_address);
  const auto network = runtime::parse_network_kind(options.network);
  HAUL_TRY(network);
  const auto tls_context = load_tls_context(options, tls::Role::kServer);
  HAUL_TRY(tls_context);
  auto host =
      runtime::ServerHost::open({.network = *network,
                                 .listen = {.addresses = {*local_address},
                                            .stream = library::make_accepted_stream_config(
                                                options.is_plaintext, options.progress_timeout)}});
  HAUL_TRY(host);

  std::shared_ptr<StreamThread> self(new StreamThread);
  self->server_host_ = std::move(*host);
  self->loop_ = &self->server_host_->get_loop(0);
  self->is_accepting_ = true;
  self->server_host_->listen(
      0, std::bind_front(&library::StreamAcceptor::add_connection,
                         &self->acceptor_.emplace(*tls_context, options.progress_timeout)));
  self->start_thread(self->server_host_->get_endpoint(0), get_close_timeout(options));
  return self;
}

StreamThread::~StreamThread() { stop_accepting(); }

void StreamThread::start_thread(mptcp::Endpoint& endpoint, Duration close_timeout) {
  thread_ = std::jthread([this, &endpoint, close_timeout] {
    runtime::set_thread_name("haul-stream");
    const auto registration = loop_->add_task(*this);
    loop_->run_until([this] { return entries_.empty() && !is_accepting_; });
    endpoint.set_accepting(false);
    loop_->run_until([&] { return endpoint.get_connection_count() == 0; },
                     runtime::read_clock() + close_timeout);
  });
}

Expected<std::shared_ptr<StreamChannel>> StreamThread::take_channel() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return !unaccepted_channels_.empty() || !is_accepting_; });
  if (unaccepted_channels_.empty())
    return make_error(ErrorCause::kFailed, "the listener was aborted");
  std::shared_ptr<StreamChannel> channel = std::move(unaccepted_channels_.front());
  unaccepted_channels_.pop_front();
  return channel;
}

void StreamThread::stop_accepting() {
  const std::lock_guard lock(mutex_);
  is_accepting_ = false;
  for (const auto& channel : std::exchange(unaccepted_channels_, {})) channel->abort();
  condition_.notify_all();
  loop_->post([] {});
}

// Precondition: `mutex_` is locked, or the thread has not started.
void StreamThread::add_session(std::unique_ptr<library::StreamSession> session) {
  entries_.push_back({std::move(session), std::make_shared<StreamChannel>(*loop_)});
  unaccepted_channels_.push_back(entries_.back().channel);
  condition_.notify_one();
}

void StreamThread::accept_streams(TimePoint now) {
  const std::lock_guard lock(mutex_);
  const std::size_t free_count = std::min(kMaxStreamCount - entries_.size(),
                                          kMaxUnacceptedCount - unaccepted_channels_.size());
  auto result = acceptor_->accept_streams(now, is_accepting_ ? free_count : 0);
  for (auto& session : result.sessions) add_session(std::move(session));
  for (const Error& error : result.refusals) {
    runtime::get_logger()->warn("refused a client: {}", error.message);
  }
}

bool StreamThread::run_entry(TimePoint now, Entry& entry) {
  if (!entry.session) {
    auto session = opener_->open_session(now);
    if (!session) entry.channel->fail(session.error());
    if (!session || !*session) return session.has_value();
    entry.session = std::move(*session);
  }
  if (opener_ && !entry.session->is_established()) opener_->request_resolution();
  return entry.channel->run_session(now, *entry.session);
}

void StreamThread::process(TimePoint now) {
  if (acceptor_) accept_streams(now);
  entries_.remove_if([&](Entry& entry) { return !run_entry(now, entry); });
}

TimePoint StreamThread::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Entry& entry : entries_) {
    deadline = std::min(deadline, entry.session ? entry.session->get_next_deadline()
                                                : opener_->get_resolution_deadline());
  }
  return deadline;
}

}  // namespace haul
