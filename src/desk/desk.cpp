#include "desk/desk.h"

#include <algorithm>

#include "as_run/fetch.h"
#include "desk/answer_witness.h"
#include "desk/commands.h"
#include "desk/start_orders.h"
#include "desk/status_round.h"
#include "desk/views.h"
#include "node/seatings.h"

namespace framelock {

struct Desk::Parts {
  explicit Parts(Node& node)
      : tokens(node),
        witness(node, node.records()),
        commands(node, tokens, witness),
        views(node),
        orders(node),
        air(node),
        sound(node, air),
        pages(node),
        statuses(node),
        as_run(node),
        proxies(node) {}

  /// False if it makes no sense.
  bool take(MonoTime now, const Message& message) {
    if (message.topic == Topic::kAnswer) {
      const auto replies = decode<Replies>(message.body);
      if (!replies) return false;
      if (!replies->answers.empty()) witness.note(now, replies->production, replies->answered);
      commands.on_replies(*replies);
      if (!replies->answers.empty())
        as_run.witness().note_answer(now, replies->production, replies->answered.generation);
    } else if (message.topic == Topic::kInquiry) {
      const auto inquiry = decode<schedule::Inquiry>(message.body);
      if (!inquiry) return false;
      if (inquiry->wants_sighting) views.watch(now, inquiry->production);
      witness.on_inquiry(now, message.from, *inquiry, views.sighting(now, inquiry->production));
    } else if (message.topic == Topic::kView) {
      auto bulletin = decode<ViewMessage>(message.body);
      if (!bulletin) return false;
      views.on_pulse(now, bulletin->production, std::move(bulletin->heartbeat));
    } else if (message.topic == Topic::kAir) {
      return air.on_report(now, message);
    } else if (message.topic == Topic::kReach) {
      return air.on_reach(now, message);
    } else if (message.topic == Topic::kSound) {
      return sound.on_message(message);
    } else if (message.topic == Topic::kPages) {
      return pages.on_message(now, message);
    } else if (message.topic == Topic::kAsRun) {
      return as_run.on_message(now, message);
    } else if (message.topic == Topic::kStatus) {
      statuses.on_status(message.from, message.body);
    } else if (message.topic == Topic::kTokens) {
      tokens.on_message(now, message);
    }
    return true;
  }

