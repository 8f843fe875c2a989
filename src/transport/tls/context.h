// What the TLS sessions of one thread share.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/random.h"
#include "base/time.h"
#include "transport/tls/credentials.h"

struct ssl_session_st;  // NOLINT(readability-identifier-naming): OpenSSL's SSL_SESSION.

namespace haul::tls {

struct HandshakeJob {
  std::function<void()> work;
  std::function<void(TimePoint now)> completion;
  bool is_first_step = false;  // Nothing has been computed for this connection yet.
};

// Runs `work` on another thread, then `completion` on the calling thread, never re-entrantly.
using Executor = std::function<void(HandshakeJob job)>;

// What runs inside the sessions; a handshake fails if the peers differ. A stream names itself (RFC
// 7301). An upload has no name, as in release 0.1, whose trucks must be able to read their refusal.
enum class Protocol : std::uint8_t { kUpload, kStream };

struct ContextOptions {
  std::function<WallTime()> wall_clock = read_system_clock;
  // Runs the handshake computation; if empty, it runs inside Session::process().
  Executor executor;
  // Only for simulations: replaces OpenSSL's generator, so that every byte on the wire follows from
  // the seed. It turns resumption off, because OpenSSL puts the system time into tickets.
  RandomSource* simulated_random = nullptr;
  // Records under one key, below the 2^24.5 of RFC 8446 section 5.5.
  std::uint64_t key_update_record_count = std::uint64_t{1} << 23;
  Protocol protocol = Protocol::kUpload;
};

// Not thread-safe. Must outlive its sessions.
class Context {
 public:
  explicit Context(CredentialsPtr credentials, ContextOptions options = {});

  [[nodiscard]] const CredentialsPtr& get_credentials() const { return credentials_; }
  [[nodiscard]] const ContextOptions& get_options() const { return options_; }

  // Each applies to later handshakes. To apply it to an established session, call check_peer().
  void set_credentials(CredentialsPtr credentials);
  void set_revoked_trucks(std::set<std::string> names) { revoked_trucks_ = std::move(names); }
  // Fails if `peer` is revoked or outside its validity period.
  [[nodiscard]] Expected<> check_peer(const Identity& peer) const;

  // Handshake computations that the executor has not completed; a measure of overload.
  [[nodiscard]] std::size_t get_queued_work_count() const { return queued_work_count_; }

  struct Counters {
    std::uint64_t full_handshake_count = 0;
    std::uint64_t resumed_handshake_count = 0;
    std::uint64_t certificate_failure_count = 0;
    std::uint64_t handshake_failure_count = 0;
    std::uint64_t record_failure_count = 0;
  };
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

 private:
  friend class Session;

  CredentialsPtr credentials_;
  ContextOptions options_;
  std::set<std::string> revoked_trucks_;
  // Each session takes the newest ticket of its server and returns another, so concurrent
  // connections each have one. Oldest first.
  std::vector<std::pair<SocketAddress, std::shared_ptr<ssl_session_st>>> tickets_;

  std::size_t queued_work_count_ = 0;
  Counters counters_;
};

}  // namespace haul::tls
