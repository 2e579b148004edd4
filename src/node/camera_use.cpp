#include "node/camera_use.h"

#include <fmt/core.h>

#include "node/node.h"

namespace framelock {
namespace {

constexpr Duration kRetry = 100ms;
constexpr Duration kTimeout = 2s;

}  // namespace

CameraRemoval::CameraRemoval(Node& node, const Show& next, bool is_starting, MonoTime now, Done done)
    : node_(node),
      is_starting_(is_starting),
      done_(std::move(done)),
      number_(node.host().random()),
      query_{sources_dropped(node.show(), next, &node.self())},
      next_try_(now),
      expires_(now + kTimeout) {
  const Show& show = node.show();
  for (const auto& [id, output] : show.outputs) {
    if (!next.outputs.contains(id)) query_.outputs.insert(id);
  }
  for (const auto& [id, sources] : query_.sources) {
    const Production& production = show.productions.at(id);
    productions_.insert(id);
    routers_.insert(production.routers.begin(), production.routers.end());
  }
  routers_.erase(node.self().id);
}

void CameraRemoval::on_reply(Id router, std::uint64_t number, const CameraUses& uses) {
  if (number != number_ || routers_.erase(router) == 0) return;
  for (const auto& [production, use] : uses) {
    productions_.erase(production);
    if (use_.empty()) use_ = use;
  }
}

/// It waits for every router, since one that has dropped a camera already has nothing to say of it.
std::optional<MonoTime> CameraRemoval::poll(MonoTime now) {
  if (use_.empty() && !routers_.empty() && now < expires_) {
    if (now < next_try_) return next_try_;
    for (const Id router : routers_) {
      node_.keep(now, router, Attention::kActive);
      node_.send(now, router, Topic::kCameraUse, CameraUseMessage{number_, query_});
    }
    return next_try_ = now + kRetry;
  }
  if (use_.empty() && !productions_.empty() && !is_starting_) {
    use_ = fmt::format("it drops {}, and the routers of {} do not say whether that is on air",
                       node_.show().name_of(*query_.sources.at(*productions_.begin()).begin()),
                       node_.show().name_of(*productions_.begin()));
  }
  done_(use_);
  return std::nullopt;
}

}  // namespace framelock
