#include "desk/api/api.h"

#include <fmt/core.h>

#include "desk/api/files.h"
#include "desk/api/reports.h"
#include "io/fail_alone.h"

namespace framelock {
namespace {

http::Response json_text_response(std::string text) {
  return {200, {{"content-type", "application/json"}}, std::move(text)};
}

/// A step in braces stands for any.
bool matches(std::string_view pattern, std::string_view path) {
  const std::size_t open = pattern.find('{');
  if (open == std::string_view::npos) return pattern == path;
  return path.starts_with(pattern.substr(0, open)) &&
         matches(pattern.substr(pattern.find('}') + 1),
                 path.substr(std::min(path.find('/', open), path.size())));
}

}  // namespace

Api::Api(ApiContext& context, Streams& streams, Historian& historian, Node& desk)
    : context_(context),
      streams_(streams),
      as_run_(context, std::bind_front(&Api::render, this)),
      backups_(context, desk),
      engineer_(context, historian, std::bind_front(&Api::render, this)),
      versions_(context, desk, std::bind_front(&Api::render, this)),
      productions_(context, desk.records()) {
  clerk_.start();
}

void Api::open() {
  is_open_ = true;
  for (auto& [request, reply] : std::exchange(waiting_to_open_, {})) handle(request, std::move(reply));
}

void Api::handle(const http::Request& request, http::Reply reply) {
  try {
    context_.authorizer.check_site(request);
    route(request, reply);
  } catch (const ApiError& error) {
    count_refusal(error.cause);
    http::Response response = http::error_response(error.status, error.what());
    if (error.status == 401) response.headers["www-authenticate"] = "Bearer";
    if (error.status == 429) response.headers["retry-after"] = "1";
    reply(std::move(response));
  }
}

bool Api::knows(const http::Request& request) const try {
  return context_.authorizer.grant(Authorizer::token_hash(request)) != nullptr;
} catch (const ApiError&) {
  return false;
}

std::size_t Api::body_limit(const http::Request& request) const {
  const bool is_file = (request.path() == "/v1/versions" || request.path() == "/v1/backup") &&
                       knows(request) &&
                       VersionsApi::may_post(*context_.authorizer.grant(Authorizer::token_hash(request)));
  return is_file ? VersionsApi::kMaxBodyBytes : http::kMaxBodyBytes;
}

void Api::route(const http::Request& request, const http::Reply& reply) {
  static constexpr auto kRoutes = std::to_array<Route>({
      {"POST", "/v1/backup", 1, &Api::post_backup},
      {"POST", "/v1/takes", 1, &Api::post_command},
      {"POST", "/v1/previews", 1, &Api::post_command},
      {"POST", "/v1/cancels", 1, &Api::post_command},
      {"POST", "/v1/locks", 1, &Api::post_command},
      {"POST", "/v1/starts", 10, &Api::post_start},
      {"POST", "/v1/versions", 50, &Api::post_version},
      {"POST", "/v1/page-edits", 50, &Api::serve_pages},
      {"GET", "/v1/pages", 10, &Api::serve_pages},
      {"GET", "/v1/clock", 1, &Api::get_clock},
      {"GET", "/v1/show", 10, &Api::get_show},
      {"GET", "/v1/version", 50, &Api::get_version},
      {"GET", "/v1/outputs", 10, &Api::get_outputs},
      {"GET", "/v1/status", 20, &Api::get_status},
      {"GET", "/v1/incidents", 20, &Api::get_incidents},
      {"GET", "/v1/history", 5, &Api::get_history},
      {"GET", "/v1/as-run", 50, &Api::get_as_run},
      {"GET", "/v1/as-run.csv", 50, &Api::get_as_run},
      {"GET", "/v1/commands", 10, &Api::open_socket},
      {"GET", "/v1/events", 10, &Api::open_socket},
      {"GET", "/v1/productions", 10, &Api::serve_productions},
      {"GET", "/v1/productions/{name}", 10, &Api::serve_productions},
      {"PUT", "/v1/productions/{name}", 50, &Api::serve_productions},
      {"PATCH", "/v1/productions/{name}", 50, &Api::serve_productions},
      {"DELETE", "/v1/productions/{name}", 50, &Api::serve_productions},
      {"POST", "/v1/productions/{name}/tokens", 50, &Api::serve_productions},
      {"DELETE", "/v1/productions/{name}/tokens/{operator}", 50, &Api::serve_productions},
  });
  const std::string path = request.path();
  if (auto file = built_in_file(path); file && request.method == "GET") return reply(std::move(*file));
  const Route* route = nullptr;
  std::string methods;
  for (const Route& each : kRoutes) {
    if (!matches(each.path, path)) continue;
    if (each.method == request.method) route = &each;
    methods += fmt::format("{}{}", methods.empty() ? "" : ", ", each.method);
  }
  if (methods.empty()) throw ApiError(404, "bad_request", path.substr(0, 200) + ": there is no such path");
  if (route == nullptr) {
    http::Response response =
        http::error_response(405, fmt::format("{}: it takes {}", path.substr(0, 200), methods));
    response.headers["allow"] = methods;
    return reply(std::move(response));
  }
  const std::string hash = Authorizer::token_hash(request);
  if (request.method == "POST" && request.target.find('?') < request.target.size() - 1)
    reject("query", "a POST takes no parameters; put them in its body");
  if (!is_open_) {
    waiting_to_open_.emplace_back(request, reply);
    return;
  }
  (this->*route->serve)(
      {request, hash,
       context_.authorizer.admit(
           context_.desk_handle.now(), hash,
           route->cost + cost_of_size(std::string_view(request.body).substr(0, http::kMaxBodyBytes))),
       reply});
}

void Api::post_command(const Call& call) {
  const std::string path = call.request.path();
  const auto type_at = path.rfind('/') + 1;
  const std::string type = path.substr(type_at, path.size() - type_at - 1);  // "/v1/takes" makes a take.
  context_.command(call.token_hash, call.grant, type, parse_object(call.request.body),
                   {.arrived = call.request.arrived, .is_from_loopback = names_loopback(call.request.peer)},
                   [reply = call.reply](const Json& answer) { reply(http::json_response(200, answer)); });
}

void Api::post_start(const Call& call) {
  const auto [production, survivor] =
      read_start(*context_.desk_handle.show(), call.grant, parse_object(call.request.body));
  context_.desk_handle.order_start(production, survivor);
  call.reply(http::json_response(202, {{"production", context_.desk_handle.show()->name_of(production)}}));
}

void Api::serve_pages(const Call& call) {
  PageEdits edits;
  if (call.request.method == "POST")
    edits = read_pages(*context_.desk_handle.show(), call.grant, parse_object(call.request.body));
  context_.desk_handle.edit_pages(
      call.grant.name, std::move(edits),
      [this, grant = call.grant, reply = call.reply](DeskPages::Failure failure,
                                                     const DeskPages::Reading& reading) {
        const Show& show = *context_.desk_handle.show();
        switch (failure) {
          case DeskPages::Failure::kNone:
            return reply(http::json_response(
                200, report_pages(show, TokenScope(show, grant), reading.book, reading.may_be_old)));
          case DeskPages::Failure::kTooManyPages:
            count_refusal("bad_request");
            return reply(http::error_response(400, fmt::format("pages: an operator may have {}", kMaxPages)));
          case DeskPages::Failure::kChanged:
            return reply(http::error_response(409, "version: the pages have been changed since"));
          case DeskPages::Failure::kBusy:
            count_refusal("too_many_requests");
            return reply(http::error_response(429, "pages: too many edits are waiting"));
          case DeskPages::Failure::kNoRouters:
            return reply(http::error_response(503, "pages: two routers must answer, and they do not"));
        }
      });
}

void Api::get_clock(const Call& call) {
  const Snapshot snapshot = context_.desk_handle.snapshot();
  const Rate rate = snapshot.show->rate;
  http::Response response = json_text_response(fmt::format(
      R"({{{},"rate":{{"frames":{},"seconds":{}}}}})", clock_fields(snapshot), rate.frames, rate.seconds));
  response.headers["framelock-operator"] =
      Json(call.grant.name).dump(-1, ' ', true, Json::error_handler_t::replace);
  call.reply(std::move(response));
}

void Api::get_show(const Call& call) {
  render(
      [show = context_.desk_handle.show(), self = context_.self_id, grant = call.grant] {
        return http::json_response(200, report_show(*show, show->nodes.at(self), TokenScope(*show, grant)));
      },
      call.reply);
}

void Api::get_outputs(const Call& call) {
  const auto productions =
      Query(call.request.target, {"production"}).productions(*context_.desk_handle.show(), call.grant);
  context_.desk_handle.follow_all([this, productions, reply = call.reply] {
    render([snapshot = context_.desk_handle.snapshot(),
            productions] { return json_text_response('{' + outputs_fields(snapshot, productions) + '}'); },
           reply);
  });
}

/// All who ask while a round is under way share it, and those who see and want the same share a text.
void Api::get_status(const Call& call) {
  const StatusQuery wanted{Query(call.request.target, {"metric"}).all("metric"), call.grant.sights()};
  awaiting_status_[wanted].push_back(call.reply);
  if (!std::exchange(is_gathering_status_, true)) gather_status();
}

void Api::gather_status() {
  context_.desk_handle.follow_all([this] {
    context_.desk_handle.gather_status([this](const std::shared_ptr<const Statuses>& statuses) {
      const auto left = std::make_shared<std::size_t>(awaiting_status_.size());
      for (const auto& waiting : awaiting_status_) {
        const StatusQuery& wanted = waiting.first;
        render(
            [=, snapshot = context_.desk_handle.snapshot()] {
              return json_text_response(report_status(snapshot, *statuses, wanted));
            },
            [=, this](http::Outcome outcome) {
              std::vector<http::Reply> replies = std::move(awaiting_status_.extract(wanted).mapped());
              for (; replies.size() > 1; replies.pop_back()) replies.back()(outcome);
              replies.front()(std::move(outcome));
              if (--*left > 0) return;
              is_gathering_status_ = !awaiting_status_.empty();
              if (is_gathering_status_) gather_status();
            });
      }
    });
  });
}

void Api::get_as_run(const Call& call) { as_run_.get(call.request, call.token_hash, call.grant, call.reply); }

void Api::open_socket(const Call& call) {
  if (call.request.header("sec-websocket-key").empty()) {
    throw ApiError(426, "bad_request", call.request.path() + ": it is a WebSocket");
  }
  const Query query(call.request.target, {"production", "brief"});
  Following following{.events = call.request.path() == "/v1/events",
                      .is_brief = query.integer("brief", 1, 0) == 1};
  if (query.has("production")) following.only = query.productions(*context_.desk_handle.show(), call.grant);
  call.reply(streams_.upgrade(call.request, call.token_hash, std::move(following)));
}

void Api::render(std::function<http::Response()> make, http::Reply reply) {
  clerk_.post([this, make = std::move(make), reply = std::move(reply)] {
    http::Response made;
    if (!run_or_fail_alone([&] { made = make(); })) made = http::failure_response();
    context_.thread.post([reply, response = std::move(made)]() mutable { reply(std::move(response)); });
  });
}

}  // namespace framelock
