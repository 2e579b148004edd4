#include "desk/door/streams.h"

#include <fmt/core.h>

#include "desk/door/reports.h"

namespace framelock {
namespace {

constexpr Duration kAnnouncePeriod = 10ms;
/// A client that misses a few of these knows that what it shows is stale.
constexpr Duration kClockPeriod = 250ms;

http::Socket::Message event(const char* type, Json body) {
  body["type"] = type;
  return std::make_shared<const std::string>(http::json_text(body));
}

}  // namespace

Streams::Streams(Doorway& way, Viewers& viewers) : way_(way), viewers_(viewers), show_(way.intercom.show()) {
  way_.thread.every(kAnnouncePeriod, [this] { announce(); });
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
          [this, token_hash = std::move(token_hash), following = std::move(following)](auto socket) {
            const auto client = clients_.insert(clients_.end(), {std::move(socket), token_hash, following});
            greet(*client);
            return http::SocketEvents{[this, client](const std::string& text) { on_message(*client, text); },
                                      [this, client](const std::string& /*reason*/) {
                                        viewers_.watch(client->socket, {});
                                        clients_.erase(client);
                                      }};
          }};
}

void Streams::close_withdrawn() {
  for (const Client& client : clients_) {
    if (way_.guard.grant(client.token_hash) == nullptr) client.socket->close("the token has been withdrawn");
  }
}

void Streams::greet(const Client& client) {
  const Grant* grant = way_.guard.grant(client.token_hash);
  if (grant == nullptr) return client.socket->close("the token has been withdrawn");
  const Snapshot snapshot = way_.intercom.snapshot();
  Json hello = report_grant(*grant);
  hello.update(report_clock(snapshot));
  client.socket->send(event("hello", std::move(hello)));
  if (!client.following.events) return;
  client.socket->send(event("show", report_show(*snapshot.show, way_.self())));
  // Its state may be newer than what the others were told, and a change may be undone before they are.
  told_.clear();
  const std::vector<Id>& only = client.following.only;
  client.socket->send(
      event("outputs", report_outputs(snapshot, only.empty() ? snapshot.show->production_order : only)));
}

void Streams::on_message(const Client& client, const std::string& text) {
  Json id;
  try {
    // Reading is paid for first, so that long messages cannot take up the thread even to be refused.
    way_.guard.admit(way_.intercom.now(), client.token_hash, cost_of_size(text));
    Json body = parse_object(text);
    id = body["id"];
    const std::string type = body["type"].is_string() ? body["type"] : "";
    body.erase("id");
    body.erase("type");
    const Grant& grant = way_.guard.admit(way_.intercom.now(), client.token_hash, 1);
    if (type == "watch") return viewers_.watch(client.socket, read_watch(*way_.intercom.show(), body));
    way_.command(grant, type, body, [id, weak = std::weak_ptr(client.socket)](Json answer) {
      answer["id"] = id;
      if (const auto socket = weak.lock()) socket->send(event("answer", std::move(answer)));
    });
  } catch (const ApiError& error) {
    way_.count_refusal(error.cause);
    client.socket->send(event("error", {{"id", id}, {"status", error.status}, {"error", error.what()}}));
  }
}

void Streams::announce() {
  const Snapshot snapshot = way_.intercom.snapshot();
  const bool is_reloaded = std::exchange(show_, snapshot.show) != snapshot.show;
  if (is_reloaded) told_.clear();
  http::Socket::Message clock;
  if (way_.intercom.now() >= next_clock_) {
    next_clock_ = way_.intercom.now() + kClockPeriod;
    clock = event("clock", report_clock(snapshot));
    way_.status->set("desk_sockets", static_cast<double>(clients_.size()));
  }
  const auto new_show = is_reloaded ? event("show", report_show(*show_, way_.self())) : nullptr;

  for (const Client& client : clients_) {
    if (!client.following.events) continue;
    if (new_show) client.socket->send(new_show);
    if (clock) client.socket->send(clock);
  }
  for (const auto& [id, production] : show_->productions) {
    const auto follows = [id = id](const Client& client) { return client.following.includes(id); };
    if (std::ranges::any_of(clients_, follows)) {
      announce(snapshot, production);
    } else {
      told_.erase(id);
    }
  }
}

void Streams::announce(const Snapshot& snapshot, const Production& production) {
  way_.intercom.follow(production.id);
  Told& told = told_[production.id];
  const Json summary = report_production(snapshot, production);
  const bool tell_all = std::exchange(told.production, summary) != summary;
  const Watched* watched = lookup(*snapshot.views, production.id);
  const bool is_new_view = watched != nullptr && std::exchange(told.view, watched->view) != watched->view;

  Json outputs = Json::array();
  for (const Id id : production.outputs) {
    const Output& output = show_->outputs.at(id);
    auto& [since, bytes] = told.outputs[id];
    bool changed = tell_all;
    if (const OutputView* view = snapshot.view(output)) {
      const FrameNumber on_air = snapshot.program(output)->first;
      changed |= std::exchange(since, on_air) != on_air;
      if (is_new_view) {
        const Buffer before = std::exchange(bytes, encode(*view));
        changed |= before != bytes;
      }
    }
    if (changed) outputs.push_back(report_output(snapshot, output));
  }
  if (outputs.empty() && !tell_all) return;

  Json body = report_clock(snapshot);
  body["productions"] = Json::array({summary});
  body["outputs"] = std::move(outputs);
  const auto message = event("outputs", std::move(body));
  for (const Client& client : clients_) {
    if (client.following.includes(production.id)) client.socket->send(message);
  }
}

}  // namespace framelock
