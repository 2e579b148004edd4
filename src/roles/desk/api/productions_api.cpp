#include "desk/api/productions_api.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "access/team_key.h"
#include "desk/version_history.h"
#include "show/changes/amendment.h"

namespace framelock {
namespace {

using Said = TeamAnswer::Result;

constexpr std::string_view kPath = "/v1/productions";
constexpr std::size_t kMaxNameBytes = 200;
/// Every node reads each version, so one team's runaway script must not make them all day.
constexpr int kChangeBurst = 300;
constexpr Duration kTimeToEarnAChange = 5s;

std::string read_step(const std::string& step) try {
  const std::string name = percent_decoded(boost::replace_all_copy(step, "+", "%2B"), "path");
  if (name.empty() || name.size() > kMaxNameBytes || has_control_character(name))
    reject("path", "a name in it is empty or too long, or has a control character");
  static_cast<void>(Json(name).dump());  // It throws unless the name is UTF-8.
  return composed(name);
} catch (const Json::exception&) {
  reject("path", "it is not UTF-8");
}

std::optional<std::uint64_t> read_revision(const http::Request& request) {
  if (!request.headers.contains("if-match")) return std::nullopt;
  const std::string tag = request.header("if-match");
  std::uint64_t revision = 0;
  if (tag.starts_with('"')) std::from_chars(tag.data() + 1, tag.data() + tag.size(), revision);
  if (tag != fmt::format("\"{}\"", revision))
    reject("If-Match", R"(the production's ETag is needed, with its quotes, such as "12")");
  return revision;
}

Json read_body(const http::Request& request, std::initializer_list<std::string_view> keys) {
  Json body = parse_object(request.body);
  for (const auto& [key, value] : body.items()) {
    if (std::ranges::count(keys, key) == 0)
      reject(key.substr(0, kMaxNameBytes),
             fmt::format("unknown key; the keys are {}", fmt::join(keys, ", ")));
  }
  return body;
}

bool read_flag(const Json& body, const std::string& key) {
  if (body.contains(key) && !body[key].is_boolean()) reject(key, "true or false is needed");
  return body.value(key, false);
}

void read_change(const http::Request& request, TeamRequest& wanted) {
  const Json body = read_body(request, {"state", "settings", "force"});
  wanted.may_create = request.method == "PUT";
  wanted.force = read_flag(body, "force");
  if (body.contains("state")) {
    if (body["state"].is_string()) wanted.state = state_named(body["state"].get<std::string>());
    if (!wanted.state) reject("state", R"("booked", "rigging", "live" or "ended" is needed)");
  }
  if (!body.contains("settings") && !wanted.may_create) {
    if (!wanted.state) reject("body", "`state` or `settings` is needed");
    return;
  }
  if (!body.contains("settings") || !body["settings"].is_object())
    reject("settings", "an object with the keys of a [[production]] is needed");
  wanted.settings = body["settings"].dump();
  if (wanted.settings->size() > kMaxSettingsBytes)
    throw ApiError(413, "bad_request",
                   fmt::format("settings: they may take {} KiB", kMaxSettingsBytes >> 10));
}

/// Returns the new token.
std::string read_new_token(const http::Request& request, TeamRequest& wanted) {
  const Json body = read_body(request, {"operator", "watch", "supervisor"});
  if (!body.contains("operator") || !body["operator"].is_string()) reject("operator", "a name is needed");
  std::string token = draw_token();
  wanted.tokens[composed(body["operator"].get<std::string>())] =
      CrewToken{hash_token(token), !read_flag(body, "watch"), read_flag(body, "supervisor")};
  return token;
}

Json report_production(const std::string& name, const ListedProduction& listed, bool in_full) {
  Json report{{"name", name}, {"state", state_name(listed.state)}, {"team", nullptr}, {"revision", nullptr}};
  if (listed.team.empty()) return report;
  report.update({{"team", listed.team}, {"revision", listed.revision}});
  if (!in_full || listed.state == ProductionState::kEnded) return report;
  report["settings"] = Json::parse(listed.settings, nullptr, false);
  Json& tokens = report["tokens"] = Json::array();
  for (const auto& [crew, token] : listed.tokens)
    tokens.push_back({{"operator", crew}, {"watch", !token.may_cut}, {"supervisor", token.supervisor}});
  return report;
}

http::Response tagged(const ListedProduction& listed, const Json& report) {
  http::Response response = http::json_response(200, report);
  if (!listed.team.empty()) response.headers["etag"] = fmt::format("\"{}\"", listed.revision);
  return response;
}

http::Response list_productions(const Show& show, const Grant& grant) {
  Json list = Json::array();
  for (const auto& [name, listed] : roster_of(show).productions) {
    if (grant.may_see(name)) list.push_back(report_production(name, listed, false));
  }
  return http::json_response(200, {{"productions", list}});
}

unsigned status_of(Said result) {
  constexpr auto kStatuses = std::to_array<unsigned>({200, 400, 403, 404, 409, 412, 428, 503, 504});
  return kStatuses.at(static_cast<std::size_t>(result));
}

}  // namespace

void ProductionsApi::serve(const http::Request& request, const http::Reply& reply) {
  std::vector<std::string> steps;
  boost::split(steps, request.path().substr(kPath.size()), [](char letter) { return letter == '/'; });
  steps.erase(steps.begin());
  std::ranges::transform(steps, steps.begin(), read_step);
  if (request.method == "GET") return read_when_sure(request, steps.empty() ? "" : steps[0], reply);
  const Query no_parameters(request.target, {});

  const std::optional<SigningKey> key = team_key_in(Authorizer::token(request));
  if (!key) throw ApiError(403, "forbidden", "token: only a team's key changes a production");
  TeamRequest wanted{.key = *key, .production = steps[0], .revision = read_revision(request)};
  std::string token;
  if (steps.size() == 3) {
    wanted.tokens[steps[2]] = std::nullopt;
  } else if (steps.size() == 2) {
    token = read_new_token(request, wanted);
  } else if (request.method == "DELETE") {
    wanted.state = ProductionState::kEnded;
  } else {
    read_change(request, wanted);
  }
  charge(key->public_key());
  change(std::move(wanted), token, reply);
}

void ProductionsApi::charge(const PublicKey& team) {
  const MonoTime now = context_.desk_handle.now();
  const MonoTime after = std::max(paid_until_[team], now) + kTimeToEarnAChange;
  if (after > now + kChangeBurst * kTimeToEarnAChange) {
    throw ApiError(429, "too_many_requests",
                   fmt::format("rate: a team may ask for {} changes at once, and then one every {} s",
                               kChangeBurst, kTimeToEarnAChange / 1s));
  }
  paid_until_[team] = after;
}

void ProductionsApi::read_when_sure(const http::Request& request, const std::string& name,
                                    const http::Reply& reply) {
  const Query query = name.empty() ? Query(request.target, {}) : Query(request.target, {"revision"});
  std::optional<std::uint64_t> revision;
  if (query.has("revision")) revision = static_cast<std::uint64_t>(query.integer("revision", kForever, 0));
  context_.desk_handle.catch_up([this, request, name, revision, reply](bool has_caught_up) {
    if (!has_caught_up) {
      return reply(http::error_response(
          503, "this desk does not reach a running catalogue, so what it has may be out of date"));
    }
    try {
      reply(read(request, name, revision));
    } catch (const ApiError& error) {
      context_.count_refusal(error.cause);
      reply(http::error_response(error.status, error.what()));
    }
  });
}

http::Response ProductionsApi::read(const http::Request& request, const std::string& name,
                                    std::optional<std::uint64_t> wanted) const {
  // What the token sees may have changed as the desk caught up.
  const Grant& grant =
      context_.authorizer.admit(context_.desk_handle.now(), Authorizer::token_hash(request), 0);
  if (name.empty()) return list_productions(*context_.desk_handle.show(), grant);
  const ListedProduction* listed = lookup(roster_of(*context_.desk_handle.show()).productions, name);
  if (listed == nullptr || !grant.may_see(name))
    throw ApiError(404, "bad_request", name + ": this token sees no such production");
  const bool in_full = grant.sees_all() || team_key_in(Authorizer::token(request));
  const std::uint64_t revision = wanted.value_or(listed->revision);
  if (revision == listed->revision) return tagged(*listed, report_production(name, *listed, in_full));
  const auto earlier = in_full ? earlier_revision(records_, name, revision) : std::nullopt;
  if (!earlier || earlier->team != listed->team)
    throw ApiError(404, "bad_request", name + ": this desk has no such revision of it for this token");
  return tagged(*earlier, report_production(name, *earlier, true));
}

void ProductionsApi::change(TeamRequest wanted, const std::string& token, const http::Reply& reply) {
  auto done = [this, name = wanted.production, token, reply](const TeamAnswer& answer) {
    if (answer.result != Said::kDone) {
      context_.count_refusal(answer.result == Said::kForbidden ? "forbidden" : "bad_request");
      return reply(http::error_response(status_of(answer.result), answer.cause));
    }
    Json report = report_production(name, answer.production, true);
    if (!token.empty()) report["token"] = token;
    reply(tagged(answer.production, report));
  };
  context_.desk_handle.change_production(std::move(wanted), std::move(done));
}

}  // namespace framelock
