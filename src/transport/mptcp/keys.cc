#include "transport/mptcp/keys.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "base/codec.h"

namespace haul::mptcp {
namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext create_mac_context() {
  EVP_MAC* mac = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  HAUL_CHECK(mac != nullptr);
  MacContext context(EVP_MAC_CTX_new(mac), &EVP_MAC_CTX_free);
  EVP_MAC_free(mac);
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  HAUL_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

Sha256Digest compute_join_hmac(JoinParty sender, JoinParty receiver) {
  std::array<std::uint8_t, 8> nonces{};
  store_big_endian(&nonces[0], sender.nonce);
  store_big_endian(&nonces[4], receiver.nonce);
  return compute_hmac(sender.key, receiver.key, nonces);
}

}  // namespace

Key derive_key(std::uint64_t value) {
  std::array<std::uint8_t, 8> bytes{};
  store_big_endian(bytes.data(), value);
  const Sha256Digest digest = compute_sha256(bytes);
  return {.value = value,
          .first_data_sequence = load_big_endian<std::uint64_t>(&digest[24]) + 1,
          .token = load_big_endian<std::uint32_t>(&digest[0])};
}

Sha256Digest compute_hmac(std::uint64_t first_key, std::uint64_t second_key, Bytes message) {
  // A reused context is three times as fast as HMAC().
  thread_local const MacContext context = create_mac_context();
  std::array<std::uint8_t, 16> key{};
  store_big_endian(&key[0], first_key);
  store_big_endian(&key[8], second_key);
  Sha256Digest digest{};
  std::size_t size = 0;
  HAUL_CHECK(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
             EVP_MAC_update(context.get(), message.data(), message.size()) == 1 &&
             EVP_MAC_final(context.get(), digest.data(), &size, digest.size()) == 1);
  return digest;
}

std::uint64_t compute_syn_ack_hmac(JoinParty sender, JoinParty receiver) {
  return load_big_endian<std::uint64_t>(compute_join_hmac(sender, receiver).data());
}

wire::MpJoinAck compute_join_ack(JoinParty sender, JoinParty receiver) {
  wire::MpJoinAck ack;
  std::copy_n(compute_join_hmac(sender, receiver).begin(), ack.hmac.size(), ack.hmac.begin());
  return ack;
}

bool verify_join_ack(const wire::MpJoinAck& ack, JoinParty sender, JoinParty receiver) {
  const wire::MpJoinAck expected = compute_join_ack(sender, receiver);
  return CRYPTO_memcmp(ack.hmac.data(), expected.hmac.data(), ack.hmac.size()) == 0;
}

std::uint64_t compute_add_address_hmac(std::uint64_t sender_key, std::uint64_t receiver_key,
                                       const wire::AddAddress& option) {
  Buffer message;
  Encoder encoder(message);
  encoder.write(option.address_id);
  encoder.write_raw(option.address.get_bytes());
  encoder.write(option.port.value_or(0));
  return load_big_endian<std::uint64_t>(&compute_hmac(sender_key, receiver_key, message)[24]);
}

wire::MpCapable make_mp_capable() {
  return {.flags = wire::MpCapable::kChecksumRequired | wire::MpCapable::kHmacSha256};
}

bool is_usable(const wire::MpCapable& option) {
  constexpr std::uint8_t kAlgorithmFlags = 0x1f;
  return option.version >= 1 && (option.flags & wire::MpCapable::kExtension) == 0 &&
         (option.flags & kAlgorithmFlags) == wire::MpCapable::kHmacSha256;
}

}  // namespace haul::mptcp
