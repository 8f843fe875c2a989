#include "transport/tls/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <optional>

#include "transport/tls/openssl.h"

#ifdef HAUL_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace haul::tls {
namespace {

constexpr int kTagSize = 16;

// Remembers a key. The comparison takes constant time, because the keys belong to different peers.
class KeyCache {
 public:
  // Returns true if `key` differs from the previous one.
  bool replace_key(const AesGcm::Key& key) {
    if (key_ && CRYPTO_memcmp(key_->data(), key.data(), key.size()) == 0) return false;
    key_ = key;
    return true;
  }

 private:
  std::optional<AesGcm::Key> key_;
};

class OpensslAesGcm final : public AesGcm {
 public:
  OpensslAesGcm() {
    HAUL_CHECK(
        EVP_CipherInit_ex2(context_.get(), EVP_aes_128_gcm(), nullptr, nullptr, 1, nullptr) == 1);
  }

  void encrypt(const Key& key, const Nonce& nonce, Bytes associated_data,
               std::span<const Bytes> input, std::uint8_t* output, std::uint8_t* tag) override {
    transform(1, key, nonce, associated_data, input, output);
    int size = 0;
    HAUL_CHECK(EVP_CipherFinal_ex(context_.get(), output, &size) == 1 &&
               EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
  }

  bool decrypt(const Key& key, const Nonce& nonce, Bytes associated_data,
               std::span<const Bytes> input, std::uint8_t* output,
               const std::uint8_t* tag) override {
    transform(0, key, nonce, associated_data, input, output);
    HAUL_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize,
                                   const_cast<std::uint8_t*>(tag)) == 1);
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), output, &size) == 1;
  }

 private:
  void transform(int is_encrypting, const Key& key, const Nonce& nonce, Bytes associated_data,
                 std::span<const Bytes> input, std::uint8_t* output) {
    const std::uint8_t* new_key = key_cache_.replace_key(key) ? key.data() : nullptr;
    HAUL_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, new_key, nonce.data(), is_encrypting,
                                  nullptr) == 1);
    update(associated_data, nullptr);
    for (const Bytes part : input) {
      if (!part.empty()) update(part, output);
      output += part.size();
    }
  }

  void update(Bytes input, std::uint8_t* output) {
    int size = 0;
    HAUL_CHECK(EVP_CipherUpdate(context_.get(), output, &size, input.data(),
                                static_cast<int>(input.size())) == 1);
  }

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
  KeyCache key_cache_;
};

#ifdef HAUL_HAS_IPSEC_MB
// The function table, shared by all threads: the direct GCM calls keep no state in it.
IMB_MGR* get_manager() {
  static const Owned<IMB_MGR, free_mb_mgr> kManager = [] {
    Owned<IMB_MGR, free_mb_mgr> manager;
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX2) == IMB_CPUFLAGS_AVX2) {
      manager.reset(alloc_mb_mgr(0));
      init_mb_mgr_auto(manager.get(), nullptr);
    }
    return manager;
  }();
  return kManager.get();
}

class IpsecMbAesGcm final : public AesGcm {
 public:
  void encrypt(const Key& key, const Nonce& nonce, Bytes associated_data,
               std::span<const Bytes> input, std::uint8_t* output, std::uint8_t* tag) override {
    transform(manager_->gcm128_enc_update, key, nonce, associated_data, input, output);
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &schedule_, &state_, tag, kTagSize);
  }

  bool decrypt(const Key& key, const Nonce& nonce, Bytes associated_data,
               std::span<const Bytes> input, std::uint8_t* output,
               const std::uint8_t* tag) override {
    transform(manager_->gcm128_dec_update, key, nonce, associated_data, input, output);
    std::array<std::uint8_t, kTagSize> computed_tag{};
    IMB_AES128_GCM_DEC_FINALIZE(manager_, &schedule_, &state_, computed_tag.data(), kTagSize);
    return CRYPTO_memcmp(computed_tag.data(), tag, kTagSize) == 0;
  }

 private:
  void transform(aes_gcm_enc_dec_update_t update, const Key& key, const Nonce& nonce,
                 Bytes associated_data, std::span<const Bytes> input, std::uint8_t* output) {
    if (key_cache_.replace_key(key)) IMB_AES128_GCM_PRE(manager_, key.data(), &schedule_);
    IMB_AES128_GCM_INIT(manager_, &schedule_, &state_, nonce.data(), associated_data.data(),
                        associated_data.size());
    for (const Bytes part : input) {
      if (!part.empty()) update(&schedule_, &state_, output, part.data(), part.size());
      output += part.size();
    }
  }

  alignas(64) gcm_key_data schedule_{};
  gcm_context_data state_{};
  IMB_MGR* manager_ = get_manager();
  KeyCache key_cache_;
};
#endif

}  // namespace

std::unique_ptr<AesGcm> create_openssl_aes_gcm() { return std::make_unique<OpensslAesGcm>(); }

std::unique_ptr<AesGcm> create_ipsec_mb_aes_gcm() {
#ifdef HAUL_HAS_IPSEC_MB
  if (get_manager() != nullptr) return std::make_unique<IpsecMbAesGcm>();
#endif
  return nullptr;
}

AesGcm& get_thread_aes_gcm() {
  thread_local std::unique_ptr<AesGcm> instance;
  if (!instance) instance = create_ipsec_mb_aes_gcm();
  if (!instance) instance = create_openssl_aes_gcm();
  return *instance;
}

}  // namespace haul::tls
