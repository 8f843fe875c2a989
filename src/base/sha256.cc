#include "base/sha256.h"

// The EVP interface cannot export a hash state, and costs twice as much on short input.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include <algorithm>

namespace haul {
namespace {

SHA256_CTX restore_context(const Sha256State& state) {
  SHA256_CTX context;
  std::ranges::copy(state.words, context.h);
  context.Nl = static_cast<std::uint32_t>(state.byte_count << 3);
  context.Nh = static_cast<std::uint32_t>(state.byte_count >> 29);
  std::memcpy(context.data, state.partial_block.data(), SHA256_CBLOCK);
  context.num = state.byte_count % SHA256_CBLOCK;
  context.md_len = SHA256_DIGEST_LENGTH;
  return context;
}

}  // namespace

void Sha256State::update(Bytes data) {
  SHA256_CTX context = restore_context(*this);
  SHA256_Update(&context, data.data(), data.size());
  std::ranges::copy(context.h, words.begin());
  byte_count += data.size();
  partial_block = {};
  std::memcpy(partial_block.data(), context.data, context.num);
}

Sha256Digest Sha256State::compute_digest() const {
  SHA256_CTX context = restore_context(*this);
  Sha256Digest digest;
  SHA256_Final(digest.data(), &context);
  return digest;
}

Sha256Digest compute_sha256(Bytes data) {
  Sha256State state;
  state.update(data);
  return state.compute_digest();
}

std::string to_hex(Bytes bytes) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

Expected<Sha256Digest> parse_sha256(std::string_view text) {
  Sha256Digest digest;
  if (text.size() != 2 * digest.size() || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return make_error(ErrorCause::kInvalidArgument, "SHA-256 '{}' is not 64 hexadecimal digits",
                      text);
  }
  std::ranges::copy(absl::HexStringToBytes({text.data(), text.size()}), digest.begin());
  return digest;
}

}  // namespace haul
