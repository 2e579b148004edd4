#include "wire/cipher.h"

#include <gcrypt.h>
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <cstring>
#include <optional>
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
    init_mb_mgr_auto(made, nullptr);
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
    std::array<std::uint8_t, 16> own{};
    IMB_AES128_GCM_DEC(ipsec(), &key_, &context, plain, encrypted.data(), encrypted.size(), nonce.data(),
                       header.data(), header.size(), own.data(), kTagBytes);
    std::array<std::uint8_t, 16> given{};
    std::memcpy(given.data(), tag.data(), kTagBytes);
    return CRYPTO_memcmp(own.data(), given.data(), own.size()) == 0;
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
    int tag_bytes = kTagBytes;
    check(gcry_cipher_ctl(opened, GCRYCTL_SET_TAGLEN, &tag_bytes, sizeof tag_bytes));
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

void apply_ctr(const Cipher::Key& key, std::uint64_t nonce, Bytes from, std::uint8_t* to) {
  struct State {
    std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager{alloc_mb_mgr(0), free_mb_mgr};
    std::optional<Cipher::Key> key;
    alignas(64) std::array<std::uint8_t, 240> schedule{};
    alignas(64) std::array<std::uint8_t, 240> unused{};
    IMB_JOB job{};
    State() { init_mb_mgr_auto(manager.get(), nullptr); }
  };
  thread_local State state;
  if (from.empty()) return;
  if (state.key != key)
    IMB_AES_KEYEXP_128(state.manager, key.data(), state.schedule.data(), state.unused.data());
  state.key = key;
  const Nonce block = nonce_of(nonce);
  IMB_JOB& job = state.job;
  job.enc_keys = state.schedule.data();
  job.key_len_in_bytes = key.size();
  job.src = from.data();
  job.dst = to;
  job.msg_len_to_cipher_in_bytes = from.size();
  job.iv = block.data();
  job.iv_len_in_bytes = kNonceBytes;
  IMB_SUBMIT_CIPHER_BURST_NOCHECK(state.manager.get(), &job, 1, IMB_CIPHER_CNTR, IMB_DIR_ENCRYPT,
                                  IMB_KEY_128_BYTES);
}

Cipher::Mode quickest_mode() { return Cipher::Mode::kGcm; }

void require_cipher() { const Cipher tried({}); }

}  // namespace framelock
