#include "wire/pair_secrets.h"

#include <openssl/evp.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <stdexcept>
#include <vector>

namespace framelock {
namespace {

/// Of GF(2^128), modulo x^128 + x^7 + x^2 + x + 1.
using Element = __uint128_t;
using Polynomial = std::array<Element, kShareTerms>;

/// Its time depends only on the node's id, which is no secret.
Element times(Element element, std::uint32_t node) {
  Element product = 0;
  for (; node != 0; node >>= 1) {
    if ((node & 1) != 0) product ^= element;
    element = element << 1 ^ (element >> 127) * 0x87;
  }
  return product;
}

Element value_at(const Polynomial& polynomial, std::uint32_t node) {
  Element value = 0;
  for (const Element term : polynomial) value = times(value, node) ^ term;
  return value;
}

std::vector<Polynomial> symmetric_terms(Bytes seed) {
  std::vector<Polynomial> rows(kShareTerms);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> hash(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (EVP_DigestInit_ex(hash.get(), EVP_shake256(), nullptr) != 1 ||
      EVP_DigestUpdate(hash.get(), seed.data(), seed.size()) != 1 ||
      EVP_DigestFinalXOF(hash.get(), reinterpret_cast<unsigned char*>(rows.data()),
                         rows.size() * sizeof(Polynomial)) != 1)
    throw std::runtime_error("OpenSSL has no SHAKE256");
  for (std::size_t row = 0; row < kShareTerms; ++row) {
    for (std::size_t column = 0; column < row; ++column) rows[row][column] = rows[column][row];
  }
  return rows;
}

}  // namespace

PairShare pair_share(Bytes seed, std::uint32_t node) {
  Polynomial share{};
  std::ranges::transform(symmetric_terms(seed), share.begin(),
                         [&](const Polynomial& row) { return value_at(row, node); });
  return std::bit_cast<PairShare>(share);
}

PairSecret pair_secret(const PairShare& own, std::uint32_t other) {
  return std::bit_cast<PairSecret>(value_at(std::bit_cast<Polynomial>(own), other));
}

}  // namespace framelock