  TokenSync tokens;
  AnswerWitness witness;
  DeskCommands commands;
  DeskViews views;
  StartOrders orders;
  AirWatch air;
  SoundWatch sound;
  DeskPages pages;
  StatusRound statuses;
  AsRunFetches as_run;
  ProxyClient proxies;
  std::uint64_t bad_messages = 0;
  std::map<Id, std::uint64_t> last_versions;  ///< Of the show, by node.
};

Desk::Desk(NodeSetup setup) : Node(std::move(setup)), parts_(std::make_unique<Parts>(*this)) {}
Desk::~Desk() = default;

Actor& Desk::worker(int index) { return parts_->proxies.worker(index); }
ProxyClient& Desk::proxies() { return parts_->proxies; }
TokenSync& Desk::tokens() { return parts_->tokens; }
AirWatch& Desk::air() { return parts_->air; }
SoundWatch& Desk::sound() { return parts_->sound; }
DeskPages& Desk::pages() { return parts_->pages; }
LogWitness& Desk::log_witness() { return parts_->as_run.witness(); }

void Desk::submit(MonoTime now, Press press, std::function<void(const Answer&)> done) {
  auto note_it = [this, production = press.production,
                  words = parts_->witness.describe(press.operator_name, press.action),
                  done = std::move(done)](const Answer& answer) {
    if (answer.result == Result::kAck) parts_->witness.note_acknowledged(production, words, answer.frame);
    done(answer);
  };
  parts_->commands.submit(now, std::move(press), std::move(note_it));
}

void Desk::watch(MonoTime now, Id production) { parts_->views.watch(now, production); }

void Desk::watch_all(MonoTime now, std::function<void(const Views&)> done) {
  parts_->views.watch_all(now, std::move(done));
}

const Latest<Views>& Desk::shared_views() const { return parts_->views.shared(); }

void Desk::gather_status(MonoTime now, std::function<void(const std::shared_ptr<const Statuses>&)> done) {
  parts_->statuses.gather(now, std::move(done));
}

void Desk::fetch_as_run(MonoTime now, const AsRunRequest& request, std::function<void(AsRunResult)> done) {
  parts_->as_run.fetch(now, request, parts_->witness.milestones(), std::move(done));
}

void Desk::order_start(MonoTime now, Id production, Id survivor) {
  parts_->views.watch(now, production);
  parts_->orders.give(now, production, survivor, parts_->views.known_at(production));
}

void Desk::on_show(MonoTime now) {
  for (const auto& [id, node] : show().nodes) {
    if (node.role == Role::kRouter) keep(now, id, Attention::kIdle);  // Spares hold pages too.
  }
  parts_->views.on_show(now);
  parts_->tokens.on_show();
  parts_->as_run.witness().on_show(now);
}

void Desk::on_message(MonoTime now, const Message& message) {
  if (!parts_->take(now, message)) ++parts_->bad_messages;
}

MonoTime Desk::on_poll(MonoTime now) {
  if (parts_->witness.poll()) parts_->commands.on_noted();
  return std::min({parts_->commands.poll(now), parts_->views.poll(now), parts_->air.poll(now),
                   parts_->sound.poll(now), parts_->pages.poll(now), parts_->statuses.poll(now),
                   parts_->as_run.poll(now), parts_->proxies.poll(now), parts_->tokens.poll(now),
                   parts_->orders.poll(now, shared_views())});
}

void Desk::on_status(MonoTime now, Status& status) {
  parts_->tokens.add_status(now, status);
  parts_->commands.add_status(status);
  parts_->witness.add_status(now, status);
  parts_->proxies.report(status);
  status.add("malformed_messages_total", {{"part", "desk"}}, static_cast<double>(parts_->bad_messages));
  const auto add_seats = [&](const Production& schedule) {
    // The show puts a wanted router in the place of one that has been removed, before it has the seat.
    const Routers seated = seatings().of(schedule.id).routers;
    for (const Id router : is_among(seated, Id{}) ? schedule.routers : seated) {
      const std::string name =
          (show().nodes.contains(router) ? "" : "removed router ") + show().name_of(router);
      status.add("seat", {{"production", schedule.name}, {"router", name}}, 1);
    }
    for (const Id router : schedule.wanted)
      status.add("seat_wanted", {{"production", schedule.name}, {"router", show().name_of(router)}}, 1);
  };
  for (const auto& [id, production] : show().productions) add_seats(production);
  add_seats(catalogue_of(show()));
  // A node that is silent cannot say these of itself.
  for (const auto& [id, node] : show().nodes) {
    if (node.timekeeper) status.add("timekeeper", {{"router", node.name}}, 1);
    std::uint64_t& version = parts_->last_versions[id];
    if (const LinkHealth& health = link(now, id); health.up) version = health.versions.in_use;
    if (version > 0) status.add("peer_show_version", {{"peer", node.name}}, static_cast<double>(version));
  }
  for (const auto& [id, output] : show().outputs) {
    const auto declare = [&](const auto& sidecars, const char* kind) {
      for (const auto& each : sidecars)
        status.add("sidecar_wanted",
                   {{"sidecar", each.name}, {"kind", kind}, {"peer", show().name_of(each.receiver)}}, 1);
    };
    declare(output.hand_offs, "hand_off");
    declare(output.recorders, "record");
  }
  const auto views = shared_views().get();
  for (const auto& [id, watched] : *views) {
    status.add("view_live", {{"production", show().name_of(id)}}, watched.live ? 1 : 0);
  }
}

}  // namespace framelock
