#include "desk/tokens.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>

namespace framelock {
namespace {

namespace fs = std::filesystem;
using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

constexpr std::size_t kMaxOperatorNameBytes = 64;

void require(bool succeeded, const fs::path& path) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), path.string());
}

File open_file(const fs::path& path, const char* mode) {
  File file(std::fopen(path.c_str(), mode), std::fclose);
  require(file != nullptr, path);
  return file;
}

/// A desk reads the file at any moment, so it is replaced whole. It keeps the folder's owner, so that a
/// change made as root leaves it readable by the desk.
void replace_file(const fs::path& path, const std::string& text) {
  const fs::path draft = path.string() + ".new";
  const File file = open_file(draft, "we");
  const int descriptor = fileno(file.get());
  struct stat folder {};
  require(stat(path.parent_path().c_str(), &folder) == 0 && fchmod(descriptor, S_IRUSR | S_IWUSR) == 0 &&
              fchown(descriptor, folder.st_uid, static_cast<gid_t>(-1)) == 0 &&
              std::fputs(text.c_str(), file.get()) >= 0 && std::fflush(file.get()) == 0 &&
              fsync(descriptor) == 0,
          draft);
  fs::rename(draft, path);
}

/// The lock keeps a withdrawal from being undone by an edit that began before it.
template <class Edit>
void edit_grants(const fs::path& secrets, const Edit& edit) {
  const File folder = open_file(secrets, "re");
  require(flock(fileno(folder.get()), LOCK_EX) == 0, secrets);
  Grants grants = read_grants(secrets);
  edit(grants);
  auto list = nlohmann::json::array();
  for (const auto& [hash, grant] : grants) {
    list.push_back({{"operator", grant.name}, {"productions", grant.productions}, {"sha256", hash}});
  }
  replace_file(token_file(secrets), list.dump(2) + "\n");
}

/// A slash parts the operator from the rest of a sender's name, so no operator's name has one.
void check_name(const std::string& name) {
  const auto is_bad = [](unsigned char letter) { return letter < ' ' || letter == 0x7f || letter == '/'; };
  if (name.empty() || name.size() > kMaxOperatorNameBytes || std::ranges::any_of(name, is_bad)) {
    throw std::runtime_error(fmt::format(
        "an operator's name has 1 to {} bytes, and no slash or control character", kMaxOperatorNameBytes));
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
    Grant grant{entry.at("operator"), entry.at("productions")};
    check_name(grant.name);
    grants.emplace(entry.at("sha256"), std::move(grant));
  }
  return grants;
}

Grants read_grants(const fs::path& secrets) {
  const fs::path path = token_file(secrets);
  if (!fs::exists(path)) return {};
  std::ifstream file(path);
  require(file.good(), path);
  try {
    return parse_grants(std::string(std::istreambuf_iterator<char>(file), {}));
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

std::vector<std::string> issue_tokens(const fs::path& secrets, const std::vector<Grant>& grants) {
  std::vector<std::string> tokens;
  edit_grants(secrets, [&](Grants& held) {
    for (const Grant& grant : grants) {
      check_name(grant.name);
      if (std::ranges::any_of(held, [&](const auto& entry) { return entry.second.name == grant.name; })) {
        throw std::runtime_error(fmt::format("{} has a token already: withdraw it first", grant.name));
      }
      held.emplace(hash_token(tokens.emplace_back(draw_token())), grant);
    }
  });
  return tokens;
}

std::string issue_local_token(const fs::path& secrets) {
  std::string token = issue_tokens(secrets, {{"engineer", {"*"}}}).front();
  replace_file(local_token_file(secrets), token + "\n");
  return token;
}

void withdraw_token(const fs::path& secrets, const std::string& name) {
  edit_grants(secrets, [&](Grants& held) {
    if (std::erase_if(held, [&](const auto& entry) { return entry.second.name == name; }) == 0) {
      throw std::runtime_error(fmt::format("{} has no token in {}", name, token_file(secrets).string()));
    }
  });
}

}  // namespace framelock
