#include "show/bundle_file.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "show/private_file.h"
#include "show/setting.h"

namespace framelock {
namespace {

/// Version 2 has no lineage. Version 1 also calls its key a circle.
constexpr int kBundleVersion = 3;

Secret read_secret(const Setting& setting) {
  Secret secret;
  std::size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, setting.text().c_str(), '\0') != 1 ||
      size != secret.size())
    setting.fail("must be 64 hexadecimal digits");
  return secret;
}

}  // namespace

std::string mark_of(const Secret& secret) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(secret.data(), secret.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(std::span(hash).first<8>(), ""));
}

BundleFile read_bundle(const std::filesystem::path& file) {
  const Setting text = Setting::parse(read_private_file(file), file);
  const int version = text["version"].count(1, INT32_MAX);
  if (version > kBundleVersion) {
    text["version"].fail(
        fmt::format("is unknown to this framelock, which reads up to version {}", kBundleVersion));
  }
  BundleFile read{{static_cast<KeyId>(text[version == 1 ? "circle" : "key"].integer(0, UINT32_MAX))}};
  Bundle& bundle = read.bundle;
  bundle.secret = read_secret(text["secret"]);
  bundle.spare_is_next = static_cast<bool>(text["next"]);
  if (const Setting spare = text[bundle.spare_is_next ? "next" : "previous"])
    bundle.spare = read_secret(spare);
  for (const Setting& mark : text["lineage"].list()) read.lineage.push_back(mark.text());
  text.reject_unknown_keys();
  return read;
}

void write_bundle(const std::filesystem::path& file, std::string_view node, const BundleFile& contents) {
  const Bundle& bundle = contents.bundle;
  const std::string spare = bundle.spare
                                ? fmt::format("{} = \"{:02x}\"\n", bundle.spare_is_next ? "next" : "previous",
                                              fmt::join(*bundle.spare, ""))
                                : "";
  write_secret_file(file,
                    fmt::format("# The secret of {}. Copy it to that node's machine, and to no other.\n"
                                "version = {}\nkey = {}\nsecret = \"{:02x}\"\n{}lineage = [\"{}\"]\n",
                                node, kBundleVersion, static_cast<std::uint32_t>(bundle.key),
                                fmt::join(bundle.secret, ""), spare, fmt::join(contents.lineage, "\", \"")));
}

}  // namespace framelock
