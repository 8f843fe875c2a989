#include "transport/tls/ticket_cache.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "base/codec.h"
#include "transport/tls/credentials.h"
#include "transport/tls/record.h"

namespace haul::tls {
namespace {

constexpr std::size_t kGenerationSize = 65'536;
constexpr std::string_view kSessionContext = "haul";

using TicketId = std::array<std::uint8_t, SSL_MAX_SSL_SESSION_ID_LENGTH>;

struct CachedTicket {
  TrafficSecret secret{};
  UnixTime issue_time = 0;
  const SSL_CIPHER* cipher = nullptr;
  Buffer encoded_peer;
};

class TicketCache {
 public:
  void insert_ticket(const TicketId& id, CachedTicket&& ticket) {
    const std::lock_guard lock(mutex_);
    if (current_.size() >= kGenerationSize) previous_ = std::exchange(current_, {});
    current_[id] = std::move(ticket);
  }

  std::optional<CachedTicket> take_ticket(const TicketId& id) {
    const std::lock_guard lock(mutex_);
    for (Generation* generation : {&current_, &previous_}) {
      if (auto entry = generation->extract(id)) return std::move(entry.mapped());
    }
    return std::nullopt;
  }

 private:
  using Generation = absl::flat_hash_map<TicketId, CachedTicket>;
  std::mutex mutex_;
  Generation current_;
  Generation previous_;
};

void delete_cache(void* /*parent*/, void* cache, CRYPTO_EX_DATA* /*data*/, int /*index*/,
                  long /*number*/, void* /*argument*/) {
  delete static_cast<TicketCache*>(cache);
}

int get_cache_index() {
  static const int kIndex = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, delete_cache);
  return kIndex;
}

TicketCache& get_cache(const SSL& connection) {
  return *static_cast<TicketCache*>(
      SSL_CTX_get_ex_data(SSL_get_SSL_CTX(&connection), get_cache_index()));
}

// OpenSSL then checks the session's age, and the client's proof that it holds the secret.
SSL_SESSION* restore_session(SSL* connection, const unsigned char* id_bytes, int id_size,
                             int* should_copy) {
  TicketId id{};
  if (id_size != static_cast<int>(id.size())) return nullptr;
  std::memcpy(id.data(), id_bytes, id.size());
  const auto ticket = get_cache(*connection).take_ticket(id);
  if (!ticket) return nullptr;
  SSL_SESSION* session = SSL_SESSION_new();
  HAUL_CHECK(session != nullptr && SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1 &&
             SSL_SESSION_set_cipher(session, ticket->cipher) == 1 &&
             SSL_SESSION_set1_master_key(session, ticket->secret.data(), ticket->secret.size()) ==
                 1 &&
             SSL_SESSION_set1_id_context(session, to_bytes(kSessionContext).data(),
                                         kSessionContext.size()) == 1 &&
             SSL_SESSION_set1_ticket_appdata(session, ticket->encoded_peer.data(),
                                             ticket->encoded_peer.size()) == 1);
  SSL_SESSION_set_time(session, ticket->issue_time);
  SSL_SESSION_set_timeout(session, SSL_CTX_get_timeout(SSL_get_SSL_CTX(connection)));
  *should_copy = 0;
  return session;
}

}  // namespace

void attach_ticket_cache(SSL_CTX& context) {
  HAUL_CHECK(SSL_CTX_set_ex_data(&context, get_cache_index(), new TicketCache) == 1 &&
             SSL_CTX_set_session_id_context(&context, to_bytes(kSessionContext).data(),
                                            kSessionContext.size()) == 1);
  SSL_CTX_set_options(&context, SSL_OP_NO_TICKET);
  SSL_CTX_sess_set_get_cb(&context, restore_session);
}

void store_ticket_secret(const SSL& connection, const SSL_SESSION& session) {
  const auto peer = get_session_peer(connection);
  if (!peer) return;
  CachedTicket ticket{.issue_time = SSL_SESSION_get_time(&session),
                      .cipher = SSL_SESSION_get0_cipher(&session),
                      .encoded_peer = encode(*peer)};
  unsigned id_size = 0;
  const unsigned char* id_bytes = SSL_SESSION_get_id(&session, &id_size);
  TicketId id{};
  HAUL_CHECK(id_size == id.size() &&
             SSL_SESSION_get_master_key(&session, ticket.secret.data(), ticket.secret.size()) ==
                 ticket.secret.size());
  std::memcpy(id.data(), id_bytes, id.size());
  get_cache(connection).insert_ticket(id, std::move(ticket));
}

Expected<Identity> get_session_peer(const SSL& connection) {
  if (SSL_is_server(&connection) != 1 || SSL_session_reused(&connection) != 1) {
    return get_peer_identity(connection);
  }
  void* data = nullptr;
  std::size_t size = 0;
  SSL_SESSION_get0_ticket_appdata(SSL_get_session(&connection), &data, &size);
  return decode<Identity>(Bytes(static_cast<const std::uint8_t*>(data), size)).value();
}

}  // namespace haul::tls
