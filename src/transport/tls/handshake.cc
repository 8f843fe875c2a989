#include "transport/tls/handshake.h"

#include <openssl/err.h>

#include "transport/tls/ticket_cache.h"
#include "transport/tls/verification.h"

namespace haul::tls {
namespace {

constexpr long kTicketLifetimeSeconds = 86'400;

// A list of one name, as in RFC 7301 section 3.1.
constexpr std::string_view kStreamProtocolList = "\x0bhaul-stream";

Failure describe_protocol_mismatch(Protocol protocol) {
  return {FailureKind::kProtocol,
          fmt::format("the peer does not speak the {} protocol: `haul pipe` connects only to `haul "
                      "pipe` of release 0.2 or later, and uploads only to `haul serve`",
                      protocol == Protocol::kStream ? "stream" : "upload")};
}

std::string_view explain_certificate_alert(std::uint8_t description) {
  switch (description) {
    case SSL_AD_UNKNOWN_CA:
      return "it does not trust the CA that issued it";
    case SSL_AD_CERTIFICATE_EXPIRED:
      return "it has expired or is not yet valid";
    case SSL_AD_CERTIFICATE_REVOKED:
      return "it is revoked";
    case SSL_AD_ACCESS_DENIED:
    case SSL_AD_UNSUPPORTED_CERTIFICATE:
      return "it has the wrong role";
    case SSL_AD_BAD_CERTIFICATE:
    case SSL_AD_CERTIFICATE_UNKNOWN:
    case SSL_AD_CERTIFICATE_REQUIRED:
      return "it is invalid or missing";
    default:
      return {};
  }
}

}  // namespace

Failure describe_alert(std::uint8_t description, FailureKind default_kind) {
  const std::string_view cause = explain_certificate_alert(description);
  if (cause.empty()) {
    return {default_kind, fmt::format("the peer sent the TLS alert {} ({})", description,
                                      SSL_alert_desc_string_long(description))};
  }
  return {FailureKind::kCertificate,
          fmt::format("the peer refused this host's certificate: {}", cause)};
}

void Handshake::configure_context(SSL_CTX& context) {
  require_peer_certificate(context, nullptr);
  SSL_CTX_set_keylog_callback(&context, capture_secret);
  SSL_CTX_set_alpn_select_cb(&context, select_protocol, nullptr);
  SSL_CTX_clear_options(&context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // The cache belongs to the context, so a reload invalidates the tickets.
  attach_ticket_cache(context);
  SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_BOTH | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_sess_set_new_cb(&context, capture_ticket);
  SSL_CTX_set_num_tickets(&context, 1);
  SSL_CTX_set_timeout(&context, kTicketLifetimeSeconds);
}

Handshake& Handshake::get_handshake(const SSL* connection) {
  return *static_cast<Handshake*>(SSL_get_app_data(connection));
}

// The key log is OpenSSL's only interface to the traffic secrets: "LABEL client_random secret".
void Handshake::capture_secret(const SSL* connection, const char* line) {
  const std::string_view text(line);
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client_secret && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  Handshake& handshake = get_handshake(connection);
  TrafficSecret& secret =
      (is_client_secret ? handshake.client_secret_ : handshake.server_secret_).emplace();
  HAUL_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr,
                                   line + text.rfind(' ') + 1, '\0') == 1);
}

int Handshake::capture_ticket(SSL* connection, SSL_SESSION* ticket) {
  if (SSL_is_server(connection) == 1) {
    store_ticket_secret(*connection, *ticket);
    return 0;
  }
  get_handshake(connection).received_ticket_ = TicketPtr(ticket, SSL_SESSION_free);
  return 1;
}

