#include "desk/door/api.h"

#include <fmt/core.h>

#include "desk/door/files.h"
#include "desk/door/reports.h"

namespace framelock {
namespace {

constexpr std::int64_t kUsualAsRunCuts = 10'000;
constexpr std::size_t kMaxAsRunsUnderWay = 16;

/// The newest cuts of several productions, as their logs come in.
struct AsRunMerge {
  std::size_t logs_awaited = 0;
  std::size_t most = 0;
  std::vector<std::vector<AsRun>> logs;
  std::optional<Id> unanswered;

  void add(Id production, std::optional<std::vector<AsRun>> log) {
    --logs_awaited;
    if (!log) unanswered = production;
    if (log) logs.push_back(std::move(*log));
  }
  std::vector<AsRun> merged() {
    std::vector<AsRun> cuts;
    for (auto& log : logs) std::ranges::move(log, std::back_inserter(cuts));
    std::ranges::sort(cuts, {}, &AsRun::place);
    cuts.erase(cuts.begin(), cuts.end() - static_cast<std::ptrdiff_t>(std::min(most, cuts.size())));
    return cuts;
  }
};

http::Response as_run_response(const Show& show, AsRunMerge& merge, bool as_csv) {
  if (merge.unanswered) {
    return http::error_response(
        503, show.name_of(*merge.unanswered) + ": none of its routers answers, or one broke off");
  }
  if (!as_csv) return http::json_response(200, report_as_run(show, merge.merged()));
  return {200, {{"content-type", "text/csv; charset=utf-8"}}, as_run_csv(show, merge.merged())};
}

}  // namespace

Api::Api(Doorway& way, Streams& streams) : way_(way), streams_(streams) { clerk_.start(); }

void Api::handle(const http::Request& request, http::Reply reply) {
  try {
    way_.guard.check_site(request);
    route(request, reply);
  } catch (const ApiError& error) {
    count_refusal(error.cause);
    http::Response response = http::error_response(error.status, error.what());
    if (error.status == 401) response.headers["www-authenticate"] = "Bearer";
    if (error.status == 429) response.headers["retry-after"] = "1";
    reply(std::move(response));
  }
}

void Api::route(const http::Request& request, const http::Reply& reply) {
  static constexpr auto kRoutes = std::to_array<Route>({
      {"POST", "/v1/takes", 1, &Api::post_command},
      {"POST", "/v1/previews", 1, &Api::post_command},
      {"POST", "/v1/cancels", 1, &Api::post_command},
      {"POST", "/v1/locks", 1, &Api::post_command},
      {"POST", "/v1/starts", 10, &Api::post_start},
      {"GET", "/v1/show", 10, &Api::get_show},
      {"GET", "/v1/outputs", 10, &Api::get_outputs},
      {"GET", "/v1/status", 20, &Api::get_status},
      {"GET", "/v1/as-run", 50, &Api::get_as_run},
      {"GET", "/v1/as-run.csv", 50, &Api::get_as_run},
      {"GET", "/v1/commands", 10, &Api::open_socket},
      {"GET", "/v1/events", 10, &Api::open_socket},
  });
  const std::string path = request.path();
  if (auto file = built_in_file(path); file && request.method == "GET") return reply(std::move(*file));
  const auto* route = std::ranges::find(kRoutes, path, &Route::path);
  if (route == kRoutes.end())
    throw ApiError(404, "bad_request", path.substr(0, 200) + ": there is no such path");
  if (request.method != route->method) {
    http::Response response = http::error_response(405, fmt::format("{}: it takes {}", path, route->method));
    response.headers["allow"] = route->method;
    return reply(std::move(response));
  }
  const std::string hash = Guard::token_hash(request);
  (this->*route->serve)(
      {request, hash, way_.guard.admit(way_.intercom.now(), hash, route->cost + cost_of_size(request.body)),
       reply});
}

void Api::post_command(const Call& call) {
  const std::string path = call.request.path();
  const auto type_at = path.rfind('/') + 1;
  const std::string type = path.substr(type_at, path.size() - type_at - 1);  // "/v1/takes" makes a take.
  way_.command(call.grant, type, parse_object(call.request.body),
               [reply = call.reply](const Json& answer) { reply(http::json_response(200, answer)); });
}

void Api::post_start(const Call& call) {
  const Id production = read_start(*way_.intercom.show(), call.grant, parse_object(call.request.body));
  way_.intercom.order_start(production);
  call.reply(http::json_response(202, {{"production", way_.intercom.show()->name_of(production)}}));
}

void Api::get_show(const Call& call) {
  render([show = way_.intercom.show(),
          self = way_.self_id] { return http::json_response(200, report_show(*show, show->nodes.at(self))); },
         call.reply);
}

void Api::get_outputs(const Call& call) {
  const auto productions = Query(call.request.target, {"production"}).productions(*way_.intercom.show());
  way_.intercom.follow_all([this, productions, reply = call.reply] {
    render([snapshot = way_.intercom.snapshot(),
            productions] { return http::json_response(200, report_outputs(snapshot, productions)); },
           reply);
  });
}

void Api::get_status(const Call& call) {
  awaiting_status_.push_back(call.reply);
  if (awaiting_status_.size() > 1) return;
  way_.intercom.follow_all([this] {
    way_.intercom.gather_status([this](const std::shared_ptr<const Statuses>& statuses) {
      const auto make = [statuses, snapshot = way_.intercom.snapshot()] {
        Json report = report_outputs(snapshot, snapshot.show->production_order);
        report_nodes(*snapshot.show, *statuses, report);
        return http::json_response(200, report);
      };
      render(make, [this](const http::Outcome& outcome) {
        for (const http::Reply& reply : std::exchange(awaiting_status_, {})) reply(outcome);
      });
    });
  });
}

void Api::get_as_run(const Call& call) {
  const Query query(call.request.target, {"production", "from", "limit"});
  const std::vector<Id> productions = query.productions(*way_.intercom.show());
  const FrameNumber from = query.integer("from", kForever, 0);
  const auto most = static_cast<std::size_t>(query.integer("limit", kMaxAsRunCuts, kUsualAsRunCuts));
  if (as_runs_under_way_ >= kMaxAsRunsUnderWay) {
    throw ApiError(429, "too_many_requests",
                   fmt::format("as-run: {} are under way already", kMaxAsRunsUnderWay));
  }
  ++as_runs_under_way_;
  const auto merge = std::make_shared<AsRunMerge>(AsRunMerge{productions.size(), most});
  const auto finish = [this, merge, as_csv = call.request.path().ends_with(".csv"), reply = call.reply] {
    if (merge->logs_awaited > 0) return;
    render([merge, as_csv, show = way_.intercom.show()] { return as_run_response(*show, *merge, as_csv); },
           [this, reply](http::Outcome outcome) {
             --as_runs_under_way_;
             reply(std::move(outcome));
           });
  };
  finish();
  for (const Id production : productions) {
    way_.intercom.fetch_as_run(production, from, most, [=](std::optional<std::vector<AsRun>> log) {
      merge->add(production, std::move(log));
      finish();
    });
  }
}

void Api::open_socket(const Call& call) {
  if (call.request.header("sec-websocket-key").empty()) {
    throw ApiError(426, "bad_request", call.request.path() + ": it is a WebSocket");
  }
  const Query query(call.request.target, {"production"});
  Following following{.events = call.request.path() == "/v1/events"};
  if (query.has("production")) following.only = query.productions(*way_.intercom.show());
  call.reply(streams_.upgrade(call.request, call.token_hash, std::move(following)));
}

void Api::render(std::function<http::Response()> make, http::Reply reply) {
  clerk_.post([this, make = std::move(make), reply = std::move(reply)] {
    way_.thread.post([reply, response = make()]() mutable { reply(std::move(response)); });
  });
}

}  // namespace framelock
