// A protect is the lock on an output. The lock belongs to the panel's address, so the desk keeps the panels
// at one address apart: their protects by the device that each names, and their connects, which name none, by
// the connection.
#include "desk/api/panels/panels.h"

namespace framelock {

void Panels::protect(const Panel& panel, const swp08::Request& request, ArrivedAt arrived) {
  const bool locks = request.command == swp08::Command::kProtect;
  const auto reply = locks ? swp08::Command::kProtected : swp08::Command::kUnprotected;
  const Output* output = output_at(request.point.destination);
  if (output == nullptr || request.point.level >= levels_of(*output) ||
      in_flight_ >= kMaxPanelCommandsInFlight) {
    context_.count_refusal("panel_protect");
    return send_protect(panel, reply, request);
  }
  const std::string name = operator_of(panel);
  Protector& protector = destinations_[output->id].protectors[name];
  const bool stands = is_protected_from(panel, *output);
  if (stands && protector.device.value_or(request.device) != request.device) {
    context_.count_refusal("panel_protect");
    return send_protect(panel, reply, request);
  }
  if (!stands || !protector.device) protector.panels.clear();
  std::erase_if(protector.panels, [&](std::uint64_t number) {
    return std::ranges::count(panels_, number, &Panel::number) == 0;
  });
  if (locks) {
    protector.device = request.device;
    protector.panels.insert(panel.number);
  }
  protector.last_locks = locks;
  ++protector.in_flight;
  submit(panel, output->production, Lock{output->id, locks}, arrived,
         [=, this, id = output->id](const Panel* asker, const Answer& answer) {
           Destination& destination = destinations_[id];
           --destination.protectors[name].in_flight;
           if (answer.result == Result::kAck && answer.frame >= destination.acknowledged_lock.first)
             destination.acknowledged_lock = {answer.frame, locks ? name : ""};
           const bool has_told_all = announce_protect(context_.desk_handle.snapshot(), id);
           if (!has_told_all && asker != nullptr) send_protect(*asker, reply, request);
         });
}

bool Panels::is_protected_from(const Panel& panel, const Output& output) {
  const std::string name = operator_of(panel);
  const Protector* protector = lookup(destinations_[output.id].protectors, name);
  if (protector != nullptr && protector->in_flight > 0) return protector->last_locks;
  return holder_of(context_.desk_handle.snapshot(), output).value_or(name) == name;
}

bool Panels::is_kept_off(const Panel& panel, const Output& output) {
  if (std::ranges::count(config().panels.one_panel, panel.stream->peer_ip) > 0) return false;
  const Protector* protector = lookup(destinations_[output.id].protectors, operator_of(panel));
  const bool is_own = protector != nullptr && protector->device && protector->panels.contains(panel.number);
  // While the view is not live, a protect stands only if this desk has given or last seen one.
  const Snapshot snapshot = context_.desk_handle.snapshot();
  const OutputView* view = snapshot.view(output);
  const bool may_stand =
      (protector != nullptr && protector->device) || view == nullptr || view->locked_by == operator_of(panel);
  return !is_own && may_stand && is_protected_from(panel, output);
}

std::optional<std::string> Panels::holder_of(const Snapshot& snapshot, const Output& output) {
  const OutputView* view = snapshot.view(output);
  if (view == nullptr || !snapshot.is_live(output.production)) return std::nullopt;
  const auto& [tick, acknowledged] = destinations_[output.id].acknowledged_lock;
  return tick > snapshot.views->at(output.production).view->changed ? acknowledged : view->locked_by;
}

std::optional<swp08::Protect> Panels::protect_at(const Snapshot& snapshot, std::size_t number,
                                                 std::size_t level) {
  const Output* output = output_at(number);
  const auto holder = output == nullptr ? std::nullopt : holder_of(snapshot, *output);
  if (!holder || level >= levels_of(*output)) return std::nullopt;
  if (holder->empty()) return swp08::Protect{};
  const Protector* protector = lookup(destinations_[output->id].protectors, *holder);
  return protector != nullptr && protector->device
             ? swp08::Protect{swp08::Protect::By::kPanel, *protector->device}
             : swp08::Protect{swp08::Protect::By::kRouter, swp08::kOperatorDevice};
}

void Panels::send_protect(const Panel& panel, swp08::Command command, const swp08::Request& request) {
  const swp08::Crosspoint& point = request.point;
  if (const auto state = protect_at(context_.desk_handle.snapshot(), point.destination, point.level))
    panel.stream->send(swp08::protect(command, point, *state, request.extended));
}

void Panels::send_protects(const Panel& panel, const swp08::Request& request) {
  const Snapshot snapshot = context_.desk_handle.snapshot();
  std::vector<std::optional<swp08::Protect>> states(config().outputs.size());
  for (std::size_t at = request.point.destination; at < states.size(); ++at)
    states[at] = protect_at(snapshot, at, request.point.level);
  panel.stream->send(swp08::protect_dump(request, states));
}

bool Panels::announce_protect(const Snapshot& snapshot, Id output) {
  const std::size_t* number = lookup(destination_numbers_, output);
  const auto state = number == nullptr ? std::nullopt : protect_at(snapshot, *number, 0);
  if (!state || std::exchange(destinations_[output].told_protect, *state) == *state) return false;
  // The next lock from such an address may come through another desk, for any device.
  for (auto& [name, protector] : destinations_[output].protectors) {
    if (protector.in_flight == 0 && holder_of(snapshot, show_->outputs.at(output)) != name)
      protector.device.reset();
  }
  const auto command = *state == swp08::Protect{} ? swp08::Command::kUnprotected : swp08::Command::kProtected;
  for (std::size_t level = 0; level < levels_of(show_->outputs.at(output)); ++level) {
    for (const Panel& panel : panels_)
      panel.stream->send(swp08::protect(command, {level, *number}, *state, panel.extended));
  }
  return true;
}

}  // namespace framelock
