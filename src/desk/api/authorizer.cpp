#include "desk/api/authorizer.h"

#include <fmt/core.h>
#include <strings.h>

#include "access/grant_in_show.h"

namespace framelock {
namespace {

/// "[::1]:8080" gives "::1".
std::string without_port(const std::string& host) {
  return host.starts_with('[') ? host.substr(1, host.find(']') - 1) : host.substr(0, host.find(':'));
}

Duration time_to_earn(double requests) { return from_seconds(requests / kRequestsPerSecond); }

}  // namespace

bool Authorizer::follow(const Admissions& admissions, const ShowPtr& show, std::time_t now) {
  const bool has_same_tokens = std::exchange(admissions_, admissions).grants == admissions.grants;
  const bool is_same = std::exchange(show_, show) == show && has_same_tokens;
  if (std::exchange(judged_at_, now) == now && is_same) return false;
  // They are judged afresh, so a clock that had leapt ahead and is put right brings its tokens back.
  const auto expired = std::ranges::count_if(
      *admissions.grants, [&](const auto& entry) { return entry.second.has_expired(now); });
  if (std::exchange(expired_, expired) == expired && is_same) return false;
  grants_.clear();
  for (const auto& [hash, issued] : *admissions.grants) {
    if (!issued.has_expired(now) && !has_lost_all(*show, issued))
      grants_.emplace_hint(grants_.end(), hash, grant_in(*show, issued));
  }
  std::erase_if(paid_until_, [&](const auto& entry) { return grant(entry.first) == nullptr; });
  return true;
}

std::string_view Authorizer::lapse_of(const std::string& hash) const {
  const Grant* const issued = lookup(*admissions_.grants, hash);
  if (issued == nullptr || (grant(hash) != nullptr && *grant(hash) == *issued)) return "";
  return issued->has_expired(judged_at_) ? "has expired" : "was for an earlier production of the same name";
}

void Authorizer::check_site(const http::Request& request) const {
  // A site that points its own name at 127.0.0.1 still sends that name. With TLS the certificate stops it.
  const std::string host = request.header("host");
  if (!tls_ && !names_loopback(without_port(host))) {
    throw ApiError(403, "other_site",
                   "Host: without TLS the desk answers only to localhost or a loopback address");
  }
  const std::string origin = request.header("origin");
  if (!origin.empty() && origin != (tls_ ? "https://" : "http://") + host) {
    throw ApiError(403, "other_site", "Origin: only the desk's own pages may call it from a browser");
  }
}

std::string Authorizer::token_hash(const http::Request& request) {
  constexpr std::string_view kScheme = "bearer ";
  const std::string authorization = request.header("authorization");
  if (strncasecmp(authorization.c_str(), kScheme.data(), kScheme.size()) == 0) {
    return hash_token(authorization.substr(kScheme.size()));
  }
  // This is the only header that a page can set on a WebSocket. A token in the address would end up in logs.
  constexpr std::string_view kProtocol = "bearer.";
  const std::string protocols = request.header("sec-websocket-protocol");
  const auto found = protocols.find(kProtocol);
  if (found == std::string::npos) {
    throw ApiError(401, "no_token", "Authorization: a bearer token is needed (see `framelock token add`)");
  }
  const std::string rest = protocols.substr(found + kProtocol.size());
  return hash_token(rest.substr(0, rest.find_first_of(", ")));
}

const Grant& Authorizer::admit(MonoTime now, const std::string& hash, double cost) {
  const Grant* granted = grant(hash);
  if (granted == nullptr) {
    const std::string_view lapse = lapse_of(hash);
    throw ApiError(401, "bad_token",
                   lapse.empty() ? "token: this desk does not know it, or it has been withdrawn"
                                 : fmt::format("token: it {}; `framelock token add` gives a new one", lapse));
  }
  MonoTime& paid_until = paid_until_[hash];
  const MonoTime after = std::max(paid_until, now) + time_to_earn(cost);
  if (after > now + time_to_earn(kRequestBurst)) {
    throw ApiError(429, "too_many_requests",
                   fmt::format("rate: {} is over the limit of {} requests at once and {} a second",
                               granted->name, kRequestBurst, kRequestsPerSecond));
  }
  paid_until = after;
  return *granted;
}

}  // namespace framelock
