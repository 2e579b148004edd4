#include "wire/cipher.h"

#include <gcrypt.h>
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <cstring>
#include <stdexcept>
#include <string>

namespace framelock {
namespace {

constexpr std::size_t kNonceBytes = 12;
/// ipsec-mb reads a whole block.
using Nonce = std::array<std::uint8_t, 16>;

Nonce nonce_of(std::uint64_t counter) {
  Nonce nonce{};
  std::memcpy(nonce.data(), &counter, sizeof counter);
  return nonce;
}

}  // namespace

class Cipher::Engine {
 public:
  virtual ~Engine() = default;
  /// The tag goes behind the encrypted bytes.
  virtual void encrypt(const Nonce& nonce, Bytes header, Bytes plain, std::uint8_t* encrypted) = 0;
  virtual bool decrypt(const Nonce& nonce, Bytes header, Bytes encrypted, Bytes tag, std::uint8_t* plain) = 0;
};

namespace {

/// Picks the fastest code for this processor. Its direct GCM calls keep no state in it.
IMB_MGR* ipsec() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    // ipsec-mb 1.3 picks AVX without asking whether the kernel saves its registers, as this does.
    if (__builtin_cpu_supports("avx")) {
      init_mb_mgr_auto(made, nullptr);
    } else {
      init_mb_mgr_sse(made);
    }
    if (imb_get_errno(made) != 0)
      throw std::runtime_error(
          "a node needs a processor with AES-NI and PCLMULQDQ, which a virtual machine may hide");
    return made;
  }();
  return manager;
}

class Gcm final : public Cipher::Engine {
 public:
  explicit Gcm(const Cipher::Key& key) { IMB_AES128_GCM_PRE(ipsec(), key.data(), &key_); }

  void encrypt(const Nonce& nonce, Bytes header, Bytes plain, std::uint8_t* encrypted) override {
    gcm_context_data context;
    IMB_AES128_GCM_ENC(ipsec(), &key_, &context, encrypted, plain.data(), plain.size(), nonce.data(),
                       header.data(), header.size(), encrypted + plain.size(), kTagBytes);
  }

  bool decrypt(const Nonce& nonce, Bytes header, Bytes encrypted, Bytes tag, std::uint8_t* plain) override {
    gcm_context_data context;
    std::array<std::uint8_t, kTagBytes> own{};
    IMB_AES128_GCM_DEC(ipsec(), &key_, &context, plain, encrypted.data(), encrypted.size(), nonce.data(),
                       header.data(), header.size(), own.data(), own.size());
    return CRYPTO_memcmp(own.data(), tag.data(), own.size()) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
};

void check(gcry_error_t error) {
  if (error != 0)
    throw std::runtime_error(std::string("libgcrypt refuses AES-128-OCB: ") + gcry_strerror(error));
}

/// RFC 7253.
class Ocb final : public Cipher::Engine {
 public:
  explicit Ocb(const Cipher::Key& key) {
    [[maybe_unused]] static const char* const kInitialised = gcry_check_version(nullptr);
    gcry_cipher_hd_t opened = nullptr;
    check(gcry_cipher_open(&opened, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0));
    handle_.reset(opened);
    check(gcry_cipher_setkey(opened, key.data(), key.size()));
  }

  void encrypt(const Nonce& nonce, Bytes header, Bytes plain, std::uint8_t* encrypted) override {
    begin(nonce, header);
    check(gcry_cipher_encrypt(handle_.get(), encrypted, plain.size(), plain.data(), plain.size()));
    check(gcry_cipher_gettag(handle_.get(), encrypted + plain.size(), kTagBytes));
  }

  bool decrypt(const Nonce& nonce, Bytes header, Bytes encrypted, Bytes tag, std::uint8_t* plain) override {
    begin(nonce, header);
    check(gcry_cipher_decrypt(handle_.get(), plain, encrypted.size(), encrypted.data(), encrypted.size()));
    return gcry_cipher_checktag(handle_.get(), tag.data(), tag.size()) == 0;
  }

 private:
  void begin(const Nonce& nonce, Bytes header) {
    check(gcry_cipher_setiv(handle_.get(), nonce.data(), kNonceBytes));
    check(gcry_cipher_authenticate(handle_.get(), header.data(), header.size()));
    check(gcry_cipher_final(handle_.get()));
  }

  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_hd_t)> handle_{nullptr, gcry_cipher_close};
};

}  // namespace

Cipher::Cipher(const Key& key, Mode mode) {
  if (mode == Mode::kOcb) {
    engine_ = std::make_shared<Ocb>(key);
  } else {
    engine_ = std::make_shared<Gcm>(key);
  }
}

void Cipher::encrypt(std::uint64_t counter, Bytes header, Bytes plain, std::uint8_t* encrypted) const {
  engine_->encrypt(nonce_of(counter), header, plain, encrypted);
}

bool Cipher::decrypt(std::uint64_t counter, Bytes header, Bytes encrypted, std::uint8_t* plain) const {
  return encrypted.size() >= kTagBytes &&
         engine_->decrypt(nonce_of(counter), header, encrypted.first(encrypted.size() - kTagBytes),
                          encrypted.last(kTagBytes), plain);
}

/// ipsec-mb uses the wide AES instructions only together with AVX-512. libgcrypt needs no more than AVX2.
Cipher::Mode quickest_mode() {
  const bool has_wide_aes = (ipsec()->features & IMB_FEATURE_VAES) != 0;
  return has_wide_aes && ipsec()->used_arch != IMB_ARCH_AVX512 ? Cipher::Mode::kOcb : Cipher::Mode::kGcm;
}

void require_cipher() {
  for (const Cipher::Mode mode : {Cipher::Mode::kGcm, Cipher::Mode::kOcb}) const Cipher tried({}, mode);
}

}  // namespace framelock
