#include "cli/stranding.h"

#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "catalogue/state.h"
#include "io/platform.h"

namespace framelock {
namespace {

using nlohmann::json;

constexpr Duration kCataloguePatience = 8s;

struct Roll {
  std::set<std::string> known;
  std::set<std::string> answering;
  std::map<std::string, std::set<std::string>> silent_seats;  ///< By schedule.
  std::map<std::string, std::set<std::string>> answering_seats;
};

Roll call_roll_once(const DeskClient& desk, std::set<std::string> have_answered) {
  const json status = json::parse(desk.get("/v1/status?metric=seat").body);
  Roll roll{.answering = std::move(have_answered)};
  for (const json& node : status.at("nodes")) {
    roll.known.insert(node.at("name"));
    if (node.at("up") == true) roll.answering.insert(node.at("name"));
  }
  for (const json& node : status.at("nodes")) {
    for (const json& seat : node.at("metrics")) {
      const std::string router = seat.at("labels").at("router");
      auto& seats = roll.answering.contains(router) ? roll.answering_seats : roll.silent_seats;
      seats[seat["labels"].at("production")].insert(router);
    }
  }
  return roll;
}

/// One answer that is late must not cost an order.
Roll call_roll(const DeskClient& desk) {
  const Roll first = call_roll_once(desk, {});
  return first.silent_seats.empty() ? first : call_roll_once(desk, first.answering);
}

std::set<std::string> removed_by(const Show& next, std::set<std::string> routers) {
  std::erase_if(routers, [&](const std::string& name) {
    return lookup_named(next.nodes, name) != nullptr || next.nodes.contains(id_of(name));
  });
  return routers;
}

std::string survivor_in(Roll& roll, const std::string& production) {
  const std::set<std::string>& answering = roll.answering_seats[production];
  return answering.size() == 1 ? *answering.begin() : "";
}

std::string describe_loss(const std::string& production, const std::set<std::string>& silent,
                          const std::set<std::string>& removed) {
  std::vector<std::string> holders;
  if (!silent.empty()) holders.push_back(fmt::format("{}, which do not answer", fmt::join(silent, ", ")));
  if (!removed.empty())
    holders.push_back(fmt::format("{}, which the file removes", fmt::join(removed, ", ")));
  return fmt::format(
      "{} is held by {}, so it moves only by an order, which {}{}", production,
      fmt::join(holders, ", and by "), loss_by_order(silent.size() + removed.size()),
      removed.empty() ? "" : "; to keep a router's schedule and as-run log, remove it only after the move");
}

}  // namespace

bool does_catalogue_wait(const DeskClient& desk) {
  const auto waits = [](const json& alarm) {
    return alarm["kind"] == "start_needs_order" && alarm["subject"] == catalogue::kName;
  };
  const auto votes = [](const json& node) {
    return !node["metrics"].empty() && node["metrics"][0]["value"] == 1;
  };
  for (const MonoTime deadline = real_platform().now() + kCataloguePatience;
       real_platform().now() < deadline;) {
    const json status = json::parse(desk.get("/v1/status?metric=catalogue_votes").body);
    if (std::ranges::any_of(status["alarms"], waits)) return true;
    if (std::ranges::any_of(status["nodes"], votes)) return false;
    std::this_thread::sleep_for(300ms);
  }
  return false;
}

std::string find_lone_survivor(const DeskClient& desk, const std::string& production) {
  Roll roll = call_roll(desk);
  return survivor_in(roll, production);
}

Stranding find_stranding(const DeskClient& desk, const Show& next) {
  Roll roll = call_roll(desk);
  const auto answers = [&](Id router) { return roll.answering.contains(next.name_of(router)); };
  // The desk cannot hear a router that the file adds, until it has the file.
  const auto is_new = [&](Id router) { return !roll.known.contains(next.name_of(router)); };
  const auto may_answer = [&](Id router) { return answers(router) || is_new(router); };
  Stranding stranding;
  std::vector<Id> others;
  for (const Id id : next.production_order) {
    const Production& production = next.productions.at(id);
    std::ranges::copy_if(production.wanted, std::back_inserter(others), answers);
    const std::set<std::string>& silent = roll.silent_seats[production.name];
    // These stop as they get the version, which is before the order.
    const std::set<std::string> removed = removed_by(next, roll.answering_seats[production.name]);
    stranding.removes_survivor |= !silent.empty() && !removed.empty();
    if (removed.empty()) stranding.survivors[production.name] = survivor_in(roll, production.name);
    if (silent.size() + removed.size() < 2 || std::ranges::count_if(production.wanted, may_answer) < 2)
      continue;
    stranding.productions.push_back(production.name);
    stranding.losses.push_back(describe_loss(production.name, silent, removed));
  }
  const std::set<std::string>& silent = roll.silent_seats[std::string(catalogue::kName)];
  const bool loses_second =
      silent.size() == 1 && !removed_by(next, roll.answering_seats[std::string(catalogue::kName)]).empty();
  stranding.removes_survivor |= loses_second;
  // Its routers may answer and still wait, as when the power has failed in the middle of an earlier order.
  if (silent.size() < 2 && !loses_second && (stranding.productions.empty() || !does_catalogue_wait(desk)))
    return stranding;
  const std::string plight =
      loses_second        ? fmt::format("loses a router while {} does not answer", *silent.begin())
      : silent.size() < 2 ? "cannot start from its routers' disks"
                          : fmt::format("is held by {}, which do not answer", fmt::join(silent, ", "));
  stranding.losses.push_back(fmt::format(
      "the catalogue {}, so it needs an order, which drops any version that this desk lacks", plight));
  for (const Id hub : next.hub_order)
    std::ranges::copy_if(next.sites.at(hub).routers, std::back_inserter(others), answers);
  Routers& routers = stranding.catalogue.emplace(next.wanted_catalogue);
  for (const Id other : others) {
    auto* const dead = std::ranges::find_if_not(routers, answers);
    if (dead != routers.end() && !is_among(routers, other)) *dead = other;
  }
  for (const auto& [id, production] : next.productions) {
    for (const Id other : production.wanted) {
      auto* const dead = std::ranges::find_if_not(routers, may_answer);
      if (dead != routers.end() && is_new(other) && !is_among(routers, other)) *dead = other;
    }
  }
  return stranding;
}

}  // namespace framelock
