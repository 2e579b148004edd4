#include "drill/run/links.h"

#include <spdlog/spdlog.h>

#include "drill/link_layer/link_layer.h"
#include "io/child.h"
#include "show/input_error.h"

namespace framelock::drill {
namespace {

/// For less, the process takes a small part of a core, and keeps further from the nodes.
bool is_large(const EmulatorPlan& plan) {
  constexpr double kLargeMbps = 2000;
  constexpr std::size_t kManyMachines = 50;
  double mbps = 0;
  for (const EmulatedNode& node : plan.nodes) mbps += node.inbound_mbps;
  return mbps >= kLargeMbps || plan.nodes.size() >= kManyMachines;
}

}  // namespace

EmulatedLinks::EmulatedLinks(const EmulatorPlan& plan, std::optional<EmulatorForm> form,
                             const std::filesystem::path& plan_file) {
  if (form ? form == EmulatorForm::kLayer : is_large(plan)) {
    const std::string obstacle = why_no_layer(plan);
    if (obstacle.empty()) {
      board_ = std::make_unique<Board>(plan);
      return;
    }
    if (form) throw InputError("the link emulator cannot be a layer in this drill: " + obstacle);
    spdlog::warn("The link emulator will take more cores, as it cannot be a layer: {}.", obstacle);
  }
  process_ = std::make_unique<EmulatorProcess>(this_program(), plan, plan_file);
}

void EmulatedLinks::start(ShowTime zero) {
  board_ ? board_->start(MonoTime(zero.time_since_epoch() - tai_ahead_of_utc())) : process_->start(zero);
}

}  // namespace framelock::drill
