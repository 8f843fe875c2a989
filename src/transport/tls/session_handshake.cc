// The part of Session that drives the handshake.
#include <algorithm>
#include <atomic>
#include <utility>

#include "transport/tls/handshake.h"
#include "transport/tls/session.h"

namespace haul::tls {
namespace {

// A flight has under 1 kB with the certificates of `haul credentials`.
constexpr std::size_t kMaxStepInputSize = 4 * kKibibyte;
constexpr std::size_t kMaxHandshakeSize = 32 * kKibibyte;
constexpr std::size_t kMaxTicketCount = 64;

}  // namespace

// Shared with the executor, which may outlive the session.
struct Session::HandshakeState {
  explicit HandshakeState(Handshake::Options options) : handshake(std::move(options)) {}

  // While `is_running`, these belong to the executor's thread.
  Handshake handshake;
  Buffer input;
  Handshake::Step step;

  std::atomic<Session*> session = nullptr;  // Null once the session is destroyed.
  std::function<void(TimePoint)> observer;  // Null for a client.
  CredentialsPtr credentials;
  SocketAddress server;
  Role peer_role = Role::kServer;
  bool is_running = false;
};

Session::Session(Context& context, ByteStream& stream, const SocketAddress& server)
    : context_(context), stream_(stream) {
  create_handshake(server, Role::kServer);
  start_handshake_step();
}

Session::Session(Context& context, mptcp::Stream& stream, Role peer_role,
                 mptcp::StreamObserver& observer)
    : Session(context, stream, peer_role) {
  handshake_->observer = [&observer, &stream](TimePoint now) {
    observer.handle_stream_event(now, stream);
  };
}

Session::Session(Context& context, ByteStream& stream, Role peer_role)
    : context_(context), stream_(stream) {
  create_handshake(std::nullopt, peer_role);
  handshake_->observer = [](TimePoint) {};
}

Session::~Session() {
  if (handshake_) handshake_->session = nullptr;
}

void Session::create_handshake(const std::optional<SocketAddress>& server, Role peer_role) {
  Handshake::Options options{.credentials = context_.credentials_,
                             .is_server = !server,
                             .protocol = context_.options_.protocol,
                             .time = context_.options_.wall_clock()};
  if (RandomSource* random = context_.options_.simulated_random) {
    options.simulated_seed = random->draw_u64();
  }
  if (server) {
    // A ticket is used once (RFC 8446 appendix C.4).
    auto& tickets = context_.tickets_;
    const auto entry = std::find_if(tickets.rbegin(), tickets.rend(),
                                    [&](const auto& ticket) { return ticket.first == *server; });
    if (entry != tickets.rend()) {
      options.ticket = std::move(entry->second);
      tickets.erase(std::next(entry).base());
    }
  }
  stream_.set_authenticated();
  handshake_ = std::make_shared<HandshakeState>(std::move(options));
  handshake_->session = this;
  handshake_->credentials = context_.credentials_;
  handshake_->server = server.value_or(SocketAddress{});
  handshake_->peer_role = peer_role;
}

void Session::process() {
  if (is_established_) return update_read_threshold();
  while (!is_established_ && !failure_ && !handshake_->is_running) {
    if (read_offset_ >= kMaxHandshakeSize) {
      fail({FailureKind::kHandshake,
            fmt::format("the TLS handshake exceeds {} bytes", kMaxHandshakeSize)});
    } else if (stream_.get_readable_size() > 0) {
      start_handshake_step();
    } else if (stream_.has_peer_finished()) {
      fail({FailureKind::kHandshake, "the peer closed the stream during the TLS handshake"});
    } else {
      return;
    }
  }
}

void Session::start_handshake_step() {
  has_incomplete_flight_ = false;
  handshake_->input = copy_stream_bytes(std::min(stream_.get_readable_size(), kMaxStepInputSize));
  const auto work = [state = handshake_] {
    if (state->session != nullptr) state->step = state->handshake.run_step(state->input);
  };
  if (!context_.options_.executor || handshake_->observer == nullptr) {
    work();
    finish_handshake_step();
    return;
  }
  handshake_->is_running = true;
  ++context_.queued_work_count_;
  const auto completion = [state = handshake_, &context = context_](TimePoint now) {
    --context.queued_work_count_;
    state->is_running = false;
    if (Session* session = state->session) {
      session->finish_handshake_step();
      state->observer(now);
    }
  };
  context_.options_.executor({work, completion, read_offset_ == 0});
}

void Session::finish_handshake_step() {
  Handshake::Step step = std::move(handshake_->step);
  handshake_->input = Buffer();
  consume_stream(step.consumed_size);
  if (!step.output.empty()) stream_.write(step.output);
  if (step.failure) return fail(std::move(*step.failure));
  has_incomplete_flight_ = step.output.empty() && !step.established;
  if (!step.established) return;

  peer_ = std::move(step.established->peer);
  read_cipher_ = step.established->read_cipher;
  write_cipher_ = step.established->write_cipher;
  is_resumed_ = step.established->is_resumed;
  authorize_peer(handshake_->peer_role);
  if (handshake_->observer != nullptr || context_.options_.simulated_random != nullptr) {
    handshake_.reset();  // No ticket will arrive.
  }
  if (failure_) return;

  is_established_ = true;
  ++(is_resumed_ ? context_.counters_.resumed_handshake_count
                 : context_.counters_.full_handshake_count);
  const bool should_close = std::exchange(is_write_closed_, false);
  write(std::exchange(early_writes_, {}));
  if (should_close) close_write();
}

// Runs after resumed handshakes too, in which OpenSSL verifies no certificate.
void Session::authorize_peer(Role expected_role) {
  if (peer_.role != expected_role) {
    write_alert(SSL_AD_ACCESS_DENIED);
    fail({FailureKind::kCertificate,
          fmt::format("the certificate of '{}' has the role {}, expected {}", peer_.name,
                      to_string(peer_.role), to_string(expected_role))});
  } else if (const auto result = context_.check_peer(peer_); !result) {
    const UnixTime now = context_.options_.wall_clock().seconds;
    const bool is_current = peer_.not_before <= now && now <= peer_.not_after;
    write_alert(is_current ? SSL_AD_CERTIFICATE_REVOKED : SSL_AD_CERTIFICATE_EXPIRED);
    fail({FailureKind::kCertificate, result.error().message});
  }
}

// OpenSSL can decrypt only the first record after the handshake, since it sees no other.
void Session::store_ticket(std::size_t record_size) {
  if (!handshake_ || handshake_->credentials != context_.credentials_) return;
  TicketPtr ticket = handshake_->handshake.accept_ticket(copy_stream_bytes(record_size));
  if (!ticket) return;
  if (context_.tickets_.size() >= kMaxTicketCount)
    context_.tickets_.erase(context_.tickets_.begin());
  context_.tickets_.emplace_back(handshake_->server, std::move(ticket));
}

}  // namespace haul::tls
