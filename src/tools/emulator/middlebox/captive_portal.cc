// A captive portal, which accepts each flow itself and forwards nothing.
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/error.h"
#include "tools/emulator/middlebox/flow_table.h"
#include "tools/emulator/middlebox/middlebox.h"
#include "tools/emulator/middlebox/proxy_socket.h"

namespace haul::emulator {
namespace {

constexpr std::size_t kBufferSize = 1'000'000;
constexpr std::string_view kRedirect =
    "HTTP/1.1 302 Found\r\nLocation: http://portal.example/\r\nContent-Length: 0\r\n\r\n";

// A TLS server with a self-signed Ed25519 certificate, so that its messages have fixed sizes.
std::shared_ptr<SSL_CTX> create_tls_context() {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                      EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  HAUL_CHECK(ASN1_TIME_set_string(X509_getm_notBefore(certificate.get()), "20200101000000Z") &&
             ASN1_TIME_set_string(X509_getm_notAfter(certificate.get()), "21000101000000Z") &&
             X509_set_pubkey(certificate.get(), key.get()) &&
             X509_sign(certificate.get(), key.get(), nullptr) &&
             SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1));
  return context;
}

class CaptivePortal final : public Middlebox {
 public:
  using Mode = CaptivePortalConfig::Mode;

  explicit CaptivePortal(const CaptivePortalConfig& config)
      : mode_(config.mode), tls_context_(mode_ == Mode::kTls ? create_tls_context() : nullptr) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (!packet.is_uplink()) return context.count_action();
    Flow& flow = flows_.track_flow(packet);
    if (packet.is_opening() && !flow.socket) {
      flow.socket.emplace(packet.get_flow(), Direction::kDownlink, context.random.draw_u32(),
                          ProxySocket::Config{.buffer_size = kBufferSize});
    }
    if (packet.has_any_flag(wire::kRst)) flow.socket.reset();
    if (!flow.socket) return context.count_action();
    answer_request(flow, flow.socket->receive_packet(packet, kBufferSize).bytes);
    flow.socket->send_packets(context, kBufferSize);
    deadline_ = std::min(deadline_, flow.socket->get_next_deadline());
  }

  [[nodiscard]] Duration get_next_deadline() const override { return deadline_; }

  void handle_timeout(MiddleboxContext& context) override {
    deadline_ = Duration::max();
    for (auto& [key, flow] : flows_) {
      if (flow.socket && flow.socket->has_failed()) flow.socket.reset();
      if (!flow.socket) continue;
      flow.socket->send_packets(context, kBufferSize);
      deadline_ = std::min(deadline_, flow.socket->get_next_deadline());
    }
  }

 private:
  struct Flow {
    std::optional<std::uint32_t> initial_sequence;
    std::optional<ProxySocket> socket;
    std::shared_ptr<SSL> tls;
    bool is_closed = false;
  };

  void answer_request(Flow& flow, Bytes request) {
    if (mode_ == Mode::kSilent || flow.is_closed || (request.empty() && mode_ != Mode::kClose)) {
      return;
    }
    ProxySocket::StreamData response{.is_end = true};
    if (mode_ == Mode::kHttp) response.bytes.assign(kRedirect.begin(), kRedirect.end());
    if (mode_ == Mode::kTls) response = continue_handshake(flow, request);
    flow.is_closed = response.is_end;
    flow.socket->write_stream(response);
  }

  ProxySocket::StreamData continue_handshake(Flow& flow, Bytes request) {
    if (!flow.tls) {
      flow.tls.reset(SSL_new(tls_context_.get()), SSL_free);
      SSL_set_bio(flow.tls.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    }
    SSL* tls = flow.tls.get();
    BIO_write(SSL_get_rbio(tls), request.data(), static_cast<int>(request.size()));
    const bool has_ended = SSL_accept(tls) == 1 || !SSL_want_read(tls);
    ERR_clear_error();
    Buffer response(BIO_pending(SSL_get_wbio(tls)));
    BIO_read(SSL_get_wbio(tls), response.data(), static_cast<int>(response.size()));
    return {std::move(response), has_ended};
  }

  Mode mode_;
  std::shared_ptr<SSL_CTX> tls_context_;
  FlowTable<Flow> flows_;
  Duration deadline_ = Duration::max();  // No later than that of any socket.
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const CaptivePortalConfig& config) {
  return std::make_unique<CaptivePortal>(config);
}

}  // namespace haul::emulator
