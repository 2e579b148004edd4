#include "desk/api/streams.h"

#include <fmt/core.h>

#include "desk/api/json_text.h"

namespace framelock {
namespace {

constexpr Duration kAnnouncePeriod = 10ms;
/// A client that misses a few of these knows that what it shows is stale.
constexpr Duration kClockPeriod = 250ms;

http::Socket::Message event(const char* type, Json body) {
  body["type"] = type;
  return std::make_shared<const std::string>(http::json_text(body));
}

http::Socket::Message event_of_fields(const char* type, std::string_view fields) {
  return std::make_shared<const std::string>(fmt::format(R"({{"type":"{}",{}}})", type, fields));
}

}  // namespace

Streams::Streams(ApiContext& context, Viewers& viewers, Listeners& listeners)
    : context_(context), viewers_(viewers), listeners_(listeners), show_(context.desk_handle.show()) {
  context_.thread.every(kAnnouncePeriod, [this] { announce(); });
}

http::Upgrade Streams::upgrade(const http::Request& request, std::string token_hash, Following following) {
  const auto own = std::ranges::count(clients_, token_hash, &Client::token_hash);
  if (clients_.size() >= kMaxSockets || std::cmp_greater_equal(own, kMaxSocketsPerToken)) {
    throw ApiError(429, "too_many_sockets",
                   fmt::format("sockets: the limits are {} for a token and {} in all", kMaxSocketsPerToken,
                               kMaxSockets));
  }
  const bool asks_protocol = request.header("sec-websocket-protocol").find("framelock") != std::string::npos;
  return {asks_protocol ? "framelock" : "",
          [this, token_hash = std::move(token_hash), following = std::move(following),
           is_from_loopback = names_loopback(request.peer)](auto socket) {
            const auto client = clients_.insert(
                clients_.end(), {std::move(socket), token_hash, ++clients_ever_, is_from_loopback});
            greet(*client, following);
            return http::SocketEvents{[this, client](const std::string& text) { on_message(*client, text); },
                                      [this, client](const std::string& /*reason*/) {
                                        viewers_.watch(client->socket, {});
                                        listeners_.forget(client->socket);
                                        clients_.erase(client);
                                      }};
          }};
}

void Streams::close_withdrawn() {
  for (Client& client : clients_) {
    const Grant* grant = context_.authorizer.grant(client.token_hash);
    if (grant != nullptr && *grant == client.grant) continue;
    const bool keeps_some = grant != nullptr && !context_.authorizer.lapse_of(client.token_hash).empty();
    keeps_some ? narrow(client, *grant) : dismiss(client);
  }
}

void Streams::narrow(Client& client, const Grant& grant) {
  client.grant = grant;
  listeners_.keep_seen(client.socket, grant);
  // Every client is about to be told of a new show.
  if (show_ == context_.desk_handle.show()) tell_show(client);
}

/// The client may take its time to close, so it is told nothing more from now.
void Streams::dismiss(Client& client) {
  client.following = {};
  watch(client, {});
  listeners_.forget(client.socket);
  const std::string_view lapse = context_.authorizer.lapse_of(client.token_hash);
  client.socket->close(fmt::format("the token {}", lapse.empty() ? "has been withdrawn" : lapse));
}

void Streams::watch(Client& client, std::vector<Id> cameras, bool is_paced) {
  viewers_.watch(client.socket, cameras, is_paced);
  client.cameras = std::move(cameras);
}

/// It is given the texts that the others were last given, so a crowd that joins at once holds up no take.
void Streams::greet(Client& client, Following following) {
  const Grant* grant = context_.authorizer.grant(client.token_hash);
  if (grant == nullptr) return dismiss(client);
  client.grant = *grant;
  follow_show();
  const Snapshot snapshot = context_.desk_handle.snapshot();
  Json hello = report_grant(*grant);
  hello.update(Json::parse('{' + clock_fields(snapshot) + '}'));
  client.socket->send(event("hello", std::move(hello)));
  if (!following.events) return;
  client.socket->send(show_event(*grant));
  std::string productions;
  std::string outputs;
  for (const Id id : show_->production_order) {
    const Production& production = show_->productions.at(id);
    if (!following.includes(*grant, production)) continue;
    announce(snapshot, production);
    const Told& told = told_.at(id);
    add_item(productions, told.production);
    for (const Id output : production.outputs) {
      const OutputReport& report = told.outputs.at(output).report;
      add_item(outputs, following.is_brief ? report.brief(false) : report.whole());
    }
  }
  client.socket->send(event_of_fields("outputs", outputs_fields(snapshot, productions, outputs)));
  client.following = std::move(following);
}

void Streams::on_message(Client& client, const std::string& text) {
  std::optional<Json> id;
  try {
    // Reading is paid for first, so that long messages cannot take up the thread even to be refused.
    context_.authorizer.admit(context_.desk_handle.now(), client.token_hash, cost_of_size(text));
    Json body = parse_object(text);
    id.emplace(body["id"]);
    const std::string type = body["type"].is_string() ? body["type"] : "";
    body.erase("id");
    body.erase("type");
    // One that is awaited costs nothing, or a token's consoles would use up its takes.
    if (type == "got" && body["frame"].is_number_integer() && viewers_.got(client.socket, body["frame"]))
      return;
    const Grant& grant = context_.authorizer.admit(context_.desk_handle.now(), client.token_hash, 1);
    if (type == "got") {
      if (!body["frame"].is_number_integer()) reject("frame", "it must be the number of an instant");
      return;
    }
    const Show& show = *context_.desk_handle.show();
    if (type == "watch") {
      const Json paced = body.value("paced", Json(false));
      if (!paced.is_boolean()) reject("paced", "it must be true or false");
      body.erase("paced");
      return watch(client, read_watch(show, grant, body), paced);
    }
    if (type == "meters") return listeners_.meter(client.socket, read_meters(show, grant, body));
    if (type == "listen") return listeners_.listen(client.socket, read_listen(show, grant, body));
    context_.command(client.token_hash, grant, type, body,
                     {client.socket->arrived, client.number, client.is_from_loopback},
                     [id = *id, weak = std::weak_ptr(client.socket)](Json answer) {
                       answer["id"] = id;
                       if (const auto socket = weak.lock()) socket->send(event("answer", std::move(answer)));
                     });
  } catch (const ApiError& error) {
    context_.count_refusal(error.cause);
    client.socket->send(
        event("error", {{"id", id ? *id : id_in(text)}, {"status", error.status}, {"error", error.what()}}));
  }
}

const http::Socket::Message& Streams::show_event(const Grant& grant) {
  auto& message = show_events_[grant.sights()];
  if (!message) message = event("show", report_show(*show_, context_.self(), TokenScope(*show_, grant)));
  return message;
}

void Streams::follow_show() {
  if (show_ == context_.desk_handle.show()) return;
  show_ = context_.desk_handle.show();
  show_events_.clear();
  told_.clear();
  context_.desk_handle.follow_afresh();
  listeners_.ask_receivers();
  for (Client& client : clients_) tell_show(client);
}

void Streams::tell_show(Client& client) {
  if (client.following.events) client.socket->send(show_event(client.grant));
  if (client.cameras.empty()) return;
  const TokenScope scope(*show_, client.grant);
  std::vector<Id> cameras = client.cameras;
  std::erase_if(cameras,
                [&](Id camera) { return !scope.sees_camera(camera) || !show_->cameras.contains(camera); });
  if (cameras != client.cameras) watch(client, std::move(cameras));
}

void Streams::announce() {
  follow_show();
  const Snapshot snapshot = context_.desk_handle.snapshot();
  if (context_.desk_handle.now() >= next_clock_) {
    next_clock_ = context_.desk_handle.now() + kClockPeriod;
    context_.status->set("desk_sockets", static_cast<double>(clients_.size()));
    const auto clock = event_of_fields("clock", clock_fields(snapshot));
    for (const Client& client : clients_) {
      if (client.following.events) client.socket->send(clock);
    }
  }
  for (const Id id : show_->production_order) {
    const Production& production = show_->productions.at(id);
    const auto follows = [&](const Client& client) {
      return client.following.includes(client.grant, production);
    };
    if (std::ranges::any_of(clients_, follows)) {
      announce(snapshot, production);
    } else {
      told_.erase(id);
    }
  }
}

void Streams::announce(const Snapshot& snapshot, const Production& production) {
  context_.desk_handle.follow(production.id);
  Told& told = told_[production.id];
  const std::string summary = report_production(snapshot, production);
  const bool tell_all = std::exchange(told.production, summary) != summary;
  const bool has_new_airs = std::exchange(told.airs, snapshot.airs) != snapshot.airs;
  if (!view_events_.has_news(snapshot, production) && !tell_all && !has_new_airs) return;
  const Watched* watched = lookup(*snapshot.views, production.id);
  const bool is_new_view = watched != nullptr && std::exchange(told.view, watched->view) != watched->view;

  std::string outputs;
  std::string brief_outputs;
  for (const Id id : production.outputs) {
    const Output& output = show_->outputs.at(id);
    auto& [since, bytes, told_air, report] = told.outputs[id];
    const auto* program = snapshot.program(output);
    const auto on_air = program == nullptr ? std::nullopt : std::optional(program->first);
    bool changed = std::exchange(since, on_air) != on_air || tell_all;
    if (const Air* air = lookup(*snapshot.airs, id);
        air != nullptr ? told_air != *air : told_air.has_value()) {
      told_air = air != nullptr ? std::optional(*air) : std::nullopt;
      changed = true;
    }
    if (is_new_view && program != nullptr) {
      const Buffer before = std::exchange(bytes, encode(*snapshot.view(output)));
      changed |= before != bytes;
    }
    if (!changed) continue;
    const OutputReport before = std::exchange(report, report_output(snapshot, output));
    add_item(outputs, report.whole());
    add_item(brief_outputs, report.brief(!before.fields.empty() && before.bookings == report.bookings));
  }
  if (outputs.empty() && !tell_all) return;

  const auto message = event_of_fields("outputs", outputs_fields(snapshot, summary, outputs));
  const auto brief = event_of_fields("outputs", outputs_fields(snapshot, summary, brief_outputs));
  for (const Client& client : clients_) {
    if (client.following.includes(client.grant, production))
      client.socket->send(client.following.is_brief ? brief : message);
  }
}

}  // namespace framelock
