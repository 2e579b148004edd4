#include "impairment/passage.h"

namespace framelock {

Passage::Passage(MonoTime now, MonoTime zero, MachinePort* out, LinkModel* link, MachinePort* in)
    : now_(now), zero_(zero) {
  const auto enter = [&](MachinePort* port, std::unique_lock<std::mutex>& turn) -> LinkModel* {
    if (port == nullptr || !port->model.suffers(now, zero)) return nullptr;
    if (port->model.suffers(now, zero, NetworkEvent::Kind::kLoss)) own_loss_ = OwnLoss::kReplaced;
    turn = std::unique_lock(port->turn);
    return &port->model;
  };
  stages_ = {enter(out, out_turn_), link, enter(in, in_turn_)};
  for (LinkModel* stage : stages_) {
    if (stage != nullptr) stage->borrow_draws();
  }
}

Passage::~Passage() {
  for (LinkModel* stage : stages_) {
    if (stage != nullptr) stage->return_draws();
  }
}

bool Passage::keeps_order() const {
  using enum NetworkEvent::Kind;
  return std::ranges::none_of(stages_, [&](const LinkModel* stage) {
    const auto suffers = [&](NetworkEvent::Kind kind) { return stage->suffers(now_, zero_, kind); };
    return stage != nullptr && std::ranges::any_of(std::array{kJitter, kDelay, kLimit}, suffers);
  });
}

std::size_t Passage::carry_alike(std::size_t most) {
  const auto [out, link, in] = stages_;
  if (out != nullptr || in != nullptr) return 0;
  return link != nullptr ? link->carry_alike(most) : most;
}

Fate Passage::carry(std::size_t payload_bytes) {
  if (isolated_) return {Drop::kIsolated};
  Fate sum{.copies = 1, .arrivals = {now_, now_}};
  for (LinkModel* stage : stages_) {
    if (stage == nullptr) continue;
    const Fate fate = stage->carry(now_, zero_, payload_bytes, own_loss_);
    if (fate.copies == 0) return fate;
    sum.copies = std::max(sum.copies, fate.copies);
    sum.arrivals[0] += fate.arrivals[0] - now_;
    sum.arrivals[1] += fate.arrivals[fate.copies - 1] - now_;
    if (fate.corrupt_mask == 0) continue;
    sum.corrupt_at = fate.corrupt_at;
    sum.corrupt_mask = fate.corrupt_mask;
  }
  return sum;
}

}  // namespace framelock
