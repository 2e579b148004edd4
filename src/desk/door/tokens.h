// Operators' tokens. The token file holds only their hashes.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace framelock {

/// What a token allows. Every token may watch the whole show.
struct Grant {
  std::string name;                      ///< The operator's.
  std::vector<std::string> productions;  ///< That they may cut: "*" for all, and none if they only watch.
  bool supervisor = false;               ///< May break others' locks, and order a start.

  bool may_cut(const std::string& production) const;
  bool operator==(const Grant&) const = default;
};

/// By the hash of the token.
using Grants = std::map<std::string, Grant>;

/// Names are refused if they have one, so that they cannot forge a line of a log or drive a terminal.
bool has_control_character(std::string_view text);

std::string hash_token(std::string_view token);
std::filesystem::path token_file(const std::filesystem::path& secrets);
/// Where the command line looks for its user's own token.
std::filesystem::path local_token_file(const std::filesystem::path& secrets);

// These throw an error that names the cause, and then change nothing.

Grants parse_grants(std::string_view text);
/// A missing file grants nothing.
Grants read_grants(const std::filesystem::path& secrets);
/// Returns a new token for each grant. An operator has one token at most.
std::vector<std::string> issue_tokens(const std::filesystem::path& secrets, const std::vector<Grant>& grants);
/// Issues a supervisor's token for every production to "engineer", and leaves it where the command line finds
/// it.
std::string issue_local_token(const std::filesystem::path& secrets);
void withdraw_token(const std::filesystem::path& secrets, const std::string& name);

}  // namespace framelock
