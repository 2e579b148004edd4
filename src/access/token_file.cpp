#include "access/token_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "io/descriptor.h"
#include "schedule/adoption.h"
#include "schedule/fallback.h"
#include "show/bundle_file.h"
#include "show/input_error.h"
#include "show/private_file.h"
#include "show/read_failure.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxOperatorNameBytes = 64;
/// Half of the longest message between nodes, which leaves room for what other desks add meanwhile.
constexpr std::size_t kMaxTableBytes = 2 << 20;
constexpr std::string_view kCopyPrefix = "tokens-";

nlohmann::json entries_of(const KnownTokens& tokens) {
  auto list = nlohmann::json::array();
  for (const auto& [hash, grant] : tokens.in_force()) {
    list.push_back({{"operator", grant.name},
                    {"productions", grant.productions},
                    {"supervisor", grant.supervisor},
                    {"sha256", hash}});
    if (tokens.shared.grants.contains(hash)) list.back()["watches"] = grant.watches;
    if (grant.expires) list.back()["expires"] = *grant.expires;
    if (!grant.endings.empty()) list.back()["endings"] = grant.endings;
    if (grant.may_be_undated) list.back()["undated"] = true;
    if (grant.series != 0) list.back()["series"] = std::to_string(grant.series);
  }
  for (const std::string& hash : tokens.shared.withdrawn)
    list.push_back({{"sha256", hash}, {"withdrawn", true}});
  return list;
}

std::string text_of(const KnownTokens& tokens) { return entries_of(tokens).dump(2) + "\n"; }

/// It ends with an index of its own tokens. That tells one which has been deleted from one which an older
/// file never had. To earlier releases the index is the withdrawal of no token.
std::string text_to_edit(const KnownTokens& tokens) {
  auto index = nlohmann::json::array();
  for (const auto& [hash, grant] : tokens.shared.grants) index.push_back(hash);
  nlohmann::json list = entries_of(tokens);
  list.push_back({{"index", index}, {"sha256", ""}, {"withdrawn", true}});
  return list.dump(2) + "\n";
}

