// Tokens on disk. The command line edits the token file, in the secrets folder. Each desk and router only
// reads that, and keeps a copy of all that it has learnt in its own store.
#pragma once

#include <filesystem>

#include "access/grant.h"
#include "show/show.h"

namespace framelock {

/// A panel has no token. Its operator is this and its address.
inline constexpr std::string_view kPanelOperator = "panel ";

/// Of the token that `framelock init` leaves in clear.
inline constexpr std::chrono::days kLocalTokenLife{30};
inline constexpr const char* kLocalOperator = "engineer";

/// Names are refused if they have one, so that they cannot forge a line of a log or drive a terminal.
bool has_control_character(std::string_view text);

std::string hash_token(std::string_view token);
std::filesystem::path token_file(const std::filesystem::path& secrets);
/// Where the command line looks for its user's own token.
std::filesystem::path local_token_file(const std::filesystem::path& secrets);

/// What a node has saved. A damaged file is passed over: another has its withdrawals, and other nodes have
/// its tokens.
TokenTable read_token_copy(const Show& show, const NodeConfig& node);
/// What the nodes that run from this machine's secrets folder have saved.
TokenTable read_token_copies(const Show& show);

// These throw an error that names the cause, and then change nothing.

/// `mark` is one of the node's `root_marks`. The withdrawals go to a second file too.
void write_token_copy(const NodeConfig& node, const std::string& mark, const TokenTable& table);
/// The files that it writes.
std::vector<std::filesystem::path> token_copy_files(const NodeConfig& node, const std::string& mark,
                                                    const TokenTable& table);
/// How a node tells the command line that these withdrawals have reached the routers of every production.
void note_withdrawn_everywhere(const NodeConfig& node, const std::set<std::string>& hashes);
bool is_withdrawn_everywhere(const Show& show, const std::set<std::string>& hashes);
KnownTokens parse_tokens(std::string_view text);
/// A missing file has none.
KnownTokens read_token_file(const std::filesystem::path& secrets);
/// The file and the copies together.
KnownTokens read_tokens(const Show& show);
/// Returns a new token for each grant. An operator has one token at most, so one that is in force is an
/// error, unless the new one `replaces` it.
std::vector<std::string> issue_tokens(const Show& show, const std::vector<Grant>& grants,
                                      bool replaces = false);
/// Issues a supervisor's token for every production to "engineer", and leaves it where the command line finds
/// it.
std::string issue_local_token(const Show& show);
/// Releases before 4.0.0 gave that token no end. Returns whether this has given it one.
bool limit_local_token(const Show& show);
/// Returns the hashes that it withdrew: more than one if two desks each gave the operator a token at once.
std::set<std::string> withdraw_token(const Show& show, const std::string& name);

}  // namespace framelock
