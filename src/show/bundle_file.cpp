#include "show/bundle_file.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <charconv>

#include "show/input_error.h"
#include "show/private_file.h"
#include "show/setting.h"

namespace framelock {
namespace {

/// Version 4 has no shares. Version 3 also names no show or node. Version 2 also has no lineage. Version 1
/// also calls its key a circle.
constexpr int kBundleVersion = 5;

template <class Array>
Array read_digits(const Setting& setting) {
  Array bytes;
  std::size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(bytes.data(), bytes.size(), &size, setting.text().c_str(), '\0') != 1 ||
      size != bytes.size())
    setting.fail(fmt::format("must be {} hexadecimal digits", 2 * bytes.size()));
  return bytes;
}

}  // namespace

Secret draw_secret() {
  Secret secret;
  if (RAND_priv_bytes(secret.data(), static_cast<int>(secret.size())) != 1)
    throw std::runtime_error("the system gave no random bytes for a secret");
  return secret;
}

Secret read_secret(const Setting& setting) { return read_digits<Secret>(setting); }

ShowId read_show_id(const Setting& setting) {
  const std::string text = setting.text();
  std::uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (id == 0 || to_string(ShowId{id}) != text) setting.fail("must be 16 hexadecimal digits");
  return ShowId{id};
}

std::int64_t read_key_date(const Setting& file) {
  return file["key_date"] ? file["key_date"].integer(1, INT64_MAX / 2) : 0;
}

std::string key_date_line(std::int64_t date) { return date == 0 ? "" : fmt::format("key_date = {}\n", date); }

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
  if (version >= 4) {
    read.show = {read_show_id(text["show"]), read_secret(text["show_key"]), read_key_date(text)};
    read.node = static_cast<Id>(text["node"].integer(0, UINT32_MAX));
  }
  if (version >= 5 && bundle.key != kRootKey) {
    bundle.shares.push_back(read_digits<PairShare>(text["share"]));
    if (bundle.spare) bundle.shares.push_back(read_digits<PairShare>(text["spare_share"]));
  }
  read.is_from_before_shares = version < 5;
  const Setting upgraded_from = text["upgraded_from"];
  read.is_from_first_release = (upgraded_from ? upgraded_from.count(1, version) : version) == 1;
  text.reject_unknown_keys();
  return read;
}

void check_up_to_date(const std::filesystem::path& file, const BundleFile& contents, bool is_for_router) {
  if (is_for_router || !contents.is_from_before_shares) return;
  throw InputError(fmt::format(
      "{}: is out of date, since each node now has keys of its own; run `framelock secrets SHOW` in the "
      "engineers' folder, and copy the new file here",
      file.string()));
}

void write_bundle(const std::filesystem::path& file, std::string_view node, const BundleFile& contents) {
  const Bundle& bundle = contents.bundle;
  const std::string spare = bundle.spare
                                ? fmt::format("{} = \"{:02x}\"\n", bundle.spare_is_next ? "next" : "previous",
                                              fmt::join(*bundle.spare, ""))
                                : "";
  const std::string lineage =
      contents.lineage.empty() ? "" : fmt::format("\"{}\"", fmt::join(contents.lineage, "\", \""));
  std::string shares;
  for (const PairShare& share : bundle.shares)
    shares +=
        fmt::format("{} = \"{:02x}\"\n", shares.empty() ? "share" : "spare_share", fmt::join(share, ""));
  write_secret_file(
      file,
      fmt::format("# The secret of {}. Copy it to that node's machine, and to no other.\n"
                  "version = {}\nkey = {}\nsecret = \"{:02x}\"\n{}lineage = [{}]\n"
                  "show = \"{}\"\nshow_key = \"{:02x}\"\nnode = {}\n{}{}{}",
                  node, kBundleVersion, static_cast<std::uint32_t>(bundle.key), fmt::join(bundle.secret, ""),
                  spare, lineage, to_string(contents.show.id), fmt::join(contents.show.key, ""),
                  static_cast<std::uint32_t>(contents.node), key_date_line(contents.show.key_date),
                  contents.is_from_first_release ? "upgraded_from = 1\n" : "", shares));
}

}  // namespace framelock
