// What tokens allow. A token itself is never stored or sent between nodes, only its hash.
#pragma once

#include <algorithm>
#include <ctime>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace framelock {

/// In a list of productions' names it stands for all, those that a reload adds included.
inline constexpr const char* kEveryProduction = "*";

struct Grant {
  std::string name;                      ///< The operator's.
  std::vector<std::string> productions;  ///< That they may cut, and so see.
  bool supervisor = false;               ///< May break others' locks, and order a start.
  std::vector<std::string> watches;      ///< Further productions, which they may only see.
  std::optional<std::int64_t> expires;   ///< In seconds of Unix time, by each desk's own clock.
  /// As Show::endings when it was issued, for those of its productions' names that had any. It is for the
  /// next production of each name, and for none after that.
  std::map<std::string, std::uint32_t> endings;
  bool may_be_undated = false;  ///< Its commands need no date, even from another machine.
  std::uint64_t series = 0;     ///< Show::token_series when it was issued, if it names a production.

  bool has_expired(std::time_t now) const { return expires && now >= *expires; }
  bool may_cut(const std::string& production) const { return covers(productions, production); }
  bool may_see(const std::string& production) const {
    return may_cut(production) || covers(watches, production);
  }
  bool sees_all() const { return may_see(kEveryProduction); }
  /// The productions that it sees. Tokens with the same are told the same.
  std::set<std::string> sights() const {
    if (sees_all()) return {kEveryProduction};
    std::set<std::string> all(productions.begin(), productions.end());
    all.insert(watches.begin(), watches.end());
    return all;
  }
  /// An earlier release saves a token without the members that it does not know. And a token that has no end
  /// may be given one.
  void fill_gaps_from(const Grant& other) {
    if (!expires) expires = other.expires;
    if (endings.empty()) endings = other.endings;
    if (series == 0) series = other.series;
    may_be_undated |= other.may_be_undated;
  }
  bool operator==(const Grant&) const = default;

 private:
  static bool covers(const std::vector<std::string>& list, const std::string& production) {
    return std::ranges::any_of(list,
                               [&](const auto& own) { return own == kEveryProduction || own == production; });
  }
};

/// By the hash of the token.
using Grants = std::map<std::string, Grant>;

/// The tokens of a show, as a two-phase set (Shapiro and others, 2011). A withdrawal is kept for ever and
/// beats the grant, so copies can be merged in any order, however old, and none brings a token back.
struct TokenTable {
  Grants grants;
  std::set<std::string> withdrawn;

  void withdraw(const std::string& hash) {
    withdrawn.insert(hash);
    grants.erase(hash);
  }
  void merge(const TokenTable& other) {
    for (const std::string& hash : other.withdrawn) withdraw(hash);
    for (const auto& [hash, grant] : other.grants) {
      if (withdrawn.contains(hash)) continue;
      Grant& known = grants.emplace(hash, grant).first->second;
      if (known == grant) continue;
      Grant heard = grant;
      heard.fill_gaps_from(known);
      known.fill_gaps_from(heard);
      // Otherwise only an edit by hand gives one token two grants, and nothing says which was meant.
      if (known != heard) withdraw(hash);
    }
  }
  bool operator==(const TokenTable&) const = default;
};

/// What one machine knows.
struct KnownTokens {
  TokenTable shared;
  /// Release 1.0.0 withdrew a token by deleting it from one desk's file. So its tokens count only where the
  /// file lists them: if they spread, a desk that had missed a withdrawal would undo it at all the others.
  Grants local;

  void merge(const TokenTable& table) {
    shared.merge(table);
    // No token was made both ways, so an entry that is in both has been edited to look like an old one.
    for (const auto& [hash, grant] : local) {
      if (shared.grants.contains(hash)) shared.merge({{{hash, grant}}});
    }
  }
  Grants in_force() const {
    Grants all = shared.grants;
    all.insert(local.begin(), local.end());
    std::erase_if(all, [&](const auto& entry) { return shared.withdrawn.contains(entry.first); });
    return all;
  }
};

}  // namespace framelock
