#include "wire/keys.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <rapidcheck/gtest.h>

#include <cstring>
#include <set>

namespace framelock {
namespace {

constexpr Id kVenue{10};
constexpr Id kOther{11};

Buffer commit(const Cipher& cipher, std::uint64_t counter = 0, Bytes header = {}, Bytes plain = {}) {
  Buffer committed(plain.size() + kTagBytes);
  cipher.encrypt(counter, header, plain, committed.data());
  return committed;
}

/// Test case 2 of McGrew and Viega's GCM specification.
TEST(Cipher, IsAes128Gcm) {
  EXPECT_EQ(commit(Cipher({}), 0, {}, Buffer(16)),
            (Buffer{0x03, 0x88, 0xda, 0xce, 0x60, 0xb6, 0xa3, 0x92, 0xf3, 0x28, 0xc2,
                    0xb9, 0x71, 0xb2, 0xfe, 0x78, 0xab, 0x6e, 0x47, 0xd4, 0x2c, 0xec,
                    0x13, 0xbd, 0xf5, 0x3a, 0x67, 0xb2, 0x12, 0x57, 0xbd, 0xdf}));
}

/// OpenSSL is a second implementation of RFC 7253.
RC_GTEST_PROP(Cipher, IsAes128Ocb, (const Cipher::Key& key, std::uint64_t counter, const Buffer& header)) {
  const auto plain = *rc::gen::container<Buffer>(*rc::gen::resize(100, rc::gen::inRange(0, 1500)),
                                                 rc::gen::arbitrary<std::uint8_t>());
  std::array<std::uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &counter, sizeof counter);
  Buffer expected(plain.size() + kTagBytes);
  int size = 0;
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(context, EVP_aes_128_ocb(), nullptr, key.data(), nonce.data());
  EVP_EncryptUpdate(context, nullptr, &size, header.data(), static_cast<int>(header.size()));
  EVP_EncryptUpdate(context, expected.data(), &size, plain.data(), static_cast<int>(plain.size()));
  EVP_EncryptFinal_ex(context, expected.data() + size, &size);
  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, expected.data() + plain.size());
  EVP_CIPHER_CTX_free(context);
  RC_ASSERT(commit(Cipher(key, Cipher::Mode::kOcb), counter, header, plain) == expected);
}

RC_GTEST_PROP(Cipher, OpensOnlyWhatWasSealed, (std::uint64_t counter, Buffer header, const Buffer& plain)) {
  const Cipher cipher(*rc::gen::arbitrary<Cipher::Key>(),
                      *rc::gen::element(Cipher::Mode::kGcm, Cipher::Mode::kOcb));
  Buffer committed = commit(cipher, counter, header, plain);
  Buffer opened(committed.size());
  for (Buffer* part : {&header, &committed}) {
    for (std::uint8_t& byte : *part) {
      byte ^= 1;
      RC_ASSERT(!cipher.decrypt(counter, header, committed, opened.data()));
      byte ^= 1;
    }
  }
  for (std::size_t size = 0; size < committed.size(); ++size)
    RC_ASSERT(!cipher.decrypt(counter, header, Bytes(committed).first(size), opened.data()));
  RC_ASSERT(!cipher.decrypt(counter + (std::uint64_t{1} << 32), header, committed, opened.data()));
  RC_ASSERT(cipher.decrypt(counter, header, committed, opened.data()));
  RC_ASSERT(std::equal(plain.begin(), plain.end(), opened.begin()));
}

TEST(Bundle, AnEdgeNodeSharesItsOwnKeyWithTheHubsAndHasNoOthers) {
  const Bundle hubs{kRootKey, {42}};
  const KeyId own = edge_key(kVenue);
  const Bundle venue = *hubs.derive(own);
  EXPECT_EQ(commit(*venue.cipher(own, kVenue, Id{}, 1)), commit(*hubs.cipher(own, kVenue, Id{}, 1)));
  for (const KeyId key : {kRootKey, kRetiredKey, edge_key(kOther)}) {
    EXPECT_FALSE(venue.cipher(key, kVenue, Id{}, 1));
    EXPECT_NE(hubs.derive(key)->secret, venue.secret);
  }
}

TEST(Bundle, EachPairOfEdgeNodesHasAKeyThatNoThirdHas) {
  const Bundle root{kRootKey, {42}};
  const std::array keys{edge_key(kVenue), edge_key(kOther), KeyId{2}, KeyId{UINT32_MAX - 1}};
  std::set<Buffer> tags;
  for (const KeyId one : keys) {
    for (const KeyId other : keys) {
      if (one >= other) continue;
      const KeyId pair = key_between(one, other);
      const Buffer tag = commit(*root.cipher(pair, kVenue, kOther, 1));
      EXPECT_TRUE(tags.insert(tag).second);
      EXPECT_TRUE(tags.insert(commit(*Bundle{}.cipher(pair, kVenue, kOther, 1))).second);
      for (const KeyId holder : keys) {
        Bundle held = root.issue(holder);
        const bool is_an_end = holder == one || holder == other;
        EXPECT_EQ(held.cipher(pair, kVenue, kOther, 1).has_value(), is_an_end);
        if (!is_an_end) held.key = one;
        EXPECT_EQ(commit(*held.cipher(pair, kVenue, kOther, 1)) == tag, is_an_end);
      }
    }
  }
}

TEST(Bundle, AMediaSessionNamesItsMode) {
  // Two messages under one nonce differ as their plain texts do in GCM, which is a stream cipher. In OCB they
  // do not.
  const auto is_gcm = [](const Cipher& cipher) {
    const Buffer zeros = commit(cipher, 0, {}, Buffer(16, 0));
    const Buffer ones = commit(cipher, 0, {}, Buffer(16, 1));
    return std::equal(zeros.begin(), zeros.begin() + 16, ones.begin(),
                      [](int a, int b) { return (a ^ b) == 1; });
  };
  for (const std::uint64_t random : {6, 7}) {
    EXPECT_TRUE(is_gcm(*Bundle{}.cipher(kRootKey, kVenue, Id{}, media_session(random, Cipher::Mode::kGcm))));
    EXPECT_FALSE(is_gcm(*Bundle{}.cipher(kRootKey, kVenue, Id{}, media_session(random, Cipher::Mode::kOcb))));
    EXPECT_TRUE(is_gcm(*Bundle{}.cipher(kRootKey, kVenue, kOther, random)));
  }
}

TEST(Bundle, AKeyDependsOnTheSecretKeySenderRecipientAndSession) {
  std::set<Buffer> tags;
  for (unsigned bits = 0; bits < 32; ++bits) {
    const auto id = [&](int bit) { return (bits >> bit & 1) != 0 ? kVenue : kOther; };
    const Bundle hubs{kRootKey, {static_cast<std::uint8_t>(bits & 1)}};
    tags.insert(commit(*hubs.cipher(edge_key(id(1)), id(2), id(3), bits >> 4)));
  }
  EXPECT_EQ(tags.size(), 32);
}

}  // namespace
}  // namespace framelock
