// One TLS 1.3 handshake, performed by OpenSSL on memory buffers. Private to this layer.
#pragma once

#include <optional>

#include "transport/tls/credentials.h"
#include "transport/tls/openssl.h"
#include "transport/tls/record.h"
#include "transport/tls/session.h"

namespace haul::tls {

using TicketPtr = std::shared_ptr<SSL_SESSION>;

// Describes a fatal alert from the peer. Alerts about a certificate yield kCertificate.
Failure describe_alert(std::uint8_t description, FailureKind default_kind);

// Refers to no session or context, so that run_step() can run on any thread.
class Handshake {
 public:
  struct Options {
    CredentialsPtr credentials;
    bool is_server = false;
    Protocol protocol = Protocol::kUpload;
    WallTime time;
    std::optional<std::uint64_t> simulated_seed;
    TicketPtr ticket;  // A client offers to resume with it.
  };

  struct Established {
    Identity peer;
    RecordCipher read_cipher;
    RecordCipher write_cipher;
    bool is_resumed = false;
  };

  struct Step {
    std::size_t consumed_size = 0;  // The rest of the input follows the handshake.
    Buffer output;
    std::optional<Failure> failure;
    std::optional<Established> established;
  };

  static void configure_context(SSL_CTX& context);

  explicit Handshake(Options options) : options_(std::move(options)) {}

  // Verifies the peer's chain; its role, validity period and revocation are left to the caller.
  Step run_step(Bytes input);
  // Lets a client process the protected record with the server's ticket. Null if it has none.
  TicketPtr accept_ticket(Bytes record);

 private:
  static Handshake& get_handshake(const SSL* connection);
  static void capture_secret(const SSL* connection, const char* line);
  static int capture_ticket(SSL* connection, SSL_SESSION* ticket);
  static int select_protocol(SSL* connection, const unsigned char** name, unsigned char* name_size,
                             const unsigned char* offer, unsigned offer_size, void* argument);

  void create_connection();
  [[nodiscard]] Failure describe_failure() const;
  void establish(Step& step) const;

  Options options_;
  SslPtr connection_;
  std::optional<TrafficSecret> client_secret_;
  std::optional<TrafficSecret> server_secret_;
  TicketPtr received_ticket_;
  // Records that OpenSSL protected with the application key: the server's ticket.
  std::uint64_t sent_ticket_count_ = 0;
};

}  // namespace haul::tls
