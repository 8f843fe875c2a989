// Passes arbitrary requests to a server's documents. A second server must then catch up with it.
#include "server/fleet/document_replicator.h"

namespace haul::fleet {
namespace {

void check_requests(Decoder input) {
  SeededRandom random(1);
  const auto ignore_arguments = [](const auto&... /*arguments*/) {};
  DocumentStore first_store({}, ignore_arguments, ignore_arguments);
  DocumentReplicator first("first", first_store, random, ignore_arguments, [] { return 0; });
  for (std::string bytes; input.read(bytes);) {
    if (auto request = decode_tagged<DocumentRequest>(to_bytes(bytes))) {
      first.handle_request(std::move(*request), ignore_arguments);
    }
  }
  std::deque<std::pair<DocumentRequest, DocumentReplicator::ReplyCallback>> requests;
  DocumentStore second_store({}, ignore_arguments, ignore_arguments);
  DocumentReplicator second(
      "second", second_store, random,
      [&](const auto& /*server*/, const auto& request, auto callback) {
        requests.emplace_back(request, std::move(callback));
      },
      [] { return 0; });
  second.set_roles(
      {.peers = {"first"}, .voters = {"first", "second"}, .members = {"first", "second"}});
  for (; !requests.empty(); requests.pop_front()) {
    first.handle_request(requests.front().first, requests.front().second);
  }
  HAUL_CHECK(second.is_caught_up());
  HAUL_CHECK(second_store.get_table().compute_digest() == first_store.get_table().compute_digest());
}

}  // namespace
}  // namespace haul::fleet

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::fleet::check_requests(haul::Decoder(haul::Bytes(data, size)));
  return 0;
}
