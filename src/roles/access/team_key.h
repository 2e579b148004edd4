// A team's key, which its members give as their bearer token. The plant's file has only its public half.
#pragma once

#include "access/grant.h"
#include "show/roster.h"

namespace framelock {

std::string team_token_of(const SigningKey& key);
/// Empty if the token is of another kind.
std::optional<SigningKey> team_key_in(std::string_view token);
/// It stands where a token's hash would, and no hash is like it.
std::string hash_of_team(const PublicKey& key);

/// Those of the teams' keys, and of the tokens that teams have given.
Grants team_grants(const Show& show);

}  // namespace framelock