int Handshake::select_protocol(SSL* connection, const unsigned char** name,
                               unsigned char* name_size, const unsigned char* offer,
                               unsigned offer_size, void* /*argument*/) {
  if (get_handshake(connection).options_.protocol != Protocol::kStream)
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  const Bytes list = to_bytes(kStreamProtocolList);
  const int result = SSL_select_next_proto(const_cast<unsigned char**>(name), name_size,
                                           list.data(), list.size(), offer, offer_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

void Handshake::create_connection() {
  connection_.reset(SSL_new(&options_.credentials->get_session_context()));
  SSL* connection = connection_.get();
  HAUL_CHECK(connection != nullptr);
  SSL_set_app_data(connection, this);
  SSL_set_bio(connection, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_mode(connection, SSL_MODE_RELEASE_BUFFERS);
  set_verification_time(*connection, &options_.time);
  if (!options_.is_server) {
    SSL_set_connect_state(connection);
    if (options_.protocol == Protocol::kStream) {
      const Bytes list = to_bytes(kStreamProtocolList);
      HAUL_CHECK(SSL_set_alpn_protos(connection, list.data(), list.size()) == 0);
    }
    if (options_.ticket) SSL_set_session(connection, options_.ticket.get());
    return;
  }
  SSL_set_accept_state(connection);
  if (options_.simulated_seed) SSL_set_num_tickets(connection, 0);
  SSL_set_msg_callback(connection, [](int is_sent, int /*version*/, int type, const void* message,
                                      std::size_t /*size*/, SSL* sender, void* /*argument*/) {
    if (is_sent != 0 && type == SSL3_RT_HANDSHAKE &&
        *static_cast<const std::uint8_t*>(message) == SSL3_MT_NEWSESSION_TICKET) {
      ++get_handshake(sender).sent_ticket_count_;
    }
  });
}

Handshake::Step Handshake::run_step(Bytes input) {
  std::optional<ScopedSimulatedRandom> random;
  if (options_.simulated_seed) random.emplace((*options_.simulated_seed)++);
  if (!connection_) create_connection();
  BIO* reader = SSL_get_rbio(connection_.get());
  BIO* writer = SSL_get_wbio(connection_.get());
  if (!input.empty()) BIO_write(reader, input.data(), static_cast<int>(input.size()));

  Step step;
  ERR_clear_error();
  const int result = SSL_do_handshake(connection_.get());
  if (result == 1) {
    establish(step);
  } else if (SSL_get_error(connection_.get(), result) != SSL_ERROR_WANT_READ) {
    step.failure = describe_failure();
  }
  // Without read-ahead, OpenSSL takes nothing beyond the last handshake record.
  step.consumed_size = input.size() - BIO_ctrl_pending(reader);
  BIO_reset(reader);
  step.output.resize(BIO_ctrl_pending(writer));
  if (!step.output.empty()) {
    BIO_read(writer, step.output.data(), static_cast<int>(step.output.size()));
  }
  // Here, so that the packet thread does not pay for it. A client still needs it for the ticket.
  if (options_.is_server && step.established) connection_.reset();
  return step;
}

void Handshake::establish(Step& step) const {
  if (!client_secret_ || !server_secret_) {
    step.failure = {FailureKind::kHandshake,
                    "OpenSSL did not pass the traffic secrets to the key log callback"};
    return;
  }
  const unsigned char* protocol_name = nullptr;
  unsigned protocol_name_size = 0;
  SSL_get0_alpn_selected(connection_.get(), &protocol_name, &protocol_name_size);
  if (protocol_name_size == 0 && options_.protocol != Protocol::kUpload) {
    step.failure = describe_protocol_mismatch(options_.protocol);
    return;
  }
  auto peer = get_session_peer(*connection_);
  if (!peer) {
    step.failure = {FailureKind::kCertificate,
                    "the peer's certificate is not usable: " + peer.error().message};
    return;
  }
  // Otherwise SSL_free() marks the ticket as not resumable.
  SSL_set_shutdown(connection_.get(), SSL_SENT_SHUTDOWN);
  step.established = {
      .peer = std::move(*peer),
      .read_cipher = RecordCipher(options_.is_server ? *client_secret_ : *server_secret_, 0),
      .write_cipher =
          RecordCipher(options_.is_server ? *server_secret_ : *client_secret_, sent_ticket_count_),
      .is_resumed = SSL_session_reused(connection_.get()) == 1};
}

Failure Handshake::describe_failure() const {
  const int reason = ERR_GET_REASON(ERR_peek_last_error());
  const std::string reason_text = take_openssl_error();
  const long verification = SSL_get_verify_result(connection_.get());
  if (verification == X509_V_ERR_CERT_UNTRUSTED && !options_.is_server) {
    return {FailureKind::kHandshake,
            "the peer's certificate is not a haul server's; a captive portal may be in the way"};
  }
  if (verification == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY) {
    return {FailureKind::kCertificate,
            fmt::format("the peer's certificate was issued by a CA that is not in {}",
                        kAuthoritiesFileName)};
  }
  if (verification != X509_V_OK) {
    return {FailureKind::kCertificate, fmt::format("the peer's certificate chain is invalid: {}",
                                                   X509_verify_cert_error_string(verification))};
  }
  if (reason == SSL_R_NO_APPLICATION_PROTOCOL ||
      reason == SSL_AD_REASON_OFFSET + SSL_AD_NO_APPLICATION_PROTOCOL) {
    return describe_protocol_mismatch(options_.protocol);
  }
  if (reason == SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE) {
    return {FailureKind::kCertificate, "the peer has no certificate"};
  }
  // A server refuses a certificate only after the client's handshake has ended. An earlier alert
  // may be unauthenticated, so it must not make a client give up.
  if (options_.is_server && reason > SSL_AD_REASON_OFFSET && reason < SSL_AD_REASON_OFFSET + 256) {
    return describe_alert(reason - SSL_AD_REASON_OFFSET, FailureKind::kHandshake);
  }
  return {FailureKind::kHandshake, "the TLS handshake failed: " + reason_text};
}

TicketPtr Handshake::accept_ticket(Bytes record) {
  SSL_set_shutdown(connection_.get(), 0);
  BIO_write(SSL_get_rbio(connection_.get()), record.data(), static_cast<int>(record.size()));
  std::uint8_t byte = 0;
  SSL_read(connection_.get(), &byte, 1);
  ERR_clear_error();
  SSL_set_shutdown(connection_.get(), SSL_SENT_SHUTDOWN);
  return std::move(received_ticket_);
}

}  // namespace haul::tls
