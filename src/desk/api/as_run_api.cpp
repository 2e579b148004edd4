#include "desk/api/as_run_api.h"

#include <fmt/format.h>

#include <charconv>

#include "access/grant_in_show.h"
#include "desk/api/as_run_text.h"
#include "desk/api/token_scope.h"
#include "schedule/fallback.h"

namespace framelock {
namespace {

constexpr std::int64_t kUsualPageCuts = 10'000;
constexpr std::int64_t kMaxPageCuts = 200'000;
constexpr std::size_t kExportPartCuts = 20'000;
constexpr int kMaxUnderWay = 16;
constexpr const char* kCsv = "text/csv; charset=utf-8";

std::string cursor_of(const AsRunPlace& place) {
  return fmt::format("{}-{}", place.first.time_since_epoch().count(),
                     static_cast<std::uint32_t>(place.second));
}

std::optional<AsRunPlace> read_cursor(const Query& query) {
  if (!query.has("before")) return std::nullopt;
  const std::string text = *query.all("before").begin();
  std::int64_t time = 0;
  std::uint32_t output = 0;
  const char* end = text.c_str() + text.size();
  std::from_chars(std::min(std::from_chars(text.c_str(), end, time).ptr + 1, end), end, output);
  const AsRunPlace place{ShowTime(Duration(time)), Id{output}};
  if (cursor_of(place) != text || time < 0 || place.first > kEndOfTime)
    reject("before", "the `next` of an earlier page is needed");
  return place;
}

std::set<std::string> read_names(const Query& query, const std::string& key) {
  std::set<std::string> names = query.all(key);
  if (names.size() > kMaxSearchedNames)
    reject(key, fmt::format("at most {} may be given", kMaxSearchedNames));
  return names;
}

/// `kinds` are the parts of the show that may have the names.
std::vector<NameOfTheDay> read_things(const Query& query, const std::string& key, const auto&... kinds) {
  std::vector<NameOfTheDay> things;
  for (const std::string& name : read_names(query, key)) {
    NameOfTheDay& wanted = things.emplace_back(NameOfTheDay{id_of(name), name});
    const auto take_id = [&](const auto* thing) { wanted.id = thing != nullptr ? thing->id : wanted.id; };
    (take_id(lookup_named(kinds, name)), ...);
  }
  return things;
}

/// Something that has left the show may have had other names before this one. Its id finds those cuts too.
void take_id_from(std::span<const NameOfTheDay> logged, const std::string& name,
                  std::vector<NameOfTheDay>& wanted) {
  const auto found = std::ranges::find(logged, name, &NameOfTheDay::name);
  if (found != logged.end()) std::ranges::find(wanted, name, &NameOfTheDay::name)->id = found->id;
}

/// None stands for all, those that have left the show included.
std::set<std::string> read_productions(const Grant& grant, const Query& query) {
  std::set<std::string> names = read_names(query, "production");
  if (grant.sees_all()) return names;
  for (const std::string& name : names) {
    if (!grant.may_see(name)) refuse_sight(grant, "production", name);
  }
  if (names.empty()) names = grant.sights();
  if (names.empty()) refuse_sight(grant, "log of", "any production");
  return names;
}

AsRunSearch read_search(const Show& show, const Grant& grant, const Query& query) {
  return {.from = std::max(ShowTime(), query.time("since").value_or(ShowTime())),
          .until = std::min(kEndOfTime, query.time("until").value_or(kEndOfTime)),
          .productions = read_productions(grant, query),
          .outputs = read_things(query, "output", show.outputs),
          .sources = read_things(query, "camera", show.cameras, show.sounds, show.stills, show.shuffles),
          .operators = read_names(query, "operator"),
          .first_frame = query.integer("from", kForever, 0),
          .last_frame = query.integer("to", kForever, kForever)};
}

std::string incomplete_row(const std::string& cause) {
  return csv_cell("This export is incomplete: " + cause) + "\r\n";
}

/// The header is for a program, and the last row for whoever opens the file.
http::Response csv_response(const Show& show, const AsRunResult& log, bool is_first, bool is_last) {
  http::Response response{
      200, {{"content-type", kCsv}}, as_run_csv_rows(log.cuts).insert(0, is_first ? kAsRunCsvHeader : "")};
  if (log.missing.empty()) return response;
  response.headers["as-run-missing"] = std::to_string(log.missing.size());
  if (is_last) response.body += incomplete_row(explain_doubts(show, log));
  return response;
}

http::Response page_response(const Show& show, const AsRunResult& log, bool as_csv) {
  if (!log.failure.empty()) return http::error_response(503, log.failure);
  const std::string next = !log.more          ? ""
                           : log.cuts.empty() ? cursor_of({kEndOfTime, Id{}})
                                              : cursor_of(log.cuts.front().place());
  if (!as_csv) return {200, {{"content-type", "application/json"}}, as_run_json(log.cuts, next, log.missing)};
  http::Response response = csv_response(show, log, true, true);
  if (log.more) response.headers["as-run-next"] = next;
  return response;
}

}  // namespace

void AsRunApi::get(const http::Request& request, const std::string& token_hash, const Grant& grant,
                   const http::Reply& reply) {
  const Show& show = *context_.desk_handle.show();
  const Query query(request.target, {"production", "output", "camera", "operator", "from", "to", "since",
                                     "until", "limit", "before", "partial"});
  const auto reading = std::make_shared<Reading>();
  reading->as_csv = request.path().ends_with(".csv");
  reading->token_hash = token_hash;
  reading->slot = slots_;
  reading->request.partial = query.integer("partial", 1, 0) == 1;
  reading->request.least_eras = least_eras(show, grant);
  AsRunQuery& wanted = reading->request.query;
  wanted = {read_search(show, grant, query), true, read_cursor(query),
            static_cast<std::size_t>(query.integer("limit", kMaxPageCuts, kUsualPageCuts))};
  if (reading->as_csv && !query.has("limit") && !query.has("before"))
    wanted = {wanted.search, false, {}, kExportPartCuts};
  AsRunSearch named = wanted.search;
  named.productions = query.all("production");
  reading->doubts = doubts_in(named, grant);
  if (slots_.use_count() > kMaxUnderWay + 1)
    throw ApiError(429, "too_many_requests", fmt::format("as-run: {} are under way already", kMaxUnderWay));
  confirm_names(reading, reply);
}

/// What a token does not see is doubted too, so that the answer does not tell whether it exists.
std::vector<AsRunApi::Doubt> AsRunApi::doubts_in(const AsRunSearch& search, const Grant& grant) const {
  const Show& show = *context_.desk_handle.show();
  const TokenScope scope(show, grant);
  const std::set<std::string> sights = grant.sees_all() ? std::set<std::string>() : grant.sights();
  const auto has = [&](const auto& things, const std::string& name) {
    return lookup_named(things, name) != nullptr && !scope.hides_name(name);
  };
  std::vector<Doubt> doubts;
  for (const std::string& name : search.productions) {
    if (!has(show.productions, name)) doubts.push_back({"production", name, {.productions = {name}}});
  }
  for (const NameOfTheDay& output : search.outputs) {
    if (!has(show.outputs, output.name))
      doubts.push_back({"output", output.name, {.productions = sights, .outputs = {output}}});
  }
  for (const NameOfTheDay& source : search.sources) {
    if (!has(show.cameras, source.name) && !has(show.sounds, source.name) && !has(show.stills, source.name) &&
        !has(show.shuffles, source.name))
      doubts.push_back({"camera", source.name, {.productions = sights, .sources = {source}}});
  }
  for (const std::string& name : search.operators) {
    const auto is_theirs = [&](const auto& token) {
      const auto may_cut = [&](const std::string& production) { return token.second.may_cut(production); };
      return token.second.name == name &&
             (grant.sees_all() || name == grant.name || std::ranges::any_of(sights, may_cut));
    };
    if (name != kFallbackOperator && std::ranges::none_of(context_.authorizer.grants(), is_theirs))
      doubts.push_back({"operator", name, {.productions = sights, .operators = {name}}});
  }
  return doubts;
}

/// A name that is misspelt must not pass for one that has no cuts.
void AsRunApi::confirm_names(const ReadingPtr& reading, const http::Reply& reply) {
  if (reading->doubts.empty())
    return reading->request.query.newest_first ? give_page(reading, reply) : give_part(reading, reply);
  const AsRunQuery any_cut{reading->doubts.back().search, true, {}, 1};
  const AsRunRequest request{.query = any_cut, .partial = true, .least_eras = reading->request.least_eras};
  context_.desk_handle.fetch_as_run(request, [=, this](const AsRunResult& log) {
    const Doubt doubt = std::move(reading->doubts.back());
    reading->doubts.pop_back();
    const std::string& key = doubt.key;
    if (!log.cuts.empty()) {
      AsRunSearch& search = reading->request.query.search;
      if (key == "output") take_id_from({&log.cuts.front().output, 1}, doubt.name, search.outputs);
      if (key == "camera") take_id_from(log.cuts.front().sources, doubt.name, search.sources);
      return confirm_names(reading, reply);
    }
    const std::string name = doubt.name.substr(0, 200);
    if (!log.missing.empty() || log.silent.size() >= std::tuple_size_v<decltype(Production::routers)>)
      return reply(http::error_response(503, name + ": the routers that may have its log do not answer"));
    context_.count_refusal("bad_request");
    reply(http::error_response(
        400, fmt::format(R"({0}: the show has no {0} "{1}", and nor has the log)", key, name)));
  });
}

void AsRunApi::give_page(const ReadingPtr& reading, const http::Reply& reply) {
  context_.desk_handle.fetch_as_run(reading->request, [=, this](AsRunResult log) {
    render_(
        [show = context_.desk_handle.show(), log = std::move(log), reading] {
          http::Response response = page_response(*show, log, reading->as_csv);
          response.held = reading;
          return response;
        },
        reply);
  });
}

/// The export has no limit, so it is made a part at a time, as fast as the client takes it.
void AsRunApi::give_part(const ReadingPtr& reading, const http::Reply& reply) {
  context_.desk_handle.fetch_as_run(reading->request, [=, this](AsRunResult log) {
    if (context_.authorizer.grant(reading->token_hash) == nullptr)
      log.failure = "the token has been withdrawn";
    const bool is_first = !std::exchange(reading->has_begun, true);
    const ShowPtr show = context_.desk_handle.show();
    // Only the first part has headers to say so.
    if (!is_first && reading->missing.empty() && !log.missing.empty())
      log.failure = explain_doubts(*show, log);
    reading->missing.insert(log.missing.begin(), log.missing.end());
    log.missing.assign(reading->missing.begin(), reading->missing.end());
    if (!log.failure.empty()) {
      return reply(is_first ? http::error_response(503, log.failure)
                            : http::Response{503, {}, incomplete_row(log.failure)});
    }
    std::function<void(std::function<void(http::Response)>)> rest;
    if (log.more) {
      reading->request.query.after = log.cuts.back().place();
      reading->request.silent = log.silent;
      rest = [this, reading](const std::function<void(http::Response)>& take) {
        give_part(reading, [take](http::Outcome part) { take(std::get<http::Response>(std::move(part))); });
      };
    }
    render_(
        [show, log = std::move(log), is_first, rest = std::move(rest)] {
          http::Response response = csv_response(*show, log, is_first, !log.more);
          response.rest = rest;
          return response;
        },
        reply);
  });
}

}  // namespace framelock
