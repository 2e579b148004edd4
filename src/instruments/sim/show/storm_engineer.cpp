#include "sim/show/storm_engineer.h"

#include <fmt/format.h>

#include "catalogue/state.h"

namespace framelock::sim {
namespace {

constexpr std::array kResults{"unknown", "applied", "refused", "overtaken"};

std::string result_of(const ApplyAnswer& answer) { return kResults.at(static_cast<int>(answer.result)); }

}  // namespace

bool StormEngineer::found() {
  Edition edition;
  if (stage_.chance.happens(0.7)) edition.toggle("extra/out1");
  const ShowFile& opening = stage_.cluster.engineer().first_version().file;
  ShowFile file = pack_show_text(edition.text(stage_));
  file.show_key = opening.show_key;
  stage_.cluster.engineer().sign(file);
  const auto is_founded = std::make_shared<bool>();
  stage_.cluster.desk(stage_.pick(stage_.desks))->apply(file, [is_founded](const ApplyAnswer& answer) {
    *is_founded = answer.result == ApplyResult::kApplied;
  });
  stage_.world.run_until([&] { return *is_founded; }, 20s);
  return *is_founded;
}

Edition StormEngineer::edition_at(const Node& node) const {
  return Edition::of(*node.version(), *stage_.cluster.engineer().read(*node.version()));
}

void StormEngineer::change(bool may_force) {
  const Id through = stage_.pick(stage_.chance.happens(0.8) ? stage_.desks : stage_.routers);
  const bool is_forced = may_force && stage_.chance.happens(0.2);
  Node* node = stage_.node_at(through);
  if (node == nullptr) return;
  Edition edition = edition_at(*node);
  if (const std::string move = moves_.draw_move(edition); !move.empty()) {
    apply(*node, edition, move, is_forced);
  } else if (stage_.drill.sound_channels > 0 && stage_.chance.happens(0.4)) {
    edition.sound = (edition.sound + 1) % 3;
    apply(*node, edition, fmt::format("sound {}", edition.sound), is_forced);
  } else if (stage_.chance.happens(0.05)) {
    ++edition.slate;
    apply(*node, edition, "a new slate", is_forced);
  } else {
    toggle(through, stage_.pick(Edition::kComeAndGo), is_forced);
  }
}

void StormEngineer::toggle(Id through, const std::string& name, bool is_forced) {
  Node* node = stage_.node_at(through);
  if (node == nullptr) return;
  Edition edition = edition_at(*node);
  edition.toggle(name);
  apply(*node, edition, (edition.lacks.contains(name) ? "no " : "a new ") + name, is_forced);
}

void StormEngineer::remove_in_use(Duration after, bool is_forced) {
  const std::string name = stage_.pick(Edition::kComeAndGo);
  for (int press = 0; press < 3; ++press) operators_.use(id_of(name));
  stage_.world.after(after, [=, this] { toggle(stage_.desks.back(), name, is_forced); });
}

void StormEngineer::apply(Node& through, const Edition& edition, const std::string& what, bool is_forced) {
  Engineer& key_holder = stage_.cluster.engineer();
  const VersionPtr version = through.version();
  ShowFile file =
      key_holder.approve(*version, edition.text(stage_), is_forced ? Insistence::kForce : Insistence::kAsk);
  file.stills = edition.stills();
  file.approval.by =
      fmt::format("{} {}", is_forced ? ChangeChecker::kForcedBy : "", stage_.checker.applies.size());
  key_holder.sign(file);
  const std::string edit =
      fmt::format("{}{} after version {}", what, is_forced ? ", forced," : "", version->number);
  stage_.note(fmt::format("{} applies {}", through.self().name, edit));
  auto& applied = stage_.checker.applies.emplace_back(ChangeChecker::Applied{file});
  through.apply(file, [this, edit, &applied](const ApplyAnswer& answer) {
    applied.answer = answer;
    applied.answered = stage_.world.now();
    ++stage_.outcome.counts["files " + result_of(answer)];
    std::string frames;
    for (const auto& [production, frame] : answer.frames) frames += fmt::format("{} ", frame);
    stage_.note(fmt::format("{}: {} at version {} {}{}", edit, result_of(answer), answer.version, frames,
                            fmt::join(answer.objections, "; ")));
  });
}

void StormEngineer::give_orders(bool may_lose) {
  auto* desk = dynamic_cast<Desk*>(stage_.node_at(stage_.pick(stage_.desks)));
  if (desk == nullptr) return;
  std::set<std::string> waiting;
  for (const Id router : stage_.routers) {
    for (const Alarm& alarm : stage_.status_of(router).alarms) {
      // Every router comes back, so it abandons none that is only out of reach.
      if (alarm.kind == "start_needs_order" && !alarm.text.starts_with("It is held by"))
        waiting.insert(alarm.subject);
    }
  }
  for (const std::string& name : waiting) {
    stage_.note(
        fmt::format("{} orders {} to start{}", desk->self().name, name, may_lose ? ", at a loss" : ""));
    ++stage_.outcome.counts["orders"];
    if (name == catalogue::kName) {
      order_catalogue(*desk);
      continue;
    }
    if (may_lose) stage_.checker.lossy_orders.push_back({id_of(name), stage_.world.now()});
    desk->post([desk, id = id_of(name)](MonoTime now) {
      if (desk->show().productions.contains(id)) desk->order_start(now, id);
    });
  }
  if (catalogue_order_ && !waiting.contains(std::string(catalogue::kName))) order_catalogue(*desk);
}

void StormEngineer::order_catalogue(Desk& through) {
  if (!catalogue_order_) {
    Engineer& key_holder = stage_.cluster.engineer();
    const VersionPtr version = through.version();
    catalogue_order_ = key_holder.approve(*version, version->file.text, Insistence::kOrderCatalogue);
    catalogue_order_->stills = version->file.stills;
    catalogue_order_->approval.by = ChangeChecker::kForcedBy;
    key_holder.sign(*catalogue_order_);
  }
  through.apply(*catalogue_order_, [this, approval = catalogue_order_->approval](const ApplyAnswer& answer) {
    if (!catalogue_order_ || catalogue_order_->approval != approval || answer.result == ApplyResult::kUnknown)
      return;
    stage_.note(fmt::format("the catalogue's order: {} at version {}", result_of(answer), answer.version));
    catalogue_order_.reset();
  });
}

void StormEngineer::watch() {
  for (const Id router : stage_.routers) {
    const Node* node = stage_.node_at(router);
    const VersionPtr version = node != nullptr ? node->version() : nullptr;
    if (!version || std::exchange(watched_[router], version) == version) continue;
    const ShowPtr& show = stage_.cluster.engineer().read(*version);
    stage_.checker.see(*version, show);
    if (!version->proposed || version->number <= raced_) continue;
    raced_ = version->number;
    const Edition in_force = Edition::of(*version, *show);
    for (const std::string& name : Edition::of(*version, *show->proposed).lacks) {
      if (in_force.lacks.contains(name) || stage_.chance.happens(0.3)) continue;
      stage_.world.after(stage_.between(0ms, 600ms), [this, name] { operators_.use(id_of(name)); });
    }
  }
}

}  // namespace framelock::sim