/// A node's copies hold only hashes, and are read whatever their modes: to pass one over would undo its
/// withdrawals.
KnownTokens read_any(const fs::path& file, bool must_be_private = false) {
  const std::string text = must_be_private ? read_private_file(file) : read_text_file(file);
  try {
    return parse_tokens(text);
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

/// Its name tells which secret the show had, since a store may outlive both.
fs::path copy_file(const NodeConfig& node, const std::string& mark) {
  return node.store / fmt::format("{}{}.json", kCopyPrefix, mark);
}

fs::path spread_file(const NodeConfig& node) { return node.store / "withdrawn-everywhere.json"; }

/// The routers and desks that run from this machine's secrets folder.
std::vector<const NodeConfig*> keepers_here(const Show& show) {
  std::vector<const NodeConfig*> keepers;
  for (const auto& [id, node] : show.nodes) {
    if (node.is_router_or_desk() && fs::exists(find_bundle(show, node))) keepers.push_back(&node);
  }
  return keepers;
}

/// The lock keeps a withdrawal from being undone by an edit that began before it.
template <class Edit>
void edit_tokens(const Show& show, const Edit& edit) {
  const Descriptor folder(checked(open(show.secrets.c_str(), O_RDONLY | O_CLOEXEC), show.secrets));
  checked(flock(folder.get(), LOCK_EX), show.secrets);
  sync_folder(show.secrets);  // What an edit that failed has left must not pass for saved.
  KnownTokens tokens = read_tokens(show);
  edit(tokens);
  write_secret_file(token_file(show.secrets), text_to_edit(tokens));
}

/// A slash parts the operator from the rest of a sender's name, so no operator's name has one.
void check_name(const std::string& name) {
  if (name.empty() || name.size() > kMaxOperatorNameBytes || name.find('/') != std::string::npos ||
      has_control_character(name)) {
    throw InputError(fmt::format("an operator's name has 1 to {} bytes, and no slash or control character",
                                 kMaxOperatorNameBytes));
  }
}

/// The as-run log has some operators without a token. Empty if the name is not one of theirs.
std::string_view reserved_for(const std::string& name) {
  const std::string plain = boost::to_lower_copy(boost::trim_copy(name));
  if (plain == kFallbackOperator) return "automatic cuts";
  if (plain == kShowFileOperator) return "the cuts that a forced file makes";
  const bool is_panel =
      plain.starts_with(kPanelOperator) && Address::parse_ip(plain.substr(kPanelOperator.size()));
  return is_panel ? "a panel" : "";
}

void check_not_reserved(const std::string& name) {
  if (const std::string_view owner = reserved_for(name); !owner.empty())
    throw InputError(fmt::format("\"{}\" is how the as-run log names {}: choose another name", name, owner));
}

/// Earlier releases gave tokens such names. Those still work, under one that the log can tell apart.
std::string unreserved(const std::string& name) {
  return reserved_for(name).empty() ? name : boost::trim_copy(name) + " (token)";
}

std::string draw_token() {
  std::array<unsigned char, 24> bytes{};
  if (RAND_bytes(bytes.data(), bytes.size()) != 1) throw std::runtime_error("no random bytes for a token");
  return fmt::format("fl_{:02x}", fmt::join(bytes, ""));
}

}  // namespace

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

KnownTokens parse_tokens(std::string_view text) {
  KnownTokens tokens;
  std::set<std::string> index;
  for (const auto& entry : nlohmann::json::parse(text).get<nlohmann::json::array_t>()) {
    if (entry.contains("index")) {
      index.merge(entry.at("index").get<std::set<std::string>>());
      continue;
    }
    const std::string hash = entry.at("sha256");
    if (entry.value("withdrawn", false)) {
      tokens.shared.withdraw(hash);
      continue;
    }
    Grant grant{unreserved(entry.at("operator")), entry.at("productions"), entry.at("supervisor")};
    check_name(grant.name);
    if (entry.contains("expires")) grant.expires = entry.at("expires").get<std::int64_t>();
    if (entry.contains("endings")) entry.at("endings").get_to(grant.endings);
    grant.may_be_undated = entry.value("undated", false);
    grant.series = std::stoull(entry.value("series", "0"));
    if (entry.contains("watches")) {
      entry.at("watches").get_to(grant.watches);
      tokens.shared.merge({{{hash, std::move(grant)}}});
    } else {
      // Release 1.0.0 wrote it, where one with no production was made to watch the whole show.
      if (grant.productions.empty()) grant.watches = {kEveryProduction};
      tokens.local.emplace(hash, std::move(grant));
    }
  }
  for (const std::string& hash : index) {
    if (!tokens.shared.grants.contains(hash)) tokens.shared.withdraw(hash);
  }
  return tokens;
}

KnownTokens read_token_file(const fs::path& secrets) {
  return fs::exists(token_file(secrets)) ? read_any(token_file(secrets), true) : KnownTokens{};
}

TokenTable read_token_copy(const Show& show, const NodeConfig& node) {
  const std::vector<std::string> marks = root_marks(show, node);
  TokenTable table;
  std::error_code no_store;
  for (const auto& entry : fs::directory_iterator(node.store, no_store)) {
    const fs::path& file = entry.path();
    if (!file.filename().string().starts_with(kCopyPrefix) || file.extension() != ".json") continue;
    try {
      TokenTable copy = read_patiently([&] { return read_any(file).shared; });
      // Another show's tokens open nothing here, but a withdrawal always holds.
      if (std::ranges::none_of(marks, [&](const std::string& mark) { return file == copy_file(node, mark); }))
        copy.grants.clear();
      table.merge(copy);
    } catch (const InputError& error) {
      spdlog::warn("{}", error.what());
    }
  }
  return table;
}

TokenTable read_token_copies(const Show& show) {
  TokenTable table;
  for (const NodeConfig* node : keepers_here(show)) table.merge(read_token_copy(show, *node));
  return table;
}

void write_token_copy(const NodeConfig& node, const std::string& mark, const TokenTable& table) {
  write_private_file(copy_file(node, mark), text_of({table}));
  if (!table.withdrawn.empty())
    write_private_file(copy_file(node, "withdrawn"), text_of({{.withdrawn = table.withdrawn}}));
}

std::vector<fs::path> token_copy_files(const NodeConfig& node, const std::string& mark,
                                       const TokenTable& table) {
  if (table.withdrawn.empty()) return {copy_file(node, mark)};
  return {copy_file(node, mark), copy_file(node, "withdrawn")};
}

bool is_withdrawn_everywhere(const Show& show, const std::set<std::string>& hashes) {
  return std::ranges::any_of(keepers_here(show), [&](const NodeConfig* node) {
    return fs::exists(spread_file(*node)) &&
           std::ranges::includes(read_any(spread_file(*node)).shared.withdrawn, hashes);
  });
}

void note_withdrawn_everywhere(const NodeConfig& node, const std::set<std::string>& hashes) {
  write_private_file(spread_file(node), text_of({{.withdrawn = hashes}}));
}

KnownTokens read_tokens(const Show& show) {
  KnownTokens tokens = read_token_file(show.secrets);
  tokens.merge(read_token_copies(show));
  return tokens;
}

std::vector<std::string> issue_tokens(const Show& show, const std::vector<Grant>& grants, bool replaces) {
  std::vector<std::string> issued;
  edit_tokens(show, [&](KnownTokens& tokens) {
    std::set<std::string> names;
    for (const auto& [hash, grant] : tokens.in_force()) {
      if ((replaces || grant.has_expired(std::time(nullptr))) &&
          std::ranges::count(grants, grant.name, &Grant::name) > 0) {
        tokens.shared.withdraw(hash);
      } else {
        names.insert(grant.name);
      }
    }
    for (const Grant& grant : grants) {
      check_name(grant.name);
      check_not_reserved(grant.name);
      if (!names.insert(grant.name).second)
        throw InputError(fmt::format("{} has a token already: withdraw it first", grant.name));
      tokens.shared.grants.emplace(hash_token(issued.emplace_back(draw_token())), grant);
    }
    if (encode(tokens.shared).size() > kMaxTableBytes) {
      throw InputError(fmt::format("a show's tokens, withdrawn ones included, may take at most {} MiB",
                                   kMaxTableBytes >> 20));
    }
  });
  return issued;
}

std::string issue_local_token(const Show& show) {
  Grant grant{kLocalOperator, {kEveryProduction}, true};
  grant.expires = std::time(nullptr) + kLocalTokenLife / 1s;
  std::string token = issue_tokens(show, {grant}).front();
  write_secret_file(local_token_file(show.secrets), token + "\n");
  return token;
}

bool limit_local_token(const Show& show) {
  if (!fs::exists(local_token_file(show.secrets))) return false;
  const std::string hash = hash_token(boost::trim_copy(read_text_file(local_token_file(show.secrets))));
  const Grants in_force = read_tokens(show).in_force();
  const Grant* const known = lookup(in_force, hash);
  if (known == nullptr || known->expires || known->name != kLocalOperator) return false;
  edit_tokens(show, [&](KnownTokens& tokens) {
    for (Grants* grants : {&tokens.shared.grants, &tokens.local}) {
      if (Grant* grant = lookup(*grants, hash)) grant->expires = std::time(nullptr) + kLocalTokenLife / 1s;
    }
  });
  return true;
}

std::set<std::string> withdraw_token(const Show& show, const std::string& name) {
  std::set<std::string> hashes;
  edit_tokens(show, [&](KnownTokens& tokens) {
    for (const auto& [hash, grant] : tokens.in_force()) {
      if (grant.name == unreserved(name)) hashes.insert(hash);
    }
    if (hashes.empty()) throw InputError(fmt::format("{} has no token that this machine knows of", name));
    tokens.shared.merge({.withdrawn = hashes});
  });
  return hashes;
}

}  // namespace framelock
