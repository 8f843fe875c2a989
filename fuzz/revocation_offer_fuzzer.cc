// Passes arbitrary offers of one peer to a server. Without an authority, they must revoke nothing.
#include <spdlog/spdlog.h>

#include <deque>

#include "server/fleet/revocation_replicator.h"
#include "transport/tls/authority/authority.h"

namespace haul::fleet {
namespace {

void check_offers(Decoder input) {
  SeededRandom random(1);
  const auto ignore_arguments = [](const auto&... /*arguments*/) {};
  std::deque<DocumentReplicator::ReplyCallback> callbacks;
  DocumentStore store({}, ignore_arguments, ignore_arguments);
  DocumentReplicator documents(
      "server", store, random,
      [&](const auto& /*server*/, const auto& /*request*/, auto callback) {
        callbacks.push_back(std::move(callback));
      },
      [] { return 0; });
  RevocationReplicator revocations("server", store, documents, random);
  revocations.set_local_lists(
      std::bind_front(&tls::Credentials::verify_revocation_lists,
                      tls::create_test_credentials(tls::Role::kServer, "server")),
      "");
  revocations.set_peers({"peer", "stopped-peer"});
  DocumentReply reply;
  while (input.read(reply.revocation_page)) {
    ++reply.revocation_digest;
    revocations.compare_access("peer", ignore_arguments);
    for (; !callbacks.empty(); callbacks.pop_front()) callbacks.front()(reply);
  }
  HAUL_CHECK(revocations.get_serials().empty());
}

}  // namespace
}  // namespace haul::fleet

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  haul::fleet::check_offers(haul::Decoder(haul::Bytes(data, size)));
  return 0;
}
