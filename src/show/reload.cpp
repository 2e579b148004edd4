#include "show/reload.h"

#include <fmt/core.h>

#include <algorithm>

#include "show/input_error.h"

namespace framelock {
namespace {

void require(bool holds, std::string_view cause) {
  if (!holds) throw InputError(std::string(cause));
}

void check_fabric(const Show& running, const Show& next) {
  const auto same = [](bool holds, std::string_view key) {
    require(holds, fmt::format("{} cannot change on air; stop the show to change it", key));
  };
  same(running.name == next.name, "the show's name");
  same(running.rate == next.rate, "video.fps");
  same(running.paths == next.paths, "network.paths");
  same(running.mtu == next.mtu, "the smallest MTU");
  same(running.protection == next.protection, "network.protection");
}

void check_node(const NodeConfig& was, const NodeConfig& node) {
  require(was.role == node.role, fmt::format("{} is a {}, and cannot become a {} on air", node.name,
                                             role_name(was.role), role_name(node.role)));
  require(was.workers == node.workers,
          fmt::format("{} would go from {} workers to {}, which cannot happen on air; give it workers = {}",
                      node.name, was.workers, node.workers, was.workers));
}

/// Sockets, listeners and the store are opened once, at the start.
void check_self(const NodeConfig& was, const NodeConfig* node) {
  require(node != nullptr, fmt::format("{} is no longer in the show; stop it instead", was.name));
  const auto same = [&](bool holds, std::string_view what) {
    require(holds, fmt::format("{} must be restarted, not reloaded, to change its {}", was.name, what));
  };
  same(std::ranges::equal(was.paths, node->paths, {}, &Endpoint::bind, &Endpoint::bind), "addresses");
  same(std::ranges::equal(was.paths, node->paths, {}, &Endpoint::interface, &Endpoint::interface),
       "interfaces");
  same(was.store == node->store, "store");
  same(was.metrics == node->metrics, "metrics address");
  same(was.door.listen == node->door.listen, "listen address");
}

void check_production(const Show& running, const Production& was, const Production& production) {
  require(
      was.routers == production.routers,
      fmt::format(
          R"({} would move to other routers, which cannot happen on air; give it routers = ["{}", "{}", "{}"])",
          was.name, running.name_of(was.routers[0]), running.name_of(was.routers[1]),
          running.name_of(was.routers[2])));
  // A change that has run its course is folded into delay_ms, which makes room for the next.
  const bool folded = was.delay_change && production.delay == was.delay_change->delay;
  require(was.delay == production.delay || folded,
          fmt::format("the delay of {} can change on air only at a named frame; keep delay_ms = {}, and add "
                      "delay_change = {{ frame = N, delay_ms = {} }}",
                      was.name, to_ms(was.delay), to_ms(production.delay)));
}

void check_output(const Output& was, const Output& output) {
  require(
      was.initial.size() == output.initial.size(),
      fmt::format("{} cannot change its number of layers on air; add an output of another name", was.name));
}

}  // namespace

void check_reload(const Show& running, const Show& next, const NodeConfig* self) {
  check_fabric(running, next);
  for (const auto& [id, node] : next.nodes) {
    if (const auto* was = lookup(running.nodes, id)) check_node(*was, node);
  }
  for (const auto& [id, production] : next.productions) {
    if (const auto* was = lookup(running.productions, id)) check_production(running, *was, production);
  }
  for (const auto& [id, output] : next.outputs) {
    if (const auto* was = lookup(running.outputs, id)) check_output(*was, output);
  }
  if (self != nullptr) check_self(*self, lookup(next.nodes, self->id));
}

}  // namespace framelock
