#include "desk/door/tokens.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "io/descriptor.h"
#include "show/input_error.h"
#include "show/private_file.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxOperatorNameBytes = 64;

/// The lock keeps a withdrawal from being undone by an edit that began before it.
template <class Edit>
void edit_grants(const fs::path& secrets, const Edit& edit) {
  const Descriptor folder(checked(open(secrets.c_str(), O_RDONLY | O_CLOEXEC), secrets));
  checked(flock(folder.get(), LOCK_EX), secrets);
  Grants grants = read_grants(secrets);
  edit(grants);
  auto list = nlohmann::json::array();
  for (const auto& [hash, grant] : grants) {
    list.push_back({{"operator", grant.name},
                    {"productions", grant.productions},
                    {"supervisor", grant.supervisor},
                    {"sha256", hash}});
  }
  const fs::path file = token_file(secrets);
  struct stat before {};
  checked(stat((fs::exists(file) ? file : secrets).c_str(), &before), file);
  write_private_file(file, list.dump(2) + "\n");
  // A withdrawal made with sudo would otherwise leave a file that the desk cannot read.
  checked(lchown(file.c_str(), before.st_uid, static_cast<gid_t>(-1)), file);
}

/// A slash parts the operator from the rest of a sender's name, so no operator's name has one.
void check_name(const std::string& name) {
  if (name.empty() || name.size() > kMaxOperatorNameBytes || name.find('/') != std::string::npos ||
      has_control_character(name)) {
    throw InputError(fmt::format("an operator's name has 1 to {} bytes, and no slash or control character",
                                 kMaxOperatorNameBytes));
  }
}

std::string draw_token() {
  std::array<unsigned char, 24> bytes{};
  if (RAND_bytes(bytes.data(), bytes.size()) != 1) throw std::runtime_error("no random bytes for a token");
  return fmt::format("fl_{:02x}", fmt::join(bytes, ""));
}

}  // namespace

bool Grant::may_cut(const std::string& production) const {
  return std::ranges::any_of(productions, [&](const auto& own) { return own == "*" || own == production; });
}

bool has_control_character(std::string_view text) {
  unsigned char before = 0;
  return std::ranges::any_of(text, [&](unsigned char byte) {
    const bool is_c1 = std::exchange(before, byte) == 0xc2 && byte < 0xa0;  // U+0080 to U+009F.
    return byte < ' ' || byte == 0x7f || is_c1;
  });
}

std::string hash_token(std::string_view token) {
  // A token has 192 random bits, so it needs no salt and no slow hash.
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

fs::path token_file(const fs::path& secrets) { return secrets / "tokens.json"; }
fs::path local_token_file(const fs::path& secrets) { return secrets / "engineer.token"; }

Grants parse_grants(std::string_view text) {
  Grants grants;
  for (const auto& entry : nlohmann::json::parse(text).get<nlohmann::json::array_t>()) {
    Grant grant{entry.at("operator"), entry.at("productions"), entry.at("supervisor")};
    check_name(grant.name);
    grants.emplace(entry.at("sha256"), std::move(grant));
  }
  return grants;
}

Grants read_grants(const fs::path& secrets) {
  const fs::path path = token_file(secrets);
  if (!fs::exists(path)) return {};
  const std::string text = read_private_file(path);
  try {
    return parse_grants(text);
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

std::vector<std::string> issue_tokens(const fs::path& secrets, const std::vector<Grant>& grants) {
  std::vector<std::string> tokens;
  edit_grants(secrets, [&](Grants& held) {
    for (const Grant& grant : grants) {
      check_name(grant.name);
      if (std::ranges::any_of(held, [&](const auto& entry) { return entry.second.name == grant.name; })) {
        throw InputError(fmt::format("{} has a token already: withdraw it first", grant.name));
      }
      held.emplace(hash_token(tokens.emplace_back(draw_token())), grant);
    }
  });
  return tokens;
}

std::string issue_local_token(const fs::path& secrets) {
  std::string token = issue_tokens(secrets, {{"engineer", {"*"}, true}}).front();
  write_private_file(local_token_file(secrets), token + "\n");
  return token;
}

void withdraw_token(const fs::path& secrets, const std::string& name) {
  edit_grants(secrets, [&](Grants& held) {
    if (std::erase_if(held, [&](const auto& entry) { return entry.second.name == name; }) == 0) {
      throw InputError(fmt::format("{} has no token in {}", name, token_file(secrets).string()));
    }
  });
}

}  // namespace framelock
